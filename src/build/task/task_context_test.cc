#include "build/task/task_context.h"

#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "build/task/build_error.h"
#include "storage/objects/counting_store.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

constexpr uint32_t kKeyCount = 4;
constexpr uint32_t kProducerIndex = 7;

class TaskContextTest : public ::testing::Test {
 protected:
  // The producer alternates between small messages and large ones of another kind.
  void SetUp() override {
    pb::TaskId id;
    id.set_index(kProducerIndex);
    TaskContext producer(id, {}, store_, "producer", {});
    for (uint32_t key = 0; key < kKeyCount; ++key) {
      pb::ObjectRef message;
      message.set_size(100 + key);
      ASSERT_OK(producer.WriteMessage(pb::BLOB_LIST_STATE, key, message));
      message.set_key(std::string(1 << 20, 'x'));
      ASSERT_OK(producer.WriteMessage(pb::BLOB_MODEL, key, message));
    }
    *input_.add_producers() = producer.Commit().value();
    *input_.mutable_blobs() = producer.summary().blobs();
  }

  absl::StatusOr<std::vector<pb::ObjectRef>> ReadSmallMessages() {
    return TaskContext({}, input_, store_, "consumer", {})
        .ReadMessages<pb::ObjectRef>(pb::BLOB_LIST_STATE);
  }

  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> files_ = ObjectStore::Open({.uri = directory_.path()}).value();
  CountingStore store_{*files_};
  pb::TaskInput input_;
};

TEST_F(TaskContextTest, ReadsOneProducersMessagesOfAKindWithOneRequest) {
  const std::vector<pb::ObjectRef> messages = ReadSmallMessages().value();
  ASSERT_EQ(messages.size(), kKeyCount);
  for (uint32_t key = 0; key < kKeyCount; ++key) EXPECT_EQ(messages[key].size(), 100 + key);
  const StoreTraffic traffic = store_.TakeTraffic();
  EXPECT_EQ(traffic.read_count, 1);
  EXPECT_EQ(traffic.read_bytes, kKeyCount * messages[0].ByteSizeLong());
}

TEST_F(TaskContextTest, NamesTheProducerOfACorruptBlobInsideARequest) {
  const std::string& key = input_.producers(0).summary().key();
  const BlobSet blobs({input_.blobs().begin(), input_.blobs().end()});
  std::string object = store_.Read(key).value();
  object[blobs.FindUnique(pb::BLOB_LIST_STATE, 2)->offset() + 1] ^= 1;
  ASSERT_OK(store_.Write(key, object));

  const auto error = ClassifyBuildError(ReadSmallMessages().status());
  EXPECT_EQ(error.action, BuildErrorAction::kRecompute);
  EXPECT_EQ(error.damaged_task.index(), kProducerIndex);
}

}  // namespace
}  // namespace flashvec

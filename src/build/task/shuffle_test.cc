#include "build/task/shuffle.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "build/task/task_limits.h"
#include "util/hash.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

constexpr uint32_t kFanOut = 8;
constexpr uint32_t kKeyCount = 512;
constexpr uint32_t kWriterCount = 24;
constexpr uint32_t kRecordsPerWriter = 2'000;

class ShuffleTest : public ::testing::Test {
 protected:
  // Runs `body` as the next task and returns the blobs that it wrote.
  std::vector<pb::Blob> RunAsTask(BlobSpan inputs,
                                  const std::function<absl::Status(TaskContext&)>& body) {
    pb::TaskId id;
    id.set_index(input_.producers().size());
    input_.mutable_blobs()->Assign(inputs.begin(), inputs.end());
    const std::string key = absl::StrCat(id.index());
    TaskContext context(id, input_, *store_, key, store_->Create(key).value(), {});
    EXPECT_OK(body(context));
    *input_.add_producers() = context.Commit().value();
    return {context.summary().blobs().begin(), context.summary().blobs().end()};
  }

  // Checks that every record arrives once at its key, and returns the number of passes.
  int ShuffleRecords(const std::function<uint32_t(uint32_t)>& get_key) {
    input_.mutable_spec()->set_shuffle_fan_out(kFanOut);
    std::vector<pb::Blob> blobs;
    for (uint32_t writer_index = 0; writer_index < kWriterCount; ++writer_index) {
      std::ranges::copy(
          RunAsTask({},
                    [&](TaskContext& context) {
                      ShuffleWriter writer(context, pb::BLOB_IDS);
                      for (uint32_t index = 0; index < kRecordsPerWriter; ++index) {
                        const uint32_t value = writer_index * kRecordsPerWriter + index;
                        RETURN_IF_ERROR(writer.Add(get_key(value), absl::StrCat(value)));
                      }
                      return writer.Flush();
                    }),
          std::back_inserter(blobs));
    }
    for (int pass_count = 0;; ++pass_count) {
      ShufflePass pass = PlanShufflePass(BlobSet(blobs), kFanOut);
      if (pass.task_inputs.empty()) {
        CheckDelivery(BlobSet(blobs), get_key);
        return pass_count;
      }
      blobs = std::move(pass.remaining_blobs);
      for (const std::vector<pb::Blob>& inputs : pass.task_inputs) {
        EXPECT_LE(inputs.size(), kFanOut);
        std::ranges::copy(RunAsTask(inputs, RunShuffleTask), std::back_inserter(blobs));
      }
    }
  }

  void CheckDelivery(const BlobSet& blobs, const std::function<uint32_t(uint32_t)>& get_key) {
    std::vector<int> arrival_counts(size_t{kWriterCount} * kRecordsPerWriter);
    RunAsTask({}, [&](TaskContext& context) {
      for (uint32_t key = 0; key < kKeyCount; ++key) {
        const BlobSpan segments = blobs.Find(pb::BLOB_IDS, key);
        EXPECT_LE(segments.size(), kFanOut);
        RETURN_IF_ERROR(context.ReadRecords(segments, [&](Record record) {
          const uint32_t value = std::stoul(std::string(record.payload));
          EXPECT_EQ(get_key(value), key);
          ++arrival_counts.at(value);
          return absl::OkStatus();
        }));
      }
      return absl::OkStatus();
    });
    EXPECT_EQ(std::ranges::count(arrival_counts, 1), std::ssize(arrival_counts));
  }

  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = directory_.path()}).value();
  pb::TaskInput input_;
};

TEST_F(ShuffleTest, UniformKeysTakeLogarithmicallyManyPasses) {
  EXPECT_EQ(ShuffleRecords([](uint32_t value) { return MixBits(value) % kKeyCount; }), 2);
}

TEST_F(ShuffleTest, KeysNearEachWriterTakeNoPass) {
  EXPECT_EQ(
      ShuffleRecords([](uint32_t value) { return value / kRecordsPerWriter * 4 + value % 8; }), 0);
}

TEST_F(ShuffleTest, OneKeyIsConcatenated) {
  EXPECT_EQ(ShuffleRecords([](uint32_t) { return 77; }), 1);
}

TEST_F(ShuffleTest, WriterFlushesFullBuffersAsBoundedSegments) {
  input_.mutable_spec()->set_shuffle_fan_out(kFanOut);
  const std::string payload(100'000, 'x');
  const size_t buffer_bytes = GetShuffleBufferBytes(input_.spec());
  const size_t record_count = buffer_bytes / payload.size() + 10;
  const std::vector<pb::Blob> segments = RunAsTask({}, [&](TaskContext& context) {
    ShuffleWriter writer(context, pb::BLOB_IDS);
    for (size_t index = 0; index < record_count; ++index) RETURN_IF_ERROR(writer.Add(7, payload));
    EXPECT_FALSE(context.summary().blobs().empty());
    return writer.Flush();
  });
  EXPECT_EQ(SumRecordCounts(segments), record_count);
  for (const pb::Blob& segment : segments) EXPECT_LT(segment.size(), 9 << 20);
}

TEST_F(ShuffleTest, SkewedKeysArrive) {
  EXPECT_LE(ShuffleRecords([](uint32_t value) { return MixBits(value) % kKeyCount >> value % 10; }),
            4);
}

TEST(ShufflePlanTest, TaskCountIsBoundedAtAnySize) {
  // 4 TB in 128 key ranges.
  std::vector<pb::Blob> blobs(500'000);
  for (uint32_t index = 0; index < blobs.size(); ++index) {
    blobs[index].set_key(index % 128 << 16);
    blobs[index].set_key_shift(16);
    blobs[index].set_record_count(1);
    blobs[index].set_size(8 << 20);
  }
  const ShufflePass pass = PlanShufflePass(BlobSet(std::move(blobs)), 128);
  EXPECT_LE(pass.task_inputs.size(), kMaxStageTaskCount);
  EXPECT_GE(pass.task_inputs.size(), 1'000);
}

}  // namespace
}  // namespace flashvec

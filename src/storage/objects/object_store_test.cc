#include "storage/objects/object_store.h"

#include <csignal>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include <absl/strings/str_format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/objects/object_ref.h"
#include "storage/testing/minio_server.h"
#include "util/parallel.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<std::string> ListKeys(ObjectStore& store, std::string_view prefix) {
  std::vector<std::string> keys;
  const std::vector<ObjectInfo> objects = store.List(prefix).value();
  keys.reserve(objects.size());
  for (const ObjectInfo& object : objects) keys.push_back(object.key);
  return keys;
}

class ObjectStoreTest : public ::testing::TestWithParam<std::string> {
 protected:
  static void SetUpTestSuite() { minio = std::make_unique<MinioServer>(); }
  static void TearDownTestSuite() { minio.reset(); }

  void SetUp() override {
    const ObjectStoreOptions options =
        GetParam() == "s3"
            ? minio->GetStoreOptions(directory_.path().filename())
            : ObjectStoreOptions{.uri = directory_.path() / "store", .create_directory = true};
    ASSERT_OK_AND_ASSIGN(store_, ObjectStore::Open(options));
  }

  static inline std::unique_ptr<MinioServer> minio;
  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_;
};

INSTANTIATE_TEST_SUITE_P(Backends, ObjectStoreTest, ::testing::Values("directory", "s3"),
                         [](const auto& info) { return info.param; });

TEST_P(ObjectStoreTest, ReadsWholeObjectsAndRanges) {
  ASSERT_OK(store_->Write("a/b c/%2F*", "old"));
  ASSERT_OK(store_->Write("a/b c/%2F*", "0123456789"));
  ASSERT_OK(store_->Write("empty", ""));
  EXPECT_EQ(store_->Read("a/b c/%2F*").value(), "0123456789");
  EXPECT_EQ(store_->ReadRange("a/b c/%2F*", 3, 4).value(), "3456");
  EXPECT_EQ(store_->Read("empty").value(), "");
}

TEST_P(ObjectStoreTest, OneOfConcurrentConditionalWritesSucceeds) {
  for (const std::string key : {"a/0", "a/1", "a/2", "a/3"}) {
    std::vector<absl::Status> results(8);
    {
      std::vector<std::jthread> threads;
      threads.reserve(results.size());
      for (size_t i = 0; i < results.size(); ++i) {
        threads.emplace_back(
            [&, i] { results[i] = store_->WriteIfAbsent(key, std::to_string(i)); });
      }
    }
    ASSERT_OK_AND_ASSIGN(const std::string winner, store_->Read(key));
    for (size_t i = 0; i < results.size(); ++i) {
      EXPECT_EQ(results[i].code(),
                std::to_string(i) == winner ? StatusCode::kOk : StatusCode::kAlreadyExists);
    }
  }
  EXPECT_THAT(ListKeys(*store_, "a"), ElementsAre("a/0", "a/1", "a/2", "a/3"));
}

TEST_P(ObjectStoreTest, ListsTheObjectsAfterAKey) {
  const auto find_key = [&](std::string_view after_key) {
    const std::vector<ObjectInfo> objects = store_->ListAfter("a", after_key, 1).value();
    return objects.empty() ? "none" : objects.back().key;
  };
  EXPECT_EQ(find_key(""), "none");
  for (const char* key : {"a/1/5", "a/1/7", "a/3/2", "ab/0", "b/0"}) {
    ASSERT_OK(store_->WriteIfAbsent(key, "123"));
  }
  ASSERT_OK_AND_ASSIGN(const auto uncommitted, store_->Create("a/0/0"));
  EXPECT_EQ(find_key(""), "a/1/5");
  EXPECT_EQ(find_key("a/1/5"), "a/1/7");
  EXPECT_EQ(find_key("a/1/7"), "a/3/2");
  EXPECT_EQ(find_key("a/2/9"), "a/3/2");
  EXPECT_EQ(find_key("a/3/2"), "none");
  EXPECT_THAT(store_->ListAfter("a", "a/1/6", 5).value(),
              ElementsAre(::testing::FieldsAre("a/1/7", 3), ::testing::FieldsAre("a/3/2", 3)));
}

TEST_P(ObjectStoreTest, DistinguishesMissingFromTruncated) {
  ASSERT_OK(store_->Write("short", "0123"));
  EXPECT_THAT(store_->Read("missing"), IsError(StatusCode::kNotFound, "missing"));
  EXPECT_THAT(store_->ReadRange("missing", 0, 1), IsError(StatusCode::kNotFound, "missing"));
  EXPECT_THAT(store_->ReadRange("short", 9, 1), IsError(StatusCode::kDataLoss, "has 4 bytes"));
}

TEST_P(ObjectStoreTest, ReadObjectRefDetectsDamage) {
  ASSERT_OK_AND_ASSIGN(const pb::ObjectRef ref, WriteObject(*store_, "damaged", "0123"));
  EXPECT_EQ(ReadObjectRef(*store_, ref).value(), "0123");
  for (const char* bytes : {"0124", "012", ""}) {
    ASSERT_OK(store_->Write("damaged", bytes));
    EXPECT_THAT(ReadObjectRef(*store_, ref), IsError(StatusCode::kDataLoss, "damaged"));
  }
  ASSERT_OK(store_->Delete("damaged"));
  EXPECT_THAT(ReadObjectRef(*store_, ref), IsError(StatusCode::kDataLoss, "damaged"));
}

TEST_P(ObjectStoreTest, ObjectAppearsOnlyOnCommit) {
  // Larger than one S3 upload part.
  const std::string chunk(6 << 20, 'x');
  for (const bool commits : {false, true}) {
    ASSERT_OK_AND_ASSIGN(std::unique_ptr<ObjectWriter> writer, store_->Create("large"));
    ASSERT_OK(writer->Append(chunk));
    ASSERT_OK(writer->Append(chunk));
    ASSERT_OK(writer->Append("end"));
    EXPECT_THAT(store_->Read("large"), IsError(StatusCode::kNotFound, "large"));
    if (commits) {
      ASSERT_OK(writer->Commit());
    }
    writer.reset();
    EXPECT_EQ(ListKeys(*store_, "").size(), commits ? 1 : 0);
  }
  EXPECT_EQ(store_->ReadRange("large", 2 * chunk.size() - 1, 4).value(), "xend");
}

TEST_P(ObjectStoreTest, DiscardsSmallUncommittedObject) {
  ASSERT_OK(store_->Create("small").value()->Append("bytes"));
  EXPECT_THAT(ListKeys(*store_, ""), IsEmpty());
}

TEST_P(ObjectStoreTest, ListsAndDeletesByWholeComponents) {
  for (const char* key : {"v/1/a", "v/1/b/c", "v/10/a"}) ASSERT_OK(store_->Write(key, "x"));
  EXPECT_THAT(ListKeys(*store_, "v/1"), ElementsAre("v/1/a", "v/1/b/c"));
  EXPECT_THAT(ListKeys(*store_, "missing"), IsEmpty());
  ASSERT_OK(store_->Delete("v/1/b/c"));
  ASSERT_OK(store_->Delete("v/1/b/c"));
  EXPECT_THAT(ListKeys(*store_, ""), ElementsAre("v/1/a", "v/10/a"));
  ASSERT_OK(store_->DeleteAll("v/1"));
  ASSERT_OK(store_->DeleteAll("v/1"));
  EXPECT_THAT(ListKeys(*store_, ""), ElementsAre("v/10/a"));
}

TEST_P(ObjectStoreTest, ListsMoreThanOneS3Page) {
  std::vector<std::string> keys(1'050);
  RunInParallel(keys.size(), 16, [&](size_t index) {
    keys[index] = absl::StrFormat("many/%04d", index);
    EXPECT_OK(store_->Write(keys[index], "x"));
  });
  EXPECT_EQ(ListKeys(*store_, "many"), keys);
}

TEST_P(ObjectStoreTest, RejectsInvalidKeys) {
  for (const char* key : {"", "/a", "a/", "a//b", "../a", "a/./b"}) {
    EXPECT_THAT(store_->Write(key, "x"), IsError(StatusCode::kInvalidArgument, "object key"));
    EXPECT_THAT(store_->DeleteAll(key), IsError(StatusCode::kInvalidArgument, "object key"));
  }
}

TEST(ObjectStoreOptionsTest, NamesWhatIsMissing) {
  EXPECT_THAT(ObjectStore::Open({.uri = "s3://bucket"}),
              IsError(StatusCode::kInvalidArgument, "endpoint"));
  EXPECT_THAT(ObjectStore::Open({.uri = "gs://bucket"}),
              IsError(StatusCode::kInvalidArgument, "gs://bucket"));
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(const auto store, ObjectStore::Open({.uri = directory.path()}));
  EXPECT_THAT(store->ResolveInput("s3://bucket/a"),
              IsError(StatusCode::kInvalidArgument, "endpoint"));
  EXPECT_THAT(store->ResolveInput("a.fbin"), IsError(StatusCode::kInvalidArgument, "absolute"));
}

TEST(DirectoryStoreTest, AMissingDirectoryIsNotAnEmptyStore) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(const auto store, ObjectStore::Open({.uri = directory.path() / "store",
                                                            .create_directory = true}));
  std::filesystem::remove(directory.path() / "store");
  EXPECT_THAT(store->List("catalog"), IsError(StatusCode::kUnavailable, "is missing"));
}

TEST(S3LimitTest, RefusesAnObjectAboveTheSizeLimitAndCommitsNoPartOfIt) {
  const MinioServer minio;
  ObjectStoreOptions options = minio.GetStoreOptions("store");
  options.s3.max_object_bytes = 10;
  ASSERT_OK_AND_ASSIGN(const auto store, ObjectStore::Open(options));
  EXPECT_EQ(store->max_object_bytes(), 10);
  EXPECT_OK(store->Write("largest", "0123456789"));

  ASSERT_OK_AND_ASSIGN(std::unique_ptr<ObjectWriter> writer, store->Create("oversized"));
  ASSERT_OK(writer->Append("012345"));
  const auto is_refused = IsError(StatusCode::kResourceExhausted, "11 bytes; the limit is 10");
  EXPECT_THAT(writer->Append("6789a"), is_refused);
  EXPECT_THAT(writer->Commit(), is_refused);
  writer.reset();
  EXPECT_THAT(ListKeys(*store, ""), ElementsAre("largest"));
}

// An outage must never look like a missing object, which would discard committed work.
TEST(S3FaultTest, FailuresAreUnavailable) {
  const MinioServer minio;
  ObjectStoreOptions options = minio.GetStoreOptions("store");
  ASSERT_OK_AND_ASSIGN(const auto store, ObjectStore::Open(options));
  ASSERT_OK(store->Write("key", "value"));

  ObjectStoreOptions wrong_key = options;
  wrong_key.s3.secret_key = "wrong-secret-key";
  EXPECT_THAT(ObjectStore::Open(wrong_key).value()->ReadRange("key", 0, 5),
              IsError(StatusCode::kUnavailable, "key"));

  options.s3.timeout_seconds = 1;
  options.s3.max_attempts = 1;
  ASSERT_OK_AND_ASSIGN(const auto short_timeout_store, ObjectStore::Open(options));
  minio.process().SendSignal(SIGSTOP);
  std::jthread slow_read([&] { EXPECT_EQ(store->Read("key").value_or(""), "value"); });
  EXPECT_THAT(short_timeout_store->Read("key"), IsError(StatusCode::kUnavailable, "key"));
  minio.process().SendSignal(SIGCONT);
  slow_read.join();

  minio.process().SendSignal(SIGKILL);
  EXPECT_THAT(short_timeout_store->ReadRange("key", 0, 5), IsError(StatusCode::kUnavailable, ""));
  EXPECT_THAT(short_timeout_store->Write("key", "x"), IsError(StatusCode::kUnavailable, ""));
  EXPECT_THAT(short_timeout_store->List(""), IsError(StatusCode::kUnavailable, ""));
  EXPECT_THAT(short_timeout_store->Delete("key"), IsError(StatusCode::kUnavailable, ""));
}

}  // namespace
}  // namespace flashvec

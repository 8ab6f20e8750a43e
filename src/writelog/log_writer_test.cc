#include "writelog/log_writer.h"

#include <filesystem>
#include <numeric>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/testing/minio_server.h"
#include "util/request_id.h"
#include "util/testing/status_assertions.h"
#include "writelog/log_reader.h"
#include "writelog/testing/delete_call.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::SizeIs;

absl::StatusOr<uint64_t> AppendId(LogWriter& writer, uint64_t id) {
  pb::AppendRequest call = CreateDeleteCall(id, id);
  return writer.AppendCalls({&call, 1}).front();
}

// By default, the request id states a time after all earlier calls.
absl::StatusOr<uint64_t> AppendWithGeneratedId(LogWriter& writer, uint64_t id,
                                               int64_t unix_seconds = GetUnixSeconds() + 60) {
  pb::AppendRequest call = CreateDeleteCall(id, id);
  call.set_id_unix_seconds(unix_seconds);
  return writer.AppendCalls({&call, 1}).front();
}

// Writes one segment for each id from 1 to `last_id`.
void CreateLogOfIds(ObjectStore& store, uint64_t last_id) {
  ASSERT_OK(StoredLog(store, "items").CreateLog());
  LogWriter writer({store, "items"}, 1);
  for (uint64_t id = 1; id <= last_id; ++id) ASSERT_EQ(AppendId(writer, id).value(), id);
}

absl::StatusOr<std::vector<uint64_t>> ReadIds(ObjectStore& store, uint64_t after_revision,
                                              uint64_t last_revision) {
  std::vector<uint64_t> ids;
  RETURN_IF_ERROR(
      ReadLogRecords(store, "items", after_revision, last_revision, [&](const auto& record) {
        ids.insert(ids.end(), record.ids().begin(), record.ids().end());
        return absl::OkStatus();
      }));
  return ids;
}

void ExpectReadingAndTrimming(ObjectStore& store) {
  CreateLogOfIds(store, 270);
  std::vector<uint64_t> expected_ids(270);
  std::iota(expected_ids.begin(), expected_ids.end(), 1);
  EXPECT_EQ(ReadIds(store, 0, 270).value(), expected_ids);
  EXPECT_THAT(ReadIds(store, 255, 258).value(), ElementsAre(256, 257, 258));
  for (const uint64_t revision : {3, 260, 268}) ASSERT_OK(TrimLog({store, "items"}, revision));
  EXPECT_THAT(ReadLogRange(store, "items").value(), FieldsAre(268, 270));
  EXPECT_THAT(store.List("log/items/segments").value(), SizeIs(2));
  EXPECT_THAT(store.List("log/items/start").value(), SizeIs(2));
  EXPECT_THAT(ReadIds(store, 267, 270), IsError(StatusCode::kOutOfRange, "trimmed"));
  ASSERT_OK(TrimLog({store, "items"}, 1000));
  LogWriter writer({store, "items"}, 2);
  EXPECT_EQ(AppendId(writer, 5).value(), 5);
  EXPECT_EQ(AppendId(writer, 500).value(), 271);
}

TEST(StoredLogTest, WorksInADirectoryUntilItIsUnmounted) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "store";
  ASSERT_OK_AND_ASSIGN(const auto store,
                       ObjectStore::Open({.uri = path, .create_directory = true}));
  ASSERT_OK(store->WriteClusterId(1));
  store->RequireClusterId(1);
  ExpectReadingAndTrimming(*store);

  LogWriter writer({*store, "items"}, 3);
  ASSERT_OK(AppendId(writer, 501));
  std::filesystem::rename(path, directory.path() / "unmounted");
  std::filesystem::create_directory(path);
  EXPECT_THAT(ReadLogRange(*store, "items"), IsError(StatusCode::kUnavailable, "unmounted"));
  EXPECT_THAT(AppendId(writer, 502), IsError(StatusCode::kUnavailable, "unmounted"));
  EXPECT_TRUE(std::filesystem::is_empty(path));
}

TEST(StoredLogTest, WorksInS3) {
  const MinioServer minio;
  ExpectReadingAndTrimming(*ObjectStore::Open(minio.GetStoreOptions("store")).value());
}

TEST(StoredLogTest, RefusesAStoreThatIgnoresTheCondition) {
  class UnconditionalStore final : public MemoryStore {
    absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
      RETURN_IF_ERROR(Delete(key));
      return MemoryStore::WriteIfAbsent(key, bytes);
    }
  } store;
  CreateLogOfIds(store, 0);
  LogWriter writer({store, "items"}, 1);
  EXPECT_THAT(AppendId(writer, 1), IsError(StatusCode::kFailedPrecondition, "If-None-Match"));
}

TEST(StoredLogTest, AnErrorAfterTheCreationOfASegmentIsAnUnknownOutcome) {
  class FailingStore final : public MemoryStore {
    absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
      RETURN_IF_ERROR(MemoryStore::WriteIfAbsent(key, bytes));
      return key.starts_with("log/items/segments") ? absl::PermissionDeniedError("no response")
                                                   : absl::OkStatus();
    }
  } store;
  CreateLogOfIds(store, 0);
  LogWriter writer({store, "items"}, 1);
  EXPECT_THAT(AppendId(writer, 1), IsError(StatusCode::kUnknown, "no response"));
  EXPECT_EQ(AppendId(writer, 1).value(), 1);
}

class LogWriterTest : public ::testing::Test {
 protected:
  void SetUp() override {
    CreateLogOfIds(store_, 6);
    segments_ = store_.List("log/items/segments").value();
  }

  const std::string& GetKey(uint64_t revision) const { return segments_[6 - revision].key; }

  void FlipBit(uint64_t revision, size_t offset) {
    std::string bytes = store_.Read(GetKey(revision)).value();
    bytes.at(offset) ^= 1;
    ASSERT_OK(store_.Delete(GetKey(revision)));
    ASSERT_OK(store_.WriteIfAbsent(GetKey(revision), bytes));
  }

  MemoryStore store_;
  const StoredLog log_{store_, "items"};
  LogWriter writer_{log_, 2};
  std::vector<ObjectInfo> segments_;
};

TEST_F(LogWriterTest, AMissingSegmentIsNotTheEnd) {
  ASSERT_OK(writer_.RefreshHead());
  ASSERT_OK(store_.Delete(GetKey(3)));
  EXPECT_THAT(ReadIds(store_, 0, 6), IsError(StatusCode::kDataLoss, GetKey(3)));
  ASSERT_OK(store_.Delete(GetKey(6)));
  EXPECT_THAT(ReadIds(store_, 3, 6), IsError(StatusCode::kDataLoss, GetKey(6)));
  EXPECT_THAT(writer_.RefreshHead(), IsError(StatusCode::kDataLoss, "revision 6"));
  EXPECT_THAT(AppendId(writer_, 7), IsError(StatusCode::kDataLoss, "revision 6"));
  EXPECT_THAT(ReadLogRange(store_, "other"), IsError(StatusCode::kDataLoss, "missing"));
}

TEST_F(LogWriterTest, DetectsEveryDamagedByte) {
  for (size_t offset = 0; offset < segments_.front().size; ++offset) {
    FlipBit(6, offset);
    EXPECT_THAT(ReadIds(store_, 0, 6), IsError(StatusCode::kDataLoss, GetKey(6)));
    FlipBit(6, offset);
  }
}

TEST_F(LogWriterTest, ADamagedSegmentFailsOnlyItsReadersUntilItIsTrimmed) {
  FlipBit(4, kSegmentHeaderBytes);
  EXPECT_EQ(AppendWithGeneratedId(writer_, 7).value(), 7);
  EXPECT_THAT(ReadIds(store_, 0, 7), IsError(StatusCode::kDataLoss, GetKey(4)));
  ASSERT_OK(TrimLog(log_, 6));
  EXPECT_THAT(ReadIds(store_, 6, 7).value(), ElementsAre(7));
  LogWriter next_writer(log_, 3);
  for (const uint64_t id : {1, 2, 3, 5, 6, 7, 8}) EXPECT_EQ(AppendId(next_writer, id).value(), id);
}

TEST_F(LogWriterTest, DiscardingRefusesRepetitionsAndFencesEarlierLeaders) {
  LogWriter deposed_writer(log_, 1);
  ASSERT_OK(deposed_writer.RefreshHead());
  ASSERT_OK(writer_.DiscardRecords(1000));
  ASSERT_OK(TrimLog(log_, 0));
  EXPECT_THAT(AppendId(deposed_writer, 9), IsError(StatusCode::kUnavailable, "later term"));
  EXPECT_THAT(ReadLogRange(store_, "items").value(), FieldsAre(7, 7));
  EXPECT_THAT(AppendId(writer_, 1), IsError(StatusCode::kFailedPrecondition, "was dropped"));
  EXPECT_EQ(AppendId(writer_, 9).value(), 8);
  LogWriter next_writer(log_, 3);
  EXPECT_THAT(AppendId(next_writer, 1), IsError(StatusCode::kFailedPrecondition, "was dropped"));
}

TEST_F(LogWriterTest, RequestOfATemporarilyDamagedSegmentAppliesOnce) {
  FlipBit(6, kSegmentHeaderBytes);
  LogWriter damaged_writer(log_, 3);
  EXPECT_THAT(AppendId(damaged_writer, 6), IsError(StatusCode::kFailedPrecondition, "repair-log"));
  EXPECT_THAT(AppendWithGeneratedId(damaged_writer, 6, GetUnixSeconds() - 60),
              IsError(StatusCode::kFailedPrecondition, "repair-log"));
  // The segment of revision 8 would otherwise have the entries of all earlier revisions.
  for (const uint64_t id : {7, 8}) EXPECT_EQ(AppendWithGeneratedId(damaged_writer, id).value(), id);
  FlipBit(6, kSegmentHeaderBytes);
  EXPECT_EQ(AppendId(damaged_writer, 6).value(), 6);
  LogWriter next_writer(log_, 4);
  EXPECT_EQ(AppendId(next_writer, 6).value(), 6);
}

TEST_F(LogWriterTest, IdsOfADamagedSegmentExpireOnlyAfterAnExportHasReplacedIt) {
  FlipBit(6, kSegmentHeaderBytes);
  int64_t unix_seconds = GetUnixSeconds();
  LogWriter next_writer(log_, 3, [&] { return unix_seconds; });
  next_writer.SetReplacedRevision(6);
  EXPECT_THAT(AppendId(next_writer, 6), IsError(StatusCode::kFailedPrecondition, "repair-log"));
  unix_seconds += kRequestIdRetention.count() + 1;
  next_writer.SetReplacedRevision(5);
  EXPECT_THAT(AppendId(next_writer, 6), IsError(StatusCode::kFailedPrecondition, "repair-log"));
  next_writer.SetReplacedRevision(6);
  EXPECT_EQ(AppendId(next_writer, 7).value(), 7);
}

TEST_F(LogWriterTest, AnIdFromAWrongClockDoesNotExtendTheRefusalsBesideDamage) {
  ASSERT_OK(AppendWithGeneratedId(writer_, 7, GetUnixSeconds() + 86'400).status());
  FlipBit(6, kSegmentHeaderBytes);
  LogWriter next_writer(log_, 3);
  EXPECT_THAT(AppendWithGeneratedId(next_writer, 8, GetUnixSeconds() + 60),
              IsError(StatusCode::kFailedPrecondition, "repair-log"));
  EXPECT_EQ(AppendWithGeneratedId(next_writer, 8, GetUnixSeconds() + 301).value(), 8);
}

TEST_F(LogWriterTest, DiscardingRestartsADamagedLog) {
  FlipBit(6, 0);
  ASSERT_OK(writer_.DiscardRecords(1000));
  EXPECT_EQ(AppendId(writer_, 1).value(), 1001);
}

TEST_F(LogWriterTest, ReadsAcrossAnAdvancedRevision) {
  constexpr uint64_t kRevision = 1'800'000'000'000'000;
  ASSERT_OK(writer_.AdvanceRevision(kRevision));
  LogWriter next_writer(log_, 3);
  EXPECT_EQ(AppendId(next_writer, 2).value(), 2);
  EXPECT_EQ(AppendId(next_writer, 7).value(), kRevision + 1);
  EXPECT_THAT(ReadIds(store_, 5, kRevision + 1).value(), ElementsAre(6, 7));
  EXPECT_THAT(ReadIds(store_, 5000, kRevision + 1).value(), ElementsAre(7));
}

TEST_F(LogWriterTest, ANewLeaderLoadsTheLatestRequestsFromFewSegments) {
  uint64_t last_id = 6;
  while (last_id < kMinRequestHistorySize * 2 - 1000) {
    std::vector<pb::AppendRequest> calls(77);
    for (pb::AppendRequest& call : calls) {
      ++last_id;
      call = CreateDeleteCall(last_id, last_id);
    }
    ASSERT_EQ(writer_.AppendCalls(calls).back().value(), last_id);
  }
  const uint64_t request_count = store_.request_count();
  LogWriter next_writer(log_, 3);
  for (uint64_t id = last_id; id > last_id - kMinRequestHistorySize; --id) {
    ASSERT_EQ(AppendId(next_writer, id).value(), id);
  }
  EXPECT_LE(store_.request_count() - request_count, 3 * 20);
}

}  // namespace
}  // namespace flashvec

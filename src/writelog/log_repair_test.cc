#include "writelog/log_repair.h"

#include <random>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "util/clock.h"
#include "util/request_id.h"
#include "util/status_macros.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"
#include "writelog/log_writer.h"
#include "writelog/testing/delete_call.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kTerm = 1;

// The call of each revision deletes the row with that id.
class DamagedLog {
 public:
  DamagedLog(uint64_t segment_count, uint64_t calls_per_segment) {
    EXPECT_OK(log.CreateLog());
    LogWriter writer(log, kTerm);
    for (uint64_t segment = 0; segment < segment_count; ++segment) {
      std::vector<pb::AppendRequest> calls;
      for (uint64_t id = writer.head_revision() + 1; calls.size() < calls_per_segment; ++id) {
        calls.push_back(CreateDeleteCall(id, id));
      }
      EXPECT_OK(writer.AppendCalls(calls).back());
    }
    objects_ = store->List("log/items/segments").value();
  }

  const std::string& GetKey(size_t segment) const { return objects_.rbegin()[segment].key; }

  void FlipBit(size_t segment, size_t offset) const {
    std::string bytes = store->Read(GetKey(segment)).value();
    bytes.at(offset) ^= 1;
    ASSERT_OK(store->Write(GetKey(segment), bytes));
  }

  absl::StatusOr<FilledGaps> Repair(const LogEvidence& evidence) const {
    ASSIGN_OR_RETURN(const LogEnd end, FindLogEnd(log, evidence));
    if (!end.loss.ok()) RETURN_IF_ERROR(ContinueLog(log, end, kTerm));
    return FillGaps(log, evidence.trimmed_revision, kTerm);
  }

  absl::StatusOr<uint64_t> AppendId(uint64_t id, Duration delay = {}) const {
    pb::AppendRequest call = CreateDeleteCall(id, id);
    const auto get_unix_seconds = [&] {
      return GetUnixSeconds() + static_cast<int64_t>(ToSeconds(delay));
    };
    return LogWriter(log, kTerm, get_unix_seconds).AppendCalls({&call, 1}).front();
  }

  absl::StatusOr<std::set<uint64_t>> ReadIds(uint64_t after_revision) const {
    ASSIGN_OR_RETURN(const LogRange range, ReadLogRange(*store, "items"));
    std::set<uint64_t> ids;
    RETURN_IF_ERROR(ReadLogRecords(*store, "items", after_revision, range.head_revision,
                                   [&](const pb::WriteRecord& record) {
                                     ids.insert(record.ids().begin(), record.ids().end());
                                     return absl::OkStatus();
                                   }));
    return ids;
  }

  const TemporaryDirectory directory;
  const std::shared_ptr<ObjectStore> store = ObjectStore::Open({.uri = directory.path()}).value();
  const StoredLog log{*store, "items"};

 private:
  std::vector<ObjectInfo> objects_;
};

TEST(LogRepairTest, KeepsEveryIntactWriteForReadersAtAnyRevision) {
  constexpr uint64_t kSegmentCount = 20;
  constexpr uint64_t kHeadRevision = 2 * kSegmentCount;
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const DamagedLog log(kSegmentCount, 2);
    std::set<uint64_t> expected_ids;
    for (size_t segment = 0; segment < kSegmentCount; ++segment) {
      const uint32_t fault = random() % 6;
      if (fault == 0) {
        ASSERT_OK(log.store->Delete(log.GetKey(segment)));
      }
      if (fault == 1) log.FlipBit(segment, 0);
      if (fault == 2) log.FlipBit(segment, kSegmentHeaderBytes);
      if (fault > 2) expected_ids.insert({2 * segment + 1, 2 * segment + 2});
    }
    if (seed % 3 == 0) {
      ASSERT_OK(log.store->DeleteAll("log/items/start"));
    }

    ASSERT_OK_AND_ASSIGN(const FilledGaps gaps, log.Repair({kHeadRevision, true}));
    uint64_t lost_count = 0;
    for (const auto& range : gaps.ranges) {
      lost_count += range.last_revision() - range.first_revision() + 1;
    }
    EXPECT_EQ(lost_count, kHeadRevision - expected_ids.size());
    for (const uint64_t id : expected_ids) EXPECT_EQ(log.AppendId(id).value(), id);
    EXPECT_GT(log.AppendId(1000).value(), kHeadRevision);
    expected_ids.insert(1000);
    for (uint64_t revision = 0; revision <= kHeadRevision; ++revision) {
      expected_ids.erase(revision);
      EXPECT_EQ(log.ReadIds(revision).value(), expected_ids);
    }
  }
}

TEST(LogRepairTest, AContinuedLogStillFailsTheReadersOfItsLostEnd) {
  const DamagedLog log(4, 1);
  ASSERT_OK(log.store->Delete(log.GetKey(3)));
  ASSERT_OK_AND_ASSIGN(const LogEnd end, FindLogEnd(log.log, {4, true}));
  EXPECT_THAT(end.loss, IsError(StatusCode::kDataLoss, "ends at revision 3"));
  ASSERT_OK(ContinueLog(log.log, end, kTerm));
  EXPECT_THAT(log.AppendId(4), IsError(StatusCode::kFailedPrecondition, "repair-log"));
  EXPECT_GT(log.AppendId(9, kRequestIdRetention + std::chrono::seconds(1)).value(), 1'000'000'000);
  EXPECT_THAT(log.ReadIds(4).value(), ElementsAre(9));
  EXPECT_THAT(log.ReadIds(3), IsError(StatusCode::kDataLoss, log.GetKey(3)));
}

TEST(LogRepairTest, OnlyARecordedHeadBoundsADamagedEnd) {
  const DamagedLog log(2, 3);
  log.FlipBit(1, 0);
  EXPECT_TRUE(FindLogEnd(log.log, {6, true})->is_exact);
  EXPECT_FALSE(FindLogEnd(log.log, {6, false})->is_exact);
  EXPECT_FALSE(FindLogEnd(log.log, {3, true})->is_exact);
}

TEST(LogRepairTest, AnInterruptedRepairIsAnnouncedOnce) {
  const DamagedLog log(4, 1);
  log.FlipBit(1, 0);
  ASSERT_OK(log.Repair({4, true}));
  ASSERT_OK_AND_ASSIGN(const FilledGaps gaps, log.Repair({4, true}));
  EXPECT_THAT(gaps.ranges, IsEmpty());
  EXPECT_THAT(gaps.unannounced, ElementsAre(std::pair(2, 1)));
  ASSERT_OK(AnnounceLostWrites(log.log, gaps, kTerm));
  EXPECT_THAT(log.Repair({5, true})->unannounced, IsEmpty());
}

TEST(LogRepairTest, ALostCallIsAppliedOnceIfItIsRepeatedAtAnyLaterRevision) {
  const DamagedLog log(20, 1);
  for (size_t segment = 0; segment < 14; ++segment) log.FlipBit(segment, 0);
  ASSERT_OK(AnnounceLostWrites(log.log, log.Repair({20, true}).value(), kTerm));
  for (uint64_t id = 1; id <= 14; ++id) {
    if (id == 10) {
      ASSERT_OK(TrimLog(log.log, 18));
    }
    EXPECT_EQ(log.AppendId(id).value(), 21 + id);
    EXPECT_EQ(log.AppendId(id).value(), 21 + id);
  }
  EXPECT_EQ(log.AppendId(15).value(), 15);
}

TEST(LogRepairTest, LowersTheStartOfALogThatWasCopiedAfterTheCatalog) {
  const DamagedLog log(6, 1);
  ASSERT_OK(TrimLog(log.log, 4));
  ASSERT_OK(log.Repair({6, true, 2}));
  EXPECT_THAT(log.ReadIds(2).value(), ElementsAre(5, 6));
}

TEST(LogRepairTest, TrimmingFreesAFullStore) {
  class FullStore final : public MemoryStore {
   public:
    absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) override {
      uint64_t byte_count = bytes.size();
      ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, List("log"));
      for (const ObjectInfo& object : objects) byte_count += object.size;
      if (byte_count > 20'000) return absl::UnavailableError("the store is full");
      return MemoryStore::WriteIfAbsent(key, bytes);
    }
  } store;
  const StoredLog log(store, "items");
  ASSERT_OK(log.CreateLog());
  LogWriter writer(log, kTerm);
  const auto append_call = [&] {
    pb::AppendRequest call = CreateDeleteCall(writer.head_revision() + 1, 1, 10);
    return writer.AppendCalls({&call, 1}).front();
  };
  while (append_call().ok()) {
  }
  const uint64_t revision = writer.head_revision();
  ASSERT_OK(TrimLog(log, revision));
  EXPECT_EQ(append_call().value(), revision + 1);
  EXPECT_EQ(store.List("log/items/segments")->size(), 1);
}

TEST(LogRepairTest, AFileThatNfsHasRenamedIsNoDamage) {
  const DamagedLog log(2, 1);
  const std::string directory = log.GetKey(1).substr(0, log.GetKey(1).rfind('/'));
  ASSERT_OK(log.store->Write(directory + "/.nfs000000000001", "bytes"));
  EXPECT_THAT(log.ReadIds(0).value(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace flashvec

#include "storage/drives/drive_reader.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "storage/drives/drive.h"
#include "storage/testing/test_drives.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using Locations = std::vector<DriveLocation>;

constexpr size_t kPage = kDrivePageBytes;
constexpr size_t kCapacity = size_t{2} << 20;

// Returns every other page, so that no two locations share a transfer.
Locations GetScatteredLocations(uint32_t drive, size_t first_page, size_t count) {
  Locations locations(count);
  for (size_t i = 0; i < count; ++i) locations[i] = {drive, (first_page + 2 * i) * kPage};
  return locations;
}

Locations GetConsecutiveLocations(uint32_t drive, size_t first_page, size_t count,
                                  size_t read_bytes = kPage) {
  Locations locations(count);
  for (size_t i = 0; i < count; ++i) locations[i] = {drive, first_page * kPage + i * read_bytes};
  return locations;
}

uint64_t GetProcessReadBytes() {
  std::ifstream file("/proc/self/io");
  std::string name;
  uint64_t value = 0;
  while (file >> name >> value && name != "read_bytes:") continue;
  return value;
}

class DriveReaderTest : public testing::TestWithParam<IoInterface> {
 protected:
  struct Outcome {
    DriveReader::BatchId id = 0;
    size_t success_count = 0;
    std::vector<size_t> failed_indices;
    std::optional<absl::Status> status;
    ReadCost cost;
    TimePoint finish_time;
  };

  void Open(uint32_t drive_count, const DriveProfile& profile = {},
            DriveReaderOptions options = {}) {
    options.io_interface = GetParam();
    drives_.emplace(drive_count, kCapacity, profile);
    reader_ = DriveReader::Create(context_, drives_->array(), options).value();
  }

  // Checks the contents of every successful read.
  Outcome& Submit(const Locations& locations, size_t read_bytes = kPage,
                  TimePoint deadline = TimePoint::max()) {
    Outcome& outcome = outcomes_.emplace_back();
    const auto on_read = [&outcome, locations, read_bytes](size_t index, const auto& data, auto) {
      EXPECT_FALSE(outcome.status.has_value());
      if (!data.ok()) return outcome.failed_indices.push_back(index);
      EXPECT_TRUE(*data == TestDrives::GetInitialBytes(locations[index], read_bytes));
      ++outcome.success_count;
    };
    const auto on_done = [&outcome](const absl::Status& status, const ReadCost& cost) {
      outcome.cost = cost;
      EXPECT_FALSE(outcome.status.has_value());
      outcome.status = status;
      outcome.finish_time = Clock::now();
    };
    outcome.id = reader_->Submit({locations, read_bytes, deadline, on_read, on_done}).value();
    return outcome;
  }

  void RunUntilIdle() {
    context_.restart();
    context_.run();
  }

  Duration GetQueueDelay(uint32_t drive) {
    return drives_->array().GetDrive(drive).GetQueueDelay(Clock::now());
  }

  DriveStatistics GetStatistics(uint32_t drive) { return drives_->array().GetStatistics()[drive]; }

  asio::io_context context_;
  std::optional<TestDrives> drives_;
  std::deque<Outcome> outcomes_;
  std::unique_ptr<DriveReader> reader_;
};

TEST_P(DriveReaderTest, ReadsConcurrentBatchesOfMixedSizesOnAnotherThread) {
  Open(3, {}, {.buffer_bytes = kMaxReadBytes});
  Random random(1);
  std::vector<size_t> read_counts;
  for (const size_t read_bytes : {kPage, 3 * kPage, kMaxReadBytes, 70 * kPage, kPage}) {
    Locations locations(kCapacity * 2 / read_bytes);
    for (DriveLocation& location : locations) {
      location = {static_cast<uint32_t>(random.NextBelow(3)), random.NextBelow(256) * kPage};
    }
    Submit(locations, read_bytes);
    read_counts.push_back(locations.size());
  }
  Submit({});
  read_counts.push_back(0);
  std::thread([&] { RunUntilIdle(); }).join();
  for (size_t i = 0; i < outcomes_.size(); ++i) {
    EXPECT_EQ(outcomes_[i].status, absl::OkStatus());
    EXPECT_EQ(outcomes_[i].success_count, read_counts[i]);
  }
}

TEST_P(DriveReaderTest, CountedBytesEqualTheKernelsCount) {
  Open(2);
  struct statfs file_system{};
  ASSERT_EQ(statfs(drives_->options().paths[0].c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "the kernel counts no tmpfs reads";
  // The first run may page in code.
  Submit(GetConsecutiveLocations(1, 0, 100, 3 * kPage), 3 * kPage);
  RunUntilIdle();
  GetProcessReadBytes();

  const uint64_t before = GetProcessReadBytes();
  Submit(GetConsecutiveLocations(0, 0, 100, 3 * kPage), 3 * kPage);
  RunUntilIdle();
  EXPECT_EQ(GetProcessReadBytes() - before, 300 * kPage);
  EXPECT_EQ(GetStatistics(0).bytes_read, 300 * kPage);
}

TEST_P(DriveReaderTest, NeverExceedsEitherLimitOfTheProfile) {
  Open(2, {.bytes_per_second = 4000.0 * kPage, .operations_per_second = 2000});
  const TimePoint start = Clock::now();
  const Locations small_reads = GetScatteredLocations(0, 0, 100);
  const Outcome& small = Submit(small_reads);
  const Outcome& large = Submit(GetConsecutiveLocations(1, 0, 40, 10 * kPage), 10 * kPage);
  EXPECT_EQ(GetQueueDelay(1), milliseconds(100));
  EXPECT_EQ(GetQueueDelay(0), milliseconds(50));
  RunUntilIdle();
  EXPECT_GE(small.finish_time - start, milliseconds(50));
  EXPECT_GE(large.finish_time - start, milliseconds(100));
  EXPECT_EQ(GetStatistics(1).busy_time, milliseconds(100));
  EXPECT_EQ(GetQueueDelay(0) + GetQueueDelay(1), Duration::zero());
}

TEST_P(DriveReaderTest, CancelledAndExpiredBatchesUseNoDriveTime) {
  Open(1, kReferenceDriveProfile);
  const Outcome& cancelled = Submit(GetConsecutiveLocations(0, 0, 100));
  const Outcome& expired = Submit(GetConsecutiveLocations(0, 100, 100), kPage, Clock::now());
  reader_->Cancel(cancelled.id);
  RunUntilIdle();
  EXPECT_FALSE(cancelled.status.has_value());
  EXPECT_THAT(*expired.status, IsError(absl::StatusCode::kDeadlineExceeded, "100 of 100 reads"));
  EXPECT_EQ(GetStatistics(0).dropped_read_count, 200U);
  EXPECT_EQ(GetStatistics(0).busy_time, Duration::zero());
  EXPECT_EQ(GetQueueDelay(0), Duration::zero());
}

TEST_P(DriveReaderTest, CallbackMayCancelItsBatchAndSubmitAnother) {
  Open(1);
  const Locations locations = GetConsecutiveLocations(0, 0, 50);
  int callback_count = 0;
  DriveReader::BatchId id = 0;
  const auto on_read = [&](auto...) {
    reader_->Cancel(id);
    Submit(locations);
    ++callback_count;
  };
  id = reader_->Submit({locations, kPage, TimePoint::max(), on_read, [](auto...) { FAIL(); }})
           .value();
  RunUntilIdle();
  EXPECT_EQ(callback_count, 1);
  EXPECT_EQ(outcomes_[0].success_count, 50U);
}

TEST_P(DriveReaderTest, CoalescedReadsSurviveTheCancellationOfOneBatch) {
  Open(1);
  const Locations locations = GetScatteredLocations(0, 0, 20);
  for (int i = 0; i < 3; ++i) Submit(locations);
  reader_->Cancel(outcomes_[0].id);
  RunUntilIdle();
  EXPECT_EQ(outcomes_[0].success_count, 0U);
  EXPECT_EQ(outcomes_[1].success_count, 20U);
  EXPECT_EQ(outcomes_[2].success_count, 20U);
  EXPECT_EQ(GetStatistics(0).read_count, 20U);
  EXPECT_EQ(GetStatistics(0).coalesced_read_count, 40U);
}

TEST_P(DriveReaderTest, AdjacentLocationsShareATransfer) {
  Open(2);
  const Outcome& outcome =
      Submit({{0, 4 * kPage}, {1, 6 * kPage}, {0, 0}, {0, 8 * kPage}, {0, 2 * kPage}}, 2 * kPage);
  RunUntilIdle();
  EXPECT_EQ(outcome.success_count, 5U);
  EXPECT_EQ(outcome.cost.read_count, 3U);
  EXPECT_EQ(outcome.cost.byte_count, 10 * kPage);
  EXPECT_EQ(GetStatistics(0).read_count, 2U);
}

TEST_P(DriveReaderTest, OverlappingBatchesCompleteUnderRandomCancellations) {
  Open(2, kReferenceDriveProfile);
  Random random(2);
  std::vector<std::optional<size_t>> expected_counts;
  for (int step = 0; step < 1500; ++step) {
    Locations locations(random.NextBelow(60));
    for (DriveLocation& location : locations) {
      location = {static_cast<uint32_t>(random.NextBelow(2)), random.NextBelow(80) * kPage};
    }
    Submit(locations, kPage, Clock::now() + std::chrono::minutes(60 + random.NextBelow(3)));
    expected_counts.emplace_back(locations.size());
    const size_t cancelled_index = outcomes_.size() - 1 - random.NextBelow(std::min(step + 1, 8));
    if (random.NextBelow(2) == 0 && !outcomes_[cancelled_index].status) {
      reader_->Cancel(outcomes_[cancelled_index].id);
      expected_counts[cancelled_index].reset();
    }
    context_.restart();
    for (uint64_t i = random.NextBelow(3); i > 0; --i) context_.run_one();
  }
  RunUntilIdle();
  for (size_t i = 0; i < outcomes_.size(); ++i) {
    ASSERT_EQ(outcomes_[i].status.has_value(), expected_counts[i].has_value());
    ASSERT_EQ(outcomes_[i].success_count, expected_counts[i].value_or(outcomes_[i].success_count));
  }
  EXPECT_GT(GetStatistics(0).coalesced_read_count, 0U);
  EXPECT_EQ(GetQueueDelay(0) + GetQueueDelay(1), Duration::zero());
}

// Its extent may be rewritten as soon as the batch is cancelled.
TEST_P(DriveReaderTest, IssuedReadOfACancelledBatchIsNotShared) {
  Open(1, {.base_latency = milliseconds(20)});
  Submit({{0, 0}});
  context_.run_one();
  reader_->Cancel(outcomes_[0].id);
  Submit({{0, 0}});
  RunUntilIdle();
  EXPECT_EQ(GetStatistics(0).read_count, 2U);
}

TEST_P(DriveReaderTest, StalledDriveDelaysOnlyItsOwnReads) {
  Open(2);
  drives_->array().SetExtraLatency(0, std::chrono::hours(1));
  const Outcome& stalled = Submit(GetConsecutiveLocations(0, 0, 400));
  const Outcome& expiring = Submit({{0, 500 * kPage}}, kPage, Clock::now() + milliseconds(30));
  const Outcome& healthy = Submit(GetConsecutiveLocations(1, 0, 500));
  while (!healthy.status || !expiring.status) {
    context_.run_one();
  }
  EXPECT_EQ(healthy.success_count, 500U);
  EXPECT_EQ(expiring.status->code(), absl::StatusCode::kDeadlineExceeded);
  reader_.reset();
  RunUntilIdle();
  EXPECT_FALSE(stalled.status.has_value());
}

TEST_P(DriveReaderTest, IssuesTheEarliestDeadlineFirst) {
  Open(1, {.operations_per_second = 1});
  const TimePoint deadline = Clock::now() + std::chrono::hours(1);
  const Outcome& later = Submit({{0, 0}}, kPage, deadline + std::chrono::hours(1));
  Submit({{0, kPage}}, kPage, deadline);
  context_.run_one();
  reader_->Cancel(later.id);
  EXPECT_EQ(GetStatistics(0).dropped_read_count, 1U);
}

TEST_P(DriveReaderTest, FinishesCachedBatchesOnePerTurnByDeadline) {
  Open(1);
  std::vector<int> finished_hours;
  for (const int hours : {3, -1, 1, 2}) {
    const auto on_done = [&finished_hours, hours](const absl::Status& status, const ReadCost&) {
      EXPECT_EQ(absl::IsDeadlineExceeded(status), hours < 0);
      if (status.ok()) finished_hours.push_back(hours);
    };
    ASSERT_OK(reader_->Submit({.deadline = Clock::now() + std::chrono::hours(hours),
                               .on_done = on_done,
                               .cached_bytes = size_t{1} << 20}));
  }
  for (size_t turn_count = 1; turn_count <= 3; ++turn_count) {
    context_.run_one();
    EXPECT_EQ(finished_hours.size(), turn_count);
  }
  EXPECT_EQ(finished_hours, (std::vector{1, 2, 3}));
}

TEST_P(DriveReaderTest, ShortReadFailsOnlyThatRead) {
  Open(1);
  std::filesystem::resize_file(drives_->options().paths[0], 5 * kPage);
  const Outcome& outcome = Submit(GetConsecutiveLocations(0, 0, 4, 2 * kPage), 2 * kPage);
  RunUntilIdle();
  EXPECT_EQ(outcome.status, absl::OkStatus());
  EXPECT_EQ(outcome.success_count, 2U);
  EXPECT_THAT(outcome.failed_indices, testing::UnorderedElementsAre(2, 3));
  EXPECT_EQ(GetStatistics(0).error_count, 1U);
}

TEST_P(DriveReaderTest, BoundsThePendingReads) {
  Open(1, {}, {.max_pending_read_count = 10});
  const Locations locations = GetConsecutiveLocations(0, 0, 6);
  Submit(locations);
  EXPECT_THAT(reader_->Submit({.locations = locations, .read_bytes = kPage}),
              IsError(absl::StatusCode::kResourceExhausted, "the limit is 10"));
  RunUntilIdle();
  Submit(locations);
}

INSTANTIATE_TEST_SUITE_P(Interfaces, DriveReaderTest,
                         testing::Values(IoInterface::kPreferIoUring, IoInterface::kLinuxAio));

}  // namespace
}  // namespace flashvec

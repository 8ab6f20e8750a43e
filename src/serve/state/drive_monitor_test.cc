#include "serve/state/drive_monitor.h"

#include <gmock/gmock.h>

#include "storage/drives/drive_reader.h"
#include "storage/testing/test_drives.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class DriveMonitorTest : public ::testing::Test {
 protected:
  struct Activity {
    uint64_t read_count = 1000;
    Duration latency = microseconds(500);
    uint64_t dropped_read_count = 0;
    uint64_t error_count = 0;
    Duration busy_time{0};
  };

  // For `sample_count` seconds, the drives below `drive_count` have `activity` in each second and
  // the others `other_activity_`.
  void AddSamples(int sample_count, uint32_t drive_count, const Activity& activity) {
    for (int sample = 0; sample < sample_count; ++sample) {
      for (uint32_t drive = 0; drive < statistics_.size(); ++drive) {
        const Activity added = drive < drive_count ? activity : other_activity_;
        statistics_[drive].read_count += added.read_count;
        statistics_[drive].total_read_latency += added.latency * added.read_count;
        statistics_[drive].dropped_read_count += added.dropped_read_count;
        statistics_[drive].error_count += added.error_count;
        statistics_[drive].busy_time += added.busy_time;
      }
      now_ += std::chrono::seconds(1);
      monitor_.AddSample(statistics_, now_);
    }
  }

  Activity other_activity_;
  std::vector<DriveStatistics> statistics_{12};
  TimePoint now_ = Clock::now();
  DriveMonitor monitor_;
};

TEST_F(DriveMonitorTest, ExcludesADriveWithRepeatedErrorsForALimitedTime) {
  AddSamples(2, 1, {.error_count = 1});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
  AddSamples(1, 1, {.error_count = 10});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
  AddSamples(29 * 60, 1, {.read_count = 0});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
  AddSamples(60, 1, {.read_count = 0});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, ExcludesAPersistentlySlowDriveButNotAfterOneSpike) {
  AddSamples(2, 1, {.latency = milliseconds(50)});
  AddSamples(1, 0, {});
  AddSamples(2, 1, {.latency = milliseconds(50)});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
  AddSamples(2, 1, {.latency = milliseconds(50)});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
}

TEST_F(DriveMonitorTest, ExcludesASlowDriveThatIsRarelyRead) {
  other_activity_.read_count = 1;
  AddSamples(4, 1, {.read_count = 3, .latency = milliseconds(30)});
  AddSamples(1, 1, {.read_count = 0});
  AddSamples(3, 1, {.read_count = 1, .latency = milliseconds(30)});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
  AddSamples(1, 1, {.read_count = 1, .latency = milliseconds(30)});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
}

TEST_F(DriveMonitorTest, KeepsARarelyReadDriveThatIsSometimesFast) {
  other_activity_.read_count = 1;
  for (int round = 0; round < 10; ++round) {
    AddSamples(7, 1, {.read_count = 1, .latency = milliseconds(30)});
    AddSamples(1, 1, {.read_count = 1});
  }
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, KeepsASlowDriveWhileNoOtherIsRead) {
  other_activity_.read_count = 0;
  AddSamples(20, 1, {.read_count = 1, .latency = milliseconds(30)});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, ExcludesASlowDriveWhileHedgesCancelReadsOnAllDrives) {
  other_activity_.dropped_read_count = 1000;
  AddSamples(4, 1, {.latency = milliseconds(30), .dropped_read_count = 1000});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
}

TEST_F(DriveMonitorTest, KeepsADriveThatIsOnlyBeingLoaded) {
  AddSamples(10, 1, {.read_count = 0, .busy_time = milliseconds(30)});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, ExcludesADriveThatCompletesNothing) {
  AddSamples(4, 1, {.read_count = 0, .dropped_read_count = 1000});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
}

TEST_F(DriveMonitorTest, KeepsAHotDriveAndAnIdleDrive) {
  AddSamples(10, 1, {.read_count = 5000, .latency = milliseconds(50)});
  AddSamples(10, 1, {.read_count = 0});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, ExcludesAHotDriveWhoseReadsAreTooFewToExplainItsLatency) {
  other_activity_.read_count = 100;
  AddSamples(4, 1, {.read_count = 500, .latency = milliseconds(30)});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
}

TEST_F(DriveMonitorTest, ExcludesAHotDriveThatDropsMostReadsAtALowThroughput) {
  AddSamples(4, 1, {.read_count = 100, .latency = milliseconds(15), .dropped_read_count = 4000});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(0));
}

// An expected failure; see the README. The drive should be excluded.
TEST_F(DriveMonitorTest, KnownIssueKeepsASlowHotDriveWithAHighThroughput) {
  other_activity_.read_count = 300;
  AddSamples(10, 1, {.read_count = 1500, .latency = milliseconds(30)});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, KeepsAHotDriveWhoseReadsArriveInBursts) {
  other_activity_.read_count = 40;
  AddSamples(10, 1, {.read_count = 800, .latency = milliseconds(10)});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, KeepsAllDrivesWhenMostMisbehave) {
  AddSamples(10, 12, {.latency = milliseconds(50)});
  AddSamples(10, 5, {.latency = milliseconds(50)});
  AddSamples(1, 12, {.error_count = 1});
  AddSamples(1, 2, {.error_count = 10});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, ExcludesAHungDriveOfAnIdleArrayWhileItsTransferIsOverdue) {
  other_activity_.read_count = 0;
  statistics_[5].overdue_transfer_count = 1;
  AddSamples(1, 0, {});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
  AddSamples(3, 0, {});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(5));
  AddSamples(30 * 60, 0, {});
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(5));
  statistics_[5].overdue_transfer_count = 0;
  AddSamples(30 * 60, 0, {});
  EXPECT_THAT(monitor_.GetFailedDrives(), IsEmpty());
}

TEST_F(DriveMonitorTest, ReadThatNeverReturnsExcludesItsDriveAndStopsStallingTheReader) {
  TestDrives drives(3, kDrivePageBytes);
  drives.array().SetExtraLatency(1, std::chrono::hours(1));
  asio::io_context context;
  const auto reader = DriveReader::Create(context, drives.array(), {}).value();
  const DriveLocation location{.drive = 1};
  const DriveReader::BatchId batch_id = reader
                                            ->Submit({{&location, 1},
                                                      kDrivePageBytes,
                                                      TimePoint::max(),
                                                      [](auto&&...) {},
                                                      [](auto&&...) {}})
                                            .value();
  ASSERT_TRUE(WaitUntil([&] {
    context.run_one();
    return monitor_.AddSample(drives.array().GetStatistics(), Clock::now());
  }));
  EXPECT_THAT(monitor_.GetFailedDrives(), ElementsAre(1));
  EXPECT_GT(reader->GetOldestReadAge(), Duration::zero());

  reader->Cancel(batch_id);
  EXPECT_TRUE(WaitUntil([&] {
    context.run_one();
    return reader->GetOldestReadAge() == Duration::zero();
  }));
}

}  // namespace
}  // namespace flashvec

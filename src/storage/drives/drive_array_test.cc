#include "storage/drives/drive_array.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include <gtest/gtest.h>

#include "storage/drives/drive.h"
#include "storage/drives/extent_allocator.h"
#include "storage/testing/loop_device.h"
#include "storage/testing/test_drives.h"
#include "util/file_descriptor.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr size_t kPage = kDrivePageBytes;
constexpr size_t kCapacity = size_t{1} << 20;

TEST(DriveArrayTest, StripedBlocksSurviveReopening) {
  const TemporaryDirectory directory;
  for (const bool preallocate : {true, false}) {
    const std::filesystem::path parent = directory.path() / std::to_string(preallocate);
    DriveArrayOptions options{.paths = {parent / "a", parent / "b", parent / "c"},
                              .capacity_bytes = kCapacity + 1,
                              .preallocate = preallocate};
    ASSERT_OK_AND_ASSIGN(auto drives, DriveArray::Open(options));
    const StripedExtent extent =
        ExtentAllocator(drives->GetCapacities()).Allocate(200, 3 * kPage).value();
    const std::string blocks = TestDrives::GetInitialBytes({}, 200 * 3 * kPage);
    ASSERT_OK(drives->WriteBlocks(extent.LocateRange(0, 200), blocks));
    const auto block_count =
        std::ranges::count(extent.LocateRange(0, 200), 0, &DriveLocation::drive);
    EXPECT_EQ(drives->GetStatistics()[0].bytes_written, block_count * 3 * kPage);

    drives.reset();
    options.capacity_bytes = 0;
    ASSERT_OK_AND_ASSIGN(drives, DriveArray::Open(options));
    EXPECT_THAT(drives->GetCapacities(), testing::Each(kCapacity));
    std::string read_back(50 * 3 * kPage, '\0');
    ASSERT_OK(drives->ReadBlocks(extent.LocateRange(101, 50), read_back));
    EXPECT_TRUE(read_back == blocks.substr(101 * 3 * kPage, read_back.size()));
  }
}

TEST(DriveArrayTest, RefusesInvalidOptions) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "drive";
  EXPECT_THAT(DriveArray::Open({}), IsError(absl::StatusCode::kInvalidArgument, "no drive"));
  EXPECT_THAT(DriveArray::Open({.paths = {path}}),
              IsError(absl::StatusCode::kInvalidArgument, "capacity_bytes is 0"));
  EXPECT_THAT(DriveArray::Open({.paths = {path, path}, .capacity_bytes = kPage}),
              IsError(absl::StatusCode::kInvalidArgument, "listed twice"));
}

TEST(DriveArrayTest, TruncatedFileFailsReadsUntilItIsRewritten) {
  TestDrives drives(1, kCapacity);
  std::filesystem::resize_file(drives.options().paths[0], 0);
  const DriveLocation location{0, 8 * kPage};
  std::string block(kPage, 'x');
  EXPECT_THAT(drives.array().ReadBlocks({&location, 1}, block),
              IsError(absl::StatusCode::kDataLoss, "short read"));
  EXPECT_EQ(drives.array().GetStatistics()[0].error_count, 1U);
  EXPECT_OK(drives.array().WriteBlocks({&location, 1}, block));
  EXPECT_OK(drives.array().ReadBlocks({&location, 1}, block));
}

TEST(DriveArrayTest, WritesCountAgainstTheProfile) {
  TestDrives drives(1, kCapacity, {.bytes_per_second = 10.0 * kCapacity});
  const DriveLocation location;
  const TimePoint start = Clock::now();
  ASSERT_OK(drives.array().WriteBlocks({&location, 1}, std::string(kCapacity, 'x')));
  EXPECT_GE(Clock::now() - start, std::chrono::milliseconds(100));
  EXPECT_EQ(drives.array().GetStatistics()[0].busy_time, std::chrono::milliseconds(100));
}

TEST(DriveArrayTest, WritesArePacedWhileQueriesAreActive) {
  TestDrives drives(1, kCapacity, kReferenceDriveProfile);
  const StripedExtent extent =
      ExtentAllocator(drives.array().GetCapacities()).Allocate(kCapacity / kPage, kPage).value();
  const TimePoint start = Clock::now();
  drives.array().RecordQueryActivity(start + std::chrono::hours(1));
  ASSERT_OK(drives.array().WriteBlocks(extent.LocateRange(0, extent.block_count()),
                                       std::string(kCapacity, 'x')));
  EXPECT_GE(Clock::now() - start, 18 * kReferenceDriveProfile.GetServiceTime(kCapacity));
}

TEST(DriveArrayTest, BatchSizeFollowsTheThroughputOfTheDrives) {
  const auto measure_batch_bytes = [](double bytes_per_second) {
    TestDrives drives(2, kCapacity, {.bytes_per_second = bytes_per_second});
    drives.array().RecordQueryActivity(Clock::now() + std::chrono::hours(1));
    const DriveLocation location;
    for (int i = 0; i < 100; ++i) {
      EXPECT_OK(drives.array().WriteBlocks({&location, 1}, std::string(kPage, 'x')));
    }
    return static_cast<double>(drives.array().GetBatchBytes());
  };
  EXPECT_NEAR(measure_batch_bytes(2e9) / measure_batch_bytes(2e8), 10, 0.5);
}

// A mount claims its device in the same way as O_EXCL.
TEST(DriveArrayTest, RefusesABlockDeviceThatIsInUse) {
  const TestDrives files(1, kCapacity);
  const auto device = LoopDevice::AttachFile(files.options().paths[0]);
  if (!device) GTEST_SKIP() << "this process cannot create a loop device";
  const std::filesystem::path& path = device->path;
  EXPECT_OK(DriveArray::Open({.paths = {path}}).status());
  const FileDescriptor claim(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  ASSERT_GE(claim.get(), 0);
  EXPECT_THAT(DriveArray::Open({.paths = {path}}),
              IsError(absl::StatusCode::kFailedPrecondition, "mounted"));
}

TEST(DriveArrayTest, RepairIsNotLimitedToTheBackgroundShareOfASaturatedDrive) {
  // 4,096 transfers, each of which would wait 25 ms with kBackground.
  constexpr int kTransferCount = 4096;
  TestDrives drives(1, kCapacity, kReferenceDriveProfile);
  const TimePoint start = Clock::now();
  drives.array().RecordQueryActivity(start + std::chrono::hours(1));
  drives.array().GetDrive(0).AddQueuedTime(std::chrono::hours(1));
  const std::vector<DriveLocation> locations(kTransferCount);
  std::string blocks(kTransferCount * kPage, 0);
  ASSERT_OK(drives.array().ReadBlocks(locations, blocks, TransferPriority::kRepair));
  EXPECT_LT(Clock::now() - start, kTransferCount * std::chrono::milliseconds(25));
}

TEST(DriveArrayTest, WriteToADeviceThatLostItsCapacityIsADriveError) {
  const TestDrives files(1, kCapacity);
  const auto device = LoopDevice::AttachFile(files.options().paths[0]);
  if (!device) GTEST_SKIP() << "this process cannot create a loop device";
  ASSERT_OK_AND_ASSIGN(const auto drives, DriveArray::Open({.paths = {device->path}}));
  std::filesystem::resize_file(files.options().paths[0], 0);
  ASSERT_EQ(::ioctl(device->descriptor.get(), LOOP_SET_CAPACITY), 0);
  const DriveLocation location;
  const absl::Status status = drives->WriteBlocks({&location, 1}, std::string(kPage, 'x'));
  EXPECT_FALSE(status.ok() || absl::IsResourceExhausted(status)) << status;
  EXPECT_EQ(drives->GetStatistics()[0].error_count, 1U);
}

// A signal handler suspends the caller at the return from a system call, as a preemption does.
TEST(DriveArrayTest, SuspendedCallerDoesNotMakeItsTransferOverdue) {
  static std::atomic<bool> is_suspended;
  TestDrives drives(1, kCapacity);
  const auto previous_handler = std::signal(SIGUSR1, [](int) {
    for (is_suspended = true; is_suspended;) ::poll(nullptr, 0, 1);
  });
  std::jthread caller([&](const std::stop_token& stop_token) {
    const std::vector<DriveLocation> locations(64);
    std::string blocks(locations.size() * kPage, 0);
    while (!stop_token.stop_requested()) drives.array().ReadBlocks(locations, blocks).IgnoreError();
  });
  const auto get_statistics = [&] { return drives.array().GetStatistics()[0]; };
  EXPECT_TRUE(WaitUntil([&] { return get_statistics().background_bytes_read > 0; }));
  ::pthread_kill(caller.native_handle(), SIGUSR1);
  EXPECT_TRUE(WaitUntil([] { return is_suspended.load(); }));
  std::this_thread::sleep_for(kTransferTimeout);
  EXPECT_TRUE(WaitUntil([&] { return get_statistics().overdue_transfer_count == 0; }));
  is_suspended = false;
  std::signal(SIGUSR1, previous_handler);
}

TEST(DriveArrayTest, EveryExtentOfUnequalDrivesUsesAtLeastHalfOfThem) {
  const TestDrives files(4, kPage);
  const auto& paths = files.options().paths;
  constexpr size_t kPageCounts[] = {32, 128, 128, 1024};
  for (size_t i = 0; i < paths.size(); ++i) {
    std::filesystem::resize_file(paths[i], kPageCounts[i] * kPage);
  }
  ASSERT_OK_AND_ASSIGN(const auto drives, DriveArray::Open({.paths = paths}));
  ExtentAllocator allocator(drives->GetCapacities());
  std::vector<StripedExtent> extents;
  while (allocator.GetFreeBytes() > 0) {
    ASSERT_OK_AND_ASSIGN(extents.emplace_back(), allocator.Allocate(32, kPage));
    int drive_count = 0;
    for (uint32_t drive = 0; drive < paths.size(); ++drive) {
      drive_count += extents.back().UsesDrive(drive) ? 1 : 0;
    }
    EXPECT_GE(drive_count, 2);
  }
}

TEST(DriveArrayTest, OpensWithoutItsUnmountedAndDanglingDrives) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.path());
  std::ofstream(root / "record") << (root / "mount").string() << '\n';
  std::filesystem::create_symlink(root / "device", root / "link");
  DriveArrayOptions options{.paths = {root / "mount/drive", root / "link"},
                            .capacity_bytes = kPage};
  EXPECT_THAT(DriveArray::Open(options, root / "record"),
              IsError(absl::StatusCode::kNotFound, "mount is not mounted"));
  options.paths.push_back(root / "new/drive");
  for (int start = 0; start < 2; ++start) {
    ASSERT_OK_AND_ASSIGN(const auto drives, DriveArray::Open(options, root / "record"));
    EXPECT_THAT(drives->GetCapacities(), testing::ElementsAre(0, 0, kPage));
  }
  EXPECT_FALSE(std::filesystem::exists(root / "mount") || std::filesystem::exists(root / "device"));
}

}  // namespace
}  // namespace flashvec

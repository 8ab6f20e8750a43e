#include "storage/drives/read_scheduler.h"

#include <fstream>

#include <gtest/gtest.h>

#include "storage/testing/loop_device.h"
#include "storage/testing/test_drives.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// Linux AIO on a hung device: no read completes.
class HungAioQueue : public IoQueue {
 public:
  explicit HungAioQueue(size_t& read_count) : read_count_(read_count) {}

  void AddRead(const DriveLocation& /*location*/, std::span<char> /*buffer*/,
               void* /*tag*/) override {
    ++read_count_;
  }
  void Poll(std::vector<IoCompletion>& /*completions*/) override {}
  bool BlocksOnFullDevice() const override {
    return CreateAioQueue({}).value()->BlocksOnFullDevice();
  }

 private:
  size_t& read_count_;
};

TEST(ReadSchedulerTest, AioReadersTogetherDoNotFillTheQueueOfAHungDevice) {
  constexpr size_t kReaderCount = 16;
  const TestDrives files(1, kDrivePageBytes);
  const auto device = LoopDevice::AttachFile(files.options().paths[0]);
  if (!device) GTEST_SKIP() << "this process cannot create a loop device";
  size_t request_limit = 0;
  std::ifstream("/sys/block" / device->path.filename() / "queue/nr_requests") >> request_limit;
  if (request_limit == 0) GTEST_SKIP() << "nr_requests is not readable";
  ASSERT_OK_AND_ASSIGN(const auto drives, DriveArray::Open({.paths = {device->path}}));

  size_t read_count = 0;
  std::deque<ReadScheduler> schedulers;
  for (size_t i = 0; i < kReaderCount; ++i) {
    schedulers.emplace_back(*drives, DriveReaderOptions(),
                            std::make_unique<ReadBufferPool>(kMaxReadBytes),
                            std::make_unique<HungAioQueue>(read_count));
  }
  const std::vector<DriveLocation> locations(request_limit);
  for (ReadScheduler& scheduler : schedulers) {
    const size_t previous_count = read_count;
    ASSERT_OK(scheduler.Submit({locations, kDrivePageBytes}, Clock::now()));
    scheduler.Poll(Clock::now());
    scheduler.CancelAll();
    EXPECT_GT(read_count, previous_count);
  }
  EXPECT_LT(read_count, request_limit);
}

// Completes the first three attempts with EAGAIN.
class CongestedQueue : public IoQueue {
 public:
  explicit CongestedQueue(std::vector<DriveLocation>& attempts) : attempts_(attempts) {}

  void AddRead(const DriveLocation& location, std::span<char> buffer, void* tag) override {
    attempts_.push_back(location);
    completions_.push_back({tag, attempts_.size() <= 3 ? -EAGAIN : std::ssize(buffer)});
  }
  void Poll(std::vector<IoCompletion>& completions) override {
    completions = std::exchange(completions_, {});
  }

 private:
  std::vector<DriveLocation>& attempts_;
  std::vector<IoCompletion> completions_;
};

TEST(ReadSchedulerTest, RepeatsAReadThatCompletesWithEagain) {
  TestDrives drives(2, 4 * kDrivePageBytes);
  std::vector<DriveLocation> attempts;
  ReadScheduler scheduler(drives.array(), DriveReaderOptions(),
                          std::make_unique<ReadBufferPool>(kMaxReadBytes),
                          std::make_unique<CongestedQueue>(attempts));
  const DriveLocation location{1, 2 * kDrivePageBytes};
  absl::Status read_status = absl::UnknownError("on_read was not called");
  ASSERT_OK(scheduler.Submit(
      {.locations = {&location, 1},
       .read_bytes = kDrivePageBytes,
       .on_read = [&](size_t, const auto& data, std::string_view) { read_status = data.status(); },
       .on_done = [](const absl::Status&, const ReadCost&) {}},
      Clock::now()));
  while (scheduler.Poll(Clock::now())) {
  }
  EXPECT_OK(read_status);
  EXPECT_EQ(attempts, std::vector(4, location));
  EXPECT_EQ(drives.array().GetStatistics()[1].error_count, 0U);
}

}  // namespace
}  // namespace flashvec

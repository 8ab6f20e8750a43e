#include <fcntl.h>
#include <libaio.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <cstdlib>
#include <future>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "storage/drives/drive_reader.h"
#include "storage/drives/io_queue.h"
#include "storage/drives/read_buffer_pool.h"
#include "storage/testing/loop_device.h"
#include "storage/testing/test_drives.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

// From linux/fs.h, which conflicts with sys/mount.h.
constexpr auto kFreezeRequest = _IOWR('X', 119, int);
constexpr auto kThawRequest = _IOWR('X', 120, int);
constexpr size_t kImageBytes = 32 << 20;
constexpr size_t kDeviceBytes = 8 << 20;

// A loop device handles one request at a time, so all of them hang behind a write to its backing
// file while that file system is frozen.
TEST(AioQueueTest, PollDoesNotWaitForAHungDevice) {
  const TestDrives files(1, kImageBytes);
  const std::filesystem::path image_path = files.options().paths[0];
  const auto image = LoopDevice::AttachFile(image_path);
  if (!image) GTEST_SKIP() << "this process cannot create a loop device";
  const std::filesystem::path mount_point = image_path.parent_path() / "mount";
  std::filesystem::create_directory(mount_point);
  // NOLINTNEXTLINE(bugprone-command-processor): the path is that of a loop device.
  if (std::system(absl::StrCat("mkfs.ext4 -q ", image->path.string()).c_str()) != 0 ||
      ::mount(image->path.c_str(), mount_point.c_str(), "ext4", 0, nullptr) != 0) {
    GTEST_SKIP() << "this process cannot mount a file system";
  }
  const FileDescriptor backing_file(
      ::open((mount_point / "device").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  ASSERT_EQ(::ftruncate(backing_file.get(), kDeviceBytes), 0);
  const auto device = LoopDevice::AttachFile(mount_point / "device");
  ::umount2(mount_point.c_str(), MNT_DETACH);
  ASSERT_TRUE(device);
  const FileDescriptor drive(::open(device->path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  ReadBufferPool buffers(kMaxReadBytes);
  const std::span<char> page(buffers.Allocate(kDrivePageBytes), kDrivePageBytes);
  const int descriptor = drive.get();
  ASSERT_OK_AND_ASSIGN(const auto queue, CreateAioQueue({&descriptor, 1}));

  ASSERT_EQ(::ioctl(backing_file.get(), kFreezeRequest, 0), 0);
  io_context_t write_context = nullptr;
  ::io_setup(1, &write_context);
  iocb write_request{};
  io_prep_pwrite(&write_request, descriptor, page.data(), page.size(), 0);
  iocb* write_pointer = &write_request;
  EXPECT_EQ(::io_submit(write_context, 1, &write_pointer), 1);

  // Reads that are not adjacent each take a request of the device's queue.
  std::vector<IoCompletion> completions;
  std::promise<void> poll_finished;
  std::future<bool> has_finished_in_time = std::async(std::launch::async, [&] {
    const auto status = poll_finished.get_future().wait_for(std::chrono::seconds(30));
    ::ioctl(backing_file.get(), kThawRequest, 0);
    return status == std::future_status::ready;
  });
  for (size_t read = 0; read < kMaxIoQueueDepth; ++read) {
    queue->AddRead({.offset = 2 * (read + 1) * kDrivePageBytes}, page, nullptr);
    queue->Poll(completions);
  }
  EXPECT_THAT(completions, testing::IsEmpty());
  poll_finished.set_value();
  EXPECT_TRUE(has_finished_in_time.get());
  ::io_destroy(write_context);

  ASSERT_TRUE(WaitUntil([&] {
    queue->Poll(completions);
    return completions.size() == kMaxIoQueueDepth;
  }));
  for (const IoCompletion& completion : completions) EXPECT_EQ(completion.result, kDrivePageBytes);
}

}  // namespace
}  // namespace flashvec

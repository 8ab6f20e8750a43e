#include "storage/drives/drive_reader.h"

#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <asio/post.hpp>

#include "storage/drives/drive.h"
#include "storage/drives/read_scheduler.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<std::unique_ptr<IoQueue>> CreateIoQueue(const DriveArray& drives,
                                                       IoInterface io_interface,
                                                       std::span<char> buffer_memory) {
  std::vector<int> descriptors(drives.drive_count());
  for (uint32_t i = 0; i < drives.drive_count(); ++i) {
    descriptors[i] = drives.GetDrive(i).descriptor();
  }
  if (io_interface == IoInterface::kPreferIoUring) {
    auto queue = CreateIoUringQueue(descriptors, buffer_memory);
    if (queue.ok()) return queue;
    spdlog::warn("io_uring is unavailable ({}); using Linux AIO", queue.status().message());
  }
  return CreateAioQueue(descriptors);
}

}  // namespace

absl::StatusOr<std::unique_ptr<DriveReader>> DriveReader::Create(
    asio::io_context& context, DriveArray& drives, const DriveReaderOptions& options) {
  if (options.buffer_bytes < kMaxReadBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("buffer_bytes is ", options.buffer_bytes, "; the minimum is ", kMaxReadBytes));
  }
  if (options.queue_depth == 0 || options.queue_depth > kMaxIoQueueDepth) {
    return absl::InvalidArgumentError(absl::StrCat("queue_depth is ", options.queue_depth,
                                                   "; the range is 1 to ", kMaxIoQueueDepth));
  }
  auto buffers = std::make_unique<ReadBufferPool>(options.buffer_bytes);
  ASSIGN_OR_RETURN(std::unique_ptr<IoQueue> io_queue,
                   CreateIoQueue(drives, options.io_interface, buffers->memory()));
  return std::unique_ptr<DriveReader>(new DriveReader(
      context,
      std::make_shared<ReadScheduler>(drives, options, std::move(buffers), std::move(io_queue))));
}

DriveReader::DriveReader(asio::io_context& context, std::shared_ptr<ReadScheduler> scheduler)
    : scheduler_(std::move(scheduler)), timer_(context) {}

DriveReader::~DriveReader() { scheduler_->CancelAll(); }

absl::StatusOr<DriveReader::BatchId> DriveReader::Submit(ReadBatch batch) {
  ASSIGN_OR_RETURN(const BatchId id, scheduler_->Submit(std::move(batch), Clock::now()));
  PostPoll();
  return id;
}

void DriveReader::Cancel(BatchId id) { scheduler_->Cancel(id); }

Duration DriveReader::GetOldestReadAge() const { return scheduler_->oldest_read_age(); }

void DriveReader::PostPoll() {
  if (std::exchange(is_poll_posted_, true)) return;
  asio::post(timer_.get_executor(), [this, scheduler = std::weak_ptr(scheduler_)] {
    if (scheduler.expired()) return;
    is_poll_posted_ = false;
    Poll();
  });
}

void DriveReader::Poll() {
  const std::optional<TimePoint> next_time = scheduler_->Poll(Clock::now());
  if (!next_time) {
    timer_.cancel();
  } else if (*next_time <= Clock::now()) {
    PostPoll();
  } else {
    timer_.expires_at(*next_time);
    timer_.async_wait([this, scheduler = std::weak_ptr(scheduler_)](const asio::error_code& error) {
      if (!error && !scheduler.expired()) Poll();
    });
  }
}

}  // namespace flashvec

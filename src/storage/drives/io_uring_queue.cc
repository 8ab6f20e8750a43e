#include <liburing.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include <absl/log/check.h>
#include <spdlog/spdlog.h>

#include "storage/drives/io_queue.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

class IoUringQueue : public IoQueue {
 public:
  ~IoUringQueue() override {
    if (is_initialized_) io_uring_queue_exit(&ring_);
  }

  absl::Status Initialize(std::span<const int> descriptors, std::span<char> buffer_memory) {
    // DEFER_TASKRUN postpones completion work until Poll; otherwise every interrupt would wake the
    // thread. It binds the ring to one thread, which R_DISABLED lets the first Poll choose.
    constexpr unsigned kFlags = IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SINGLE_ISSUER |
                                IORING_SETUP_R_DISABLED | IORING_SETUP_TASKRUN_FLAG |
                                IORING_SETUP_SUBMIT_ALL;
    int result = io_uring_queue_init(kMaxIoQueueDepth, &ring_, kFlags);
    if (result < 0) return absl::ErrnoToStatus(-result, "io_uring_setup");
    is_initialized_ = true;
    result = io_uring_register_files(&ring_, descriptors.data(), descriptors.size());
    if (result < 0) return absl::ErrnoToStatus(-result, "io_uring_register_files");

    const iovec memory{buffer_memory.data(), buffer_memory.size()};
    result = io_uring_register_buffers(&ring_, &memory, 1);
    has_registered_buffers_ = result == 0;
    if (!has_registered_buffers_) {
      spdlog::warn(
          "cannot register {} bytes of read buffers ({}); reads will use more CPU until "
          "RLIMIT_MEMLOCK is raised",
          buffer_memory.size(), std::generic_category().message(-result));
    }
    return absl::OkStatus();
  }

  void AddRead(const DriveLocation& location, std::span<char> buffer, void* tag) override {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    CHECK(entry != nullptr);
    const auto file_index = static_cast<int>(location.drive);
    if (has_registered_buffers_) {
      io_uring_prep_read_fixed(entry, file_index, buffer.data(), buffer.size(), location.offset, 0);
    } else {
      io_uring_prep_read(entry, file_index, buffer.data(), buffer.size(), location.offset);
    }
    io_uring_sqe_set_flags(entry, IOSQE_FIXED_FILE);
    io_uring_sqe_set_data(entry, tag);
  }

  void Poll(std::vector<IoCompletion>& completions) override {
    if (!std::exchange(is_enabled_, true)) CHECK_EQ(io_uring_enable_rings(&ring_), 0);
    // One system call runs a limited number of deferred completions, so repeat it while it makes
    // progress. liburing makes none if there is nothing to submit and no deferred work.
    do {
      const int result = io_uring_submit(&ring_);
      // Entries that the kernel has no memory for stay in the ring until the next Poll.
      CHECK(result >= 0 || result == -EAGAIN || result == -ENOMEM || result == -EINTR)
          << "io_uring_enter returned " << result;
    } while (DrainCompletions(completions) > 0);
  }

 private:
  unsigned DrainCompletions(std::vector<IoCompletion>& completions) {
    unsigned head = 0;
    unsigned count = 0;
    io_uring_cqe* completion = nullptr;
    io_uring_for_each_cqe(&ring_, head, completion) {
      completions.push_back({io_uring_cqe_get_data(completion), completion->res});
      ++count;
    }
    io_uring_cq_advance(&ring_, count);
    return count;
  }

  io_uring ring_{};
  bool is_initialized_ = false;
  bool is_enabled_ = false;
  bool has_registered_buffers_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<IoQueue>> CreateIoUringQueue(std::span<const int> descriptors,
                                                            std::span<char> buffer_memory) {
  auto queue = std::make_unique<IoUringQueue>();
  RETURN_IF_ERROR(queue->Initialize(descriptors, buffer_memory));
  return queue;
}

}  // namespace flashvec

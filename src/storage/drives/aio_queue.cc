// io_submit sleeps while the device's request queue is full, which on a hung device is forever. The
// polling thread therefore submits with RWF_NOWAIT. As in io_uring, a read that fails for that
// reason is repeated on a helper thread, of which each drive has its own.
#include <fcntl.h>
#include <libaio.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <deque>
#include <mutex>
#include <utility>

#include <absl/log/check.h>

#include "storage/drives/io_queue.h"
#include "util/thread_pool.h"

namespace flashvec {
namespace {

class AioQueue : public IoQueue {
 public:
  AioQueue(io_context_t context, std::span<const int> descriptors) : context_(context) {
    for (const int descriptor : descriptors) files_.emplace_back(descriptor);
    for (Request& request : requests_) free_requests_.push_back(&request.control_block);
  }

  ~AioQueue() override {
    files_.clear();
    io_destroy(context_);
  }

  void AddRead(const DriveLocation& location, std::span<char> buffer, void* tag) override {
    Request& request = GetRequest(free_requests_.back());
    free_requests_.pop_back();
    const File& file = files_[location.drive];
    request.tag = tag;
    request.drive = location.drive;
    io_prep_pread(&request.control_block, file.descriptor, buffer.data(), buffer.size(),
                  static_cast<int64_t>(location.offset));
    if (!file.supports_nowait) return SubmitOnHelperThread(request);
    request.control_block.aio_rw_flags = file.is_in_memory ? 0 : RWF_NOWAIT;
    added_requests_.push_back(&request.control_block);
  }

  void Poll(std::vector<IoCompletion>& completions) override {
    SubmitRequests(completions);
    timespec no_wait{};
    const int count = io_getevents(context_, 0, kMaxIoQueueDepth, events_.data(), &no_wait);
    CHECK(count >= 0 || count == -EINTR) << "io_getevents returned " << count;
    for (int i = 0; i < count; ++i) {
      FinishRequest(GetRequest(events_[i].obj), static_cast<int64_t>(events_[i].res), completions);
    }
    if (!has_failed_submissions_.load(std::memory_order_acquire)) return;
    const std::lock_guard lock(mutex_);
    has_failed_submissions_ = false;
    for (const auto& [request, result] : std::exchange(failed_submissions_, {})) {
      FinishRequest(*request, result, completions);
    }
  }

  bool BlocksOnFullDevice() const override { return true; }

 private:
  struct File {
    // Drive::Open sets O_NONBLOCK on a tmpfs file.
    explicit File(int descriptor)
        : descriptor(descriptor), is_in_memory((::fcntl(descriptor, F_GETFL) & O_NONBLOCK) != 0) {}

    const int descriptor;
    const bool is_in_memory;
    bool supports_nowait = true;
    ThreadPool helper_thread{1};
  };

  struct Request {
    // The first member.
    iocb control_block{};
    void* tag = nullptr;
    uint32_t drive = 0;
  };

  static Request& GetRequest(iocb* control_block) {
    return *reinterpret_cast<Request*>(control_block);
  }

  void SubmitRequests(std::vector<IoCompletion>& completions) {
    size_t next = 0;
    while (next < added_requests_.size()) {
      const int result = io_submit(context_, static_cast<int64_t>(added_requests_.size() - next),
                                   &added_requests_[next]);
      // Requests that the kernel has no resources for are retried by the next Poll.
      if (result == 0 || result == -EAGAIN) break;
      // Any other error concerns the first request.
      if (result < 0) FinishRequest(GetRequest(added_requests_[next]), result, completions);
      next += result < 0 ? 1 : result;
    }
    added_requests_.erase(added_requests_.begin(),
                          added_requests_.begin() + static_cast<ptrdiff_t>(next));
  }

  void FinishRequest(Request& request, int64_t result, std::vector<IoCompletion>& completions) {
    if (request.control_block.aio_rw_flags != 0 && (result == -EAGAIN || result == -EOPNOTSUPP)) {
      if (result == -EOPNOTSUPP) files_[request.drive].supports_nowait = false;
      return SubmitOnHelperThread(request);
    }
    completions.push_back({request.tag, result});
    free_requests_.push_back(&request.control_block);
  }

  void SubmitOnHelperThread(Request& request) {
    request.control_block.aio_rw_flags = 0;
    files_[request.drive].helper_thread.PostTask([this, &request] {
      iocb* control_block = &request.control_block;
      const int result = io_submit(context_, 1, &control_block);
      if (result == 1) return;
      const std::lock_guard lock(mutex_);
      failed_submissions_.emplace_back(&request, result == 0 ? -EAGAIN : result);
      has_failed_submissions_ = true;
    });
  }

  io_context_t context_;
  std::deque<File> files_;
  std::array<Request, kMaxIoQueueDepth> requests_;
  std::vector<iocb*> free_requests_;
  std::vector<iocb*> added_requests_;
  std::array<io_event, kMaxIoQueueDepth> events_{};

  // Written by the helper threads.
  std::mutex mutex_;
  std::vector<std::pair<Request*, int>> failed_submissions_;
  std::atomic<bool> has_failed_submissions_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<IoQueue>> CreateAioQueue(std::span<const int> descriptors) {
  io_context_t context = nullptr;
  const int result = io_setup(kMaxIoQueueDepth, &context);
  if (result < 0) return absl::ErrnoToStatus(-result, "io_setup (see fs.aio-max-nr)");
  return std::make_unique<AioQueue>(context, descriptors);
}

}  // namespace flashvec

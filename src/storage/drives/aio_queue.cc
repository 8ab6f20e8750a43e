#include <libaio.h>

#include <array>
#include <cerrno>

#include <absl/log/check.h>

#include "storage/drives/io_queue.h"

namespace flashvec {
namespace {

class AioQueue : public IoQueue {
 public:
  AioQueue(io_context_t context, std::span<const int> descriptors)
      : context_(context), descriptors_(descriptors.begin(), descriptors.end()) {}

  ~AioQueue() override { io_destroy(context_); }

  void AddRead(const DriveLocation& location, std::span<char> buffer, void* tag) override {
    iocb& request = requests_.emplace_back();
    io_prep_pread(&request, descriptors_[location.drive], buffer.data(), buffer.size(),
                  static_cast<int64_t>(location.offset));
    request.data = tag;
  }

  void Poll(std::vector<IoCompletion>& completions) override {
    SubmitRequests(completions);
    timespec no_wait{};
    const int count = io_getevents(context_, 0, kMaxIoQueueDepth, events_.data(), &no_wait);
    CHECK(count >= 0 || count == -EINTR) << "io_getevents returned " << count;
    for (int i = 0; i < count; ++i) {
      completions.push_back({events_[i].data, static_cast<int64_t>(events_[i].res)});
    }
  }

  bool BlocksOnFullDevice() const override { return true; }

 private:
  void SubmitRequests(std::vector<IoCompletion>& completions) {
    for (size_t i = 0; i < requests_.size(); ++i) pointers_[i] = &requests_[i];
    size_t next = 0;
    while (next < requests_.size()) {
      const int result =
          io_submit(context_, static_cast<int64_t>(requests_.size() - next), &pointers_[next]);
      // Requests that the kernel has no resources for are retried by the next Poll.
      if (result == 0 || result == -EAGAIN) break;
      // Any other error concerns the first request.
      if (result < 0) completions.push_back({requests_[next].data, result});
      next += result < 0 ? 1 : result;
    }
    requests_.erase(requests_.begin(), requests_.begin() + static_cast<ptrdiff_t>(next));
  }

  io_context_t context_;
  const std::vector<int> descriptors_;
  std::vector<iocb> requests_;
  std::array<iocb*, kMaxIoQueueDepth> pointers_{};
  std::array<io_event, kMaxIoQueueDepth> events_{};
};

}  // namespace

absl::StatusOr<std::unique_ptr<IoQueue>> CreateAioQueue(std::span<const int> descriptors) {
  io_context_t context = nullptr;
  const int result = io_setup(kMaxIoQueueDepth, &context);
  if (result < 0) return absl::ErrnoToStatus(-result, "io_setup (see fs.aio-max-nr)");
  return std::make_unique<AioQueue>(context, descriptors);
}

}  // namespace flashvec

// The kernel's asynchronous read interfaces behind one polling API.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "storage/drives/drive_location.h"

namespace flashvec {

// The caller keeps at most this many reads between AddRead and their completion.
inline constexpr size_t kMaxIoQueueDepth = 512;

struct IoCompletion {
  void* tag = nullptr;
  // Bytes read, or a negated errno.
  int64_t result = 0;
};

// Never signals or wakes its thread. Every Poll must come from the same thread.
class IoQueue {
 public:
  virtual ~IoQueue() = default;

  // `buffer` lies in the memory that the queue was created with.
  virtual void AddRead(const DriveLocation& location, std::span<char> buffer, void* tag) = 0;

  // Submits the added reads and appends the finished ones to `completions`, without waiting.
  virtual void Poll(std::vector<IoCompletion>& completions) = 0;

  // Whether a read occupies a thread while its device's request queue is full.
  virtual bool BlocksOnFullDevice() const { return false; }
};

// `descriptors` has one file per drive; they and `buffer_memory` must outlive the queue. The first
// function needs Linux 6.1.
absl::StatusOr<std::unique_ptr<IoQueue>> CreateIoUringQueue(std::span<const int> descriptors,
                                                            std::span<char> buffer_memory);
absl::StatusOr<std::unique_ptr<IoQueue>> CreateAioQueue(std::span<const int> descriptors);

}  // namespace flashvec

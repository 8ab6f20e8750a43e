#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include <absl/status/statusor.h>

namespace flashvec {

// Holds an object that exists only while this controller is the leader, for gRPC services that
// exist for as long as the process. Thread-safe.
template <typename T>
class LeaderScoped {
 public:
  // Returns UNAVAILABLE on a follower, which makes a LeaderChannel try the next controller. The
  // term may end while the caller holds the object; its etcd transactions then fail.
  absl::StatusOr<std::shared_ptr<T>> Get() const {
    const std::lock_guard lock(mutex_);
    if (value_ == nullptr) return absl::UnavailableError("this controller is not the leader");
    return value_;
  }

  // Installs `value`, which is null at the end of a term, and returns the previous object.
  std::shared_ptr<T> Exchange(std::shared_ptr<T> value) {
    const std::lock_guard lock(mutex_);
    return std::exchange(value_, std::move(value));
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<T> value_;
};

}  // namespace flashvec

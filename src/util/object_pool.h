#pragma once

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace flashvec {

// Keeps objects for the sake of their buffers. Must outlive its leases. Not thread-safe.
template <typename T>
class ObjectPool {
 public:
  struct Releaser {
    void operator()(T* pointer) const {
      std::unique_ptr<T> object(pointer);
      if (pool->idle_.size() < pool->max_idle_count_) pool->idle_.push_back(std::move(object));
    }

    ObjectPool* pool = nullptr;
  };
  using Lease = std::unique_ptr<T, Releaser>;

  explicit ObjectPool(size_t max_idle_count) : max_idle_count_(max_idle_count) {}

  // Returns the most recently released object, in the state that it was left in, or a new one.
  Lease AcquireObject() {
    if (idle_.empty()) idle_.push_back(std::make_unique<T>());
    Lease lease(idle_.back().release(), Releaser{this});
    idle_.pop_back();
    return lease;
  }

 private:
  const size_t max_idle_count_;
  std::vector<std::unique_ptr<T>> idle_;
};

}  // namespace flashvec

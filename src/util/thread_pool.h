#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include <absl/functional/any_invocable.h>

namespace flashvec {

// Runs tasks in order of arrival. A thread starts only when all others are busy, so an unused pool
// has none. Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~ThreadPool();

  void PostTask(absl::AnyInvocable<void() &&> task);

  // Returns once no task is queued or running. The destructor calls it.
  void WaitUntilIdle();

 private:
  void RunTasks();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::condition_variable became_idle_;
  std::deque<absl::AnyInvocable<void() &&>> tasks_;
  size_t unfinished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace flashvec

#include "util/thread_pool.h"

#include <utility>

namespace flashvec {

ThreadPool::~ThreadPool() {
  WaitUntilIdle();
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  task_posted_.notify_all();
}

void ThreadPool::PostTask(absl::AnyInvocable<void() &&> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  if (++unfinished_count_ > threads_.size() && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { RunTasks(); });
  }
  task_posted_.notify_one();
}

void ThreadPool::WaitUntilIdle() {
  std::unique_lock lock(mutex_);
  became_idle_.wait(lock, [this] { return unfinished_count_ == 0; });
}

void ThreadPool::RunTasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    task_posted_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    absl::AnyInvocable<void() &&> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    if (--unfinished_count_ == 0) became_idle_.notify_all();
  }
}

}  // namespace flashvec

// Decides which workers may retry a failed task. Faulty workers fail quickly and are always idle,
// so they could use up a task's retries or confirm their own permanent error. A worker is refused
// only in favor of a better one that can run the task, so some worker always gets it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

struct FailedTask {
  uint32_t thread_count = 1;
  // The workers that have reported a permanent error for it.
  std::span<const uint64_t> permanent_failure_sessions;
};

// A snapshot of the workers that accept tasks.
class RetryPolicy {
 public:
  struct Worker {
    uint64_t session_id = 0;
    // Excludes threads that are blocked in a revoked attempt.
    uint32_t thread_count = 0;
    // Its last attempt did not fail.
    bool is_healthy = true;
  };

  explicit RetryPolicy(std::vector<Worker> workers);

  // Prefers a worker without a permanent error for `task`, and then a healthy one.
  bool AllowsRetry(uint64_t session_id, bool is_healthy, const FailedTask& task) const;

  // Whether a worker without a permanent error for `task` can run it.
  bool HasUntriedWorker(const FailedTask& task) const;

 private:
  // Both by descending `thread_count`.
  std::vector<Worker> workers_;
  std::vector<Worker> healthy_workers_;
};

}  // namespace flashvec

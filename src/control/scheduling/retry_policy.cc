#include "control/scheduling/retry_policy.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

namespace flashvec {
namespace {

bool HasCapableWorker(std::span<const RetryPolicy::Worker> workers, uint32_t thread_count,
                      std::span<const uint64_t> excluded_sessions) {
  const auto largest = std::ranges::find_if(workers, [&](const RetryPolicy::Worker& worker) {
    return std::ranges::count(excluded_sessions, worker.session_id) == 0;
  });
  return largest != workers.end() && largest->thread_count >= thread_count;
}

}  // namespace

RetryPolicy::RetryPolicy(std::vector<Worker> workers) : workers_(std::move(workers)) {
  std::ranges::sort(workers_, std::greater(), &Worker::thread_count);
  std::ranges::copy_if(workers_, std::back_inserter(healthy_workers_), &Worker::is_healthy);
}

bool RetryPolicy::HasUntriedWorker(const FailedTask& task) const {
  return HasCapableWorker(workers_, task.thread_count, task.permanent_failure_sessions);
}

bool RetryPolicy::AllowsRetry(uint64_t session_id, bool is_healthy, const FailedTask& task) const {
  std::span<const uint64_t> excluded_sessions = task.permanent_failure_sessions;
  if (std::ranges::count(excluded_sessions, session_id) != 0) {
    if (HasUntriedWorker(task)) return false;
    excluded_sessions = {};
  }
  return is_healthy || !HasCapableWorker(healthy_workers_, task.thread_count, excluded_sessions);
}

}  // namespace flashvec

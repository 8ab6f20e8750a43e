// See journal/request-cost.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "dispatch/admission_queue.h"
#include "dispatch/async/deadline_semaphore.h"
#include "dispatch/async/task_group.h"
#include "index/query/shard_task.h"

namespace flashvec {

// A longer computation runs on a helper thread.
inline constexpr Duration kMaxInlineTime = std::chrono::milliseconds(2);
// A longer one is *huge*. It does not delay the other interactive computations.
inline constexpr Duration kMaxSharedQueueTime = std::chrono::milliseconds(30);

// These estimates only choose where a computation runs, so their order of magnitude suffices.
// The time to score, select or merge for `task`, without its attributes.
Duration EstimateTaskTime(const ShardTask& task);
// The time to copy or convert the `column_indices` of `row_count` rows.
Duration EstimateAttributeTime(const Codec& codec, std::span<const uint32_t> column_indices,
                               size_t row_count);
// The same for a `row_count` of written rows, which are scored against `vector_count` vectors.
Duration EstimateWrittenRowTime(size_t row_count, size_t vector_count);

// Runs long computations on other threads, so that the event loop keeps answering its other
// queries. Batch, huge and other interactive computations each run one at a time, the earliest
// deadline first. Waiting computations count as work in `admission`. Confined to the loop's thread.
class ComputationOffloader {
 public:
  ComputationOffloader(EventLoop& loop, AdmissionQueue& admission)
      : loop_(loop), admission_(admission) {}

  // Runs a short `computation` at once, on this thread. Returns DEADLINE_EXCEEDED if earlier ones
  // delay the start of a long one beyond `deadline`. Destroying the task blocks until a started
  // `computation` has returned, which the next two methods avoid.
  Task<absl::Status> RunComputation(absl::FunctionRef<void()> computation, Priority priority,
                                    TimePoint deadline,
                                    Duration estimated_time = kMaxSharedQueueTime);

  // Cancels task `id` at once if no computation is running, and otherwise after those that are.
  void CancelTask(TaskGroup& tasks, TaskId id);

  // AwaitAll, except that it cancels none of `tasks` if their computations may be huge.
  static Task<absl::Status> AwaitTasks(std::vector<Task<absl::Status>> tasks,
                                       Duration estimated_time);

 private:
  struct Queue {
    explicit Queue(EventLoop& loop) : semaphore(loop, /*capacity=*/1) {}

    DeadlineSemaphore semaphore;
    // A moving average of how long a computation delays the next one.
    Duration mean_duration = std::chrono::milliseconds(1);
  };

  Task<> CancelBetweenComputations(TaskGroup& tasks, TaskId id);

  EventLoop& loop_;
  AdmissionQueue& admission_;
  Queue batch_queue_{loop_};
  Queue huge_queue_{loop_};
  Queue interactive_queue_{loop_};
  size_t running_count_ = 0;
  TaskGroup cancellations_;
};

}  // namespace flashvec

#pragma once

#include <chrono>
#include <map>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "dispatch/admission_queue.h"
#include "dispatch/async/event_loop.h"
#include "index/query/shard_task.h"

namespace flashvec {

// Whether scoring, selecting or merging for `task` takes milliseconds.
bool IsLongTask(const ShardTask& task);

// Runs long computations on other threads, so that the event loop keeps answering its other
// queries. Each priority runs one at a time, the earliest deadline first, so an interactive
// computation never waits for a batch one. Waiting computations count as work in `admission`.
// Confined to the loop's thread.
class ComputationOffloader {
 public:
  ComputationOffloader(EventLoop& loop, AdmissionQueue& admission)
      : loop_(loop), admission_(admission) {}

  // Returns DEADLINE_EXCEEDED if earlier computations delay the start beyond `deadline`. Destroying
  // the task blocks until a started `computation` has returned.
  Task<absl::Status> RunComputation(absl::FunctionRef<void()> computation, Priority priority,
                                    TimePoint deadline);

 private:
  // The computations of one priority.
  struct Queue {
    void NotifyFirstWaiter() const;

    // By deadline, and then in the order of arrival.
    std::multimap<TimePoint, Signal*> waiters;
    bool is_running = false;
    // A moving average of how long a computation delays the next one.
    Duration mean_duration = std::chrono::milliseconds(1);
  };

  EventLoop& loop_;
  AdmissionQueue& admission_;
  Queue interactive_queue_;
  Queue batch_queue_;
};

}  // namespace flashvec

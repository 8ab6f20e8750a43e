#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "dispatch/async/event_loop.h"
#include "index/query/shard_task.h"

namespace flashvec {

// Whether scoring, selecting or merging for `task` takes milliseconds.
bool IsLongTask(const ShardTask& task);

// Runs long computations on another thread, one at a time, so that the event loop keeps answering
// its other queries. Confined to the loop's thread.
class ComputationOffloader {
 public:
  explicit ComputationOffloader(EventLoop& loop) : loop_(loop) {}

  // Returns DEADLINE_EXCEEDED if earlier computations delay the start beyond `deadline`. Destroying
  // the task blocks until a started `computation` has returned.
  Task<absl::Status> RunComputation(absl::FunctionRef<void()> computation, TimePoint deadline);

 private:
  EventLoop& loop_;
  bool is_running_ = false;
};

}  // namespace flashvec

// Runs the blocking system calls of one drive, in the order of their submission. A caller can
// therefore abandon a call that hangs, and its own wait for a CPU is not attributed to the drive.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <thread>

#include "util/clock.h"

namespace flashvec {

// Thread-safe. The thread inherits the scheduling policy of the constructor's caller.
class TransferThread {
 public:
  struct Result {
    // A byte count or a negated errno.
    int64_t value = 0;
    Duration duration{0};
  };

  // A call is overdue after `timeout`, and hung after about twice that.
  explicit TransferThread(Duration timeout);
  // Does not wait for a hung call.
  ~TransferThread();

  // Returns nullopt if this or an earlier call is hung. `system_call` may then still run, though
  // before every later call, so it must own its file and its buffer.
  std::optional<Result> RunCall(std::function<int64_t()> system_call);

  // Submits `system_call` without waiting for it.
  std::future<Result> StartCall(std::function<int64_t()> system_call);

  bool HasOverdueCall() const;

 private:
  struct State;

  bool HasHungCall() const;

  const Duration timeout_;
  const std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace flashvec

// The only source of time and the only point of suspension for the tasks of one thread. A
// simulation replaces the loop, and so runs the same tasks in virtual time.
#pragma once

#include <coroutine>
#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>

#include "dispatch/async/task.h"
#include "util/clock.h"

namespace flashvec {

class Signal;

// Must outlive its signals. Confined to one thread.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  virtual TimePoint GetTime() const = 0;

  Task<> SleepFor(Duration duration);

 protected:
  // Arranges a later call of ResumeDueTasks, at `time` or before. TimePoint::min() is "now".
  virtual void RequestWakeup(TimePoint time) = 0;
  void ResumeDueTasks();

 private:
  friend class Signal;
  // The second element keeps equal times in the order of scheduling.
  using WakeupKey = std::pair<TimePoint, uint64_t>;

  void ScheduleWakeup(Signal& signal, TimePoint time);

  absl::btree_map<WakeupKey, Signal*> wakeups_;
  uint64_t wakeup_count_ = 0;
  bool is_resuming_ = false;
};

// Lets one task wait for a callback. The task resumes from the event loop, never inside Notify, so
// the caller of Notify need not expect any object to change or be destroyed.
class Signal {
 public:
  explicit Signal(EventLoop& loop) : loop_(loop) {}
  Signal(const Signal&) = delete;
  ~Signal() {
    if (waiter_) loop_.wakeups_.erase(key_);
  }

  // Ends the current wait or, if there is none, the next one.
  void Notify();

  // Awaitable. Its result is true after Notify, and false if `deadline` came first.
  auto WaitUntil(TimePoint deadline) { return Awaiter{*this, deadline}; }

 private:
  friend class EventLoop;

  struct Awaiter {
    bool await_ready() const { return signal.is_notified_; }
    void await_suspend(std::coroutine_handle<> waiter) {
      signal.waiter_ = waiter;
      signal.loop_.ScheduleWakeup(signal, deadline);
    }
    bool await_resume() { return std::exchange(signal.is_notified_, false); }

    Signal& signal;
    TimePoint deadline;
  };

  EventLoop& loop_;
  // While it is set, `key_` is in the loop's wakeups.
  std::coroutine_handle<> waiter_;
  EventLoop::WakeupKey key_;
  bool is_notified_ = false;
};

}  // namespace flashvec

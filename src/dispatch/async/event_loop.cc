#include "dispatch/async/event_loop.h"

namespace flashvec {

Task<> EventLoop::SleepFor(Duration duration) {
  Signal signal(*this);
  co_await signal.WaitUntil(GetTime() + duration);
}

void EventLoop::ScheduleWakeup(Signal& signal, TimePoint time) {
  signal.key_ = {time, ++wakeup_count_};
  wakeups_.emplace(signal.key_, &signal);
  if (!is_resuming_) RequestWakeup(time);
}

void EventLoop::ResumeDueTasks() {
  const TimePoint now = GetTime();
  is_resuming_ = true;
  while (!wakeups_.empty() && wakeups_.begin()->first.first <= now) {
    Signal* signal = wakeups_.extract(wakeups_.begin()).mapped();
    std::exchange(signal->waiter_, nullptr).resume();
  }
  is_resuming_ = false;
  if (!wakeups_.empty()) RequestWakeup(wakeups_.begin()->first.first);
}

void Signal::Notify() {
  if (std::exchange(is_notified_, true) || !waiter_) return;
  loop_.wakeups_.erase(key_);
  loop_.ScheduleWakeup(*this, TimePoint::min());
}

}  // namespace flashvec

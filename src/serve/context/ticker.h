// One timer per serving thread for all deadlines and hedges. Nearly every query ends before either
// is due, so polling the few that are running costs less than arming a kernel timer for each call.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <vector>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "util/clock.h"

namespace flashvec {

inline constexpr Duration kTickInterval = std::chrono::milliseconds(1);

class TickListener;

// Not thread-safe. It gives the context no work while it has no listeners.
class Ticker {
 public:
  explicit Ticker(asio::io_context& context) : timer_(context) {}

 private:
  friend class TickListener;

  void ScheduleTick(TimePoint time);
  void RunTick();

  asio::steady_timer timer_;
  bool is_scheduled_ = false;
  // While a tick runs, when the next one is due.
  TimePoint next_tick_time_;
  // A listener that stops leaves a null element, which the next tick removes.
  std::vector<TickListener*> listeners_;
};

// Listeners may start, stop and be destroyed at any time, also within OnTick.
class TickListener {
 public:
  explicit TickListener(Ticker& ticker) : ticker_(ticker) {}
  virtual ~TickListener() { StopTicks(); }
  TickListener(const TickListener&) = delete;
  TickListener& operator=(const TickListener&) = delete;

 protected:
  void StartTicks();
  void StopTicks();
  // Within OnTick: makes the next tick due at `time`, if that is earlier than usual.
  void RequestTickAt(TimePoint time) {
    ticker_.next_tick_time_ = std::min(ticker_.next_tick_time_, time);
  }

  // `tick_time` is when the tick was due. Input that arrived before then has been processed, so a
  // busy event loop does not make a peer look silent.
  virtual void OnTick(TimePoint tick_time) = 0;

 private:
  friend class Ticker;

  Ticker& ticker_;
  bool is_ticking_ = false;
  size_t index_ = 0;  // Into Ticker::listeners_.
};

}  // namespace flashvec

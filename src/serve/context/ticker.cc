#include "serve/context/ticker.h"

namespace flashvec {

void Ticker::ScheduleTick(TimePoint time) {
  if (is_scheduled_) return;
  is_scheduled_ = true;
  timer_.expires_at(time);
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) RunTick();
  });
}

void Ticker::RunTick() {
  const TimePoint tick_time = timer_.expiry();
  next_tick_time_ = TimePoint::max();
  // By index, because OnTick may append listeners.
  for (size_t i = 0, count = listeners_.size(); i < count; ++i) {
    if (listeners_[i] != nullptr) listeners_[i]->OnTick(tick_time);
  }
  std::erase(listeners_, nullptr);
  for (size_t i = 0; i < listeners_.size(); ++i) listeners_[i]->index_ = i;
  is_scheduled_ = false;
  if (!listeners_.empty()) ScheduleTick(std::min(next_tick_time_, Clock::now() + kTickInterval));
}

void TickListener::StartTicks() {
  if (is_ticking_) return;
  is_ticking_ = true;
  index_ = ticker_.listeners_.size();
  ticker_.listeners_.push_back(this);
  ticker_.ScheduleTick(Clock::now() + kTickInterval);
}

void TickListener::StopTicks() {
  if (!is_ticking_) return;
  is_ticking_ = false;
  ticker_.listeners_[index_] = nullptr;
}

}  // namespace flashvec

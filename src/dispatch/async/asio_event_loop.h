#pragma once

#include <utility>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "dispatch/async/event_loop.h"

namespace flashvec {

// The event loop of a real thread. `context` must not run after the loop's destruction.
class AsioEventLoop final : public EventLoop {
 public:
  explicit AsioEventLoop(asio::io_context& context) : timer_(context) {}

  TimePoint GetTime() const override { return Clock::now(); }

 private:
  // Nearly every wait ends before its deadline. The timer is therefore only ever advanced, and an
  // expiry with nothing due costs less than a system call for each wait would.
  void RequestWakeup(TimePoint time) override {
    if (time == TimePoint::min()) {
      if (std::exchange(is_posted_, true)) return;
      asio::post(timer_.get_executor(), [this] {
        is_posted_ = false;
        ResumeDueTasks();
      });
    } else if (time < expiry_time_) {
      timer_.expires_at(expiry_time_ = time);
      timer_.async_wait([this](const asio::error_code& error) {
        if (error) return;
        expiry_time_ = TimePoint::max();
        ResumeDueTasks();
      });
    }
  }

  asio::steady_timer timer_;
  TimePoint expiry_time_ = TimePoint::max();
  bool is_posted_ = false;
};

}  // namespace flashvec

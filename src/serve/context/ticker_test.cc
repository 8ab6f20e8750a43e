#include "serve/context/ticker.h"

#include <functional>
#include <memory>
#include <utility>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

class FunctionListener final : public TickListener {
 public:
  FunctionListener(Ticker& ticker, std::function<void(FunctionListener&)> on_tick)
      : TickListener(ticker), on_tick_(std::move(on_tick)) {
    StartTicks();
  }
  using TickListener::StopTicks;

 private:
  void OnTick(TimePoint /*tick_time*/) override { on_tick_(*this); }

  std::function<void(FunctionListener&)> on_tick_;
};

TEST(TickerTest, TicksUntilTheLastListenerStops) {
  asio::io_context context;
  Ticker ticker(context);
  int tick_count = 0;
  const FunctionListener listener(ticker, [&](FunctionListener& self) {
    if (++tick_count == 3) self.StopTicks();
  });
  context.run();
  EXPECT_EQ(tick_count, 3);
}

TEST(TickerTest, AllowsAListenerToReplaceAnotherDuringATick) {
  asio::io_context context;
  Ticker ticker(context);
  std::unique_ptr<FunctionListener> second;
  int replacement_tick_count = 0;
  const FunctionListener first(ticker, [&](FunctionListener& self) {
    self.StopTicks();
    second = std::make_unique<FunctionListener>(ticker, [&](FunctionListener& replacement) {
      if (++replacement_tick_count == 2) replacement.StopTicks();
    });
  });
  second = std::make_unique<FunctionListener>(
      ticker, [](FunctionListener&) { FAIL() << "a destroyed listener received a tick"; });
  context.run();
  EXPECT_EQ(replacement_tick_count, 2);
}

}  // namespace
}  // namespace flashvec

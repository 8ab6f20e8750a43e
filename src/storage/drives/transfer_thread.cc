#include "storage/drives/transfer_thread.h"

#include <atomic>
#include <cerrno>
#include <utility>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>

namespace flashvec {
namespace {

// After a pause of the process, a call is overdue until the thread runs again. So a call is hung
// only after this many consecutive checks.
constexpr int kOverdueCheckCount = 8;

}  // namespace

// The times are atomic, because a preempted SCHED_IDLE caller could hold a mutex for seconds.
struct TransferThread::State {
  asio::io_context context;
  // Of the running call, or TimePoint::max().
  std::atomic<TimePoint> start_time = TimePoint::max();
  // The `start_time` of the latest hung call.
  std::atomic<TimePoint> hung_start_time = TimePoint::min();
};

TransferThread::TransferThread(Duration timeout)
    : timeout_(timeout), state_(std::make_shared<State>()), thread_([state = state_] {
        const auto work_guard = asio::make_work_guard(state->context);
        state->context.run();
      }) {}

TransferThread::~TransferThread() {
  state_->context.stop();
  state_->start_time.load() == TimePoint::max() ? thread_.join() : thread_.detach();
}

std::future<TransferThread::Result> TransferThread::StartCall(
    std::function<int64_t()> system_call) {
  std::promise<Result> promise;
  std::future<Result> future = promise.get_future();
  asio::post(state_->context, [&state = *state_, system_call = std::move(system_call),
                               promise = std::move(promise)]() mutable {
    const TimePoint start_time = Clock::now();
    state.start_time = start_time;
    int64_t value = system_call();
    if (value < 0) value = -errno;
    state.start_time = TimePoint::max();
    promise.set_value({value, Clock::now() - start_time});
  });
  return future;
}

std::optional<TransferThread::Result> TransferThread::RunCall(
    std::function<int64_t()> system_call) {
  if (HasHungCall()) return std::nullopt;
  std::future<Result> future = StartCall(std::move(system_call));
  int overdue_count = 0;
  while (future.wait_for(timeout_ / kOverdueCheckCount) != std::future_status::ready) {
    const TimePoint start_time = state_->start_time;
    overdue_count = start_time <= Clock::now() - timeout_ ? overdue_count + 1 : 0;
    if (overdue_count >= kOverdueCheckCount) state_->hung_start_time = start_time;
    if (HasHungCall()) return std::nullopt;
  }
  return future.get();
}

bool TransferThread::HasOverdueCall() const {
  return state_->start_time.load() <= Clock::now() - timeout_;
}

bool TransferThread::HasHungCall() const {
  return state_->hung_start_time.load() == state_->start_time.load();
}

}  // namespace flashvec

// The rate at which the queue of a node with 96 threads can pass queries that take no time. The
// argument is the number of waiting queries.

#include <memory>

#include <absl/log/check.h>
#include <benchmark/benchmark.h>

#include "dispatch/async/asio_event_loop.h"
#include "dispatch/node_queue.h"

namespace flashvec {
namespace {

void PassQueries(benchmark::State& state) {
  constexpr size_t kThreadCount = 96;
  static std::unique_ptr<NodeQueue> queue;
  asio::io_context context;
  AsioEventLoop loop(context);
  const AdmissionQueue admission(loop);
  const auto add_query = [&] {
    const TimePoint now = Clock::now();
    const auto query =
        std::make_shared<QueuedQuery>(Priority::kInteractive, now, now + std::chrono::minutes(1));
    CHECK_OK(
        queue->AddQuery(query, state.thread_index(), /*is_receiver_free=*/false, admission).status);
  };
  if (state.thread_index() == 0) {
    queue = std::make_unique<NodeQueue>(kThreadCount);
    for (size_t i = 0; i < kThreadCount; ++i) queue->MarkThreadBusy(i);
    for (int64_t i = 0; i < state.range(0); ++i) add_query();
  }
  for ([[maybe_unused]] auto iteration : state) {
    add_query();
    queue->TakeQuery(state.thread_index(), admission, /*would_block=*/false, Clock::now());
  }
  state.SetItemsProcessed(state.iterations());
}
BENCHMARK(PassQueries)->Arg(16)->Arg(1600)->Threads(1)->Threads(16)->Threads(96)->UseRealTime();

}  // namespace
}  // namespace flashvec

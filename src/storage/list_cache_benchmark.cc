// The CPU time of a lookup when many threads share one cache.

#include <memory>
#include <string>

#include <benchmark/benchmark.h>

#include "storage/list_cache.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr uint64_t kHotListCount = 200;

// The argument is the percentage of lookups that go to the lists of one hot spot. All others miss.
void LookUpLists(benchmark::State& state) {
  static std::unique_ptr<ListCache> cache;
  if (state.thread_index() == 0) {
    const size_t thread_count = state.threads();
    cache = std::make_unique<ListCache>(
        ListCacheOptions{.capacity_bytes = thread_count << 26, .thread_count = thread_count});
    for (uint64_t list = 0; list < kHotListCount; ++list) {
      cache->Insert({.block = list}, std::string(4096, 'x'), Clock::now());
    }
  }
  Random random(state.thread_index());
  const uint64_t hot_percentage = state.range(0);
  while (state.KeepRunningBatch(100)) {
    const TimePoint now = Clock::now();
    for (uint64_t i = 0; i < 100; ++i) {
      const uint64_t list = random.NextBelow(i < hot_percentage ? kHotListCount : UINT32_MAX);
      benchmark::DoNotOptimize(cache->Lookup({.block = list}, now));
    }
  }
}
BENCHMARK(LookUpLists)->ArgName("hot_percentage")->Arg(0)->Arg(80)->Threads(1)->Threads(28);

}  // namespace
}  // namespace flashvec

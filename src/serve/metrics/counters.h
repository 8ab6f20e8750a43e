// What a serving thread counts.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <tuple>

#include <absl/status/status.h>

#include "flashvec/v1/node_service.pb.h"
#include "util/clock.h"

namespace flashvec {

// docs/reference/monitoring.md describes each.
enum class Event {
  kRepeatedScan,
  kHedge,
  kFailover,
  kForwardedQuery,
  kShardRefusal,
  kListScanned,
  kListCacheHit,
  kDamagedList,
  kBlockFetched,
  kHotRegion,
  kRegionCopied,
  kImpreciseAnswer,
  kDividedScan,
  kScanPart,
  kCount,
};

// Written by one thread and readable by any.
class ThreadCounters {
 public:
  void RecordEvent(Event event, uint64_t count = 1) {
    Increase(event_counts_[static_cast<size_t>(event)], count);
  }
  void RecordQuery(std::string_view index, std::string_view model_tag, bool is_batch,
                   absl::StatusCode code, Duration latency);

  // Adds the counts to those in `stats`.
  void AddTo(v1::NodeStats& stats) const;

 private:
  using Counter = std::atomic<uint64_t>;

  static constexpr std::array kLatencyBoundsMs = {0.5,  1.0,  2.0,  3.0,  4.0,  6.0,   8.0,
                                                  12.0, 16.0, 20.0, 30.0, 50.0, 100.0, 1000.0};
  static constexpr size_t kStatusCodeCount =
      static_cast<size_t>(absl::StatusCode::kUnauthenticated) + 1;

  // With a single writer, no atomic read-modify-write is needed.
  static void Increase(Counter& counter, uint64_t count) {
    counter.store(counter.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
  }

  struct QueryCounters {
    // `stats` is a NodeStats or a QueryStats.
    template <typename Stats>
    void AddTo(Stats& stats) const;

    std::array<Counter, kStatusCodeCount> refusal_counts{};
    std::array<Counter, kLatencyBoundsMs.size() + 1> latency_counts{};
    Counter latency_sum_ns = 0;
  };

  std::array<Counter, static_cast<size_t>(Event::kCount)> event_counts_{};
  // Held by readers, and by the writer only to insert.
  mutable std::mutex mutex_;
  // By index, model tag and whether the priority is batch.
  std::map<std::tuple<std::string, std::string, bool>, QueryCounters, std::less<>> queries_;
};

}  // namespace flashvec

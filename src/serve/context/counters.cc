#include "serve/context/counters.h"

#include <algorithm>
#include <chrono>

namespace flashvec {
namespace {

constexpr std::array kEventNames = {"repeated_scans",  "hedges",         "failovers",
                                    "peers_suspected", "shard_refusals", "lists_scanned",
                                    "list_cache_hits", "damaged_lists",  "takeovers",
                                    "blocks_fetched",  "hot_regions",    "regions_copied"};
static_assert(kEventNames.size() == static_cast<size_t>(Event::kCount));

}  // namespace

void ThreadCounters::RecordAnswer(Duration latency) {
  const auto bound = std::ranges::lower_bound(kLatencyBoundsMs, ToMilliseconds(latency));
  Increase(latency_counts_[bound - kLatencyBoundsMs.begin()], 1);
  Increase(latency_sum_ns_, std::chrono::nanoseconds(latency).count());
}

void ThreadCounters::RecordRefusal(absl::StatusCode code) {
  Increase(refusal_counts_[static_cast<size_t>(code)], 1);
}

void ThreadCounters::AddTo(v1::NodeStats& stats) const {
  for (size_t i = 0; i < event_counts_.size(); ++i) {
    (*stats.mutable_event_counts())[kEventNames[i]] += event_counts_[i];
  }
  for (size_t code = 0; code < refusal_counts_.size(); ++code) {
    if (refusal_counts_[code] == 0) continue;
    const std::string name = absl::StatusCodeToString(static_cast<absl::StatusCode>(code));
    (*stats.mutable_refused_counts())[name] += refusal_counts_[code];
  }

  v1::LatencyHistogram& histogram = *stats.mutable_answer_latency();
  if (histogram.counts().empty()) {
    for (const double bound_ms : kLatencyBoundsMs) {
      histogram.add_upper_bounds_seconds(bound_ms / 1e3);
    }
    histogram.mutable_counts()->Resize(latency_counts_.size(), 0);
  }
  for (size_t i = 0; i < latency_counts_.size(); ++i) {
    const uint64_t count = latency_counts_[i];
    (*histogram.mutable_counts())[static_cast<int>(i)] += count;
    stats.set_answered_count(stats.answered_count() + count);
  }
  histogram.set_sum_seconds(histogram.sum_seconds() + static_cast<double>(latency_sum_ns_) / 1e9);
}

}  // namespace flashvec

#include "serve/metrics/counters.h"

#include <algorithm>
#include <chrono>
#include <numeric>

namespace flashvec {
namespace {

constexpr std::array kEventNames = {"repeated_scans",    "hedges",         "failovers",
                                    "forwarded_queries", "shard_refusals", "lists_scanned",
                                    "list_cache_hits",   "damaged_lists",  "blocks_fetched",
                                    "hot_regions",       "regions_copied", "imprecise_answers",
                                    "divided_scans",     "scan_parts"};
static_assert(kEventNames.size() == static_cast<size_t>(Event::kCount));

}  // namespace

void ThreadCounters::RecordQuery(std::string_view index, std::string_view model_tag, bool is_batch,
                                 absl::StatusCode code, Duration latency) {
  auto entry = queries_.find(std::tuple(index, model_tag, is_batch));
  if (entry == queries_.end()) {
    const std::lock_guard lock(mutex_);
    entry = queries_.try_emplace({std::string(index), std::string(model_tag), is_batch}).first;
  }
  QueryCounters& counters = entry->second;
  if (code != absl::StatusCode::kOk) {
    return Increase(counters.refusal_counts[static_cast<size_t>(code)], 1);
  }
  const auto bound = std::ranges::lower_bound(kLatencyBoundsMs, ToMilliseconds(latency));
  Increase(counters.latency_counts[bound - kLatencyBoundsMs.begin()], 1);
  Increase(counters.latency_sum_ns, std::chrono::nanoseconds(latency).count());
}

template <typename Stats>
void ThreadCounters::QueryCounters::AddTo(Stats& stats) const {
  for (size_t code = 0; code < refusal_counts.size(); ++code) {
    if (refusal_counts[code] == 0) continue;
    const std::string name = absl::StatusCodeToString(static_cast<absl::StatusCode>(code));
    (*stats.mutable_refused_counts())[name] += refusal_counts[code];
  }
  v1::LatencyHistogram& histogram = *stats.mutable_answer_latency();
  if (histogram.counts().empty()) {
    for (const double bound_ms : kLatencyBoundsMs) {
      histogram.add_upper_bounds_seconds(bound_ms / 1e3);
    }
    histogram.mutable_counts()->Resize(latency_counts.size(), 0);
  }
  for (size_t i = 0; i < latency_counts.size(); ++i) {
    (*histogram.mutable_counts())[static_cast<int>(i)] += latency_counts[i];
  }
  histogram.set_sum_seconds(histogram.sum_seconds() + static_cast<double>(latency_sum_ns) / 1e9);
}

void ThreadCounters::AddTo(v1::NodeStats& stats) const {
  for (size_t i = 0; i < event_counts_.size(); ++i) {
    (*stats.mutable_event_counts())[kEventNames[i]] += event_counts_[i];
  }
  const auto add_queries = [&](std::string_view index, std::string_view model_tag, bool is_batch,
                               const QueryCounters& counters) {
    auto& queries = *stats.mutable_queries();
    const auto entry = std::ranges::find_if(queries, [&](const v1::QueryStats& other) {
      return other.index() == index && other.model_tag() == model_tag &&
             other.is_batch() == is_batch;
    });
    v1::QueryStats& labeled_stats = entry != queries.end() ? *entry : *queries.Add();
    labeled_stats.set_index(index);
    labeled_stats.set_model_tag(model_tag);
    labeled_stats.set_is_batch(is_batch);
    counters.AddTo(labeled_stats);
    counters.AddTo(stats);
  };
  // The metrics exist before the first query.
  for (const bool is_batch : {false, true}) add_queries("", "", is_batch, QueryCounters());
  const std::lock_guard lock(mutex_);
  for (const auto& [labels, counters] : queries_) {
    add_queries(std::get<0>(labels), std::get<1>(labels), std::get<2>(labels), counters);
  }
  const auto& answer_counts = stats.answer_latency().counts();
  stats.set_answered_count(std::reduce(answer_counts.begin(), answer_counts.end()));
}

}  // namespace flashvec

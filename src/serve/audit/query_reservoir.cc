#include "serve/audit/query_reservoir.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numbers>
#include <ranges>
#include <utility>

#include "util/hash.h"

namespace flashvec {
namespace {

// Binds above 512 dimensions with the default query count.
constexpr size_t kMaxBytes = size_t{12} << 20;

size_t GetCapacity(size_t max_query_count, size_t dimension) {
  return std::min(max_query_count, kMaxBytes / (dimension * sizeof(float)));
}

// Returns log(exp(left) + exp(right)).
double AddLogarithms(double left, double right) {
  return std::max(left, right) + std::log1p(std::exp(-std::abs(left - right)));
}

}  // namespace

double QueryReservoir::GetLogWeight(TimePoint time) const {
  return std::numbers::ln2 * ToSeconds(time.time_since_epoch()) / ToSeconds(half_life_);
}

void QueryReservoir::AddQuery(std::span<const float> query, double request_count, TimePoint now,
                              Random& random) {
  if (dimension_ != query.size()) Clear();
  dimension_ = query.size();
  const double log_weight = std::log(request_count) + GetLogWeight(now);
  const double priority = log_weight - std::log(-std::log(random.NextUniform()));
  const uint64_t hash =
      HashBytes({reinterpret_cast<const char*>(query.data()), query.size_bytes()});
  if (const auto known = entry_by_hash_.find(hash); known != entry_by_hash_.end()) {
    Entry& entry = known->second;
    entry.priority = std::max(entry.priority, priority);
    entry.log_weight = AddLogarithms(entry.log_weight, log_weight);
    return;
  }
  std::vector<float> values;
  if (heap_.size() > GetCapacity(max_query_count_, dimension_)) {
    if (priority <= heap_.front().first || priority <= FindLowestPriority()) return;
    values = std::move(entry_by_hash_.extract(heap_.front().second).mapped().values);
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  }
  values.assign(query.begin(), query.end());
  entry_by_hash_.emplace(hash, Entry{priority, log_weight, std::move(values)});
  heap_.emplace_back(priority, hash);
  std::ranges::push_heap(heap_, std::greater());
}

double QueryReservoir::FindLowestPriority() {
  while (true) {
    const double priority = entry_by_hash_.at(heap_.front().second).priority;
    if (priority == heap_.front().first) return priority;
    std::ranges::pop_heap(heap_, std::greater());
    heap_.back().first = priority;
    std::ranges::push_heap(heap_, std::greater());
  }
}

pb::LiveQueries QueryReservoir::GetQueries(size_t max_query_count, TimePoint now) const {
  pb::LiveQueries queries;
  if (heap_.empty()) return queries;
  queries.set_dimension(dimension_);
  std::vector<Rank> ranks = heap_;
  for (auto& [priority, hash] : ranks) priority = entry_by_hash_.at(hash).priority;
  std::ranges::sort(ranks, std::greater());
  const size_t count =
      std::min({ranks.size(), max_query_count, GetCapacity(max_query_count_, dimension_)});
  const double threshold =
      count == ranks.size() ? -std::numeric_limits<double>::infinity() : ranks[count].first;
  for (const auto& [priority, hash] : ranks | std::views::take(count)) {
    const Entry& entry = entry_by_hash_.at(hash);
    const double inclusion_probability = -std::expm1(-std::exp(entry.log_weight - threshold));
    const auto weight =
        static_cast<float>(std::exp(entry.log_weight - GetLogWeight(now)) / inclusion_probability);
    if (!std::isnormal(weight)) continue;
    queries.mutable_values()->Add(entry.values.begin(), entry.values.end());
    queries.add_weights(weight);
  }
  return queries;
}

}  // namespace flashvec

#include "serve/audit/query_reservoir.h"

#include <algorithm>
#include <cmath>
#include <iterator>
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
  if (!entries_.empty() && entries_.begin()->second.values.size() != query.size()) Clear();
  const double log_weight = std::log(request_count) + GetLogWeight(now);
  const double priority = log_weight - std::log(-std::log(random.NextUniform()));
  const uint64_t hash =
      HashBytes({reinterpret_cast<const char*>(query.data()), query.size_bytes()});
  if (const auto known = entry_by_hash_.find(hash); known != entry_by_hash_.end()) {
    auto node = entries_.extract(known->second);
    node.key() = std::max(node.key(), priority);
    node.mapped().log_weight = AddLogarithms(node.mapped().log_weight, log_weight);
    known->second = entries_.insert(std::move(node));
    return;
  }
  if (entries_.size() > GetCapacity(max_query_count_, query.size())) {
    const auto lowest = std::prev(entries_.end());
    if (priority <= lowest->first) return;
    entry_by_hash_.erase(lowest->second.hash);
    entries_.erase(lowest);
  }
  entry_by_hash_[hash] =
      entries_.emplace(priority, Entry{hash, log_weight, {query.begin(), query.end()}});
}

pb::LiveQueries QueryReservoir::GetQueries(size_t max_query_count, TimePoint now) const {
  pb::LiveQueries queries;
  if (entries_.empty()) return queries;
  queries.set_dimension(entries_.begin()->second.values.size());
  const size_t count = std::min(
      {entries_.size(), max_query_count, GetCapacity(max_query_count_, queries.dimension())});
  const auto end = std::next(entries_.begin(), static_cast<ptrdiff_t>(count));
  const double threshold =
      end == entries_.end() ? -std::numeric_limits<double>::infinity() : end->first;
  for (const auto& [priority, entry] : std::ranges::subrange(entries_.begin(), end)) {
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

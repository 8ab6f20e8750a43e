#include "serve/audit/query_reservoir.h"

#include <algorithm>
#include <ranges>

#include "util/hash.h"

namespace flashvec {
namespace {

// Binds above 512 dimensions with the default query count.
constexpr size_t kMaxBytes = size_t{12} << 20;

}  // namespace

uint64_t QueryReservoir::AddQuery(std::span<const float> query, TimePoint now) {
  if (!entries_.empty() && entries_.front().values.size() != query.size()) {
    entries_.clear();
    entry_by_hash_.clear();
  }
  const uint64_t hash =
      HashBytes({reinterpret_cast<const char*>(query.data()), query.size_bytes()});
  const auto [position, is_new] = entry_by_hash_.try_emplace(hash);
  if (!is_new) entries_.erase(position->second);
  position->second = entries_.insert(entries_.begin(), {hash, now, {query.begin(), query.end()}});
  if (entries_.size() > std::min(max_query_count_, kMaxBytes / query.size_bytes())) {
    entry_by_hash_.erase(entries_.back().hash);
    entries_.pop_back();
  }
  return hash;
}

pb::LiveQueries QueryReservoir::GetNewestQueries(size_t max_query_count, TimePoint min_time) const {
  pb::LiveQueries queries;
  for (const Entry& entry : entries_ | std::views::take(max_query_count)) {
    if (entry.last_seen_time < min_time) break;
    queries.set_dimension(entry.values.size());
    queries.mutable_values()->Add(entry.values.begin(), entry.values.end());
  }
  return queries;
}

}  // namespace flashvec

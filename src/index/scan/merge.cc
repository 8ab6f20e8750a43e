#include "index/scan/merge.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include <absl/log/check.h>
#include <hwy/contrib/sort/vqsort.h>

#include "index/kernels/selection.h"
#include "index/scan/id_table.h"
#include "index/scan/weighted_averager.h"
#include "index/types.h"

namespace flashvec {
namespace {

bool IsSorted(const ShardResultView& result) {
  for (size_t i = 0; (i = FindNonIncreasingPair(result.distances, i) + 1) < result.ids.size();) {
    if (result.distances[i - 1] > result.distances[i] || result.ids[i - 1] > result.ids[i]) {
      return false;
    }
  }
  return true;
}

// The largest distance that precedes the last entry of every truncated result.
float FindProvenDistance(std::span<const ShardResultView> results) {
  float distance = std::numeric_limits<float>::infinity();
  for (const ShardResultView& result : results) {
    if (result.is_truncated && !result.ids.empty()) {
      distance = std::min(distance, std::ranges::max(result.distances));
    }
  }
  return std::nextafter(distance, -std::numeric_limits<float>::infinity());
}

// The distances of one id.
struct Estimates {
  double sum = 0;
  float smallest = std::numeric_limits<float>::infinity();
  uint32_t count = 0;
};

// Returns the distinct ids of `results` in order. The view is
// valid until the thread's next call.
ShardResultView SortEntries(std::span<const ShardResultView> results, DuplicateRule rule) {
  size_t entry_count = 0;
  for (const ShardResultView& result : results) {
    CHECK_EQ(result.ids.size(), result.distances.size());
    entry_count += result.ids.size();
  }
  if (results.size() == 1 && IsSorted(results[0])) return results[0];

  thread_local IdTable id_table;
  thread_local std::vector<Estimates> estimates;
  thread_local std::vector<float> distances;
  thread_local ShardResult sorted;
  const auto has_errors = [](const ShardResultView& result) {
    return result.ids.empty() || !result.errors.empty();
  };
  if (entry_count > 0 && std::ranges::all_of(results, has_errors)) {
    thread_local WeightedAverager averager;
    averager.Reset(entry_count);
    for (const ShardResultView& result : results) {
      averager.id_table().Insert(result.ids, [&result](size_t i, size_t index) {
        averager.AddEstimate(index, result.distances[i], {.total = result.GetError(i)});
      });
    }
    averager.SelectNearest(entry_count, FindProvenDistance(results), sorted);
    return ShardResultView::FromResult(sorted);
  }
  // Each id is inserted once or twice, which does not repay the clearing of a sparser table.
  id_table.Reset(entry_count / 2);
  estimates.assign(entry_count, {});
  for (const ShardResultView& result : results) {
    id_table.Insert(result.ids, [values = result.distances, by_index = estimates.data()](
                                    size_t i, size_t index) {
      Estimates& id = by_index[index];
      id = {id.sum + values[i], std::min(id.smallest, values[i]), id.count + 1};
    });
  }
  const float max_mean = rule == DuplicateRule::kMean ? FindProvenDistance(results)
                                                      : -std::numeric_limits<float>::infinity();
  distances.resize(id_table.size());
  std::ranges::transform(
      std::span(estimates).first(distances.size()), distances.begin(),
      [max_mean](const Estimates& id) {
        return std::max(id.smallest, std::min(static_cast<float>(id.sum / id.count), max_mean));
      });
  SelectNearest({id_table.ids(), distances}, entry_count, sorted);
  return ShardResultView::FromResult(sorted);
}

// Omitted ids follow all returned ones, so one returned entry that does not precede `last` proves
// that they all follow `last`.
bool ReachesNeighbor(const ShardResultView& result, Neighbor last) {
  for (size_t i = result.ids.size(); i-- > 0;) {
    if (Neighbor{result.distances[i], result.ids[i]} >= last) return true;
  }
  return false;
}

// Copies the runs between the excluded ids of [begin, end), until `merged` has k ids.
void AppendEntries(const ShardResultView& entries, size_t begin, size_t end, size_t k,
                   IdPredicate is_excluded, MergedResult& merged) {
  while (begin < end && merged.ids.size() < k) {
    const std::span ids = entries.ids.subspan(begin, std::min(end - begin, k - merged.ids.size()));
    const auto run_end = is_excluded ? std::ranges::find_if(ids, *is_excluded) : ids.end();
    const std::span distances = entries.distances.subspan(begin, run_end - ids.begin());
    merged.ids.insert(merged.ids.end(), ids.begin(), run_end);
    merged.distances.insert(merged.distances.end(), distances.begin(), distances.end());
    for (size_t i = 0; !entries.errors.empty() && i < distances.size(); ++i) {
      merged.errors.push_back(entries.GetError(begin + i));
    }
    if (run_end != ids.end()) ++merged.excluded_count;
    begin += distances.size() + 1;
  }
}

// Returns the first index from `end` whose distance differs from the previous one.
size_t FindTieEnd(std::span<const float> distances, size_t end) {
  while (end > 0 && end < distances.size() && distances[end] == distances[end - 1]) ++end;
  return end;
}

}  // namespace

void SortTiedIds(std::span<const float> distances, std::span<uint64_t> ids) {
  for (size_t begin = 0, end = 0; (begin = FindNonIncreasingPair(distances, end)) < ids.size();) {
    end = FindTieEnd(distances, begin + 1);
    hwy::VQSort(&ids[begin], end - begin, hwy::SortAscending());
  }
}

void SelectNearest(const ShardResultView& entries, size_t limit, ShardResult& result) {
  thread_local Selector selector;
  limit = std::min(limit, entries.ids.size());
  std::span<const uint32_t> order = selector.SelectSmallest(entries.distances, limit + 1);
  if (order.size() > limit &&
      entries.distances[order[limit]] == entries.distances[order[limit - 1]]) {
    order = selector.SelectSmallest(entries.distances, entries.ids.size());
  }
  const std::span<const float> distances = selector.smallest_scores();
  // The ids decide which of the entries at the last distance are kept.
  result.ids.resize(FindTieEnd(distances, limit));
  std::ranges::transform(order.first(result.ids.size()), result.ids.begin(),
                         [ids = entries.ids](uint32_t index) { return ids[index]; });
  SortTiedIds(distances.first(result.ids.size()), result.ids);
  result.ids.resize(limit);
  result.distances.assign(distances.data(), distances.data() + limit);
  result.is_truncated = order.size() > limit;
  result.errors.clear();
}

void MergeShardResults(std::span<const ShardResultView> results, size_t k, IdPredicate is_excluded,
                       MergedResult& merged, DuplicateRule rule,
                       std::span<const Neighbor> written_rows) {
  CHECK_GE(k, 1U);
  const ShardResultView entries = SortEntries(results, rule);
  merged.ids.clear();
  merged.distances.clear();
  merged.errors.clear();
  merged.excluded_count = 0;
  merged.written_count = 0;
  size_t end = 0;
  for (const Neighbor& row : written_rows) {
    const size_t begin = end;
    while (end < entries.ids.size() && Neighbor{entries.distances[end], entries.ids[end]} < row) {
      ++end;
    }
    AppendEntries(entries, begin, end, k, is_excluded, merged);
    if (merged.ids.size() == k) break;
    merged.ids.push_back(row.id);
    merged.distances.push_back(row.distance);
    if (!entries.errors.empty()) merged.errors.push_back(std::numeric_limits<float>::min());
    ++merged.written_count;
  }
  AppendEntries(entries, end, entries.ids.size(), k, is_excluded, merged);

  merged.unproven_shards.clear();
  for (size_t shard = 0; shard < results.size(); ++shard) {
    if (!results[shard].is_truncated) continue;
    if (merged.ids.size() < k ||
        !ReachesNeighbor(results[shard], {merged.distances.back(), merged.ids.back()})) {
      merged.unproven_shards.push_back(shard);
    }
  }
}

}  // namespace flashvec

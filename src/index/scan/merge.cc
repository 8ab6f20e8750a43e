#include "index/scan/merge.h"

#include <algorithm>

#include <absl/log/check.h>
#include <hwy/contrib/sort/vqsort.h>

#include "index/kernels/sort_key.h"
#include "index/scan/id_table.h"
#include "index/types.h"

namespace flashvec {
namespace {

struct MergeScratch {
  IdTable id_table;
  // For each distinct id, the sort key of its smallest distance and its index.
  std::vector<uint64_t> sort_keys;
};

// Returns the distinct ids of `results`, and fills `scratch.sort_keys`.
std::span<const uint64_t> CollectEntries(std::span<const ShardResultView> results,
                                         MergeScratch& scratch) {
  size_t entry_count = 0;
  for (const ShardResultView& result : results) {
    CHECK_EQ(result.ids.size(), result.distances.size());
    entry_count += result.ids.size();
  }
  std::vector<uint64_t>& keys = scratch.sort_keys;
  // The ids of one result are already distinct.
  if (results.size() == 1) {
    keys.resize(entry_count);
    for (size_t i = 0; i < keys.size(); ++i) keys[i] = MakeSortKey(results[0].distances[i], i);
    return results[0].ids;
  }
  // Each id is inserted once or twice, which does not repay the clearing of a sparser table.
  scratch.id_table.Reset(entry_count / 2);
  keys.clear();
  for (const ShardResultView& result : results) {
    const std::span<const uint32_t> indices = scratch.id_table.Insert(result.ids);
    keys.resize(scratch.id_table.size(), UINT64_MAX);
    for (size_t i = 0; i < indices.size(); ++i) {
      keys[indices[i]] = std::min(keys[indices[i]], MakeSortKey(result.distances[i], indices[i]));
    }
  }
  return scratch.id_table.ids();
}

// Sorts 64-bit keys by distance, half the size of (distance, id) pairs, and then the rare runs of
// equal distances by id.
void SortEntries(std::span<const uint64_t> ids, std::vector<uint64_t>& keys) {
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());

  const auto is_tied = [](uint64_t left, uint64_t right) { return left >> 32 == right >> 32; };
  for (auto begin = keys.begin();
       (begin = std::adjacent_find(begin, keys.end(), is_tied)) != keys.end();) {
    const auto end =
        std::find_if_not(begin, keys.end(), [&](uint64_t key) { return is_tied(key, *begin); });
    std::ranges::sort(begin, end, {}, [ids](uint64_t key) { return ids[GetSortKeyIndex(key)]; });
    begin = end;
  }
}

// Omitted ids follow all returned ones, so one returned entry that does not precede `last` proves
// that they all follow `last`.
bool ReachesNeighbor(const ShardResultView& result, Neighbor last) {
  for (size_t i = 0; i < result.ids.size(); ++i) {
    if (Neighbor{result.distances[i], result.ids[i]} >= last) return true;
  }
  return false;
}

}  // namespace

void MergeShardResults(std::span<const ShardResultView> results, size_t k,
                       absl::FunctionRef<bool(uint64_t)> is_excluded, MergedResult& merged) {
  CHECK_GE(k, 1U);
  thread_local MergeScratch scratch;
  const std::span<const uint64_t> ids = CollectEntries(results, scratch);
  SortEntries(ids, scratch.sort_keys);

  merged.ids.resize(std::min(k, ids.size()));
  merged.distances.resize(merged.ids.size());
  // Local copies, because `is_excluded` could modify `merged` as far as the compiler knows.
  const std::span merged_ids(merged.ids);
  const std::span merged_distances(merged.distances);
  size_t count = 0;
  merged.excluded_count = 0;
  for (const uint64_t key : scratch.sort_keys) {
    const uint64_t id = ids[GetSortKeyIndex(key)];
    if (is_excluded(id)) [[unlikely]] {
      ++merged.excluded_count;
      continue;
    }
    merged_ids[count] = id;
    merged_distances[count] = GetSortKeyScore(key);
    if (++count == k) break;
  }
  merged.ids.resize(count);
  merged.distances.resize(count);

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

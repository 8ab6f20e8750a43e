// Combines the shards' results into the answer, and proves that no shard's cutoff changed it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/types.h"

namespace flashvec {

// The nearest ids that one shard found: distinct, and in no particular order. The arrays are
// parallel, and copy directly into `repeated fixed64` and `repeated float` fields.
struct ShardResult {
  std::vector<uint64_t> ids;
  std::vector<float> distances;
  // Whether the shard may have omitted ids. Every omitted id follows every returned one in
  // (distance, id) order, so the largest returned pair bounds all of them.
  bool is_truncated = false;
  // Empty, or the standard errors of the distances. If it is shorter than `ids`, each element
  // applies to an equal part of them.
  std::vector<float> errors;
};

// What a filtered scan found in which of its lists.
struct ScanStatistics {
  // For each id of the ShardResult, the index of the first list that has it.
  std::vector<uint32_t> first_list_indices;
  // For each list, its eligible entries as a share of the list capacity.
  std::vector<float> measured_shares;
  // For each id of the ShardResult, the distinct rejected rows that precede it. Empty if either
  // count exceeds a limit, which is low if the rejected entries are no nearer than the others.
  std::vector<uint32_t> rejected_counts;
  // About how many more rows before the last result matched the filter without its updates.
  // Negative if updates have added more matches than they have removed.
  float lost_result_count = 0;
};

// A ShardResult that is stored elsewhere, for example in a reply message.
struct ShardResultView {
  std::span<const uint64_t> ids;
  std::span<const float> distances;  // As many as `ids`.
  bool is_truncated = false;
  std::span<const float> errors;

  float GetError(size_t index) const { return errors[index * errors.size() / ids.size()]; }

  static ShardResultView FromResult(const ShardResult& result) {
    return {result.ids, result.distances, result.is_truncated, result.errors};
  }
};

// Sorts the `ids` of each run of equal values in the ascending `distances`.
void SortTiedIds(std::span<const float> distances, std::span<uint64_t> ids);

// Overwrites `result` with the first `limit` >= 1 of `entries` in (distance, id) order, without
// errors. Thread-safe.
void SelectNearest(const ShardResultView& entries, size_t limit, ShardResult& result);

struct MergedResult {
  // At most k distinct ids in (distance, id) order.
  std::vector<uint64_t> ids;
  std::vector<float> distances;
  // The standard errors of the distances, if all results have errors.
  std::vector<float> errors;
  // The distinct excluded ids that precede the k-th result, or all of them if there is no k-th.
  size_t excluded_count = 0;
  // Those of them that a write has hidden, as far as they are scattered among the results. Only
  // they can have been replaced by the written rows of `ids`. QueryPlan sets it.
  size_t scattered_hidden_count = 0;
  // The written rows among `ids`.
  size_t written_count = 0;
  // The indices of the truncated results whose omitted ids could belong to the answer. The answer
  // is final only if this is empty; otherwise scan those shards with a larger limit and merge
  // again.
  std::vector<size_t> unproven_shards;

  size_t GetReplacedCount() const { return std::min(written_count, scattered_hidden_count); }
};

// std::nullopt is false for every id, and saves the calls.
using IdPredicate = std::optional<absl::FunctionRef<bool(uint64_t)>>;

// The distance of an id that is in several results. If all have errors, it is a weighted kMean.
enum class DuplicateRule {
  kSmallest,
  // More precise. It stays below the end of every truncated result if the smallest one does, so it
  // causes no further scans.
  kMean,
};

// Overwrites `merged`, reusing its capacity. Ids for which `is_excluded` is true are skipped; it is
// called at most once per id, nearest first. The order of `results` affects only the rounding of
// means. A single result that is in order is only copied. `written_rows` are ascending, exact and
// eligible, and `is_excluded` must be true for their ids in `results`. Thread-safe: scratch memory
// is thread-local.
void MergeShardResults(std::span<const ShardResultView> results, size_t k, IdPredicate is_excluded,
                       MergedResult& merged, DuplicateRule rule = DuplicateRule::kSmallest,
                       std::span<const Neighbor> written_rows = {});

}  // namespace flashvec

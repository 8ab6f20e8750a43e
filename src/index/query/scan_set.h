// The second half of a query: the scans that its answer is merged from.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/query/shard_task.h"

namespace flashvec {

// `result_count` is the number of results that all scans together must yield. Not thread-safe.
class ScanSet {
 public:
  // Adding scans appends to it, and invalidates it.
  std::span<ShardTask> tasks() { return tasks_.tasks(); }
  std::span<const ShardTask> tasks() const { return tasks_.tasks(); }
  size_t CountLists() const;

  void Clear() { tasks_.Clear(); }

  // Adds one scan for each shard, of those of the ascending `lists` that no scan has yet.
  void AddLists(std::span<const ScoredList> lists, size_t result_count);

  // Adds a scan of the lists that `threshold` selects in the groups of `scoring_task`.
  void AddGroups(const ShardTask& scoring_task, ScoreThreshold threshold, size_t result_count);

  // Calls MergeShardResults with the results of tasks().
  void MergeResults(size_t k, IdPredicate is_excluded, DuplicateRule rule,
                    std::span<const Neighbor> written_rows, MergedResult& merged);

 private:
  ShardTaskVector tasks_;

  // Buffers.
  std::vector<ListId> scanned_lists_;
  std::vector<ScoredList> new_lists_;
  std::vector<ShardResultView> results_;
};

}  // namespace flashvec

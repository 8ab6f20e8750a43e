#include "index/query/scan_set.h"

#include <algorithm>
#include <iterator>

#include "index/routing/shard_map.h"

namespace flashvec {

size_t ScanSet::CountLists() const {
  size_t count = 0;
  for (const ShardTask& task : tasks()) count += task.lists.size();
  return count;
}

void ScanSet::AddLists(std::span<const ScoredList> lists, size_t result_count) {
  scanned_lists_.clear();
  for (const ShardTask& task : tasks()) {
    scanned_lists_.insert(scanned_lists_.end(), task.lists.begin(), task.lists.end());
  }
  std::ranges::sort(scanned_lists_);
  new_lists_.clear();
  std::ranges::copy_if(lists, std::back_inserter(new_lists_), [this](const ScoredList& list) {
    return !std::ranges::binary_search(scanned_lists_, list.id);
  });

  const size_t first_index = tasks_.size();
  uint64_t total_weight = 0;
  auto list_count = static_cast<uint32_t>(scanned_lists_.size());
  for (size_t rank = 0; const ScoredList& list : new_lists_) {
    const uint64_t weight = GetRankWeight(rank++, new_lists_.size());
    total_weight += weight;
    ShardTask& task = tasks_.FindOrAddTask({list.shard, list.is_home}, first_index);
    // A repetition stands for a list of another shard; see ListRanking::candidates.
    if (!task.lists.empty() && task.lists.back() == list.id) continue;
    task.lists.push_back(list.id);
    task.weight += weight;
    task.list_ranks.push_back(list_count++);
  }
  for (ShardTask& task : tasks().subspan(first_index)) {
    task.limit = ComputeShardLimit(result_count, task.weight, total_weight);
  }
}

void ScanSet::AddGroups(const ShardTask& scoring_task, ScoreThreshold threshold,
                        size_t result_count) {
  ShardTask& task = tasks_.FindOrAddTask({scoring_task.shard}, /*first_index=*/tasks_.size());
  task.groups = scoring_task.groups;
  task.limit = result_count;
  task.threshold = threshold;
}

void ScanSet::MergeResults(size_t k, IdPredicate is_excluded, DuplicateRule rule,
                           std::span<const Neighbor> written_rows, MergedResult& merged) {
  results_.clear();
  for (const ShardTask& task : tasks()) {
    results_.push_back(ShardResultView::FromResult(task.result));
  }
  MergeShardResults(results_, k, is_excluded, merged, rule, written_rows);
}

}  // namespace flashvec

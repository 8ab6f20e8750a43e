#include "index/query/shard_task.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "index/attributes/group_summary.h"
#include "index/encoding/index_space.h"

namespace flashvec {
namespace {

// A shard that holds the share s of the rank-weighted lists returns at most
// kLimitPerShare * s * k + kLimitSlack results. A result has several copies, so a shard sees more
// than its share of them. See journal/query-protocol.md.
constexpr size_t kLimitPerShare = 4;
constexpr size_t kLimitSlack = 96;
// The ranks of a deferred shard's lists are unknown, and they may be the best ones. Each has this
// multiple of the mean weight; see journal/outlier-margins.md.
constexpr size_t kDeferredListWeight = 2;

}  // namespace

size_t ComputeShardLimit(size_t result_count, uint64_t weight, uint64_t total_weight) {
  return std::min(result_count,
                  kLimitPerShare * (result_count * weight / total_weight) + kLimitSlack);
}

void ShardTask::ScoreBlocks(const Codec& codec, float redundancy_penalty,
                            std::span<const float> query,
                            std::span<const GroupBlock* const> blocks) {
  thread_local std::vector<float> buffer;
  ScoreGroups(codec.metric(), codec.index_space().MapQuery(query, buffer), blocks,
              GetCandidateLimit(), candidates, {redundancy_penalty, codec.list_capacity()});
  if (filter != nullptr) {
    EstimateEligibleShares(codec, *filter, blocks, candidates, eligible_shares);
  }
}

void ShardTask::SelectLists() {
  std::vector<ListId> selected_lists;
  for (const ScoredList& list : candidates) {
    if (list.score <= threshold->max_score) selected_lists.push_back(list.id);
  }
  SetSelectedLists(std::move(selected_lists));
}

void ShardTask::SetSelectedLists(std::vector<ListId> selected_lists) {
  lists = std::move(selected_lists);
  if (std::isfinite(threshold->max_score)) {
    limit = ComputeShardLimit(limit, kDeferredListWeight * lists.size(), threshold->max_list_count);
  }
  threshold.reset();
}

bool ShardTask::HasStatistics() const {
  return statistics.first_list_indices.size() == result.ids.size() &&
         statistics.measured_shares.size() == lists.size() &&
         std::ranges::all_of(statistics.first_list_indices,
                             [this](uint32_t index) { return index < lists.size(); });
}

ShardTask& ShardTaskVector::FindOrAddTask(CoverPart part, size_t first_index) {
  // A query touches few shards, and the first ones most often.
  for (ShardTask& task : tasks().subspan(first_index)) {
    if (task.shard == part.shard && task.is_home == part.is_home) return task;
  }
  if (size_ == tasks_.size()) tasks_.emplace_back();
  ShardTask& task = tasks_[size_++];
  task.shard = part.shard;
  task.is_home = part.is_home;
  task.groups.clear();
  task.lists.clear();
  task.list_ranks.clear();
  task.weight = 0;
  task.limit = 0;
  task.threshold.reset();
  return task;
}

}  // namespace flashvec

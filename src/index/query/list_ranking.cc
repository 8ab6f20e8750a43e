#include "index/query/list_ranking.h"

#include <algorithm>
#include <limits>

namespace flashvec {
namespace {

// The lists of a home with a smaller share of the groups say too little about the others.
constexpr double kMinHomeShareToDefer = 0.2;

ShardCover FindValueGroups(const RoutingData& routing, std::span<const float> query,
                           const ShardList& homes, size_t group_count,
                           std::vector<ScoredGroup>& groups) {
  groups.clear();
  for (const uint32_t partition : routing.router->FindPartitions(query, group_count)) {
    groups.push_back({.id = {partition, routing.router->GetGroupCount(partition)}});
  }
  if (routing.shard_map->shard_count() == 1) return {.homes = homes};
  return routing.shard_map->FindCover(homes, groups, SkipLimits());
}

}  // namespace

ShardCover FindCandidateGroups(const RoutingData& routing, std::span<const float> query,
                               const ShardList& homes, size_t group_count, size_t min_primary_count,
                               std::vector<ScoredGroup>& groups) {
  const ShardMap& map = *routing.shard_map;
  routing.router->FindGroups(query, group_count, min_primary_count, groups);
  if (map.shard_count() == 1) return {.homes = homes};
  const bool is_exhaustive = groups.size() == routing.router->group_count();
  ShardCover cover =
      map.FindCover(homes, groups, is_exhaustive ? SkipLimits() : routing.skip_limits);
  std::erase_if(groups, [&](const ScoredGroup& group) { return !map.FindShard(cover, group.id); });
  return cover;
}

void ListRanking::Start(const RoutingData& routing, std::span<const float> query,
                        const ShardList& homes, const RankingOptions& options) {
  cover_ = options.ranks_value_lists
               ? FindValueGroups(routing, query, homes, options.group_count, groups_)
               : FindCandidateGroups(routing, query, homes, options.group_count,
                                     options.min_primary_count, groups_);
  const uint32_t home = cover_.homes.front();
  tasks_.Clear();
  uint64_t home_weight = 0;
  uint64_t total_weight = 0;
  for (size_t rank = 0; const ScoredGroup& group : groups_) {
    const uint32_t shard = cover_.other_shards.empty()
                               ? home
                               : routing.shard_map->FindShard(cover_, group.id).value_or(home);
    tasks_.FindOrAddTask(shard).groups.push_back(group.id);
    const uint64_t weight = GetGroupWeight(rank++, groups_.size());
    total_weight += weight;
    if (shard == home) home_weight += weight;
  }
  home_share_ = static_cast<double>(home_weight) / static_cast<double>(total_weight);
  candidate_limit_ = options.candidate_limit;
  for (ShardTask& task : tasks_.tasks()) task.limit = candidate_limit_;

  scored_task_count_ = tasks_.size();
  if (options.may_defer_shards && tasks_.size() > 1 && home_share_ >= kMinHomeShareToDefer) {
    std::iter_swap(tasks().begin(), std::ranges::find(tasks(), home, &ShardTask::shard));
    scored_task_count_ = 1;
  }
}

void ListRanking::MergeCandidates() {
  candidates_.clear();
  for (ShardTask& task : tasks()) {
    for (ScoredList& list : task.candidates) list.shard = task.shard;
    buffer_.resize(candidates_.size() + task.candidates.size());
    std::ranges::merge(candidates_, task.candidates, buffer_.begin());
    buffer_.resize(std::min(buffer_.size(), candidate_limit_));
    candidates_.swap(buffer_);
  }
  if (!deferred_tasks().empty()) RepeatHomeCandidates();
}

// Assumes that the deferred shards' scores are distributed like the home's.
void ListRanking::RepeatHomeCandidates() {
  buffer_.clear();
  for (size_t i = 0; i < candidates_.size() && buffer_.size() < candidate_limit_; ++i) {
    const auto estimated_count = static_cast<size_t>(static_cast<double>(i + 1) / home_share_);
    buffer_.resize(std::min(estimated_count, candidate_limit_), candidates_[i]);
  }
  candidates_.swap(buffer_);
}

ScoreThreshold ListRanking::GetThreshold(size_t count) const {
  const bool is_home_exhausted = count == candidates_.size() && count < candidate_limit_;
  if (is_home_exhausted) {
    return {std::numeric_limits<float>::infinity(), std::numeric_limits<uint32_t>::max()};
  }
  return {candidates_[count - 1].score, static_cast<uint32_t>(count)};
}

}  // namespace flashvec

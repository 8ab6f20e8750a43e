#include "index/query/list_ranking.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>
#include <tuple>

#include "index/attributes/value_groups.h"
#include "index/encoding/index_space.h"

namespace flashvec {
namespace {

// The lists of a smaller share of the groups say too little about the others.
constexpr double kMinScoredShare = 0.5;
// A query reads lists from about one in this many of its groups.
constexpr size_t kCandidatesPerReadGroup = 3;

// Returns the shards to ask, and replaces `groups` with those that they hold, best first.
ShardCover FindCandidateGroups(const RoutingData& routing, std::span<const float> query,
                               const ShardList& homes, const RankingOptions& options,
                               std::vector<ScoredGroup>& groups) {
  const Router& router = *routing.router;
  const ShardMap& map = *routing.shard_map;
  if (options.value_group_mask != 0) {
    groups.clear();
    for (const uint32_t partition : router.FindPartitions(query, options.group_count)) {
      for (uint32_t mask = options.value_group_mask; mask != 0; mask &= mask - 1) {
        const uint32_t group = router.GetGroupCount(partition) + std::countr_zero(mask);
        groups.push_back({.id = {partition, group}});
      }
    }
  } else {
    router.FindGroups(query, options.group_count, options.min_primary_count, groups);
  }
  if (map.shard_count() == 1) return {.homes = homes};
  const bool is_exhaustive = groups.size() == router.group_count();
  ShardCover cover =
      map.FindCover(homes, groups, is_exhaustive ? SkipLimits() : options.skip_limits);
  std::erase_if(groups, [&](const ScoredGroup& group) { return !map.FindShard(cover, group.id); });
  return cover;
}

}  // namespace

std::span<const float> RoutingData::MapQuery(std::span<const float> query) const {
  thread_local std::vector<float> buffer;
  return index_space == nullptr ? query : index_space->MapQuery(query, buffer);
}

RoutingData CreateRoutingData(const pb::VersionManifest& manifest, const Codec& codec) {
  return {.vector_count = manifest.vector_count(),
          .skip_limits = SkipLimits::FromManifest(manifest),
          .distance_origin = codec.GetDistanceOrigin(),
          .promise = &manifest.promise(),
          .has_distance_errors = codec.encoding() != kRawEncoding,
          .precise_codec = codec.GetPreciseListCodec(),
          .precise_group = CountValueGroups(codec.ToProto().attributes()),
          .index_space = &codec.index_space()};
}

void ListRanking::Start(const RoutingData& routing, std::span<const float> query,
                        const ShardList& homes, const RankingOptions& options) {
  cover_ = FindCandidateGroups(routing, routing.MapQuery(query), homes, options, groups_);
  const size_t value_group_count =
      size_t{routing.router->nonempty_partition_count()} * std::popcount(options.value_group_mask);
  has_all_groups_ =
      groups_.size() == (value_group_count > 0 ? value_group_count : routing.router->group_count());
  candidates_.clear();
  const uint64_t total_weight = CreateTasks(*routing.shard_map);
  scored_task_count_ = 0;
  for (uint64_t weight = 0; const ShardTask& task : tasks_.tasks()) {
    ++scored_task_count_;
    weight += task.weight;
    scored_share_ = static_cast<double>(weight) / static_cast<double>(total_weight);
    if (options.may_defer_shards && scored_share_ >= kMinScoredShare) break;
  }
  candidate_limit_ = options.candidate_limit;
  for (ShardTask& task : tasks()) task.limit = candidate_limit_;
}

uint64_t ListRanking::CreateTasks(const ShardMap& map) {
  const CoverPart home = {cover_.homes.front(), /*is_home=*/true};
  tasks_.Clear();
  uint64_t total_weight = 0;
  for (size_t rank = 0; const ScoredGroup& group : groups_) {
    ShardTask& task = tasks_.FindOrAddTask(
        cover_.other_shards.empty() ? home : map.FindShard(cover_, group.id).value_or(home));
    const uint64_t weight = GetGroupWeight(rank++, 1 + groups_.size() / kCandidatesPerReadGroup);
    task.groups.push_back(group.id);
    task.weight += weight;
    total_weight += weight;
  }
  std::ranges::sort(tasks_.tasks(), std::greater<>(), [](const ShardTask& task) {
    return std::tuple(task.is_home, task.weight, task.shard);
  });
  return total_weight;
}

bool ListRanking::IsComplete() const {
  size_t count = 0;
  for (const ShardTask& task : tasks_.tasks().first(scored_task_count_)) {
    count += task.candidates.size();
  }
  return has_all_groups_ && std::max(count, candidates_.size()) < candidate_limit_;
}

void ListRanking::RemoveIneligibleLists() {
  for (ShardTask& task : tasks()) {
    size_t count = 0;
    for (size_t i = 0; i < task.candidates.size(); ++i) {
      if (task.eligible_shares[i] > 0) task.candidates[count++] = task.candidates[i];
    }
    task.candidates.resize(count);
    std::erase(task.eligible_shares, 0.0F);
  }
}

void ListRanking::MergeCandidates() {
  candidates_.clear();
  for (ShardTask& task : tasks()) {
    for (ScoredList& list : task.candidates) {
      list.shard = task.shard;
      list.is_home = task.is_home;
    }
    buffer_.resize(candidates_.size() + task.candidates.size());
    std::ranges::merge(candidates_, task.candidates, buffer_.begin());
    buffer_.resize(std::min(buffer_.size(), candidate_limit_));
    candidates_.swap(buffer_);
  }
  if (!deferred_tasks().empty()) RepeatCandidates();
}

// Assumes that the deferred shards' scores are distributed like the others'.
void ListRanking::RepeatCandidates() {
  buffer_.clear();
  for (size_t i = 0; i < candidates_.size() && buffer_.size() < candidate_limit_; ++i) {
    const auto estimated_count = static_cast<size_t>(static_cast<double>(i + 1) / scored_share_);
    buffer_.resize(std::min(estimated_count, candidate_limit_), candidates_[i]);
  }
  candidates_.swap(buffer_);
}

ScoreThreshold ListRanking::GetThreshold(size_t count) const {
  const bool are_scored_shards_exhausted = count == candidates_.size() && count < candidate_limit_;
  if (are_scored_shards_exhausted) {
    return {std::numeric_limits<float>::infinity(), std::numeric_limits<uint32_t>::max()};
  }
  return {candidates_[count - 1].score, static_cast<uint32_t>(count)};
}

}  // namespace flashvec

#include "index/routing/shard_map.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>
#include <utility>

#include <absl/strings/str_format.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kHomeGroupCount = 48;
constexpr size_t kHashedGroupCount = 8;

// Without the pseudorandom term, a penalty would move all queries of a region or none.
constexpr int32_t kMaxHomeJitter = kFullCoverage / 32;

struct WeightedGroup {
  GroupId id;
  uint64_t weight = 0;
};

absl::Status ValidateShard(const pb::ShardManifest& shard, uint32_t partition_count) {
  const auto& partitions = shard.partitions();
  if (std::ranges::adjacent_find(partitions, std::greater_equal<>()) != partitions.end() ||
      (!partitions.empty() && *partitions.rbegin() >= partition_count)) {
    return absl::DataLossError(absl::StrFormat(
        "the partitions of a shard are not ascending values below %d", partition_count));
  }
  if (!shard.group_masks().empty() && shard.group_masks_size() != partitions.size()) {
    return absl::DataLossError(absl::StrFormat("a shard has %d group masks for %d partitions",
                                               shard.group_masks_size(), partitions.size()));
  }
  if (shard.home_penalty() < -kFullCoverage || shard.home_penalty() > kFullCoverage) {
    return absl::DataLossError(absl::StrFormat("home_penalty is %d; expected -%d to %d",
                                               shard.home_penalty(), kFullCoverage, kFullCoverage));
  }
  return absl::OkStatus();
}

}  // namespace

void FindNearestGroups(const Router& router, std::span<const float> canonical_query,
                       std::vector<ScoredGroup>& groups) {
  router.FindGroups(canonical_query, kHomeGroupCount, /*min_primary_count=*/0, groups);
}

HomeKey HomeKey::FromQuery(const Router& router, std::span<const float> canonical_query, size_t k) {
  thread_local std::vector<ScoredGroup> groups;
  FindNearestGroups(router, canonical_query, groups);
  return FromNearestGroups(groups, k);
}

HomeKey HomeKey::FromNearestGroups(std::span<const ScoredGroup> groups, size_t k) {
  HomeKey key{.groups = std::vector<GroupId>(groups.size()), .hash = k};
  std::ranges::transform(groups, key.groups.begin(), &ScoredGroup::id);
  for (const GroupId group : key.groups | std::views::take(kHashedGroupCount)) {
    key.hash = CombineHashes(key.hash, group.Pack());
  }
  return key;
}

absl::StatusOr<ShardMap> ShardMap::Create(const ShardManifests& shards, uint32_t partition_count) {
  ShardMap map;
  std::vector<uint32_t>& first_copies = map.first_copies_;
  first_copies.resize(size_t{partition_count} + 1);
  for (const pb::ShardManifest& shard : shards) {
    RETURN_IF_ERROR(ValidateShard(shard, partition_count));
    for (const uint32_t partition : shard.partitions()) ++first_copies[partition + 1];
    map.penalties_.push_back(shard.home_penalty());
  }
  std::partial_sum(first_copies.begin(), first_copies.end(), first_copies.begin());

  map.copies_.resize(first_copies.back());
  std::vector<uint32_t> next_copies = first_copies;
  for (uint32_t index = 0; index < map.shard_count(); ++index) {
    const pb::ShardManifest& shard = shards[static_cast<int>(index)];
    for (int i = 0; i < shard.partitions_size(); ++i) {
      map.copies_[next_copies[shard.partitions(i)]++] = {index, GetGroupMask(shard, i)};
    }
  }
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    if (std::ranges::count(map.GetCopies(partition), kAllGroups, &PartitionCopy::groups) == 0) {
      return absl::DataLossError(absl::StrFormat("partition %d is whole in no shard", partition));
    }
  }
  return map;
}

std::span<const PartitionCopy> ShardMap::GetCopies(uint32_t partition) const {
  return {copies_.data() + first_copies_[partition], copies_.data() + first_copies_[partition + 1]};
}

bool ShardMap::HoldsGroup(uint32_t shard, GroupId group) const {
  const std::span<const PartitionCopy> copies = GetCopies(group.partition);
  const auto copy = std::ranges::lower_bound(copies, shard, {}, &PartitionCopy::shard);
  return copy != copies.end() && copy->shard == shard &&
         (copy->groups & GetGroupBit(group.index)) != 0;
}

void ShardMap::AddToShards(GroupId group, uint64_t weight, ShardWeights& weights) const {
  for (const PartitionCopy& copy : GetCopies(group.partition)) {
    weights[copy.shard] += (copy.groups & GetGroupBit(group.index)) != 0 ? weight : 0;
  }
}

uint32_t ShardMap::FindHome(const HomeKey& key) const {
  return ChooseHome(ListHomeCandidates(key), penalties_);
}

HomeCandidates ShardMap::ListHomeCandidates(const HomeKey& key) const {
  ShardWeights weights(shard_count());
  uint64_t total_weight = 0;
  for (size_t rank = 0; rank < key.groups.size(); ++rank) {
    const uint64_t weight = GetGroupWeight(rank, key.groups.size());
    AddToShards(key.groups[rank], weight, weights);
    total_weight += weight;
  }
  HomeCandidates candidates;
  for (uint32_t shard = 0; shard < shard_count(); ++shard) {
    if (weights[shard] == 0) continue;
    const uint64_t coverage = weights[shard] * kFullCoverage / total_weight;
    const uint64_t jitter = CombineHashes(key.hash, shard) % kMaxHomeJitter;
    candidates.push_back({shard, static_cast<int32_t>(coverage + jitter)});
  }
  return candidates;
}

bool ShardMap::IsHomeSufficient(uint32_t home, std::span<const ScoredGroup> groups,
                                const SkipLimits& limits) const {
  const size_t count = std::min<size_t>(groups.size(), limits.home_group_count);
  double total_weight = 0;
  double missing_weight = 0;
  for (size_t rank = 0; rank < count; ++rank) {
    const auto weight = static_cast<double>(GetGroupWeight(rank, count));
    total_weight += weight;
    if (!HoldsGroup(home, groups[rank].id)) missing_weight += weight;
  }
  return missing_weight < limits.home_skipped_share * total_weight;
}

// The first other shard costs round trips. Further ones cost only messages, and the queries that
// need them are the hard ones, which suffer most from skipped groups. Hence the two limits.
ShardCover ShardMap::FindCover(uint32_t home, std::span<const ScoredGroup> groups,
                               const SkipLimits& limits) const {
  ShardCover cover = {home};
  if (IsHomeSufficient(home, groups, limits)) return cover;
  std::vector<WeightedGroup> remaining;
  const auto sum_remaining = [&] {
    uint64_t sum = 0;
    for (const WeightedGroup& group : remaining) sum += group.weight;
    return static_cast<double>(sum);
  };
  for (size_t rank = 0; rank < groups.size(); ++rank) {
    remaining.push_back({groups[rank].id, GetGroupWeight(rank, groups.size())});
  }
  const double max_skipped_weight = sum_remaining() * limits.max_skipped_share;
  while (true) {
    std::erase_if(remaining,
                  [&](const WeightedGroup& group) { return HoldsGroup(cover.back(), group.id); });
    if (sum_remaining() <= max_skipped_weight) return cover;
    ShardWeights weights(shard_count());
    for (const WeightedGroup& group : remaining) AddToShards(group.id, group.weight, weights);
    // The last of equal shards.
    cover.push_back(weights.rend() - std::max_element(weights.rbegin(), weights.rend()) - 1);
  }
}

std::optional<uint32_t> ShardMap::FindShard(const ShardCover& cover, GroupId group) const {
  for (const uint32_t shard : cover) {
    if (HoldsGroup(shard, group)) return shard;
  }
  return std::nullopt;
}

uint32_t ChooseHome(std::span<const HomeCandidate> candidates, std::span<const int32_t> penalties) {
  if (candidates.empty()) return 0;
  return std::ranges::max(candidates, {},
                          [&](const HomeCandidate& candidate) {
                            return std::pair(candidate.score - penalties[candidate.shard],
                                             candidate.shard);
                          })
      .shard;
}

}  // namespace flashvec

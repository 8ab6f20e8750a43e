#include "index/routing/shard_map.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include <absl/strings/str_format.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kHomeGroupCount = 48;

// Without the pseudorandom term, a penalty would move all queries of a region or none.
constexpr int32_t kMaxHomeJitter = kFullCoverage / 20;

struct WeightedShard {
  uint64_t weight = 0;
  uint32_t shard = 0;

  auto operator<=>(const WeightedShard&) const = default;
};

// The weight that each shard holds of `partitions`, for the shards that hold any.
absl::InlinedVector<WeightedShard, 64> SumShardWeights(
    const ShardMap& map, std::span<const WeightedPartition> partitions) {
  absl::InlinedVector<WeightedShard, 64> shards;
  for (const auto& [partition, weight] : partitions) {
    for (const uint32_t shard : map.GetShards(partition)) {
      auto entry = std::ranges::find(shards, shard, &WeightedShard::shard);
      if (entry == shards.end()) entry = shards.insert(entry, {.shard = shard});
      entry->weight += weight;
    }
  }
  return shards;
}

absl::Status ValidateShard(const pb::ShardManifest& shard, uint32_t partition_count) {
  const auto& partitions = shard.partitions();
  if (std::ranges::adjacent_find(partitions, std::greater_equal<>()) != partitions.end() ||
      (!partitions.empty() && *partitions.rbegin() >= partition_count)) {
    return absl::DataLossError(absl::StrFormat(
        "the partitions of a shard are not ascending values below %d", partition_count));
  }
  if (shard.home_penalty() < -kFullCoverage || shard.home_penalty() > kFullCoverage) {
    return absl::DataLossError(absl::StrFormat("home_penalty is %d; expected -%d to %d",
                                               shard.home_penalty(), kFullCoverage, kFullCoverage));
  }
  return absl::OkStatus();
}

}  // namespace

PartitionWeights PartitionWeights::OfGroups(std::span<const ScoredGroup> groups) {
  PartitionWeights weights;
  for (size_t rank = 0; rank < groups.size(); ++rank) {
    // Squared, because a low-ranked group has both fewer and worse lists among those read.
    const uint64_t weight = GetRankWeight(rank, groups.size());
    weights.Add(groups[rank].id.partition, weight * weight);
  }
  return weights;
}

void PartitionWeights::Add(uint32_t partition, uint64_t weight) {
  auto entry = std::ranges::find(entries_, partition, &WeightedPartition::partition);
  if (entry == entries_.end()) entry = entries_.insert(entry, {.partition = partition});
  entry->weight += weight;
  total_weight_ += weight;
}

HomeKey HomeKey::OfQuery(const Router& router, std::span<const float> canonical_query) {
  thread_local std::vector<ScoredGroup> groups;
  router.FindGroups(canonical_query, kHomeGroupCount, /*min_primary_count=*/0, groups);
  const GroupId best = groups.empty() ? GroupId() : groups[0].id;
  return {PartitionWeights::OfGroups(groups), CombineHashes(best.partition, best.index)};
}

absl::StatusOr<ShardMap> ShardMap::Create(const ShardManifests& shards, uint32_t partition_count) {
  ShardMap map;
  map.first_shards_.resize(size_t{partition_count} + 1);
  for (const pb::ShardManifest& shard : shards) {
    RETURN_IF_ERROR(ValidateShard(shard, partition_count));
    for (const uint32_t partition : shard.partitions()) ++map.first_shards_[partition + 1];
    map.penalties_.push_back(shard.home_penalty());
  }
  const auto counts = std::span(map.first_shards_).subspan(1);
  if (const auto zero = std::ranges::find(counts, 0); zero != counts.end()) {
    return absl::DataLossError(
        absl::StrFormat("partition %d is in no shard", zero - counts.begin()));
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());

  map.shards_.resize(map.first_shards_.back());
  std::vector<uint32_t> next_positions = map.first_shards_;
  for (int shard = 0; shard < shards.size(); ++shard) {
    for (const uint32_t partition : shards[shard].partitions()) {
      map.shards_[next_positions[partition]++] = shard;
    }
  }
  return map;
}

std::span<const uint32_t> ShardMap::GetShards(uint32_t partition) const {
  return {shards_.data() + first_shards_[partition], shards_.data() + first_shards_[partition + 1]};
}

bool ShardMap::HoldsPartition(uint32_t shard, uint32_t partition) const {
  return std::ranges::binary_search(GetShards(partition), shard);
}

uint32_t ShardMap::FindHome(const Router& router, std::span<const float> canonical_query) const {
  if (shard_count() == 1) return 0;
  return FindHome(HomeKey::OfQuery(router, canonical_query));
}

uint32_t ShardMap::FindHome(const HomeKey& key) const {
  return ChooseHome(ListHomeCandidates(key), penalties_);
}

HomeCandidates ShardMap::ListHomeCandidates(const HomeKey& key) const {
  HomeCandidates candidates;
  for (const auto& [weight, shard] : SumShardWeights(*this, key.weights.entries())) {
    const uint64_t coverage = weight * kFullCoverage / key.weights.total_weight();
    const uint64_t jitter = CombineHashes(key.hash, shard) % kMaxHomeJitter;
    candidates.push_back({shard, static_cast<int32_t>(coverage + jitter)});
  }
  return candidates;
}

ShardCover ShardMap::FindCover(uint32_t home, const PartitionWeights& weights,
                               double max_skipped_share) const {
  const auto max_skipped_weight =
      static_cast<uint64_t>(static_cast<double>(weights.total_weight()) * max_skipped_share);
  absl::InlinedVector<WeightedPartition, 64> remaining(weights.entries().begin(),
                                                       weights.entries().end());
  ShardCover cover = {home};
  while (true) {
    const auto covered = std::ranges::remove_if(remaining, [&](const WeightedPartition& entry) {
      return HoldsPartition(cover.back(), entry.partition);
    });
    remaining.erase(covered.begin(), covered.end());
    uint64_t remaining_weight = 0;
    for (const WeightedPartition& entry : remaining) remaining_weight += entry.weight;
    if (remaining_weight <= max_skipped_weight) return cover;
    cover.push_back(std::ranges::max(SumShardWeights(*this, remaining)).shard);
  }
}

ShardCover ShardMap::FindGroupCover(uint32_t home, std::span<const ScoredGroup> groups,
                                    const SkipLimits& limits) const {
  const PartitionWeights best = PartitionWeights::OfGroups(
      groups.first(std::min<size_t>(groups.size(), limits.home_group_count)));
  uint64_t missing_weight = 0;
  for (const auto& [partition, weight] : best.entries()) {
    if (!HoldsPartition(home, partition)) missing_weight += weight;
  }
  if (static_cast<double>(missing_weight) <
      limits.home_skipped_share * static_cast<double>(best.total_weight())) {
    return {home};
  }
  // The first other shard costs round trips. Further ones cost only messages, and the queries that
  // need them are the hard ones, which suffer most from skipped groups.
  return FindCover(home, PartitionWeights::OfGroups(groups), limits.max_skipped_share);
}

std::optional<uint32_t> ShardMap::FindShard(const ShardCover& cover, uint32_t partition) const {
  for (const uint32_t shard : cover) {
    if (HoldsPartition(shard, partition)) return shard;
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

#include "index/routing/shard_map.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

#include <absl/strings/str_format.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kNearestGroupCount = 48;

// The unit of ShardManifest.home_penalty.
constexpr int32_t kFullCoverage = 1 << 16;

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
  router.FindGroups(canonical_query, kNearestGroupCount, /*min_primary_count=*/0, groups);
}

absl::StatusOr<ShardMap> ShardMap::Create(const pb::VersionManifest& manifest,
                                          uint32_t partition_count) {
  const ShardManifests& shards = manifest.shards();
  ShardMap map;
  if (!manifest.home_table().empty()) {
    ASSIGN_OR_RETURN(HomeTable table, HomeTable::Parse(manifest.home_table(), shards.size()));
    if (table.dimension() != manifest.dimension()) {
      return absl::DataLossError(absl::StrFormat("home table has dimension %d; expected %d",
                                                 table.dimension(), manifest.dimension()));
    }
    map.home_table_ = std::move(table);
  }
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
    GroupMask held_groups = 0;
    uint64_t& shard_bits = map.first_shard_bits_.emplace_back();
    const std::span<const PartitionCopy> copies = map.GetCopies(partition);
    GroupMask common_groups = copies.size() == map.shard_count() ? kAllGroups : 0;
    for (const PartitionCopy& copy : copies) {
      if (copy.shard < 64) shard_bits |= uint64_t{1} << copy.shard;
      held_groups |= copy.groups;
      common_groups &= copy.groups;
    }
    map.common_groups_.push_back(common_groups);
    if (held_groups != kAllGroups) {
      return absl::DataLossError(absl::StrFormat("partition %d has groups in no shard", partition));
    }
  }
  return map;
}

std::span<const PartitionCopy> ShardMap::GetCopies(uint32_t partition) const {
  return {copies_.data() + first_copies_[partition], copies_.data() + first_copies_[partition + 1]};
}

bool ShardMap::HoldsGroup(uint32_t shard, GroupId group) const {
  const std::span<const PartitionCopy> copies = GetCopies(group.partition);
  if (shard < 64) {
    const uint64_t bits = first_shard_bits_[group.partition] << (63 - shard);
    // Without a branch. If the shard has no copy, this is that of another one.
    const GroupMask groups = copies[std::max(std::popcount(bits), 1) - 1].groups;
    return (bits >> 63 & groups >> group.index % kGroupMaskBits) != 0;
  }
  const auto copy = std::ranges::lower_bound(copies, shard, {}, &PartitionCopy::shard);
  return copy != copies.end() && copy->shard == shard &&
         (copy->groups & GetGroupBit(group.index)) != 0;
}

void ShardMap::AddToShards(GroupId group, uint64_t weight, ShardWeights& weights) const {
  for (const PartitionCopy& copy : GetCopies(group.partition)) {
    weights[copy.shard] += (copy.groups & GetGroupBit(group.index)) != 0 ? weight : 0;
  }
}

bool ShardMap::IsGroupShared(const ShardList& shards, GroupId group) const {
  return (common_groups_[group.partition] & GetGroupBit(group.index)) != 0 ||
         std::ranges::all_of(shards, [&](uint32_t shard) { return HoldsGroup(shard, group); });
}

ShardMap::ShardWeights ShardMap::ComputeCoverages(std::span<const ScoredGroup> groups) const {
  ShardWeights weights(shard_count());
  for (size_t rank = 0; rank < groups.size(); ++rank) {
    AddToShards(groups[rank].id, GetGroupWeight(rank, groups.size()), weights);
  }
  return weights;
}

QueryLocation ShardMap::LocateQuery(const Router& router, std::span<const float> canonical_query,
                                    size_t k) const {
  if (home_table_) return home_table_->LocateQuery(canonical_query);
  thread_local std::vector<ScoredGroup> groups;
  FindNearestGroups(router, canonical_query, groups);
  return LocateByCoverage(groups, k);
}

QueryLocation ShardMap::LocateQuery(std::span<const float> canonical_query,
                                    std::span<const ScoredGroup> nearest_groups, size_t k) const {
  return home_table_ ? home_table_->LocateQuery(canonical_query)
                     : LocateByCoverage(nearest_groups, k);
}

// The rule of formats 1 and 2: the one home has the highest coverage, plus a pseudorandom term and
// less its penalty.
QueryLocation ShardMap::LocateByCoverage(std::span<const ScoredGroup> nearest_groups,
                                         size_t k) const {
  constexpr size_t kHashedGroupCount = 8;
  constexpr int32_t kMaxJitter = kFullCoverage / 32;
  if (nearest_groups.empty()) return {.homes = {0}};
  uint64_t hash = k;
  uint64_t total_weight = 0;
  for (size_t rank = 0; rank < nearest_groups.size(); ++rank) {
    if (rank < kHashedGroupCount) hash = CombineHashes(hash, nearest_groups[rank].id.Pack());
    total_weight += GetGroupWeight(rank, nearest_groups.size());
  }
  const ShardWeights weights = ComputeCoverages(nearest_groups);
  const uint32_t home =
      std::ranges::max(std::views::iota(0U, shard_count()), {}, [&](uint32_t shard) {
        const auto score = static_cast<int32_t>(weights[shard] * kFullCoverage / total_weight +
                                                CombineHashes(hash, shard) % kMaxJitter);
        return std::tuple(weights[shard] > 0, score - penalties_[shard], shard);
      });
  return {.homes = {home}, .region = CombineHashes(nearest_groups.front().id.Pack(), home)};
}

bool ShardMap::AreHomesSufficient(const ShardList& homes, std::span<const ScoredGroup> best_groups,
                                  double skipped_share) const {
  double total_weight = 0;
  double missing_weight = 0;
  for (size_t rank = 0; rank < best_groups.size(); ++rank) {
    const auto weight = static_cast<double>(GetGroupWeight(rank, best_groups.size()));
    total_weight += weight;
    if (!IsGroupShared(homes, best_groups[rank].id)) missing_weight += weight;
  }
  return missing_weight < skipped_share * total_weight;
}

// The first other shard costs a round trip. Further ones cost only messages, and the queries that
// need them are the hard ones, which suffer most from skipped groups. Hence the two limits.
ShardCover ShardMap::FindCover(const ShardList& homes, std::span<const ScoredGroup> groups,
                               const SkipLimits& limits) const {
  const auto best_groups = groups.first(std::min<size_t>(groups.size(), limits.home_group_count));
  if (AreHomesSufficient(homes, best_groups, limits.home_skipped_share)) return {.homes = homes};
  if (homes.size() > 1) {
    const ShardWeights weights = ComputeCoverages(best_groups);
    const auto get_rank = [&](uint32_t shard) { return std::pair(weights[shard], shard); };
    const ShardList best_home = {std::ranges::max(homes, {}, get_rank)};
    if (AreHomesSufficient(best_home, best_groups, limits.home_skipped_share)) {
      return {homes, best_home};
    }
  }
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
  std::erase_if(remaining,
                [&](const WeightedGroup& group) { return IsGroupShared(homes, group.id); });
  ShardList other_shards;
  while (sum_remaining() > max_skipped_weight) {
    ShardWeights weights(shard_count());
    for (const WeightedGroup& group : remaining) AddToShards(group.id, group.weight, weights);
    // The last of equal shards.
    const uint32_t shard = weights.rend() - std::max_element(weights.rbegin(), weights.rend()) - 1;
    other_shards.push_back(shard);
    std::erase_if(remaining,
                  [&](const WeightedGroup& group) { return HoldsGroup(shard, group.id); });
  }
  return {homes, other_shards};
}

std::optional<CoverPart> ShardMap::FindShard(const ShardCover& cover, GroupId group) const {
  if (IsGroupShared(cover.homes, group)) return CoverPart{cover.homes.front(), /*is_home=*/true};
  for (const uint32_t shard : cover.other_shards) {
    if (HoldsGroup(shard, group)) return CoverPart{shard};
  }
  return std::nullopt;
}

}  // namespace flashvec

// Which shards a query uses. Shards overlap, so that most queries find nearly all of their lists in
// each of their homes; see journal/shard-overlap.md. Probe models are calibrated with
// these rules, so they are part of the index format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/routing/home_table.h"
#include "index/routing/router.h"

namespace flashvec {

// Proportional to the expected number of results from the element at `rank` among the `count` best
// groups or lists: the first is worth nine times the last. At most 65,536.
inline uint64_t GetRankWeight(size_t rank, size_t count) {
  return (uint64_t{count} << 16) / (8 * rank + count);
}

// Squared, because a low-ranked group has both fewer and worse lists among those read.
inline uint64_t GetGroupWeight(size_t rank, size_t count) {
  return GetRankWeight(rank, count) * GetRankWeight(rank, count);
}

// A set of the groups of one partition; see ShardManifest.group_masks.
using GroupMask = uint64_t;
inline constexpr GroupMask kAllGroups = ~GroupMask{0};
inline constexpr uint32_t kGroupMaskBits = 64;

inline GroupMask GetGroupBit(uint32_t group_index) {
  return GroupMask{1} << group_index % kGroupMaskBits;
}

// The groups that `shard` holds of its partition at `position`.
inline GroupMask GetGroupMask(const pb::ShardManifest& shard, int position) {
  return shard.group_masks().empty() ? kAllGroups : shard.group_masks(position);
}

inline constexpr double kMaxSkippedShare = 0.5;

// The fields of VersionManifest with the same names. The defaults skip nothing.
struct SkipLimits {
  static SkipLimits FromManifest(const pb::VersionManifest& manifest) {
    return {manifest.max_skipped_share(), manifest.home_skipped_share(),
            manifest.home_group_count()};
  }

  double max_skipped_share = 0;
  double home_skipped_share = 0;
  uint32_t home_group_count = 0;
};

// Replaces `groups` with the few best groups of a query, on which its predicted
// difficulty depends.
void FindNearestGroups(const Router& router, std::span<const float> canonical_query,
                       std::vector<ScoredGroup>& groups);

// The shards that a query uses.
struct ShardCover {
  // Interchangeable: the query takes from one of them the groups that all of them hold.
  ShardList homes;
  // For the remaining groups, by priority. One of several homes may be among them.
  ShardList other_shards;
};

// One of the shards of a ShardCover.
struct CoverPart {
  uint32_t shard = 0;
  // Any of the homes can replace `shard`.
  bool is_home = false;

  bool operator==(const CoverPart&) const = default;
};

struct PartitionCopy {
  uint32_t shard = 0;
  GroupMask groups = 0;
};

// Immutable and thread-safe. Results are identical on every CPU.
class ShardMap {
 public:
  using ShardManifests = google::protobuf::RepeatedPtrField<pb::ShardManifest>;

  // Uses the shards and the home table of `manifest`. Returns DATA_LOSS if they are malformed, if a
  // partition is not below `partition_count`, or if a group is in no shard.
  static absl::StatusOr<ShardMap> Create(const pb::VersionManifest& manifest,
                                         uint32_t partition_count);

  uint32_t shard_count() const { return penalties_.size(); }
  uint32_t partition_count() const { return first_copies_.size() - 1; }

  // In ascending order of shards.
  std::span<const PartitionCopy> GetCopies(uint32_t partition) const;

  // `router` is that of the version. It and `k` matter only without a home table.
  QueryLocation LocateQuery(const Router& router, std::span<const float> canonical_query,
                            size_t k) const;
  // The same for a caller that has the result of FindNearestGroups.
  QueryLocation LocateQuery(std::span<const float> canonical_query,
                            std::span<const ScoredGroup> nearest_groups, size_t k) const;

  // The shards to ask for the lists of `groups`, which are best first. The other shards do not
  // depend on the order of `homes`.
  ShardCover FindCover(const ShardList& homes, std::span<const ScoredGroup> groups,
                       const SkipLimits& limits) const;

  // The first home of `cover` if all of its homes hold `group`, or else the first other shard that
  // does.
  std::optional<CoverPart> FindShard(const ShardCover& cover, GroupId group) const;

 private:
  using ShardWeights = absl::InlinedVector<uint64_t, 64>;

  ShardMap() = default;

  bool HoldsGroup(uint32_t shard, GroupId group) const;
  bool IsGroupShared(const ShardList& shards, GroupId group) const;
  void AddToShards(GroupId group, uint64_t weight, ShardWeights& weights) const;
  // For each shard, the sum of GetGroupWeight over those of `groups` that it holds.
  ShardWeights ComputeCoverages(std::span<const ScoredGroup> groups) const;
  QueryLocation LocateByCoverage(std::span<const ScoredGroup> nearest_groups, size_t k) const;
  bool AreHomesSufficient(const ShardList& homes, std::span<const ScoredGroup> best_groups,
                          double skipped_share) const;

  // The copies of partition p are copies_[first_copies_[p], first_copies_[p + 1]).
  std::vector<uint32_t> first_copies_;
  std::vector<PartitionCopy> copies_;
  // By partition: the groups that every shard holds.
  std::vector<GroupMask> common_groups_;
  // By partition: bit s is set if shard s < 64 has a copy, which locates that without a search.
  std::vector<uint64_t> first_shard_bits_;
  std::vector<int32_t> penalties_;
  std::optional<HomeTable> home_table_;
};

}  // namespace flashvec

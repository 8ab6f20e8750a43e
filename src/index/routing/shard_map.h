// Which shards a query uses. Shards overlap, so that most queries find nearly all of their lists in
// one of them, the query's home; see journal/shard-overlap.md. Probe models are calibrated with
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

// The unit of a query's coverage by a shard, and of ShardManifest.home_penalty.
inline constexpr int32_t kFullCoverage = 1 << 16;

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

// Replaces `groups` with the few best groups of a query, on which its home and its predicted
// difficulty depend.
void FindNearestGroups(const Router& router, std::span<const float> canonical_query,
                       std::vector<ScoredGroup>& groups);

// All that the choice of a home depends on. It is cheap enough for a client to compute.
struct HomeKey {
  static HomeKey FromQuery(const Router& router, std::span<const float> canonical_query, size_t k);
  static HomeKey FromNearestGroups(std::span<const ScoredGroup> groups, size_t k);

  std::vector<GroupId> groups;  // Best first.
  // Of the best groups and k. Several shards cover most queries about equally well, and this
  // spreads the requests near a popular item over all of them.
  uint64_t hash = 0;
};

struct HomeCandidate {
  uint32_t shard = 0;
  // The shard's coverage of the query, plus a pseudorandom term. The home is the candidate with the
  // highest score after its penalty is subtracted.
  int32_t score = 0;
};

using HomeCandidates = absl::InlinedVector<HomeCandidate, 32>;

// The shards that a query uses, by priority. The first is the home.
using ShardCover = absl::InlinedVector<uint32_t, 8>;

struct PartitionCopy {
  uint32_t shard = 0;
  GroupMask groups = 0;
};

// Immutable and thread-safe. Results are identical on every CPU.
class ShardMap {
 public:
  using ShardManifests = google::protobuf::RepeatedPtrField<pb::ShardManifest>;

  // Returns DATA_LOSS unless each shard's partitions are ascending and below `partition_count`,
  // every partition is whole in a shard, and no penalty exceeds kFullCoverage in magnitude.
  static absl::StatusOr<ShardMap> Create(const ShardManifests& shards, uint32_t partition_count);

  uint32_t shard_count() const { return penalties_.size(); }
  uint32_t partition_count() const { return first_copies_.size() - 1; }

  // In ascending order of shards.
  std::span<const PartitionCopy> GetCopies(uint32_t partition) const;

  // The router of `key` must have partition_count() partitions.
  uint32_t FindHome(const HomeKey& key) const;

  // The shards that hold a group of `key`.
  HomeCandidates ListHomeCandidates(const HomeKey& key) const;

  // The shards to ask for the lists of `groups`, which are best first.
  ShardCover FindCover(uint32_t home, std::span<const ScoredGroup> groups,
                       const SkipLimits& limits) const;

  // The first shard of `cover` that holds `group`.
  std::optional<uint32_t> FindShard(const ShardCover& cover, GroupId group) const;

 private:
  using ShardWeights = absl::InlinedVector<uint64_t, 64>;

  ShardMap() = default;

  bool HoldsGroup(uint32_t shard, GroupId group) const;
  void AddToShards(GroupId group, uint64_t weight, ShardWeights& weights) const;
  bool IsHomeSufficient(uint32_t home, std::span<const ScoredGroup> groups,
                        const SkipLimits& limits) const;

  // The copies of partition p are copies_[first_copies_[p], first_copies_[p + 1]).
  std::vector<uint32_t> first_copies_;
  std::vector<PartitionCopy> copies_;
  std::vector<int32_t> penalties_;
};

// The best of `candidates`, or shard 0 if there is none. `penalties` has a value for each shard.
uint32_t ChooseHome(std::span<const HomeCandidate> candidates, std::span<const int32_t> penalties);

}  // namespace flashvec

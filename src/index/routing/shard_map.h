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

// The unit of a query's coverage by a shard, and of ShardManifest.home_penalty.
inline constexpr int32_t kFullCoverage = 1 << 16;

inline constexpr double kMaxSkippedShare = 0.5;

// The fields of VersionManifest with the same names. The defaults skip nothing.
struct SkipLimits {
  static SkipLimits OfManifest(const pb::VersionManifest& manifest) {
    return {manifest.max_skipped_share(), manifest.home_skipped_share(),
            manifest.home_group_count()};
  }

  double max_skipped_share = 0;
  double home_skipped_share = 0;
  uint32_t home_group_count = 0;
};

struct WeightedPartition {
  uint32_t partition = 0;
  uint64_t weight = 0;
};

// How much a query needs of each partition. Has each partition at most once.
class PartitionWeights {
 public:
  // `groups` are best first.
  static PartitionWeights OfGroups(std::span<const ScoredGroup> groups);

  void Add(uint32_t partition, uint64_t weight);

  std::span<const WeightedPartition> entries() const { return entries_; }
  uint64_t total_weight() const { return total_weight_; }

 private:
  absl::InlinedVector<WeightedPartition, 16> entries_;
  uint64_t total_weight_ = 0;
};

// All that the choice of a home depends on. It is independent of k and cheap enough for a client.
struct HomeKey {
  static HomeKey OfQuery(const Router& router, std::span<const float> canonical_query);

  PartitionWeights weights;
  // Spreads the queries that several shards cover equally well.
  uint64_t hash = 0;
};

struct HomeCandidate {
  uint32_t shard = 0;
  // The shard's coverage of the query, plus a pseudorandom term. The home is the candidate with the
  // highest score after its penalty is subtracted.
  int32_t score = 0;
};

using HomeCandidates = absl::InlinedVector<HomeCandidate, 32>;

// The shards that one step of a query uses, by priority. The first is the home.
using ShardCover = absl::InlinedVector<uint32_t, 8>;

// Immutable and thread-safe. Results are identical on every CPU.
class ShardMap {
 public:
  using ShardManifests = google::protobuf::RepeatedPtrField<pb::ShardManifest>;

  // Returns DATA_LOSS unless each shard's partitions are ascending and below `partition_count`,
  // every partition is in a shard, and no penalty exceeds kFullCoverage in magnitude.
  static absl::StatusOr<ShardMap> Create(const ShardManifests& shards, uint32_t partition_count);

  uint32_t shard_count() const { return penalties_.size(); }
  uint32_t partition_count() const { return first_shards_.size() - 1; }

  // The shards that hold `partition`, ascending; at least one.
  std::span<const uint32_t> GetShards(uint32_t partition) const;

  // `router` must have partition_count() partitions.
  uint32_t FindHome(const Router& router, std::span<const float> canonical_query) const;
  uint32_t FindHome(const HomeKey& key) const;

  // The shards that hold a partition of `key`.
  HomeCandidates ListHomeCandidates(const HomeKey& key) const;

  // Starts from `home` and adds the shard that holds the most remaining weight, until at most
  // `max_skipped_share` of the weight remains.
  ShardCover FindCover(uint32_t home, const PartitionWeights& weights,
                       double max_skipped_share) const;

  // The shards to ask for the lists of `groups`, which are best first.
  ShardCover FindGroupCover(uint32_t home, std::span<const ScoredGroup> groups,
                            const SkipLimits& limits) const;

  // The first shard of `cover` that holds `partition`.
  std::optional<uint32_t> FindShard(const ShardCover& cover, uint32_t partition) const;

 private:
  ShardMap() = default;

  bool HoldsPartition(uint32_t shard, uint32_t partition) const;

  // The shards of partition p are shards_[first_shards_[p], first_shards_[p + 1]).
  std::vector<uint32_t> first_shards_;
  std::vector<uint32_t> shards_;
  std::vector<int32_t> penalties_;
};

// The best of `candidates`, or shard 0 if there is none. `penalties` has a value for each shard.
uint32_t ChooseHome(std::span<const HomeCandidate> candidates, std::span<const int32_t> penalties);

}  // namespace flashvec

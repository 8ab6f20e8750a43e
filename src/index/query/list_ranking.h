// The first half of a query: from its vector to its best lists in all shards.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/encoding/codec.h"
#include "index/query/probe_model.h"
#include "index/query/shard_task.h"
#include "index/routing/shard_map.h"

namespace flashvec {

// The parts of a version that every node holds.
struct RoutingData {
  // Returns the canonical `query` as `router` takes it. Valid until the next call on this thread.
  std::span<const float> MapQuery(std::span<const float> query) const;

  const Router* router = nullptr;
  const ProbeModel* probe_model = nullptr;
  const ShardMap* shard_map = nullptr;
  uint64_t vector_count = 0;
  SkipLimits skip_limits;
  std::span<const float> distance_origin;  // Codec::GetDistanceOrigin.
  const pb::RecallPromise* promise = &pb::RecallPromise::default_instance();
  // False for the raw encoding.
  bool has_distance_errors = false;
  // Codec::GetPreciseListCodec, and the index of those lists in RankingOptions::value_group_mask.
  const Codec* precise_codec = nullptr;
  uint32_t precise_group = 0;
  // Null stands for the identity.
  const IndexSpace* index_space = nullptr;
};

// The result points into both arguments, and lacks the router, the probe model and the shard map.
RoutingData CreateRoutingData(const pb::VersionManifest& manifest, const Codec& codec);

struct RankingOptions {
  // See Router::FindGroups.
  size_t group_count = 0;
  size_t min_primary_count = 0;
  size_t candidate_limit = 0;
  // A search that reaches every group skips none.
  SkipLimits skip_limits;
  // Allows the lists of the main shards, usually the home alone, to stand for those of all. The
  // other shards are then deferred: they are not asked for scores, and later read every list that
  // is as good as the last one chosen. That saves a round trip; see journal/query-protocol.md.
  bool may_defer_shards = false;
  // Unless 0, ranks these groups of the best `group_count` partitions instead; see
  // CodeFilter::value_group_mask.
  uint32_t value_group_mask = 0;
};

// Usage: Start, fill the `candidates` of tasks(), MergeCandidates. Not thread-safe.
class ListRanking {
 public:
  void Start(const RoutingData& routing, std::span<const float> query, const ShardList& homes,
             const RankingOptions& options);

  const ShardList& homes() const { return cover_.homes; }
  // Best first.
  std::span<const ScoredGroup> groups() const { return groups_; }

  // At least one.
  std::span<ShardTask> tasks() { return tasks_.tasks().first(scored_task_count_); }
  std::span<const ShardTask> deferred_tasks() const {
    return tasks_.tasks().subspan(scored_task_count_);
  }

  // Whether the scored tasks, and the deferred ones, have every list of their kind.
  bool IsComplete() const;

  // Optional, before MergeCandidates: removes the lists whose eligible share is 0.
  void RemoveIneligibleLists();
  void MergeCandidates();

  // The best lists, ascending. With deferred shards, the others' lists are repeated, so that the
  // index of each estimates its rank in all shards.
  std::span<const ScoredList> candidates() const { return candidates_; }

  // Selects the lists of a deferred shard that rank among the first `count` >= 1 candidates.
  ScoreThreshold GetThreshold(size_t count) const;

 private:
  // Orders the tasks by descending weight, after that of the homes. Returns their total weight.
  uint64_t CreateTasks(const ShardMap& map);
  void RepeatCandidates();

  ShardCover cover_ = {.homes = {0}};
  std::vector<ScoredGroup> groups_;
  // The share of tasks() in the weight of `groups_`.
  double scored_share_ = 1;
  ShardTaskVector tasks_;
  size_t scored_task_count_ = 0;
  size_t candidate_limit_ = 0;
  bool has_all_groups_ = false;
  std::vector<ScoredList> candidates_;
  std::vector<ScoredList> buffer_;
};

}  // namespace flashvec

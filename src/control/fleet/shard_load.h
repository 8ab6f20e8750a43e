// Measures the sustained load on each shard, and turns it into the inputs of the placement.
#pragma once

#include <cstdint>
#include <span>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/catalog.pb.h"
#include "util/clock.h"

namespace flashvec {

struct ShardLoadOptions {
  // The time constant of the moving average, and how long a shard is observed before it is judged.
  Duration averaging_time;
  // A version that is read less than this keeps its placement, and a replica that is read less
  // than this is not hot.
  double min_lists_per_second = 0;
  uint32_t replica_count = 0;
};

// Not thread-safe.
class ShardLoadTracker {
 public:
  explicit ShardLoadTracker(const ShardLoadOptions& options) : options_(options) {}

  // `reports` has the latest report of every node. Shards that none of them names are forgotten.
  void AddSample(std::span<const pb::LoadReport> reports, TimePoint now);

  // Updates load_share and extra_replica_count for the shards of `version`, which must all have
  // placements. Small changes are ignored, so steady traffic causes no writes and no moves.
  void UpdatePlacements(pb::IndexRecord& index, uint64_t version, size_t node_count) const;

 private:
  struct Average {
    // The weights of all samples sum to `weight`, which rises from 0 toward 1.
    double weighted_rate = 0;
    double weight = 0;
    TimePoint first_sample_time;
  };

  const ShardLoadOptions options_;
  absl::flat_hash_map<uint64_t, Average> averages_;
  double total_rate_ = 0;
  TimePoint last_sample_time_;
};

}  // namespace flashvec

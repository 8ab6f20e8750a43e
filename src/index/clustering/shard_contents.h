// Which shards hold each part of an index, while the shards are being designed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "index/routing/shard_map.h"

namespace flashvec {

// Numbers the units of an index, which are the smallest parts that a shard can hold: the groups
// behind one bit of a GroupMask, or a whole partition.
class ShardUnits {
 public:
  // Adds the next partition. `group_sizes` has the relative size of each of its groups; if it is
  // empty, the partition is one unit.
  void AddPartition(uint32_t list_count, std::span<const uint32_t> group_sizes);

  uint32_t size() const { return list_counts_.size(); }
  uint32_t partition_count() const { return first_units_.size() - 1; }
  double total_list_count() const { return total_list_count_; }

  // The units of a partition are consecutive. `partition` may be partition_count().
  uint32_t GetFirstUnit(uint32_t partition) const { return first_units_[partition]; }
  uint32_t GetUnit(GroupId group) const;
  double GetListCount(uint32_t unit) const { return list_counts_[unit]; }

 private:
  std::vector<uint32_t> first_units_ = {0};
  std::vector<float> list_counts_;
  double total_list_count_ = 0;
};

class ShardContents {
 public:
  // Writes to its second argument how much the queries of a shard need each unit.
  using DemandFunction = absl::FunctionRef<void(uint32_t, std::span<float>)>;

  // Puts every unit into at least one shard, and further copies where they meet the most demand for
  // their size. No shard exceeds `overlap` >= 1 times the mean size of disjoint shards by more than
  // one unit. `units` must outlive the object.
  ShardContents(const ShardUnits& units, uint32_t shard_count, double overlap,
                DemandFunction compute_demands);

  std::span<const uint16_t> GetShards(uint32_t unit) const { return shards_by_unit_[unit]; }

  ShardMap::ShardManifests CreateManifests() const;

 private:
  void AddUnit(uint32_t unit, uint32_t shard);
  void AddRemainingUnits(double target_list_count);

  const ShardUnits& units_;
  std::vector<absl::InlinedVector<uint16_t, 8>> shards_by_unit_;
  std::vector<double> list_counts_;  // By shard.
};

}  // namespace flashvec

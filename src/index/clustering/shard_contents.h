// Which shards hold each part of an index, while the shards are being designed.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/routing/shard_map.h"

namespace flashvec {

// The lists of a partition.
struct PartitionSizes {
  uint32_t list_count = 0;
  // Any further lists, such as value lists, count as one more group.
  std::span<const uint32_t> group_sizes;
  // They are those of the first groups.
  uint32_t hot_list_count = 0;
};

// Numbers the units of an index, which are the smallest parts that a shard can hold.
class ShardUnits {
 public:
  enum class Granularity {
    kGroups,      // The groups behind one bit of a GroupMask.
    kPartitions,  // The hot groups of a partition, and its cold groups.
  };

  explicit ShardUnits(Granularity granularity) : granularity_(granularity) {}

  void AddPartition(const PartitionSizes& partition);

  Granularity granularity() const { return granularity_; }
  uint32_t size() const { return list_counts_.size(); }
  uint32_t partition_count() const { return first_units_.size() - 1; }
  double total_list_count() const { return total_list_count_; }

  // The units of a partition are consecutive. `partition` may be partition_count().
  uint32_t GetFirstUnit(uint32_t partition) const { return first_units_[partition]; }
  // Requires Granularity::kGroups.
  uint32_t GetUnit(GroupId group) const {
    return first_units_[group.partition] + group.index % kGroupMaskBits;
  }
  // Those of a partition's units add up to kAllGroups.
  GroupMask GetGroupMask(uint32_t unit) const { return group_masks_[unit]; }
  double GetListCount(uint32_t unit) const { return list_counts_[unit]; }

 private:
  Granularity granularity_;
  std::vector<uint32_t> first_units_ = {0};
  std::vector<GroupMask> group_masks_;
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

  // Whether all of `shards` hold `unit`. It has no branch that depends on the result.
  bool IsUnitShared(std::span<const uint32_t> shards, uint32_t unit) const {
    uint64_t bit = 1;
    for (const uint32_t shard : shards) {
      bit &= shard_bits_[unit * words_per_unit_ + shard / 64] >> shard % 64;
    }
    return bit != 0;
  }
  uint32_t CountShards(uint32_t unit) const;

  // Calls `visit` with each shard that holds `unit`, in ascending order.
  template <typename Function>
  void ForEachShard(uint32_t unit, Function visit) const {
    for (size_t word = 0; word < words_per_unit_; ++word) {
      for (uint64_t bits = shard_bits_[unit * words_per_unit_ + word]; bits != 0;
           bits &= bits - 1) {
        visit(static_cast<uint32_t>(64 * word + std::countr_zero(bits)));
      }
    }
  }

  ShardMap::ShardManifests CreateManifests() const;

 private:
  void AddUnit(uint32_t unit, uint32_t shard);
  void AddRemainingUnits(double target_list_count);

  const ShardUnits& units_;
  const size_t words_per_unit_;
  std::vector<uint64_t> shard_bits_;  // [unit, shard]
  std::vector<double> list_counts_;   // By shard.
};

}  // namespace flashvec

#include "index/clustering/shard_contents.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include <hwy/contrib/sort/vqsort.h>

namespace flashvec {
namespace {

// A shard proposes at most this many times the number of average units that it can hold.
constexpr double kProposalsPerHeldUnit = 3;

// A copy of a unit in a shard. From the highest bits, it has the demand for each list as a
// bfloat16, the unit and the shard, so that proposals sort as integers.
using Proposal = uint64_t;

Proposal MakeProposal(float demand_per_list, uint32_t unit, uint16_t shard) {
  return uint64_t{std::bit_cast<uint32_t>(demand_per_list) >> 16} << 48 | uint64_t{unit} << 16 |
         shard;
}

// Returns the `limit` best proposals of each shard and the best one for each unit, best first.
std::vector<Proposal> RankProposals(const ShardUnits& units, uint32_t shard_count, size_t limit,
                                    ShardContents::DemandFunction compute_demands) {
  // Starts with the best one for each unit.
  std::vector<Proposal> proposals(units.size());
  std::vector<float> demands(units.size());
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    compute_demands(shard, demands);
    const size_t begin = proposals.size();
    for (uint32_t unit = 0; unit < units.size(); ++unit) {
      if (demands[unit] == 0 || units.GetListCount(unit) == 0) continue;
      proposals.push_back(
          MakeProposal(static_cast<float>(demands[unit] / units.GetListCount(unit)), unit, shard));
      proposals[unit] = std::max(proposals[unit], proposals.back());
    }
    if (const auto own = std::span(proposals).subspan(begin); own.size() > limit) {
      hwy::VQSort(own.data(), own.size(), hwy::SortDescending());
      proposals.resize(begin + limit);
    }
  }
  std::erase(proposals, Proposal());
  hwy::VQSort(proposals.data(), proposals.size(), hwy::SortDescending());
  proposals.erase(std::ranges::unique(proposals).begin(), proposals.end());
  return proposals;
}

}  // namespace

void ShardUnits::AddPartition(const PartitionSizes& partition) {
  const std::span<const uint32_t> sizes = partition.group_sizes;
  // Value lists follow the groups of the router, and no unfiltered query needs them.
  const uint32_t value_list_count = partition.list_count - std::reduce(sizes.begin(), sizes.end());
  const uint32_t bit_count =
      std::clamp<size_t>(sizes.size() + (value_list_count > 0 ? 1 : 0), 1, kGroupMaskBits);
  std::array<uint32_t, kGroupMaskBits> sizes_by_bit = {};
  for (size_t i = 0; i < sizes.size(); ++i) sizes_by_bit[i % kGroupMaskBits] += sizes[i];
  sizes_by_bit[sizes.size() % kGroupMaskBits] += value_list_count;
  for (uint32_t bit = 0, first_list = 0; bit < bit_count; first_list += sizes_by_bit[bit++]) {
    if (bit == 0 || first_list == partition.hot_list_count ||
        granularity_ == Granularity::kGroups) {
      // A new unit takes all remaining bits from the previous one.
      if (bit > 0) group_masks_.back() &= ~(kAllGroups << bit);
      group_masks_.push_back(kAllGroups << bit);
      list_counts_.push_back(0);
    }
    list_counts_.back() += static_cast<float>(sizes_by_bit[bit]);
  }
  first_units_.push_back(size());
  total_list_count_ += partition.list_count;
}

ShardContents::ShardContents(const ShardUnits& units, uint32_t shard_count, double overlap,
                             DemandFunction compute_demands)
    : units_(units),
      words_per_unit_((shard_count + 63) / 64),
      shard_bits_(units.size() * words_per_unit_),
      list_counts_(shard_count) {
  const double max_list_count = overlap * units.total_list_count() / shard_count;
  const auto proposal_limit =
      static_cast<size_t>(kProposalsPerHeldUnit * overlap * units.size() / shard_count);
  // The space that the first copies of all units leave.
  double spare_list_count = (overlap - 1) * units.total_list_count();
  for (const Proposal proposal :
       RankProposals(units, shard_count, proposal_limit, compute_demands)) {
    const auto unit = static_cast<uint32_t>(proposal >> 16);
    const auto shard = static_cast<uint16_t>(proposal);
    const double list_count = units.GetListCount(unit);
    if (list_counts_[shard] + list_count > max_list_count) continue;
    if (CountShards(unit) > 0) {
      if (list_count > spare_list_count) continue;
      spare_list_count -= list_count;
    }
    AddUnit(unit, shard);
  }
  AddRemainingUnits(max_list_count - spare_list_count / shard_count);
}

uint32_t ShardContents::CountShards(uint32_t unit) const {
  uint32_t count = 0;
  for (size_t word = 0; word < words_per_unit_; ++word) {
    count += std::popcount(shard_bits_[unit * words_per_unit_ + word]);
  }
  return count;
}

void ShardContents::AddUnit(uint32_t unit, uint32_t shard) {
  shard_bits_[unit * words_per_unit_ + shard / 64] |= uint64_t{1} << shard % 64;
  list_counts_[shard] += units_.GetListCount(unit);
}

// Fills one shard after the other, because consecutive units are close to each other.
void ShardContents::AddRemainingUnits(double target_list_count) {
  uint32_t shard = 0;
  for (uint32_t unit = 0; unit < units_.size(); ++unit) {
    if (CountShards(unit) > 0) continue;
    if (list_counts_[shard] + units_.GetListCount(unit) > target_list_count) {
      shard = std::ranges::min_element(list_counts_) - list_counts_.begin();
    }
    AddUnit(unit, shard);
  }
}

ShardMap::ShardManifests ShardContents::CreateManifests() const {
  ShardMap::ShardManifests manifests;
  for (const double list_count : list_counts_) {
    manifests.Add()->set_estimated_list_count(static_cast<uint64_t>(std::ceil(list_count)));
  }
  for (uint32_t partition = 0; partition < units_.partition_count(); ++partition) {
    for (uint32_t unit = units_.GetFirstUnit(partition); unit < units_.GetFirstUnit(partition + 1);
         ++unit) {
      ForEachShard(unit, [&](uint32_t shard) {
        pb::ShardManifest& manifest = manifests[static_cast<int>(shard)];
        if (manifest.partitions().empty() || *manifest.partitions().rbegin() != partition) {
          manifest.add_partitions(partition);
          manifest.add_group_masks(0);
        }
        *manifest.mutable_group_masks()->rbegin() |= units_.GetGroupMask(unit);
      });
    }
  }
  return manifests;
}

}  // namespace flashvec

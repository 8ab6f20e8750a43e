#include "index/routing/minor_shards.h"

#include <algorithm>
#include <compare>

#include <absl/container/inlined_vector.h>

namespace flashvec {
namespace {

struct WeightedShard {
  uint64_t weight = 0;
  uint32_t shard = 0;

  auto operator<=>(const WeightedShard&) const = default;
};

}  // namespace

void RemoveMinorShards(std::span<const uint32_t> partition_shards, double max_skipped_share,
                       std::vector<ScoredGroup>& groups) {
  absl::InlinedVector<WeightedShard, 64> shards;
  uint64_t total_weight = 0;
  for (size_t rank = 0; rank < groups.size(); ++rank) {
    const uint32_t shard = partition_shards[groups[rank].id.partition];
    auto entry = std::ranges::find(shards, shard, &WeightedShard::shard);
    if (entry == shards.end()) entry = shards.insert(entry, {.shard = shard});
    // Squared, because a low-ranked group has both fewer and worse lists among those read.
    const uint64_t weight = GetRankWeight(rank, groups.size());
    entry->weight += weight * weight;
    total_weight += weight * weight;
  }

  std::ranges::sort(shards);
  auto budget = static_cast<uint64_t>(static_cast<double>(total_weight) * max_skipped_share);
  auto minor_end = shards.begin();
  for (; minor_end != shards.end() && minor_end->weight <= budget; ++minor_end) {
    budget -= minor_end->weight;
  }
  std::erase_if(groups, [&](const ScoredGroup& group) {
    const uint32_t shard = partition_shards[group.id.partition];
    return std::ranges::find(shards.begin(), minor_end, shard, &WeightedShard::shard) != minor_end;
  });
}

}  // namespace flashvec

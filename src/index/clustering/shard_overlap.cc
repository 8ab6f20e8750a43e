#include "index/clustering/shard_overlap.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The partitions' own neighborhoods together count as this many sampled queries.
constexpr double kPriorQueryCount = 2'000;
// With overlap, shards of any size can be filled up to the same one, so the cut favors equal load.
constexpr double kLoadShareOfOverlappingCut = 0.6;

constexpr size_t kRoundCount = 6;
constexpr size_t kPenaltyStepCount = 40;
constexpr double kInitialPenaltyStep = 0.03 * kFullCoverage;
// A query gives up at most about twice this much coverage for the sake of balance.
constexpr double kMaxPenalty = 0.1 * kFullCoverage;

// CutShards takes integer weights. A sampled query has this much.
constexpr double kQueryWeight = 1 << 12;

// `query_count` queries that are alike.
struct Demand {
  HomeKey key;
  double query_count = 0;

  double GetShare(const WeightedPartition& entry) const {
    return static_cast<double>(entry.weight) / static_cast<double>(key.weights.total_weight());
  }
};

double SumWeights(std::span<const PartitionVertex> partitions) {
  double total = 0;
  for (const PartitionVertex& partition : partitions)
    total += static_cast<double>(partition.weight);
  return std::max(total, 1.0);
}

// The queries among the vectors of a partition need it about as much as all of its neighbors.
HomeKey CreateNeighborhoodKey(uint32_t partition, std::span<const pb::PartitionEdge> edges) {
  HomeKey key{.hash = MixBits(partition)};
  uint64_t neighbor_weight = 1;
  for (const pb::PartitionEdge& edge : edges) neighbor_weight += edge.weight();
  key.weights.Add(partition, neighbor_weight);
  for (const pb::PartitionEdge& edge : edges) key.weights.Add(edge.partition(), edge.weight());
  return key;
}

std::vector<Demand> CollectDemands(std::span<const PartitionVertex> partitions,
                                   std::span<const HomeKey> queries) {
  std::vector<Demand> demands;
  for (const HomeKey& key : queries) {
    if (key.weights.total_weight() > 0) demands.push_back({key, 1});
  }
  const double queries_per_weight = kPriorQueryCount / SumWeights(partitions);
  for (uint32_t partition = 0; partition < partitions.size(); ++partition) {
    const auto& [weight, edges] = partitions[partition];
    demands.push_back({CreateNeighborhoodKey(partition, edges),
                       queries_per_weight * static_cast<double>(weight)});
  }
  return demands;
}

// Joins the partition that a demand needs most to its others. A vertex weighs `load_share` by its
// part of the demand, and the rest by its size.
std::vector<PartitionVertex> BuildCoAccessGraph(std::span<const PartitionVertex> partitions,
                                                std::span<const Demand> demands, double load_share,
                                                uint32_t shard_count) {
  std::vector<PartitionVertex> graph(partitions.size());
  std::vector<double> loads(partitions.size());
  double total_load = 0;
  for (const Demand& demand : demands) {
    const std::span<const WeightedPartition> entries = demand.key.weights.entries();
    const uint32_t center = std::ranges::max(entries, {}, &WeightedPartition::weight).partition;
    for (const WeightedPartition& entry : entries) {
      const double load = demand.query_count * demand.GetShare(entry);
      loads[entry.partition] += load;
      total_load += load;
      pb::PartitionEdge& edge = graph[center].edges.emplace_back();
      edge.set_partition(entry.partition);
      edge.set_weight(static_cast<uint32_t>(std::ceil(load * kQueryWeight)));
    }
  }
  const double load_per_weight = total_load / SumWeights(partitions);
  for (size_t i = 0; i < partitions.size(); ++i) {
    const double size = load_per_weight * static_cast<double>(partitions[i].weight);
    // Overlap spreads the load of a partition that would fill a shard by itself.
    const double load = std::min(loads[i], total_load / shard_count / 2);
    graph[i].weight =
        static_cast<uint64_t>((load_share * load + (1 - load_share) * size) * kQueryWeight);
  }
  return graph;
}

// Raises the penalties of the shards with more than their share of the demand and lowers the
// others', in shrinking steps. Returns each demand's home.
std::vector<uint32_t> BalanceHomes(const ShardMap& map, std::span<const Demand> demands,
                                   std::vector<int32_t>& penalties) {
  std::vector<std::vector<HomeCandidate>> candidates;
  double mean_load = 0;
  for (const Demand& demand : demands) {
    HomeCandidates all = map.ListHomeCandidates(demand.key);
    const int32_t best_score = std::ranges::max(all, {}, &HomeCandidate::score).score;
    const auto hopeless = std::ranges::remove_if(all, [&](const HomeCandidate& candidate) {
      return candidate.score < best_score - 2 * kMaxPenalty;
    });
    candidates.emplace_back(all.begin(), hopeless.begin());
    mean_load += demand.query_count / map.shard_count();
  }

  std::vector<uint32_t> homes(demands.size());
  for (size_t step = 0;; ++step) {
    std::vector<double> loads(map.shard_count());
    for (size_t i = 0; i < demands.size(); ++i) {
      homes[i] = ChooseHome(candidates[i], penalties);
      loads[homes[i]] += demands[i].query_count;
    }
    if (step == kPenaltyStepCount || mean_load == 0) return homes;
    const double step_size =
        kInitialPenaltyStep * static_cast<double>(kPenaltyStepCount - step) / kPenaltyStepCount;
    for (size_t shard = 0; shard < loads.size(); ++shard) {
      const double excess = std::min(loads[shard] / mean_load - 1, 1.0);
      penalties[shard] = static_cast<int32_t>(
          std::clamp(penalties[shard] + step_size * excess, -kMaxPenalty, kMaxPenalty));
    }
  }
}

// Adds to `shard` the partitions with the most `loads` per weight, while it stays within
// `max_weight`.
void FillShard(std::span<const PartitionVertex> partitions,
               absl::flat_hash_map<uint32_t, double> loads, double max_weight,
               pb::ShardManifest& shard) {
  uint64_t weight = 0;
  for (const uint32_t partition : shard.partitions()) {
    weight += partitions[partition].weight;
    loads.erase(partition);
  }
  std::vector<std::pair<double, uint32_t>> ranking;
  for (const auto& [partition, load] : loads) {
    ranking.emplace_back(load / static_cast<double>(partitions[partition].weight + 1), partition);
  }
  std::ranges::sort(ranking, std::greater<>());
  for (const auto& [density, partition] : ranking) {
    if (static_cast<double>(weight + partitions[partition].weight) > max_weight) continue;
    weight += partitions[partition].weight;
    shard.add_partitions(partition);
  }
  std::ranges::sort(*shard.mutable_partitions());
}

void FillShards(std::span<const PartitionVertex> partitions, std::span<const Demand> demands,
                std::span<const uint32_t> homes, double overlap, ShardMap::ShardManifests& shards) {
  std::vector<absl::flat_hash_map<uint32_t, double>> loads(shards.size());
  for (size_t i = 0; i < demands.size(); ++i) {
    for (const WeightedPartition& entry : demands[i].key.weights.entries()) {
      loads[homes[i]][entry.partition] += demands[i].query_count * demands[i].GetShare(entry);
    }
  }
  const double max_weight = overlap * SumWeights(partitions) / shards.size();
  for (int shard = 0; shard < shards.size(); ++shard) {
    FillShard(partitions, std::move(loads[shard]), max_weight, shards[shard]);
  }
}

}  // namespace

absl::StatusOr<ShardMap::ShardManifests> DesignShards(std::span<const PartitionVertex> partitions,
                                                      std::span<const HomeKey> queries,
                                                      uint32_t shard_count, double overlap) {
  const std::vector<Demand> demands = CollectDemands(partitions, queries);
  const double load_share = kLoadShareOfOverlappingCut * std::min((overlap - 1) / 2, 1.0);
  ASSIGN_OR_RETURN(
      const std::vector<uint32_t> owners,
      CutShards(BuildCoAccessGraph(partitions, demands, load_share, shard_count), shard_count));
  ShardMap::ShardManifests disjoint_shards;
  for (uint32_t shard = 0; shard < shard_count; ++shard) disjoint_shards.Add();
  for (uint32_t partition = 0; partition < owners.size(); ++partition) {
    disjoint_shards[static_cast<int>(owners[partition])].add_partitions(partition);
  }
  if (overlap == 1) return disjoint_shards;

  // Like k-means: alternates between the best homes for the shards and the best shards for the
  // homes.
  ShardMap::ShardManifests shards = disjoint_shards;
  std::vector<int32_t> penalties(shard_count);
  for (size_t round = 0;; ++round) {
    ASSIGN_OR_RETURN(const ShardMap map, ShardMap::Create(shards, partitions.size()));
    const std::vector<uint32_t> homes = BalanceHomes(map, demands, penalties);
    if (round == kRoundCount) break;
    shards = disjoint_shards;
    FillShards(partitions, demands, homes, overlap, shards);
  }
  for (int shard = 0; shard < shards.size(); ++shard)
    shards[shard].set_home_penalty(penalties[shard]);
  return shards;
}

}  // namespace flashvec

#include "index/clustering/shard_overlap.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <utility>

#include <absl/container/node_hash_map.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// The partitions' edges together count as this many sampled queries.
constexpr double kPriorQueryCount = 2'000;
// With overlap, shards of any size can be filled up to the same one, so the cut favors equal load.
constexpr double kLoadShareOfOverlappingCut = 0.6;
// A sample misses many of the groups that a home needs. They are mostly the popular groups of the
// partitions that it does need, so those inherit this share of their partition's load.
constexpr double kInheritedLoadShare = 0.1;

constexpr size_t kRoundCount = 6;
constexpr size_t kPenaltyStepCount = 40;
constexpr double kInitialPenaltyStep = 0.012 * kFullCoverage;
// A query gives up at most about twice this much coverage for the sake of balance.
constexpr double kMaxPenalty = 0.1 * kFullCoverage;

// CutShards takes integer weights. A sampled query has this much.
constexpr double kQueryWeight = 1 << 12;

// One value for each bit of a GroupMask.
using MaskValues = std::array<float, kGroupMaskBits>;

// Load is in queries: the groups of one query add up to 1.
struct PartitionLoad {
  double total = 0;
  MaskValues by_bit = {};
};

using PartitionLoads = absl::node_hash_map<uint32_t, PartitionLoad>;

void AddQueryLoad(const HomeKey& query, PartitionLoads& loads) {
  const size_t count = query.groups.size();
  uint64_t total_weight = 0;
  for (size_t rank = 0; rank < count; ++rank) total_weight += GetGroupWeight(rank, count);
  for (size_t rank = 0; rank < count; ++rank) {
    const double share =
        static_cast<double>(GetGroupWeight(rank, count)) / static_cast<double>(total_weight);
    PartitionLoad& load = loads[query.groups[rank].partition];
    load.total += share;
    load.by_bit[query.groups[rank].index % kGroupMaskBits] += static_cast<float>(share);
  }
}

class ShardDesigner {
 public:
  ShardDesigner(const ShardDesignInput& input, uint32_t shard_count, double overlap)
      : input_(input), overlap_(overlap), penalties_(shard_count), cores_(shard_count) {
    for (const PartitionVertex& partition : input.partitions) list_count_ += partition.weight;
    for (const HomeKey& query : input.queries) AddQueryLoad(query, sample_loads_);
  }

  absl::StatusOr<ShardMap::ShardManifests> Run() {
    ASSIGN_OR_RETURN(const auto owners, CutShards(BuildCoAccessGraph(), shard_count()));
    ShardMap::ShardManifests shards;
    for (uint32_t shard = 0; shard < shard_count(); ++shard) shards.Add();
    for (uint32_t partition = 0; partition < owners.size(); ++partition) {
      cores_[owners[partition]].push_back(partition);
      shards[static_cast<int>(owners[partition])].add_partitions(partition);
    }
    if (overlap_ == 1) return shards;

    // Like k-means: alternates between the best homes for the shards and the best shards for the
    // homes.
    for (size_t round = 0;; ++round) {
      ASSIGN_OR_RETURN(const ShardMap map, ShardMap::Create(shards, owners.size()));
      const std::vector<std::vector<const HomeKey*>> queries_by_home = BalanceHomes(map);
      for (int shard = 0; shard < shards.size(); ++shard) {
        if (round < kRoundCount) shards[shard] = FillShard(cores_[shard], queries_by_home[shard]);
        shards[shard].set_home_penalty(penalties_[shard]);
      }
      if (round == kRoundCount) return shards;
    }
  }

 private:
  uint32_t shard_count() const { return penalties_.size(); }

  double GetListCount(uint32_t partition) const {
    return static_cast<double>(input_.partitions[partition].weight);
  }

  // Calls `visit` with each neighbor of `partition` and the load that the queries among the
  // partition's vectors would put on it.
  template <typename Visitor>
  void VisitPriorLoads(uint32_t partition, Visitor visit) const {
    const std::vector<pb::PartitionEdge>& edges = input_.partitions[partition].edges;
    double total_weight = 0;
    for (const pb::PartitionEdge& edge : edges) total_weight += edge.weight();
    const double load = kPriorQueryCount * GetListCount(partition) / list_count_;
    for (const pb::PartitionEdge& edge : edges) {
      visit(edge.partition(), load * edge.weight() / total_weight);
    }
  }

  // Joins the partition of each query's best group to its other partitions. A vertex weighs partly
  // by its load and partly by its size.
  std::vector<PartitionVertex> BuildCoAccessGraph() const {
    std::vector<PartitionVertex> graph(input_.partitions.size());
    const auto add_edge = [&](uint32_t source, uint32_t target, double load) {
      pb::PartitionEdge& edge = graph[source].edges.emplace_back();
      edge.set_partition(target);
      edge.set_weight(static_cast<uint32_t>(std::ceil(load * kQueryWeight)));
    };
    for (const HomeKey& query : input_.queries) {
      PartitionLoads loads;
      AddQueryLoad(query, loads);
      // CutShards sorts the edges, so their order here does not matter.
      for (const auto& [target, load] : loads) {
        add_edge(query.groups[0].partition, target, load.total);
      }
    }
    const auto query_count = static_cast<double>(input_.queries.size());
    const double load_share = kLoadShareOfOverlappingCut * std::min((overlap_ - 1) / 2, 1.0) *
                              query_count / (query_count + kPriorQueryCount);
    for (uint32_t source = 0; source < graph.size(); ++source) {
      VisitPriorLoads(source,
                      [&](uint32_t target, double load) { add_edge(source, target, load); });
      const auto load = sample_loads_.find(source);
      // Overlap spreads the load of a partition that would fill a shard by itself.
      const double share_of_queries =
          load == sample_loads_.end()
              ? 0
              : std::min(load->second.total / query_count, 0.5 / shard_count());
      graph[source].weight =
          static_cast<uint64_t>(kQueryWeight * (load_share * share_of_queries * list_count_ +
                                                (1 - load_share) * GetListCount(source)));
    }
    return graph;
  }

  // Raises the penalties of the shards with more than their share of the queries and lowers the
  // others', in shrinking steps. Returns the queries of each home.
  std::vector<std::vector<const HomeKey*>> BalanceHomes(const ShardMap& map) {
    std::vector<std::vector<HomeCandidate>> candidates;
    for (const HomeKey& query : input_.queries) {
      const HomeCandidates all = map.ListHomeCandidates(query);
      std::vector<HomeCandidate>& viable = candidates.emplace_back(all.begin(), all.end());
      int32_t best_score = 0;
      for (const HomeCandidate& candidate : all) best_score = std::max(best_score, candidate.score);
      std::erase_if(viable, [&](const HomeCandidate& candidate) {
        return candidate.score < best_score - 2 * kMaxPenalty;
      });
    }

    const double mean_count = static_cast<double>(candidates.size()) / shard_count();
    const double smoothed_count = mean_count + kPriorQueryCount / shard_count();
    for (size_t remaining_steps = kPenaltyStepCount;; --remaining_steps) {
      std::vector<std::vector<const HomeKey*>> queries_by_home(shard_count());
      for (size_t i = 0; i < candidates.size(); ++i) {
        queries_by_home[ChooseHome(candidates[i], penalties_)].push_back(&input_.queries[i]);
      }
      if (remaining_steps == 0) return queries_by_home;
      const double step =
          kInitialPenaltyStep * static_cast<double>(remaining_steps) / kPenaltyStepCount;
      for (uint32_t shard = 0; shard < shard_count(); ++shard) {
        const auto count = static_cast<double>(queries_by_home[shard].size());
        const double excess = std::min((count - mean_count) / smoothed_count, 1.0);
        penalties_[shard] = static_cast<int32_t>(
            std::clamp(penalties_[shard] + step * excess, -kMaxPenalty, kMaxPenalty));
      }
    }
  }

  // The estimated number of lists behind each bit of the partition's mask.
  MaskValues CountListsByBit(uint32_t partition) const {
    const std::span<const uint32_t> sizes = input_.group_sizes[partition];
    const double total_size = std::accumulate(sizes.begin(), sizes.end(), 0.0);
    MaskValues counts = {};
    for (size_t i = 0; i < sizes.size(); ++i) {
      counts[i % kGroupMaskBits] +=
          static_cast<float>(GetListCount(partition) * sizes[i] / total_size);
    }
    return counts;
  }

  struct RankedBit {
    double load_per_list = 0;
    uint32_t partition = 0;
    uint32_t bit = 0;
    double list_count = 0;

    auto operator<=>(const RankedBit&) const = default;
  };

  // The groups of the partitions in `loads`, most useful first.
  std::vector<RankedBit> RankGroups(const PartitionLoads& loads) const {
    std::vector<RankedBit> ranking;
    for (const auto& [partition, load] : loads) {
      const MaskValues list_counts = CountListsByBit(partition);
      const auto sample_entry = sample_loads_.find(partition);
      const PartitionLoad sample =
          sample_entry == sample_loads_.end() ? PartitionLoad() : sample_entry->second;
      for (uint32_t bit = 0; bit < kGroupMaskBits; ++bit) {
        const double list_count = list_counts[bit];
        if (!(list_count > 0)) continue;
        // As if one more query had needed the partition's lists equally.
        const double popularity =
            (sample.by_bit[bit] + list_count / GetListCount(partition)) / (sample.total + 1);
        const double group_load = load.by_bit[bit] + kInheritedLoadShare * load.total * popularity;
        ranking.push_back({group_load / list_count, partition, bit, list_count});
      }
    }
    std::ranges::sort(ranking, std::greater<>());
    return ranking;
  }

  // Returns the whole partitions of `core`, and the groups that `queries` need most.
  pb::ShardManifest FillShard(std::span<const uint32_t> core,
                              std::span<const HomeKey* const> queries) const {
    PartitionLoads loads;
    for (const HomeKey* query : queries) AddQueryLoad(*query, loads);
    std::map<uint32_t, GroupMask> masks;
    double list_count = 0;
    for (const uint32_t partition : core) {
      VisitPriorLoads(partition,
                      [&](uint32_t target, double load) { loads[target].total += load; });
      masks[partition] = kAllGroups;
      list_count += GetListCount(partition);
    }
    for (const uint32_t partition : core) loads.erase(partition);

    const double max_list_count = overlap_ * list_count_ / shard_count();
    for (const RankedBit& group : RankGroups(loads)) {
      if (list_count + group.list_count > max_list_count) break;
      list_count += group.list_count;
      masks[group.partition] |= GetGroupBit(group.bit);
    }
    pb::ShardManifest shard;
    shard.set_estimated_list_count(static_cast<uint64_t>(std::ceil(list_count)));
    for (const auto& [partition, mask] : masks) {
      shard.add_partitions(partition);
      shard.add_group_masks(mask);
    }
    return shard;
  }

  const ShardDesignInput& input_;
  const double overlap_;
  double list_count_ = 0;
  PartitionLoads sample_loads_;
  std::vector<int32_t> penalties_;
  // The partitions that the cut gives to each shard.
  std::vector<std::vector<uint32_t>> cores_;
};

}  // namespace

absl::StatusOr<ShardMap::ShardManifests> DesignShards(const ShardDesignInput& input,
                                                      uint32_t shard_count, double overlap) {
  return ShardDesigner(input, shard_count, overlap).Run();
}

}  // namespace flashvec

#include "index/clustering/shard_design.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <ranges>
#include <utility>
#include <vector>

#include "index/kernels/kmeans.h"
#include "util/random.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// With a second home, load can move between shards, away from a failed node or a popular query.
// Making the load of one query movable is worth this many queries that then need a second task.
constexpr double kMovableLoadValue = 0.75;
// Of the load that the best home can take alone.
constexpr double kMinMovableShare = 0.3;
// A typical query whose homes lack this share of its needs has an even chance of a second task.
constexpr double kToleratedLoss = 0.05;
// The few queries of a cell underestimate what each further home costs unseen ones. The second
// limit applies if the units that all shards hold suffice for kMinCommonShare of all queries.
constexpr size_t kMaxHomeCount = 3;
constexpr size_t kMaxCommonHomeCount = 16;
constexpr double kMinCommonShare = 0.95;

// A shard meets with these weights the demand of the cells for which it is best, second and third,
// and an equal part of all demand. Spare space thus goes to further homes.
constexpr std::array kDemandWeightsByRank = {1.0, 0.3, 0.05};
constexpr double kSharedDemandWeight = 0.02;
// A group inherits up to this multiple of its partition's demand, and less the more that demand
// exceeds kPriorPartitionDemand, which is in queries.
constexpr double kInheritedDemandWeight = 3;
constexpr double kPriorPartitionDemand = 0.3;

// The next three are shares of what a cell needs.
constexpr double kMaxLossOfFurtherHomes = 0.005;
constexpr double kMinJitter = 0.002;
constexpr double kMaxPenalty = 0.5;

constexpr size_t kRoundCount = 6;
// RunKMeans needs positive weights.
constexpr float kMinCellLoad = 1e-3F;

constexpr size_t kPenaltyStepCount = 30;
constexpr double kInitialPenaltyStep = 0.1;
constexpr double kPenaltyStepDecay = 0.82;
// Without a pseudorandom term, a step would move all of the fully covered cells or none.
constexpr double kJitterPerStep = 4;

struct Cell {
  std::vector<SampledQuery> queries;
  double weight = 0;
  double load = 0;
  // For each shard, how well it covers the queries, from 0 to 1.
  std::vector<float> scores;
  // For each shard, a pseudorandom value from 0 to 1.
  std::vector<float> jitters;
  // By descending preference.
  ShardList best_shards;
  // How many of them are homes whatever the others are: 1 or 2.
  size_t main_home_count = 1;
};

// What the units that all of some shards hold do for the queries of a cell. Weighted sums.
struct Coverage {
  double loss = 0;  // The share of the needed units that is missing.
  double load = 0;
  double one_task_count = 0;
};

// Like k-means, it alternates between the best shards for the cells' homes and the best homes for
// the shards.
class ShardDesigner {
 public:
  ShardDesigner(const ShardUnits& units, const ShardScheme& scheme, std::vector<Cell> cells,
                size_t needed_unit_count)
      : units_(units),
        scheme_(scheme),
        cells_(std::move(cells)),
        needed_unit_count_(needed_unit_count),
        total_demands_(units.size()),
        penalties_(scheme.shard_count),
        excess_loads_(scheme.shard_count) {
    double total_weight = 0;
    for (size_t rank = 0; rank < needed_unit_count; ++rank) {
      total_weight += static_cast<double>(GetGroupWeight(rank, needed_unit_count));
    }
    for (size_t rank = 0; rank < kSearchedUnitsPerNeededUnit * needed_unit_count; ++rank) {
      rank_weights_.push_back(static_cast<double>(GetGroupWeight(rank, needed_unit_count)) /
                              total_weight);
    }
    Random random(/*seed=*/0);
    for (Cell& cell : cells_) {
      AddDemands(cell, 1, total_demands_);
      cell.jitters.resize(scheme.shard_count);
      std::ranges::generate(cell.jitters, [&] { return random.NextUniform(); });
    }
  }

  ShardContents RunRound() {
    ShardContents contents(units_, scheme_.shard_count, scheme_.overlap,
                           std::bind_front(&ShardDesigner::ComputeDemands, this));
    for (Cell& cell : cells_) ScoreShards(contents, cell);
    BalanceLoad(ComputeRemoteLoads(contents));
    for (Cell& cell : cells_) {
      RankShards(kMaxHomeCount, kMinJitter, cell);
      cell.main_home_count = IsSecondHomeWorthwhile(contents, cell) ? 2 : 1;
    }
    return contents;
  }

  void SetHomes(const ShardContents& contents, HomeTable& table) {
    const size_t max_count =
        ComputeCommonShare(contents) >= kMinCommonShare ? kMaxCommonHomeCount : kMaxHomeCount;
    for (uint32_t index = 0; Cell& cell : cells_) {
      RankShards(max_count, kMinJitter, cell);
      table.SetHomes(index++, ChooseHomes(contents, cell));
    }
  }

 private:
  // The share of the queries for which the units that all shards hold suffice.
  double ComputeCommonShare(const ShardContents& contents) const {
    const auto is_common = [&](uint32_t unit) {
      return contents.CountShards(unit) == scheme_.shard_count;
    };
    double covered_weight = 0;
    double total_weight = 0;
    for (const Cell& cell : cells_) {
      covered_weight += ComputeCoverage(cell, is_common).one_task_count;
      total_weight += cell.weight;
    }
    return covered_weight / total_weight;
  }

  // The main homes, and further ones while their intersection covers the cell nearly as well.
  ShardList ChooseHomes(const ShardContents& contents, const Cell& cell) const {
    const std::span<const uint32_t> main_homes = GetMainHomes(cell);
    ShardList homes(main_homes.begin(), main_homes.end());
    const double max_loss =
        ComputeCoverage(contents, cell, homes).loss + kMaxLossOfFurtherHomes * cell.weight;
    for (const uint32_t shard : cell.best_shards | std::views::drop(main_homes.size())) {
      homes.push_back(shard);
      if (ComputeCoverage(contents, cell, homes).loss >= max_loss) homes.pop_back();
    }
    return homes;
  }

  std::span<const uint32_t> GetMainHomes(const Cell& cell) const {
    return std::span(cell.best_shards).first(cell.main_home_count);
  }

  std::span<const uint32_t> GetNeededUnits(const SampledQuery& query) const {
    return std::span(query.units).first(std::min(needed_unit_count_, query.units.size()));
  }

  void AddDemands(const Cell& cell, double factor, std::span<float> demands) const {
    for (const SampledQuery& query : cell.queries) {
      for (size_t rank = 0; rank < query.units.size(); ++rank) {
        demands[query.units[rank]] +=
            static_cast<float>(factor * query.weight * rank_weights_[rank]);
      }
    }
  }

  void ComputeDemands(uint32_t shard, std::span<float> demands) const {
    std::ranges::fill(demands, 0);
    for (const Cell& cell : cells_) {
      const ShardList& best = cell.best_shards;
      const size_t rank = std::ranges::find(best, shard) - best.begin();
      if (rank < std::min(best.size(), kDemandWeightsByRank.size())) {
        AddDemands(cell, kDemandWeightsByRank[rank], demands);
      }
    }
    // No penalty can attract queries to a shard that has none of their units.
    const double shared_weight =
        std::max(kSharedDemandWeight, -excess_loads_[shard]) / scheme_.shard_count;
    for (uint32_t partition = 0; partition < units_.partition_count(); ++partition) {
      SmoothDemands(units_.GetFirstUnit(partition), units_.GetFirstUnit(partition + 1),
                    shared_weight, demands);
    }
  }

  // A sample misses many of the groups that a shard needs. They are mostly the popular groups of
  // the partitions that it does need.
  void SmoothDemands(uint32_t first_unit, uint32_t end_unit, double shared_weight,
                     std::span<float> demands) const {
    double shard_demand = 0;
    double total_demand = kPriorPartitionDemand;
    for (uint32_t unit = first_unit; unit < end_unit; ++unit) {
      shard_demand += demands[unit];
      total_demand += total_demands_[unit];
    }
    const double inherited_demand = kInheritedDemandWeight * shard_demand * kPriorPartitionDemand /
                                    (kPriorPartitionDemand + total_demand);
    for (uint32_t unit = first_unit; unit < end_unit; ++unit) {
      const double popularity =
          (total_demands_[unit] + kPriorPartitionDemand / (end_unit - first_unit)) / total_demand;
      const double shared_demand = shared_weight * total_demands_[unit];
      demands[unit] += static_cast<float>(inherited_demand * popularity + shared_demand);
    }
  }

  Coverage ComputeCoverage(const ShardContents& contents, const Cell& cell,
                           std::span<const uint32_t> shards) const {
    return ComputeCoverage(cell,
                           [&](uint32_t unit) { return contents.IsUnitShared(shards, unit); });
  }

  template <typename Predicate>
  Coverage ComputeCoverage(const Cell& cell, Predicate is_held) const {
    Coverage coverage;
    for (const SampledQuery& query : cell.queries) {
      double loss = 0;
      for (size_t rank = 0; const uint32_t unit : GetNeededUnits(query)) {
        loss += rank_weights_[rank++] * static_cast<double>(!is_held(unit));
      }
      const double relative_loss = loss * query.cost / kToleratedLoss;
      coverage.loss += query.weight * loss;
      coverage.load += query.weight * query.cost * (1 - loss);
      coverage.one_task_count += query.weight / (1 + relative_loss * relative_loss);
    }
    return coverage;
  }

  bool IsSecondHomeWorthwhile(const ShardContents& contents, const Cell& cell) const {
    if (cell.best_shards.size() < 2) return false;
    const Coverage best = ComputeCoverage(contents, cell, std::span(cell.best_shards).first(1));
    const Coverage both = ComputeCoverage(contents, cell, std::span(cell.best_shards).first(2));
    return both.load > kMinMovableShare * best.load &&
           kMovableLoadValue * both.load > best.one_task_count - both.one_task_count;
  }

  void ScoreShards(const ShardContents& contents, Cell& cell) const {
    cell.scores.assign(scheme_.shard_count, 0);
    for (const SampledQuery& query : cell.queries) {
      for (size_t rank = 0; const uint32_t unit : GetNeededUnits(query)) {
        const auto weight = static_cast<float>(rank_weights_[rank++] * query.weight / cell.weight);
        contents.ForEachShard(unit, [&](uint32_t shard) { cell.scores[shard] += weight; });
      }
    }
  }

  // For each shard, the load that it gets from other homes' queries, less what its own put on
  // others.
  std::vector<double> ComputeRemoteLoads(const ShardContents& contents) const {
    std::vector<double> loads(scheme_.shard_count);
    for (const Cell& cell : cells_) {
      const std::span<const uint32_t> homes = GetMainHomes(cell);
      double remote_load = 0;
      for (const SampledQuery& query : cell.queries) {
        for (size_t rank = 0; const uint32_t unit : GetNeededUnits(query)) {
          const double load = query.weight * query.cost * rank_weights_[rank++];
          if (contents.IsUnitShared(homes, unit)) continue;
          remote_load += load;
          const double shard_load = load / contents.CountShards(unit);
          contents.ForEachShard(unit, [&](uint32_t shard) { loads[shard] += shard_load; });
        }
      }
      for (const uint32_t home : homes) {
        loads[home] -= remote_load / static_cast<double>(homes.size());
      }
    }
    return loads;
  }

  // Raises the penalties of the shards with more than their share of the load and lowers the
  // others', in shrinking steps.
  void BalanceLoad(const std::vector<double>& remote_loads) {
    const auto shards = std::views::iota(0U, scheme_.shard_count);
    // Without overlap, another home has none of a query's lists and so takes little of its load.
    const double max_penalty = std::min(kMaxPenalty, 0.1 + 2 * (scheme_.overlap - 1));
    double step = kInitialPenaltyStep;
    for (size_t i = 0; i < kPenaltyStepCount; ++i, step *= kPenaltyStepDecay) {
      std::vector<double> loads = remote_loads;
      for (Cell& cell : cells_) {
        RankShards(cell.main_home_count, std::max(kMinJitter, kJitterPerStep * step), cell);
        for (const uint32_t shard : cell.best_shards) {
          loads[shard] += cell.load / static_cast<double>(cell.best_shards.size());
        }
      }
      const double total_load = std::accumulate(loads.begin(), loads.end(), 0.0);
      for (const uint32_t shard : shards) {
        const double excess = loads[shard] / (total_load * scheme_.GetLoadShare(shard)) - 1;
        excess_loads_[shard] = excess;
        penalties_[shard] =
            std::clamp(penalties_[shard] + step * std::min(excess, 1.0), -max_penalty, max_penalty);
      }
    }
  }

  void RankShards(size_t count, double jitter, Cell& cell) const {
    const auto get_preference = [&](uint32_t shard) {
      return std::pair(cell.scores[shard] + jitter * cell.jitters[shard] - penalties_[shard],
                       shard);
    };
    cell.best_shards.resize(std::min<size_t>(count, scheme_.shard_count));
    std::ranges::partial_sort_copy(std::views::iota(0U, scheme_.shard_count), cell.best_shards,
                                   std::greater<>(), get_preference, get_preference);
  }

  const ShardUnits& units_;
  const ShardScheme scheme_;
  std::vector<Cell> cells_;
  const size_t needed_unit_count_;
  // Those of the needed units add up to 1.
  std::vector<double> rank_weights_;
  std::vector<float> total_demands_;
  std::vector<double> penalties_;
  // What the penalties leave, relative to each shard's share of the load.
  std::vector<double> excess_loads_;
};

// Takes the queries of `demand`. The first homes are clusters of cells with similar loads.
std::vector<Cell> CreateCells(size_t shard_count, ShardDemand& demand) {
  std::vector<Cell> cells(demand.queries_by_cell.size());
  std::vector<float> loads;
  for (std::vector<SampledQuery>& queries : demand.queries_by_cell) {
    Cell& cell = cells[loads.size()];
    cell.queries = std::move(queries);
    for (const SampledQuery& query : cell.queries) {
      cell.weight += query.weight;
      cell.load += query.weight * query.cost;
    }
    loads.push_back(std::max(static_cast<float>(cell.load), kMinCellLoad));
  }
  const Clustering homes =
      RunKMeans(demand.cell_centroids, std::min(shard_count, cells.size()), /*seed=*/0, loads);
  for (size_t i = 0; i < cells.size(); ++i) cells[i].best_shards = {homes.assignments[i]};
  return cells;
}

}  // namespace

absl::StatusOr<ShardDesign> DesignShards(const ShardDesignInput& input, const ShardScheme& scheme,
                                         const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(ShardDemand demand, SampleShardDemand(input, stop_token));
  ShardDesigner designer(input.units, scheme, CreateCells(scheme.shard_count, demand),
                         demand.needed_unit_count);
  for (size_t round = 1; round < kRoundCount; ++round) {
    designer.RunRound();
    if (stop_token.stop_requested()) return absl::CancelledError("the shard design was cancelled");
  }
  const ShardContents contents = designer.RunRound();
  designer.SetHomes(contents, demand.table);
  ShardDesign design{contents.CreateManifests(), std::move(demand.table)};
  for (uint32_t shard = 0; pb::ShardManifest& manifest : design.shards) {
    manifest.set_min_replica_count(scheme.GetReplicaCount(shard++));
  }
  return design;
}

}  // namespace flashvec

#include "index/clustering/shard_demand.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

constexpr size_t kMaxQueryCount = 262'144;
constexpr size_t kMaxQueryValueCount = 64 * kMaxQueryCount;
// More queries tell nothing new about a small index.
constexpr size_t kMaxQueriesPerUnit = 100;
constexpr size_t kQueriesPerCell = 8;
// The base vectors together count as this many logged queries.
constexpr double kBaseVectorWeight = 2'000;

// A query needs its best kMinNeededUnitCount units. In an index that is too large for the sample,
// it stands for its neighborhood: it needs so many that an average unit has kQueriesPerUnit
// queries.
constexpr size_t kMinNeededUnitCount = 48;
constexpr size_t kMaxNeededUnitCount = 512;
constexpr size_t kQueriesPerUnit = 8;

// Of a query to the median query, as in the probe model.
constexpr double kMaxCostRatio = 4;

// The less the scores of a query's best groups differ, the more lists it reads.
double EstimateCost(std::span<const ScoredGroup> groups) {
  const auto get_score = [&](size_t rank) -> double {
    return groups[std::min(rank, groups.size()) - 1].score;
  };
  const double range = get_score(kMinNeededUnitCount) - get_score(4);
  return range > 0 ? 1 / (range * range) : 1;
}

SampledQuery RouteQuery(const ShardDesignInput& input, std::span<const float> query,
                        size_t unit_count) {
  std::vector<float> buffer;
  query = input.index_space.MapQuery(query, buffer);
  if (input.units.granularity() == ShardUnits::Granularity::kPartitions) {
    std::vector<uint32_t> units = input.router.FindPartitions(query, unit_count);
    for (uint32_t& unit : units) unit = input.units.GetFirstUnit(/*partition=*/unit);
    return {.units = std::move(units)};
  }
  std::vector<ScoredGroup> groups;
  input.router.FindGroups(query, unit_count, /*min_primary_count=*/0, groups);
  std::vector<uint32_t> units(groups.size());
  for (size_t i = 0; i < groups.size(); ++i) units[i] = input.units.GetUnit(groups[i].id);
  return {.units = std::move(units), .cost = EstimateCost(groups)};
}

// Returns routing queries: the logged ones, then base vectors.
Matrix SelectQueries(const ShardDesignInput& input) {
  Matrix queries(0, input.router.dimension());
  const size_t max_count = std::min(GetMaxDesignQueryCount(queries.dimension()),
                                    kMaxQueriesPerUnit * input.units.size());
  std::vector<float> buffer;
  const Matrix stand_ins = input.index_space.MakeStandInQueries(
      input.base_vectors.SliceRows(0, std::min(max_count, input.base_vectors.row_count())));
  for (const MatrixView source : {input.logged_queries, stand_ins.view()}) {
    for (size_t row = 0; row < source.row_count() && queries.row_count() < max_count; ++row) {
      queries.AppendRow(PrepareRoutingQuery(input.router.metric(), source.row(row), buffer));
    }
  }
  return queries;
}

Cells ClusterQueries(MatrixView queries, size_t cell_count) {
  const Clustering clustering = RunKMeans(queries, cell_count, /*seed=*/0);
  Cells cells(queries.dimension());
  for (const auto& members : ListClusterMembers(clustering.assignments, cell_count)) {
    AppendMeanCell(GatherRows(queries, members), cells);
  }
  return cells;
}

size_t CountNeededUnits(const ShardUnits& units, size_t query_count) {
  const size_t ranked_count = units.granularity() == ShardUnits::Granularity::kGroups
                                  ? units.size()
                                  : units.partition_count();
  return std::clamp(kQueriesPerUnit * ranked_count / query_count, kMinNeededUnitCount,
                    kMaxNeededUnitCount);
}

}  // namespace

size_t GetMaxDesignQueryCount(size_t dimension) {
  return std::min(kMaxQueryCount, kMaxQueryValueCount / dimension);
}

absl::StatusOr<ShardDemand> SampleShardDemand(const ShardDesignInput& input,
                                              const std::stop_token& stop_token) {
  const Matrix queries = SelectQueries(input);
  const size_t query_count = queries.row_count();
  const size_t logged_count = input.logged_queries.row_count();
  const Cells cells = ClusterQueries(queries, 1 + query_count / kQueriesPerCell);
  ShardDemand demand{.table = HomeTable(input.router.metric(), cells),
                     .cell_centroids = cells.centroids,
                     .needed_unit_count = CountNeededUnits(input.units, query_count)};

  // Consecutive queries then search the same part of the router, and are adjacent in memory.
  std::vector<std::pair<uint32_t, uint32_t>> cells_and_rows(query_count);
  for (uint32_t row = 0; row < query_count; ++row) {
    cells_and_rows[row] = {demand.table.LocateQuery(queries.row(row)).region, row};
  }
  std::ranges::sort(cells_and_rows);

  demand.queries_by_cell.resize(cells.size());
  std::vector<double> costs;
  for (const auto& [cell, row] : cells_and_rows) {
    if (stop_token.stop_requested()) return absl::CancelledError("the shard design was cancelled");
    SampledQuery& query = demand.queries_by_cell[cell].emplace_back(RouteQuery(
        input, queries.row(row), kSearchedUnitsPerNeededUnit * demand.needed_unit_count));
    if (row >= logged_count) {
      query.weight =
          std::min(1.0, kBaseVectorWeight / static_cast<double>(query_count - logged_count));
    }
    if (row < logged_count || logged_count == 0) costs.push_back(query.cost);
  }
  std::ranges::sort(costs);
  for (SampledQuery& query : demand.queries_by_cell | std::views::join) {
    query.cost = std::clamp(query.cost / costs[costs.size() / 2], 1 / kMaxCostRatio, kMaxCostRatio);
  }
  return demand;
}

}  // namespace flashvec

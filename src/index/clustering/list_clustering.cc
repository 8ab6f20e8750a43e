#include "index/clustering/list_clustering.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include <absl/log/check.h>

#include "index/clustering/nearby_lists.h"
#include "index/clustering/parent_fit.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/row_demand.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr size_t kMeanGroupSize = 48;
constexpr int kPathPassCount = 6;
// Lists need slack so that most primaries get their nearest one.
constexpr double kMaxPrimaryShare = 0.85;
// A row is hot if its demand is at least this share of the mean.
constexpr double kMinHotDemand = 0.4;
// So are as many others as leave the cold rows this share of the demand for their partition, or for
// as many average rows.
constexpr double kMaxColdDemandShare = 0.04;
// With fewer cold rows than this share, all are hot: they take little room there, and hard queries
// need them.
constexpr double kMinColdShare = 0.5;
// A hot row adds room for `copies` entries. Above this relative demand, its room grows with the
// square root. Dense lists repeat each other, and crowd out the far ones that a hard query needs.
constexpr double kHighDemand = 6;
// The limit of that room for each row of a partition, relative to `copies`. It bounds the memory of
// a task.
constexpr double kMaxRelativeCopies = 3;
// The gain of a row's last copy, relative to the mean gain of its entries.
constexpr double kInitialPriceShare = 0.05;

size_t CountLists(const pb::ListModel& model) {
  return std::reduce(model.group_sizes().begin(), model.group_sizes().end());
}

// Moves the last members of each overfull list to the nearest list that has room.
void LimitPrimaries(MatrixView points, size_t list_capacity, Clustering& lists) {
  std::vector<size_t> sizes(lists.centroids.row_count());
  std::vector<uint32_t> overflow_rows;
  for (uint32_t row = 0; row < points.row_count(); ++row) {
    if (++sizes[lists.assignments[row]] > list_capacity) overflow_rows.push_back(row);
  }
  const PackedVectors centroids(lists.centroids);
  std::vector<float> distances(sizes.size());
  for (const uint32_t row : overflow_rows) {
    ComputePairs(PairFunction::kSquaredDistance, points.SliceRows(row, 1), centroids, distances);
    for (size_t i = 0; i < sizes.size(); ++i) {
      if (sizes[i] >= list_capacity) distances[i] = HUGE_VALF;
    }
    lists.assignments[row] = FindMinimum(distances);
    ++sizes[lists.assignments[row]];
  }
}

// Orders `lists` along a short path through their centroids, by 2-opt. Lists that one query reads
// are then often adjacent, and a reader can merge their reads.
void OrderAlongPath(MatrixView centroids, std::vector<uint32_t>& lists) {
  const Matrix points = GatherRows(centroids, lists);
  const Matrix distances =
      ComputePairs(PairFunction::kSquaredDistance, points, PackedVectors(points));
  std::vector<uint32_t> path(lists.size());
  std::iota(path.begin(), path.end(), 0);
  // Positions beyond either end of the path cost nothing.
  const auto get_cost = [&](size_t from, size_t to) -> double {
    return from < path.size() && to < path.size() ? distances.row(path[from])[path[to]] : 0;
  };
  for (int pass = 0; pass < kPathPassCount; ++pass) {
    for (size_t first = 0; first < path.size(); ++first) {
      for (size_t last = first + 1; last < path.size(); ++last) {
        if (get_cost(first - 1, last) + get_cost(first, last + 1) <
            get_cost(first - 1, first) + get_cost(last, last + 1)) {
          std::reverse(path.begin() + first, path.begin() + last + 1);
        }
      }
    }
  }
  for (uint32_t& position : path) position = lists[position];
  lists = std::move(path);
}

// Clusters `points`, which stand for the `rows` of a partition, into new lists and groups of
// `model` with room for `entry_count` entries. `weights` are those of RunKMeans.
void AddLists(const ClusteringOptions& options, MatrixView points, std::span<const uint32_t> rows,
              std::span<const float> weights, double entry_count, pb::ListModel& model) {
  if (rows.empty()) return;
  const size_t list_count = std::min<size_t>(
      rows.size(),
      std::ceil(std::max(entry_count, rows.size() / kMaxPrimaryShare) / options.list_capacity));
  Clustering lists = RunKMeans(points, list_count, model.partition(), weights);
  LimitPrimaries(points, options.list_capacity, lists);

  const size_t group_count = hwy::DivCeil(list_count, kMeanGroupSize);
  const Clustering groups = RunKMeans(lists.centroids, group_count, model.partition());
  std::vector<uint32_t> indices(list_count);
  uint32_t next_index = CountLists(model);
  for (auto& members : ListClusterMembers(groups.assignments, group_count)) {
    OrderAlongPath(lists.centroids, members);
    model.add_group_sizes(members.size());
    for (const uint32_t list : members) indices[list] = next_index++;
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    model.set_primary_lists(rows[i], indices[lists.assignments[i]]);
  }
}

// Returns the cells of the lists of `model`; see MakeHotListCells.
Cells MakeCells(Metric metric, const pb::ListModel& model, MatrixView vectors, ListRows primaries,
                ListRows entries) {
  const size_t hot_count = model.hot_list_count();
  const size_t hot_entry_count = std::min(hot_count, entries.size());
  Cells cells = MakeHotListCells(metric, model.max_centroid_norm(), vectors,
                                 primaries.first(hot_count), entries.first(hot_entry_count));
  const Cells cold = MakeColdListCells(metric, vectors, primaries.subspan(hot_count),
                                       entries.subspan(hot_entry_count));
  for (size_t i = 0; i < cold.size(); ++i) {
    cells.Append(cold.centroids.row(i), cold.radii[i], cold.biases[i]);
  }
  return cells;
}

std::vector<double> MeasureDemands(Metric metric, const pb::ListModel& model, MatrixView vectors,
                                   const ReceivedQueries& queries) {
  const ScoreSpace space(metric, model.center());
  std::vector<double> demands(vectors.row_count());
  RowDemand(space, queries)
      .ForEachRow(vectors, [&](size_t row, std::span<const RowDemand::Need> needs) {
        demands[row] = SumWeights(needs);
      });
  return demands;
}

double FindMinHotDemand(std::vector<double> demands, double mean_demand) {
  std::ranges::sort(demands);
  double remaining_demand =
      kMaxColdDemandShare *
      std::max(mean_demand * demands.size(), std::accumulate(demands.begin(), demands.end(), 0.0));
  for (const double demand : demands) {
    remaining_demand -= demand;
    if (remaining_demand < 0) return std::min(demand, kMinHotDemand * mean_demand);
  }
  return kMinHotDemand * mean_demand;
}

// Divides the rows into hot and cold ones, and adds the lists of both.
void AddAllLists(const ClusteringOptions& options, MatrixView vectors,
                 std::span<const double> demands, pb::ListModel& model) {
  std::vector<uint32_t> rows = MakeIndexRange(demands.size());
  const double min_hot_demand =
      FindMinHotDemand({demands.begin(), demands.end()}, model.mean_demand());
  size_t cold_count = std::ranges::stable_partition(rows, [&](uint32_t row) {
                        return demands[row] >= min_hot_demand;
                      }).size();
  if (cold_count < kMinColdShare * rows.size()) cold_count = 0;
  const auto hot_rows = std::span(rows).first(rows.size() - cold_count);
  const auto cold_rows = std::span(rows).last(cold_count);

  std::vector<float> entry_counts;
  for (const uint32_t row : hot_rows) {
    entry_counts.push_back(std::max(
        1.0, options.copies *
                 std::sqrt(std::max(1.0, demands[row] / model.mean_demand() / kHighDemand))));
  }
  const double entry_count =
      std::min(std::accumulate(entry_counts.begin(), entry_counts.end(), 0.0),
               kMaxRelativeCopies * options.copies * rows.size());
  model.mutable_primary_lists()->Resize(rows.size(), 0);
  AddLists(options, MakeRoutingQueries(options.metric, GatherRows(vectors, hot_rows)), hot_rows,
           entry_counts, entry_count, model);
  model.set_hot_list_count(CountLists(model));
  AddLists(options, GatherRows(vectors, cold_rows), cold_rows, /*weights=*/{}, /*entry_count=*/0,
           model);
}

// Returns the indices of the proposals that each list accepts.
std::vector<std::vector<uint32_t>> AcceptProposals(std::span<const EntryProposal> proposals,
                                                   size_t list_count, size_t list_capacity) {
  std::vector<std::vector<uint32_t>> members(list_count);
  for (uint32_t i = 0; i < proposals.size(); ++i) members.at(proposals[i].list.index).push_back(i);
  for (std::vector<uint32_t>& indices : members) {
    if (indices.size() <= list_capacity) continue;
    std::ranges::stable_sort(indices, std::greater<>(), [&](uint32_t i) {
      return std::pair(proposals[i].is_primary, proposals[i].utility);
    });
    CHECK(!proposals[indices[list_capacity]].is_primary);
    indices.resize(list_capacity);
    std::ranges::sort(indices);
  }
  return members;
}

// Sets the group blocks and the router section of `layout`. The cells and `primary_counts` describe
// the lists of `partition`, and `group_ends` has the index past the last list of each group.
void EncodeRoutingData(Metric metric, uint32_t partition, const Cells& cells,
                       const pb::ParentFits& fits, std::span<const uint16_t> primary_counts,
                       std::span<const uint32_t> group_ends, PartitionLayout& layout) {
  const PairFunction function = GetPairFunction(metric);
  Cells groups(cells.centroids.dimension());
  std::vector<uint32_t> group_primary_counts;
  uint32_t first_list = 0;
  for (int group = 0; const uint32_t end : group_ends) {
    const pb::ParentFit& fit =
        group < fits.groups_size() ? fits.groups(group++) : pb::ParentFit::default_instance();
    if (end == first_list) continue;
    std::vector<uint32_t> indices(end - first_list);
    std::iota(indices.begin(), indices.end(), first_list);
    const Cells lists = cells.Gather(indices);
    const std::vector counts(primary_counts.begin() + first_list, primary_counts.begin() + end);
    AppendFittedCell(function, fit, lists, lists, groups);
    group_primary_counts.push_back(std::reduce(counts.begin(), counts.end(), 0U));
    layout.group_blocks.push_back(
        GroupBlock({partition, first_list}, CentroidBlock(function, lists), counts).Serialize());
    first_list = end;
  }
  Cells parent(cells.centroids.dimension());
  if (groups.size() > 0) AppendFittedCell(function, fits.partition(), cells, groups, parent);
  layout.router_section = EncodeRouterSection(metric, groups, group_primary_counts, &parent);
}

}  // namespace

ClusteredPartition ClusterPartition(const ClusteringOptions& options, const PartitionTree& tree,
                                    uint32_t partition, MatrixView vectors,
                                    const ReceivedQueries& queries, double query_weight_per_row) {
  ClusteredPartition result;
  auto& [model, state] = result;
  model.set_partition(partition);
  model.set_max_centroid_norm(tree.max_norm());
  const std::vector<float> center = ComputeCenter(vectors);
  model.mutable_center()->Assign(center.begin(), center.end());
  // The stand-ins alone have a mean demand of 1, unless their owners had too many.
  model.set_mean_demand(std::max(1.0, query_weight_per_row * options.sample_stride));
  const std::vector<double> demands = MeasureDemands(options.metric, model, vectors, queries);
  AddAllLists(options, vectors, demands, model);
  for (uint32_t row = 0; row < demands.size(); ++row) {
    if (demands[row] > 0 || model.primary_lists(row) < model.hot_list_count()) {
      model.add_needed_rows(row);
    }
  }

  const size_t list_count = CountLists(model);
  const Cells cells = MakeCells(options.metric, model, vectors,
                                ListClusterMembers(model.primary_lists(), list_count), {});
  *state.mutable_centroids() = QuantizeRows(cells.centroids);
  state.mutable_biases()->Assign(cells.biases.begin(), cells.biases.end());
  const double demand_per_entry = std::accumulate(demands.begin(), demands.end(), 0.0) /
                                  ((model.hot_list_count() + 1.0) * options.list_capacity);
  const double min_demand_per_entry = model.mean_demand() / options.copies;
  state.mutable_prices()->Resize(
      list_count, kInitialPriceShare * std::max(demand_per_entry, min_demand_per_entry));
  return result;
}

QueryMeasurer MakeInitialMeasurer(const ClusteredPartition& clustered, SampleScanner sample) {
  const uint32_t partition = clustered.model.partition();
  const NearbyLists lists(sample.space(), {&partition, 1}, {{partition, clustered.state}});
  return {partition, std::move(sample), lists.vectors, lists.ids.size()};
}

PartitionLayout FillLists(const ClusteringOptions& options, const pb::ListModel& model,
                          const pb::RoutingShifts& shifts, std::span<const EntryProposal> proposals,
                          MatrixView vectors) {
  std::vector<uint32_t> group_ends(model.group_sizes_size());
  std::partial_sum(model.group_sizes().begin(), model.group_sizes().end(), group_ends.begin());
  const size_t list_count = group_ends.empty() ? 0 : group_ends.back();
  PartitionLayout layout{.list_members =
                             AcceptProposals(proposals, list_count, options.list_capacity)};
  std::vector<std::vector<uint32_t>> primaries(list_count);
  std::vector<std::vector<uint32_t>> entries(list_count);
  std::vector<uint16_t> primary_counts;
  for (size_t list = 0; list < list_count; ++list) {
    for (const uint32_t index : layout.list_members[list]) {
      entries[list].push_back(proposals[index].row);
      if (proposals[index].is_primary) primaries[list].push_back(proposals[index].row);
    }
    primary_counts.push_back(primaries[list].size());
  }
  Cells cells = MakeCells(options.metric, model, vectors, primaries, entries);
  ShiftCells(model, shifts, cells);
  EncodeRoutingData(options.metric, model.partition(), cells, shifts.parent_fits(), primary_counts,
                    group_ends, layout);
  return layout;
}

}  // namespace flashvec

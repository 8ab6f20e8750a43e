#include "index/clustering/list_clustering.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include <absl/log/check.h>

#include "index/clustering/spill_inputs.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr size_t kMeanGroupSize = 48;
// These bound the memory of a task and the number of partitions that it reads and writes.
constexpr size_t kNeighborhoodValueCount = 32'000'000;
constexpr size_t kMinNeighborCount = 8;
constexpr size_t kMaxNeighborCount = 96;
constexpr int kPathPassCount = 6;
// Without copies to fill them, lists need slack so that most primaries get their nearest one.
constexpr double kMaxPrimaryShare = 0.85;

size_t ChooseListCount(const ClusteringOptions& options, size_t vector_count) {
  const double primaries_per_list =
      options.list_capacity * std::min(kMaxPrimaryShare, 1.0 / options.copies);
  return std::min(vector_count, static_cast<size_t>(std::ceil(vector_count / primaries_per_list)));
}

// A spill task decodes the list centroids and training queries of all neighbors.
size_t GetNeighborLimit(const ClusteringOptions& options, MatrixView vectors) {
  const size_t row_count = ChooseListCount(options, vectors.row_count()) +
                           vectors.row_count() / GetTrainingQueryStride(options);
  return std::clamp(kNeighborhoodValueCount / (row_count * vectors.dimension()), kMinNeighborCount,
                    kMaxNeighborCount);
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

// Sets the groups and primary lists of `model`, numbering the lists group by group.
void GroupLists(const Clustering& lists, uint64_t seed, pb::PartitionModel& model) {
  const size_t group_count = (lists.centroids.row_count() + kMeanGroupSize - 1) / kMeanGroupSize;
  const Clustering groups = RunKMeans(lists.centroids, group_count, seed);
  std::vector<uint32_t> indices(lists.centroids.row_count());
  uint32_t next_index = 0;
  for (auto& members : ListClusterMembers(groups.assignments, group_count)) {
    OrderAlongPath(lists.centroids, members);
    model.add_group_sizes(members.size());
    for (const uint32_t list : members) indices[list] = next_index++;
  }
  for (const uint32_t list : lists.assignments) model.add_primary_lists(indices[list]);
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

// Sets the group blocks and the router section of `layout`. `cells` and `primary_counts` describe
// the lists of `partition`, and `group_ends` has the index past the last list of each group.
void EncodeRoutingData(Metric metric, uint32_t partition, const Cells& cells,
                       std::span<const uint16_t> primary_counts,
                       std::span<const uint32_t> group_ends, PartitionLayout& layout) {
  const PairFunction function = GetPairFunction(metric);
  Cells groups(cells.centroids.dimension());
  std::vector<uint32_t> group_primary_counts;
  uint32_t first_list = 0;
  for (const uint32_t end : group_ends) {
    if (end == first_list) continue;
    std::vector<uint32_t> indices(end - first_list);
    std::iota(indices.begin(), indices.end(), first_list);
    const Cells lists = cells.Gather(indices);
    const std::vector counts(primary_counts.begin() + first_list, primary_counts.begin() + end);
    AppendParentCell(function, lists, groups);
    group_primary_counts.push_back(std::reduce(counts.begin(), counts.end(), 0U));
    layout.group_blocks.push_back(
        GroupBlock({partition, first_list}, CentroidBlock(function, lists), counts).Serialize());
    first_list = end;
  }
  layout.router_section = EncodeRouterSection(metric, groups, group_primary_counts);
}

}  // namespace

pb::PartitionModel ClusterPartition(const ClusteringOptions& options, const PartitionTree& tree,
                                    uint32_t partition, MatrixView vectors) {
  pb::PartitionModel model;
  model.set_partition(partition);
  if (vectors.row_count() == 0) return model;
  for (auto& edge : tree.FindNeighbors(partition, vectors, GetNeighborLimit(options, vectors))) {
    *model.add_neighbors() = std::move(edge);
  }

  const uint64_t seed = CombineHashes(options.seed, partition);
  Clustering lists = RunKMeans(vectors, ChooseListCount(options, vectors.row_count()), seed);
  LimitPrimaries(vectors, options.list_capacity, lists);
  GroupLists(lists, seed, model);
  if (options.copies > 1) AddSpillInputs(options, vectors, model);
  return model;
}

PartitionLayout FillLists(const ClusteringOptions& options, const pb::PartitionModel& model,
                          std::span<const EntryProposal> proposals, MatrixView vectors) {
  auto members = AcceptProposals(proposals, CountLists(model), options.list_capacity);

  PartitionLayout layout;
  Cells primary_cells(vectors.dimension());
  Cells entry_cells(vectors.dimension());
  std::vector<uint16_t> primary_counts;
  std::vector<uint32_t> group_ends;
  size_t list = 0;
  for (const uint32_t group_size : model.group_sizes()) {
    for (const size_t end = list + group_size; list < end; ++list) {
      Matrix primaries(0, vectors.dimension());
      Matrix entries(0, vectors.dimension());
      for (const uint32_t index : members[list]) {
        entries.AppendRow(vectors.row(proposals[index].row));
        if (proposals[index].is_primary) primaries.AppendRow(vectors.row(proposals[index].row));
      }
      // Only lost proposals leave a list without primaries. Verification reports them.
      if (primaries.row_count() == 0) continue;
      AppendMeanCell(primaries, primary_cells);
      AppendMeanCell(entries, entry_cells);
      primary_counts.push_back(primaries.row_count());
      layout.list_members.push_back(std::move(members[list]));
    }
    group_ends.push_back(primary_counts.size());
  }
  const Cells cells = MakeListCells(GetPairFunction(options.metric), primary_cells, entry_cells);
  EncodeRoutingData(options.metric, model.partition(), cells, primary_counts, group_ends, layout);
  return layout;
}

}  // namespace flashvec

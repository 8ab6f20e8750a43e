#include "index/list_clustering.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include <absl/log/check.h>

#include "index/cell_geometry.h"
#include "index/group_block.h"
#include "index/kmeans.h"
#include "index/router.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr size_t kMeanGroupSize = 48;
// Without copies to fill them, lists need slack so that most primaries get their nearest one.
constexpr double kMaxPrimaryShare = 0.85;

size_t ChooseListCount(const ClusteringOptions& options, size_t vector_count) {
  const double primaries_per_list =
      options.list_capacity * std::min(kMaxPrimaryShare, 1.0 / options.copies);
  return std::min(vector_count, static_cast<size_t>(std::ceil(vector_count / primaries_per_list)));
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

}  // namespace

pb::PartitionModel ClusterPartition(const ClusteringOptions& options, const PartitionTree& tree,
                                    uint32_t partition, MatrixView vectors) {
  pb::PartitionModel model;
  model.set_partition(partition);
  if (vectors.row_count() == 0) return model;
  for (auto& edge : tree.FindNeighbors(partition, vectors, options.max_neighbor_partitions)) {
    *model.add_neighbors() = std::move(edge);
  }

  const uint64_t seed = CombineHashes(options.seed, partition);
  const size_t list_count = ChooseListCount(options, vectors.row_count());
  const Matrix centroids = RunKMeans(vectors, list_count, seed).centroids;
  const size_t group_count = (list_count + kMeanGroupSize - 1) / kMeanGroupSize;
  for (const auto& lists :
       ListClusterMembers(RunKMeans(centroids, group_count, seed).assignments, group_count)) {
    model.add_group_sizes(lists.size());
    for (const uint32_t list : lists) {
      model.mutable_list_centroids()->Add(centroids.row(list).begin(), centroids.row(list).end());
    }
  }
  return model;
}

uint32_t GetRefinementRoundCount(const ClusteringOptions& /*options*/) { return 0; }

pb::PartitionModel RefinePartition(const ClusteringOptions& /*options*/, uint32_t /*round*/,
                                   const PartitionNeighborhood& neighborhood,
                                   MatrixView /*vectors*/) {
  return neighborhood.own;
}

PartitionLayout FillLists(const ClusteringOptions& options, const pb::PartitionModel& model,
                          std::span<const EntryProposal> proposals, MatrixView vectors) {
  const PairFunction function = GetPairFunction(options.metric);
  const size_t list_count = std::reduce(model.group_sizes().begin(), model.group_sizes().end());
  auto members = AcceptProposals(proposals, list_count, options.list_capacity);

  PartitionLayout layout;
  Cells groups(vectors.dimension());
  std::vector<uint32_t> group_primary_counts;
  size_t list = 0;
  for (const uint32_t group_size : model.group_sizes()) {
    const ListId first_list{model.partition(), static_cast<uint32_t>(layout.list_members.size())};
    Cells lists(vectors.dimension());
    std::vector<uint16_t> primary_counts;
    for (const size_t end = list + group_size; list < end; ++list) {
      if (members[list].empty()) continue;
      Matrix entries(0, vectors.dimension());
      primary_counts.push_back(0);
      for (const uint32_t index : members[list]) {
        entries.AppendRow(vectors.row(proposals[index].row));
        primary_counts.back() += proposals[index].is_primary;
      }
      AppendListCell(function, entries, lists);
      std::copy_n(&model.list_centroids()[list * vectors.dimension()], vectors.dimension(),
                  lists.centroids.row(lists.size() - 1).begin());
      layout.list_members.push_back(std::move(members[list]));
    }
    if (lists.size() == 0) continue;
    AppendParentCell(function, lists, groups);
    group_primary_counts.push_back(std::reduce(primary_counts.begin(), primary_counts.end(), 0U));
    layout.group_blocks.push_back(
        GroupBlock(first_list, CentroidBlock(function, lists), primary_counts).Serialize());
  }
  layout.router_section = EncodeRouterSection(options.metric, groups, group_primary_counts);
  return layout;
}

}  // namespace flashvec

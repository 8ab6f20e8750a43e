#include "index/testing/clustered_index.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>

#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "util/random.h"

namespace flashvec {
namespace {

using States = std::vector<pb::SpillState>;
using Models = std::vector<pb::PartitionModel>;

PartitionNeighborhood GetNeighborhood(const Models& models, const States& states,
                                      uint32_t partition) {
  PartitionNeighborhood neighborhood;
  const auto add_partition = [&](uint32_t index) {
    neighborhood.models.push_back(&models[index]);
    if (!states.empty()) neighborhood.states.push_back(&states[index]);
  };
  add_partition(partition);
  for (const auto& edge : models[partition].neighbors()) add_partition(edge.partition());
  return neighborhood;
}

States RunRefinementRounds(const ClusteringOptions& options, const Models& models,
                           std::span<const Matrix> partitions) {
  States states;
  for (uint32_t round = 0; round < GetRefinementRoundCount(options); ++round) {
    States refined;
    for (uint32_t i = 0; i < partitions.size(); ++i) {
      refined.push_back(
          RefineSpillState(options, round, GetNeighborhood(models, states, i), partitions[i]));
    }
    states = std::move(refined);
  }
  return states;
}

}  // namespace

std::vector<ScoredList> ClusteredIndex::FindLists(std::span<const float> query, size_t group_count,
                                                  size_t list_count) const {
  std::vector<ScoredGroup> best_groups;
  router.FindGroups(query, group_count, 0, best_groups);
  std::vector<const GroupBlock*> blocks;
  blocks.reserve(best_groups.size());
  for (const ScoredGroup& group : best_groups) {
    blocks.push_back(&groups[group.id.partition][group.id.index]);
  }
  std::vector<ScoredList> best_lists;
  ScoreGroups(router.metric(), query, blocks, list_count, best_lists);
  return best_lists;
}

double ClusteredIndex::MeasureRecall(MatrixView vectors, MatrixView queries, size_t k,
                                     size_t list_count) const {
  const auto expected = SearchExactly(router.metric(), vectors, queries, k);
  size_t hit_count = 0;
  for (size_t query = 0; query < queries.row_count(); ++query) {
    std::vector<bool> is_scanned(vectors.row_count());
    for (const ScoredList& list : FindLists(queries.row(query), list_count, list_count)) {
      for (const Entry& entry : lists[list.id.partition][list.id.index]) {
        is_scanned[entry.row] = true;
      }
    }
    for (const ExactNeighbor& neighbor : expected[query]) hit_count += is_scanned[neighbor.id];
  }
  return static_cast<double>(hit_count) / (queries.row_count() * k);
}

ClusteredIndex BuildClusteredIndex(const ClusteringOptions& options, MatrixView vectors,
                                   uint32_t partition_count) {
  const auto tree = PartitionTree::Build(TrainPartitionCentroids(vectors, partition_count, 1));
  std::vector<uint64_t> ids(vectors.row_count());
  std::iota(ids.begin(), ids.end(), 0);
  const auto rows = ListClusterMembers(tree.AssignPartitions(vectors, ids), tree.partition_count());
  std::vector<Matrix> partitions;
  partitions.reserve(rows.size());
  for (const auto& members : rows) partitions.push_back(GatherRows(vectors, members));
  Models models;
  for (uint32_t i = 0; i < partitions.size(); ++i) {
    models.push_back(ClusterPartition(options, tree, i, partitions[i]));
  }
  const States states = RunRefinementRounds(options, models, partitions);

  std::vector<std::vector<EntryProposal>> received(models.size());
  for (uint32_t i = 0; i < models.size(); ++i) {
    for (EntryProposal proposal :
         ProposeListEntries(options, GetNeighborhood(models, states, i), partitions[i])) {
      proposal.row = rows[i][proposal.row];
      received[proposal.list.partition].push_back(proposal);
    }
  }

  std::vector<std::string> sections;
  std::vector<std::vector<GroupBlock>> groups(models.size());
  std::vector<std::vector<std::vector<ClusteredIndex::Entry>>> lists(models.size());
  for (uint32_t i = 0; i < models.size(); ++i) {
    const PartitionLayout layout = FillLists(options, models[i], received[i], vectors);
    sections.push_back(layout.router_section);
    for (const std::string& bytes : layout.group_blocks) {
      groups[i].push_back(GroupBlock::Parse(vectors.dimension(), bytes).value());
    }
    for (const auto& members : layout.list_members) {
      auto& entries = lists[i].emplace_back();
      for (const uint32_t index : members) {
        entries.push_back({received[i][index].row, received[i][index].is_primary});
      }
    }
  }
  const Router router = Router::Build(options.metric, vectors.dimension(), sections).value();
  return {Router::Parse(router.Serialize()).value(), std::move(groups), std::move(lists)};
}

Matrix MakeClusteredVectors(size_t row_count, size_t dimension, size_t cluster_count, float spread,
                            uint64_t seed) {
  Matrix vectors(row_count, dimension);
  Random random(CombineHashes(seed, 0));
  for (size_t row = 0; row < row_count; ++row) {
    Random center(random.NextBelow(cluster_count));
    for (float& value : vectors.row(row)) {
      value = center.NextGaussian() + spread * random.NextGaussian();
    }
  }
  return vectors;
}

}  // namespace flashvec

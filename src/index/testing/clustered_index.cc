#include "index/testing/clustered_index.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>

#include "index/clustering/list_prices.h"
#include "index/clustering/query_routes.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/score_space.h"
#include "index/clustering/training_queries.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "util/random.h"

namespace flashvec {
namespace {

// Runs the steps for all partitions, one step after another.
class ListTrainer {
 public:
  ListTrainer(const ClusteringOptions& options, const PartitionTree& tree,
              std::span<const Matrix> partitions)
      : options_(options), tree_(tree), partitions_(partitions) {}

  void SearchQueries(MatrixView vectors, MatrixView logged_queries) {
    std::vector<uint32_t> stand_in_rows = MakeIndexRange(vectors.row_count());
    std::erase_if(stand_in_rows, [&](uint32_t row) { return !IsStandInQuery(options_, row); });
    std::vector collectors(partitions_.size(),
                           QueryCollector(options_.metric, vectors.dimension()));
    const auto send_queries = [&](MatrixView queries, bool is_logged) {
      for (size_t row = 0;
           const uint32_t owner : AssignQueryOwners(options_.metric, tree_, queries)) {
        collectors[owner].Add(queries.row(row++), is_logged);
      }
    };
    send_queries(GatherRows(vectors, stand_in_rows), /*is_logged=*/false);
    send_queries(logged_queries, /*is_logged=*/true);

    ByPartition<pb::QuantizedRows> samples;
    std::vector<pb::RowSubset> long_rows;
    const float long_row_norm = FindLongRowNorm(options_, vectors, vectors.row_count());
    for (uint32_t i = 0; i < partitions_.size(); ++i) {
      samples[i] = SampleRows(options_, partitions_[i]);
      long_rows.push_back(SelectLongRows(i, samples[i], long_row_norm));
    }
    for (uint32_t i = 0; i < partitions_.size(); ++i) {
      const SampleSearch& search = searches_[i] =
          SearchSamples(options_.metric, i, collectors[i].Finish(tree_), samples, long_rows);
      query_weight_per_row_ += search.query_weight / vectors.row_count();
      SendQueries(i, search.queries, kDemandQueryStride);
    }
  }

  void ClusterPartitions() {
    for (uint32_t i = 0; i < partitions_.size(); ++i) {
      auto [model, state] =
          ClusterPartition(options_, tree_, i, partitions_[i], received_[i], query_weight_per_row_);
      models_[i] = std::move(model);
      states_[i] = std::move(state);
    }
  }

  void SettlePrices(uint32_t trial_count) {
    ByPartition<pb::SampledChoices> choices;
    SendRoutedQueries(choices);
    for (uint32_t trial_index = 0; trial_index < trial_count; ++trial_index) {
      ByPartition<std::vector<pb::CopyDemand>> demands;
      for (uint32_t i = 0; i < partitions_.size(); ++i) {
        Trial trial = RunTrial(options_, GetInputs(i), SelectTrialRows(models_[i], partitions_[i]),
                               trial_index, trial_count);
        choices[i] = std::move(trial.choices);
        for (auto& [owner, demand] : trial.demands) demands[owner].push_back(std::move(demand));
      }
      if (RoutesQueries(trial_index + 1)) SendRoutedQueries(choices);
      for (auto& [i, state] : states_) {
        UpdatePrices(options_, models_[i], demands[i], state);
        TrainRouting(options_.metric, models_[i], demands[i], shifts_[i], state);
      }
    }
  }

  ChoiceInputs GetInputs(uint32_t partition) {
    const ReceivedQueries& queries = received_[partition];
    return {models_.at(partition), queries, FindNeighbors(partition, queries), states_};
  }

  const pb::RoutingShifts& GetShifts(uint32_t partition) { return shifts_[partition]; }

 private:
  void SendQueries(uint32_t owner, const pb::TrainingQueries& queries, uint32_t stride) {
    const ByPartition<pb::TrainingQueries> owned_queries = {{owner, queries}};
    for (const auto& [partition, subset] :
         DivideQueries(queries, searches_[owner].results, stride)) {
      received_.try_emplace(partition, stride).first->second.Add(subset, owned_queries);
    }
  }

  void SendRoutedQueries(const ByPartition<pb::SampledChoices>& choices) {
    received_.clear();
    for (const auto& [owner, search] : searches_) {
      pb::TrainingQueries queries = search.queries;
      RouteQueries(options_.metric, search.results, states_, choices, queries);
      SendQueries(owner, queries, /*stride=*/1);
    }
  }

  const ClusteringOptions& options_;
  const PartitionTree& tree_;
  const std::span<const Matrix> partitions_;
  double query_weight_per_row_ = 0;
  ByPartition<SampleSearch> searches_;
  ByPartition<ReceivedQueries> received_;
  ByPartition<pb::ListModel> models_;
  ByPartition<pb::ListState> states_;
  ByPartition<pb::RoutingShifts> shifts_;
};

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
                                   uint32_t partition_count, MatrixView logged_queries) {
  const auto tree =
      PartitionTree::Build(options.metric, TrainPartitionCells(vectors, partition_count, 1));
  std::vector<uint64_t> ids(vectors.row_count());
  std::iota(ids.begin(), ids.end(), 0);
  const auto rows = ListClusterMembers(tree.AssignPartitions(vectors, ids), tree.partition_count());
  std::vector<Matrix> partitions;
  partitions.reserve(rows.size());
  for (const auto& members : rows) partitions.push_back(GatherRows(vectors, members));
  ListTrainer trainer(options, tree, partitions);
  trainer.SearchQueries(vectors, logged_queries);
  trainer.ClusterPartitions();
  trainer.SettlePrices(GetTrialCount(options, /*row_count=*/UINT64_MAX));

  std::vector<std::vector<EntryProposal>> received(partitions.size());
  for (uint32_t i = 0; i < partitions.size(); ++i) {
    for (EntryProposal proposal :
         ProposeListEntries(options.metric, trainer.GetInputs(i), partitions[i])) {
      proposal.row = rows[i][proposal.row];
      received[proposal.list.partition].push_back(proposal);
    }
  }

  std::vector<std::string> sections;
  std::vector<std::vector<GroupBlock>> groups(partitions.size());
  std::vector<std::vector<std::vector<ClusteredIndex::Entry>>> lists(partitions.size());
  for (uint32_t i = 0; i < partitions.size(); ++i) {
    const PartitionLayout layout =
        FillLists(options, trainer.GetInputs(i).model, trainer.GetShifts(i), received[i], vectors);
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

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
#include "util/parallel.h"
#include "util/random.h"

namespace flashvec {
namespace {

// Runs the steps for all partitions, one step after another.
class ListTrainer {
 public:
  ListTrainer(const ClusteringOptions& options, MatrixView vectors, uint32_t partition_count,
              const ExecutionOptions& execution)
      : options_(options),
        vectors_(vectors),
        execution_(execution),
        sample_(vectors.SliceRows(0, std::min(vectors.row_count(), kMaxSampleRowCount))),
        tree_(
            PartitionTree::Build(options.metric, TrainPartitionCells(sample_, partition_count, 1))),
        partitions_(tree_.partition_count()) {
    const std::vector<uint32_t> assignments = AssignRows();
    for (uint32_t i = 0; auto& rows : ListClusterMembers(assignments, partitions_.size())) {
      partitions_[i].rows = std::move(rows);
      // Concurrent steps must not insert into the maps.
      states_[i++];
    }
    execution_.on_step_complete("assign");
  }

  void SearchQueries(MatrixView logged_queries) {
    std::vector<uint32_t> stand_in_rows = MakeIndexRange(vectors_.row_count());
    std::erase_if(stand_in_rows, [&](uint32_t row) { return !IsStandInQuery(options_, row); });
    const QueryMix mix = ChooseQueryMix(options_, vectors_.row_count(), logged_queries.row_count());
    std::vector collectors(partitions_.size(), QueryCollector(options_, mix, vectors_.dimension()));
    const auto send_queries = [&](MatrixView queries, bool is_logged) {
      for (size_t row = 0;
           const uint32_t owner : AssignQueryOwners(options_.metric, tree_, queries)) {
        collectors[owner].Add(queries.row(row++), is_logged);
      }
    };
    send_queries(GatherRows(vectors_, stand_in_rows), /*is_logged=*/false);
    send_queries(logged_queries, /*is_logged=*/true);

    ByPartition<pb::QuantizedRows> samples;
    std::vector<pb::RowSubset> long_rows;
    const float long_row_norm = FindLongRowNorm(options_, sample_, vectors_.row_count());
    for (uint32_t i = 0; i < partitions_.size(); ++i) {
      samples[i] = SampleRows(options_, GatherRows(vectors_, partitions_[i].rows));
      long_rows.push_back(SelectLongRows(i, samples[i], long_row_norm));
    }
    RunStep("search", [&](uint32_t i, Partition& partition) {
      partition.search =
          SearchSamples(options_.metric, i, collectors[i].Finish(tree_), samples, long_rows);
      SendQueries(i);
    });
  }

  void ClusterPartitions() {
    double query_weight = 0;
    for (const Partition& partition : partitions_) query_weight += partition.search.query_weight;
    RunStep("cluster", [&](uint32_t i, Partition& partition) {
      const Matrix rows = GatherRows(vectors_, partition.rows);
      const SampleScanner sample = MakeSampleScanner(options_, rows);
      ClusteredPartition clustered =
          ClusterPartition(options_, tree_, i, rows, ReceiveQueries(i, ReceivedQueries(sample)),
                           query_weight / vectors_.row_count());
      MeasureQueries(i, MakeInitialMeasurer(clustered, sample));
      partition.trial_rows = SelectTrialRows(clustered.model, rows);
      partition.model = std::move(clustered.model);
      states_.at(i) = std::move(clustered.state);
    });
  }

  void SettlePrices(uint32_t trial_count) {
    SendRoutedQueries(/*trial_count=*/0);
    for (uint32_t trial_index = 0; trial_index < trial_count; ++trial_index) {
      RunStep("trial", [&](uint32_t i, Partition& partition) {
        Trial trial = RunTrial(options_, GetInputs(i, ReceiveQueries(i)), partition.trial_rows,
                               trial_index, trial_count);
        if (trial.measurer) MeasureQueries(i, *trial.measurer);
        partition.sent_demands = std::move(trial.demands);
      });
      if (RoutesQueries(trial_index + 1)) SendRoutedQueries(trial_index + 1);
      RunStep("price", [&](uint32_t i, Partition& partition) {
        std::vector<pb::CopyDemand> demands;
        for (const Partition& source : partitions_) {
          if (source.sent_demands.contains(i)) demands.push_back(source.sent_demands.at(i));
        }
        UpdatePrices(options_, partition.model, demands, states_.at(i));
        TrainRouting(options_.metric, partition.model, demands, partition.shifts, states_.at(i));
      });
    }
  }

  ClusteredIndex FillAllLists() {
    RunStep("spill", [&](uint32_t i, Partition& partition) {
      partition.sent_proposals = ProposeListEntries(
          options_.metric, GetInputs(i, ReceiveQueries(i)), GatherRows(vectors_, partition.rows));
    });
    std::vector<std::vector<EntryProposal>> received(partitions_.size());
    for (Partition& partition : partitions_) {
      for (EntryProposal proposal : std::exchange(partition.sent_proposals, {})) {
        proposal.row = partition.rows[proposal.row];
        received[proposal.list.partition].push_back(proposal);
      }
    }

    std::vector<std::string> sections(partitions_.size());
    std::vector<std::vector<GroupBlock>> groups(partitions_.size());
    std::vector<std::vector<std::vector<ClusteredIndex::Entry>>> lists(partitions_.size());
    RunStep("pack", [&](uint32_t i, const Partition& partition) {
      const PartitionLayout layout =
          FillLists(options_, partition.model, partition.shifts, received[i], vectors_);
      sections[i] = layout.router_section;
      for (const std::string& bytes : layout.group_blocks) {
        groups[i].push_back(GroupBlock::Parse(vectors_.dimension(), bytes).value());
      }
      for (const auto& members : layout.list_members) {
        auto& entries = lists[i].emplace_back();
        for (const uint32_t index : members) {
          entries.push_back({received[i][index].row, received[i][index].is_primary});
        }
      }
    });
    const Router router = Router::Build(options_.metric, vectors_.dimension(), sections).value();
    return {Router::Parse(router.Serialize()).value(), std::move(groups), std::move(lists)};
  }

 private:
  static constexpr size_t kMaxSampleRowCount = 160'000;

  struct Partition {
    std::vector<uint32_t> rows;
    SampleSearch search;
    pb::ListModel model;
    pb::RowSubset trial_rows;
    pb::RoutingShifts shifts;
    ByPartition<pb::QuerySubset> sent_queries;
    ByPartition<pb::QueryMeasurements> sent_measurements;
    ByPartition<pb::CopyDemand> sent_demands;
    std::vector<EntryProposal> sent_proposals;
  };

  void RunStep(std::string_view name, absl::FunctionRef<void(uint32_t, Partition&)> step) {
    RunInParallel(partitions_.size(), execution_.thread_count,
                  [&](size_t i) { step(i, partitions_[i]); });
    execution_.on_step_complete(name);
  }

  std::vector<uint32_t> AssignRows() const {
    constexpr size_t kBatchSize = 65'536;
    std::vector<uint32_t> assignments(vectors_.row_count());
    RunInParallel(
        hwy::DivCeil(assignments.size(), kBatchSize), execution_.thread_count, [&](size_t batch) {
          const size_t first_row = batch * kBatchSize;
          std::vector<uint64_t> ids(std::min(kBatchSize, assignments.size() - first_row));
          std::iota(ids.begin(), ids.end(), first_row);
          std::ranges::copy(tree_.AssignPartitions(vectors_.SliceRows(first_row, ids.size()), ids),
                            &assignments[first_row]);
        });
    return assignments;
  }

  ChoiceInputs GetInputs(uint32_t partition, const ReceivedQueries& queries) const {
    return {partitions_[partition].model, queries, FindNeighbors(partition, queries), states_};
  }

  void SendQueries(uint32_t owner) {
    Partition& partition = partitions_[owner];
    partition.sent_queries = DivideQueries(partition.search.queries, partition.search.results);
  }

  void ForEachSubset(uint32_t partition, absl::FunctionRef<void(pb::QuerySubset)> visit) const {
    for (const Partition& owner : partitions_) {
      if (!owner.sent_queries.contains(partition)) continue;
      pb::QuerySubset subset = owner.sent_queries.at(partition);
      if (!subset.has_queries()) {
        *subset.mutable_queries() = SelectQueries(owner.search.queries, subset.indices());
      }
      visit(std::move(subset));
    }
  }

  ReceivedQueries ReceiveQueries(uint32_t partition, ReceivedQueries received = {}) const {
    ForEachSubset(partition, [&](pb::QuerySubset subset) { received.Add(std::move(subset)); });
    return received;
  }

  void MeasureQueries(uint32_t partition, const QueryMeasurer& measurer) {
    partitions_[partition].sent_measurements.clear();
    ForEachSubset(partition, [&](const pb::QuerySubset& subset) {
      partitions_[partition].sent_measurements[subset.owner()] = measurer.Measure(subset);
    });
  }

  void SendRoutedQueries(uint32_t trial_count) {
    RunStep("route", [&](uint32_t i, Partition& partition) {
      std::vector<pb::QueryMeasurements> measurements;
      for (const Partition& source : partitions_) {
        const auto sent = source.sent_measurements.find(i);
        if (sent != source.sent_measurements.end()) measurements.push_back(sent->second);
      }
      RouteQueries(trial_count, measurements, partition.search.results, partition.search.queries);
      SendQueries(i);
    });
  }

  const ClusteringOptions& options_;
  const MatrixView vectors_;
  const ExecutionOptions& execution_;
  const MatrixView sample_;
  const PartitionTree tree_;
  std::vector<Partition> partitions_;
  ByPartition<pb::ListState> states_;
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
                                   uint32_t partition_count, MatrixView logged_queries,
                                   const ExecutionOptions& execution) {
  ListTrainer trainer(options, vectors, partition_count, execution);
  trainer.SearchQueries(logged_queries);
  trainer.ClusterPartitions();
  trainer.SettlePrices(GetTrialCount(options, /*row_count=*/UINT64_MAX));
  return trainer.FillAllLists();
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

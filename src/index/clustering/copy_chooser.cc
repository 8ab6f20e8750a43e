#include "index/clustering/copy_chooser.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <utility>

#include "index/clustering/list_prices.h"
#include "index/clustering/nearby_lists.h"
#include "index/clustering/parent_fit.h"
#include "index/clustering/partition_tree.h"
#include "index/clustering/query_routes.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/row_cover.h"

namespace flashvec {
namespace {

// A trial uses one row in this many. Successive trials rotate through the rows.
constexpr uint32_t kTrialStride = 8;
// Neighbors are dropped from the last while they have less than this share of the votes.
constexpr double kDroppedVoteShare = 0.002;
constexpr size_t kMaxNeighborCount = 512;
// The queries that stand for all readers of one list.
constexpr size_t kMaxReaderCount = 1024;
// The mean of few readers is noisy. With this many, their ramp width, and so the step, is halved.
constexpr size_t kPriorReaderCount = 16;

// Returns the price of each list of the neighbors. Prices are relative to `mean_difficulty`, so
// they need not follow when all queries turn out to be harder.
std::vector<float> ListPrices(const ChoiceInputs& inputs, double mean_difficulty) {
  const float factor = mean_difficulty * GetPriceFactor(inputs.neighbors, inputs.states);
  std::vector<float> prices;
  for (const pb::PartitionEdge& edge : inputs.neighbors) {
    for (const float price : inputs.states.at(edge.partition()).prices()) {
      prices.push_back(factor * price);
    }
  }
  return prices;
}

class CopyChooser {
 public:
  // Appends to `proposals`. The arguments must outlive the chooser.
  CopyChooser(Metric metric, const ChoiceInputs& inputs, std::vector<EntryProposal>& proposals)
      : inputs_(inputs),
        proposals_(proposals),
        space_(metric, inputs.model.center()),
        lists_(space_, ListPartitions(inputs.neighbors), inputs.states),
        cover_(metric, space_, inputs.queries, lists_.vectors, inputs.model.mean_demand()) {
    cover_.SetPrices(ListPrices(inputs, cover_.mean_difficulty()));
  }

  // `vectors` are those of `rows`. `gainers`, if not null, gets the queries that gain from each
  // entry in the partition's own hot lists.
  void ProposeCopies(std::span<const uint32_t> rows, MatrixView vectors,
                     QueryMeanBuilder* gainers) {
    const auto propose_row = [&](const NeededRow& row, std::span<const RowCover::Copy> copies) {
      for (const auto [list, utility] : copies) {
        proposals_.push_back({rows[row.index], lists_.ids[list], utility});
      }
      if (gainers != nullptr) cover_.AddGainers(row, inputs_.model.hot_list_count(), *gainers);
    };
    std::vector<NeededRow> batch;
    cover_.ForEachNeededRow(vectors, [&](NeededRow row) {
      row.primary_list = inputs_.model.primary_lists(rows[row.index]);
      batch.push_back(std::move(row));
      if (batch.size() < RowCover::kBatchSize) return;
      cover_.ChooseCopies(std::exchange(batch, {}), propose_row);
    });
    cover_.ChooseCopies(batch, propose_row);
  }

  // Only queries that may or may not read a list respond to a change of its score, so one that
  // reads it with the probability p counts p (1 - p) times.
  void FindReaders(pb::CopyDemand& own_demand) const {
    QueryMeanBuilder readers = MakeMeanBuilder();
    std::vector<float> widths;
    std::vector<float> variances;
    const auto add_readers = [&](size_t list, std::span<const Match> matches) {
      std::vector<uint32_t> indices;
      std::vector<float> weights;
      double width_sum = 0;
      const size_t stride = matches.size() / kMaxReaderCount + 1;
      for (size_t i = 0; i < matches.size(); i += stride) {
        const RowCover::ReadRamp& ramp = cover_.read_ramps()[matches[i].index];
        const float probability = std::min(1.0F, matches[i].score * ramp.slope);
        indices.push_back(matches[i].index);
        width_sum -= 1 / ramp.slope;
        weights.push_back(stride * ramp.query_weight * probability * (1 - probability));
      }
      readers.AddQueries(list, indices, weights);
      widths.push_back(width_sum / (indices.size() + kPriorReaderCount));
      variances.push_back(space_.EstimateQueryVariance(cover_.demand().vectors(), indices));
    };
    const std::vector<uint32_t> lists = MakeIndexRange(inputs_.model.hot_list_count());
    ByteScanner(MakeReaderVectors()).FindNegative(lists_.vectors, lists, add_readers);
    *own_demand.mutable_readers() = readers.GetMeans();
    for (const uint32_t list : own_demand.readers().lists()) {
      own_demand.add_ramp_widths(widths[list]);
      own_demand.add_reader_variances(variances[list]);
    }
    own_demand.set_gain_per_read(GetGainPerRead(inputs_.neighbors, inputs_.states));
  }

  pb::ParentFits FitParentCells() const {
    std::vector<float> weights(cover_.demand().queries().size());
    std::ranges::transform(cover_.demand().queries(), weights.begin(), &RowDemand::Query::weight);
    return FitParents(inputs_.model, lists_.vectors, MakeReaderVectors(), weights);
  }

  QueryMeanBuilder MakeMeanBuilder() const {
    return {space_, cover_.demand().vectors(), inputs_.model.hot_list_count()};
  }

  // `vectors` are those of the sampled `rows`. The proposals must be sorted by row.
  QueryMeasurer MakeMeasurer(std::span<const uint32_t> rows, MatrixView vectors) const {
    std::vector<std::vector<uint32_t>> lists_by_row;
    for (const uint32_t row : rows) {
      std::vector<uint32_t>& lists = lists_by_row.emplace_back();
      for (const auto& entry : std::ranges::equal_range(proposals_, row, {}, &EntryProposal::row)) {
        lists.push_back(lists_.FindIndex(entry.list));
      }
    }
    const uint32_t partition = inputs_.model.partition();
    return {partition, SampleScanner(space_, vectors), lists_.vectors,
            static_cast<size_t>(inputs_.states.at(partition).biases_size()),
            std::move(lists_by_row)};
  }

 private:
  // Returns the queries with scores that are relative to the ends of their read ramps.
  ByteVectors MakeReaderVectors() const {
    ByteVectors queries = cover_.demand().vectors();
    for (size_t i = 0; i < queries.size(); ++i) queries.constants[i] -= cover_.read_ramps()[i].end;
    return queries;
  }

  const ChoiceInputs& inputs_;
  std::vector<EntryProposal>& proposals_;
  const ScoreSpace space_;
  const NearbyLists lists_;
  RowCover cover_;
};

std::vector<EntryProposal> ProposePrimaries(const pb::ListModel& model) {
  std::vector<EntryProposal> proposals;
  for (uint32_t row = 0; const uint32_t list : model.primary_lists()) {
    proposals.push_back({.row = row++, .list = {model.partition(), list}, .is_primary = true});
  }
  return proposals;
}

}  // namespace

std::vector<pb::PartitionEdge> FindNeighbors(uint32_t partition, const ReceivedQueries& queries) {
  PartitionVotes votes;
  for (const auto& [owner, subset] : queries.subsets()) {
    const auto& partitions = subset.queries().route_partitions();
    absl::flat_hash_map<uint32_t, uint64_t> counts;
    for (const uint32_t other : partitions) ++counts[other];
    for (const auto& [other, count] : counts) {
      votes[other] += count * subset.result_count() / partitions.size() + 1;
    }
  }
  votes.erase(partition);
  std::vector<pb::PartitionEdge> neighbors = RankPartitions(votes, kMaxNeighborCount);
  double dropped_weight = 0;
  for (const pb::PartitionEdge& edge : neighbors) {
    dropped_weight += kDroppedVoteShare * edge.weight();
  }
  while (!neighbors.empty() && neighbors.back().weight() < dropped_weight) {
    dropped_weight -= neighbors.back().weight();
    neighbors.pop_back();
  }
  pb::PartitionEdge own;
  own.set_partition(partition);
  own.set_weight(neighbors.empty() ? 1 : neighbors[0].weight());
  neighbors.insert(neighbors.begin(), own);
  return neighbors;
}

pb::RowSubset SelectTrialRows(const pb::ListModel& model, MatrixView vectors) {
  pb::RowSubset subset;
  *subset.mutable_rows() = model.needed_rows();
  *subset.mutable_vectors() = QuantizeRows(GatherRows(vectors, subset.rows()));
  return subset;
}

Trial RunTrial(const ClusteringOptions& options, const ChoiceInputs& inputs,
               const pb::RowSubset& rows, uint32_t trial_index, uint32_t trial_count) {
  const pb::ListModel& model = inputs.model;
  const auto is_counted = [&](uint32_t row) {
    return row % kTrialStride == trial_index % kTrialStride;
  };
  std::vector<uint32_t> positions = MakeIndexRange(rows.rows_size());
  std::erase_if(positions, [&](uint32_t position) { return !is_counted(rows.rows(position)); });
  std::vector<uint32_t> chosen_rows;
  chosen_rows.reserve(positions.size());
  for (const uint32_t position : positions) chosen_rows.push_back(rows.rows(position));
  const Matrix vectors = DecodeRows(rows.vectors(), positions);
  const bool trains_routing = trial_index >= 1 && trial_index + 1 < trial_count;
  std::vector<EntryProposal> proposals = ProposePrimaries(model);
  CopyChooser chooser(options.metric, inputs, proposals);
  QueryMeanBuilder gainers = chooser.MakeMeanBuilder();
  chooser.ProposeCopies(chosen_rows, vectors, trains_routing ? &gainers : nullptr);
  std::ranges::stable_sort(proposals, {}, &EntryProposal::row);

  Trial trial;
  if (RoutesQueries(trial_index + 1)) {
    std::vector<uint32_t> sample;
    std::vector<uint32_t> sampled_rows;
    const size_t step = std::max(1U, options.sample_stride / kTrialStride);
    for (size_t i = 0; i < chosen_rows.size(); i += step) {
      sample.push_back(i);
      sampled_rows.push_back(chosen_rows[i]);
    }
    trial.measurer = chooser.MakeMeasurer(sampled_rows, GatherRows(vectors, sample));
  }
  std::map<ListId, uint32_t> entry_counts;
  for (const EntryProposal& proposal : proposals) {
    if (proposal.is_primary || is_counted(proposal.row)) {
      entry_counts[proposal.list] += proposal.is_primary ? 1 : kTrialStride;
    }
  }
  for (const auto& [list, entry_count] : entry_counts) {
    trial.demands[list.partition].add_lists(list.index);
    trial.demands[list.partition].add_entry_counts(entry_count);
  }
  if (trial_index + 1 == trial_count) {
    *trial.demands[model.partition()].mutable_parent_fits() = chooser.FitParentCells();
  }
  if (!trains_routing) return trial;

  pb::CopyDemand& own_demand = trial.demands[model.partition()];
  chooser.FindReaders(own_demand);
  *own_demand.mutable_gainers() = gainers.GetMeans();
  for (const uint32_t list : own_demand.gainers().lists()) {
    own_demand.add_measured_entry_counts(gainers.GetCallCount(list));
  }
  return trial;
}

std::vector<EntryProposal> ProposeListEntries(Metric metric, const ChoiceInputs& inputs,
                                              MatrixView vectors) {
  std::vector<EntryProposal> proposals = ProposePrimaries(inputs.model);
  const std::span<const uint32_t> rows = inputs.model.needed_rows();
  CopyChooser(metric, inputs, proposals)
      .ProposeCopies(rows, GatherRows(vectors, rows), /*gainers=*/nullptr);
  std::ranges::stable_sort(proposals, {}, &EntryProposal::row);
  return proposals;
}

}  // namespace flashvec

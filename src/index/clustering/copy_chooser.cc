#include "index/clustering/copy_chooser.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "index/clustering/list_prices.h"
#include "index/clustering/nearby_lists.h"
#include "index/clustering/row_demand.h"
#include "index/kernels/kmeans.h"
#include "index/kernels/selection.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// A trial uses one row in this many.
constexpr uint32_t kTrialStride = 4;
// Similar rows form a batch, and look for candidates among the best lists of its center.
constexpr size_t kMeanBatchSize = 256;
constexpr size_t kBatchListCount = 4096;
// The lists and the queries that a row of mean demand considers. Both grow with its effort, the
// square root of its relative demand.
constexpr double kCandidateCount = 64;
constexpr double kQueryCount = 160;
constexpr double kMaxEffort = 8;
// Candidates are the best lists for a blend of the row and the mean of this many of its queries.
constexpr size_t kProbeQueryCount = 32;
constexpr float kProbeQueryShare = 0.5F;
// The fixed-point value of the largest weight. No gain overflows.
constexpr float kMaxWeight = 4095;
// Tiles of scores fit in the L2 cache.
constexpr size_t kTileSize = 16;

// A row that chooses lists.
struct Row {
  uint32_t index;
  double effort;
  std::vector<RowDemand::Need> needs;  // Not empty.
};

// Samples `needs` with probabilities proportional to their weights, and preserves the total.
Row SampleNeeds(uint32_t index, std::span<const RowDemand::Need> needs, double mean_demand) {
  const double demand = SumWeights(needs);
  Row row{index, std::clamp(std::sqrt(demand / mean_demand), 1.0, kMaxEffort)};
  const auto min_weight = static_cast<float>(demand / (kQueryCount * row.effort));
  float skipped_weight = min_weight / 2;
  for (const RowDemand::Need& need : needs) {
    skipped_weight += std::min(need.weight, min_weight);
    if (skipped_weight <= min_weight) continue;
    skipped_weight -= min_weight;
    row.needs.push_back({need.query, std::max(need.weight, min_weight)});
  }
  return row;
}

class CopyChooser {
 public:
  // Appends to `proposals`. The arguments must outlive the chooser.
  CopyChooser(Metric metric, const ChoiceInputs& inputs, std::vector<EntryProposal>& proposals)
      : metric_(metric),
        inputs_(inputs),
        proposals_(proposals),
        space_(metric, ComputeCenter(inputs.vectors)),
        demand_(space_, inputs.model, inputs.queries),
        lists_(space_, GetListOwners(inputs.model), inputs.cells) {
    const float factor = GetPriceFactor(inputs.model, inputs.states);
    for (const uint32_t owner : GetListOwners(inputs.model)) {
      for (const float price : inputs.states.at(owner).list_prices())
        prices_.push_back(factor * price);
    }
    for (const RowDemand::Query& query : demand_.queries()) {
      const pb::ScoreRamps& ramps = inputs.states.at(query.owner).read_ramps();
      demand_.ScaleWeight(read_ramps_.size(),
                          inputs.states.at(query.owner).difficulties(query.index));
      read_ramps_.push_back(
          {ramps.ends(query.index) - query.result_end, GetRampSlope(ramps, query.index)});
    }
  }

  // `rows` is not empty.
  void ProposeCopies(std::span<const uint32_t> rows) {
    const size_t batch_count =
        lists_.ids.size() > kBatchListCount ? hwy::DivCeil(rows.size(), kMeanBatchSize) : 1;
    const Clustering batches = RunKMeans(
        MakeRoutingQueries(metric_, GatherRows(inputs_.vectors, rows)), batch_count, /*seed=*/0);
    auto members = ListClusterMembers(batches.assignments, batch_count);
    ByteVectors centers;
    space_.AppendQueries(batches.centroids, centers);
    const auto propose_batch = [&](size_t batch, std::span<const Match> matches) {
      batch_lists_.clear();
      for (const Match& match : matches) batch_lists_.push_back(match.index);
      batch_panels_.Assign(lists_.vectors, batch_lists_);
      for (uint32_t& member : members[batch]) member = rows[member];
      ProposeBatch(members[batch]);
    };
    ByteScanner(lists_.vectors)
        .FindBest(centers, MakeIndexRange(batch_count), kBatchListCount, propose_batch);
  }

 private:
  struct ReadRamp {
    float end;
    float slope;
  };

  void ProposeBatch(std::span<const uint32_t> rows) {
    std::vector<Row> tile;
    demand_.ForEachRow(GatherRows(inputs_.vectors, rows),
                       [&](size_t i, std::span<const RowDemand::Need> needs) {
                         Row row = SampleNeeds(rows[i], needs, inputs_.model.mean_demand());
                         if (!row.needs.empty()) tile.push_back(std::move(row));
                         if (tile.size() == kTileSize || i + 1 == rows.size())
                           ProposeTile(std::exchange(tile, {}));
                       });
  }

  void ProposeTile(std::span<const Row> rows) {
    ComputeByteScores(MakeProbes(rows), MakeIndexRange(rows.size()), batch_panels_, list_scores_);
    for (size_t i = 0; i < rows.size(); ++i) {
      const Row& row = rows[i];
      const std::span scores(&list_scores_[i * batch_panels_.stride()], batch_lists_.size());
      candidates_.assign(1, inputs_.model.primary_lists(row.index));
      for (const uint32_t column :
           selector_.SelectSmallest(scores, kCandidateCount * row.effort * std::sqrt(row.effort))) {
        if (batch_lists_[column] != candidates_[0]) candidates_.push_back(batch_lists_[column]);
      }
      ComputeReadProbabilities(row.needs);
      ChooseCandidates(row);
    }
  }

  ByteVectors MakeProbes(std::span<const Row> rows) const {
    Matrix probes = MakeRoutingQueries(
        metric_, GatherRows(inputs_.vectors, std::views::transform(rows, &Row::index)));
    for (size_t i = 0; i < rows.size(); ++i) {
      const auto& needs = rows[i].needs;
      const size_t count = std::min(needs.size(), kProbeQueryCount);
      for (float& value : probes.row(i)) value *= 1 - kProbeQueryShare;
      for (size_t j = 0; j < count; ++j) {
        space_.AddQuery(demand_.vectors(), needs[j * needs.size() / count].query,
                        kProbeQueryShare / count, probes.row(i));
      }
    }
    ByteVectors result;
    space_.AppendQueries(probes, result);
    return result;
  }

  void ComputeReadProbabilities(std::span<const RowDemand::Need> needs) {
    const size_t stride = hwy::RoundUpTo(needs.size(), BytePanels::kPanelWidth);
    queries_.resize(needs.size());
    read_ends_.assign(stride, 0);
    read_slopes_.assign(stride, 0);
    for (size_t i = 0; i < needs.size(); ++i) {
      queries_[i] = needs[i].query;
      const ReadRamp& ramp = read_ramps_[needs[i].query];
      read_ends_[i] = ramp.end;
      read_slopes_[i] = ramp.slope;
    }
    query_panels_.Assign(demand_.vectors(), queries_);
    probabilities_.resize(std::max(probabilities_.size(), candidates_.size() * stride));
    for (size_t first = 0; first < candidates_.size(); first += kTileSize) {
      const size_t count = std::min(kTileSize, candidates_.size() - first);
      ComputeByteScores(lists_.vectors, std::span(candidates_).subspan(first, count), query_panels_,
                        scores_);
      ApplyRamps(scores_.data(), read_ends_, read_slopes_,
                 {&probabilities_[first * stride], count * stride});
    }
  }

  // A lazy greedy choice: gains only fall, so only the best candidate's needs to be current.
  void ChooseCandidates(const Row& row) {
    const size_t stride = query_panels_.stride();
    const float weight_unit =
        std::ranges::max(row.needs, {}, &RowDemand::Need::weight).weight / kMaxWeight;
    weights_.assign(stride, 0);
    for (size_t i = 0; i < row.needs.size(); ++i) {
      weights_[i] = static_cast<int16_t>(row.needs[i].weight / weight_unit);
    }
    const auto compute_surplus = [&](uint32_t candidate) {
      return ComputeDotProduct(weights_, &probabilities_[candidate * stride]) *
                 (weight_unit / kFullProbability) -
             prices_[candidates_[candidate]];
    };
    const auto cover_queries = [&](uint32_t candidate) {
      const int16_t* probabilities = &probabilities_[candidate * stride];
      for (int16_t& weight : weights_) {
        weight -=
            static_cast<int16_t>(4 * weight) * static_cast<int16_t>(128 * *probabilities++) >> 16;
      }
    };

    cover_queries(0);
    heap_.clear();
    for (uint32_t candidate = 1; candidate < candidates_.size(); ++candidate) {
      const float surplus = compute_surplus(candidate);
      if (surplus > 0) heap_.emplace_back(surplus, candidate);
    }
    std::ranges::make_heap(heap_);
    while (!heap_.empty()) {
      std::ranges::pop_heap(heap_);
      const uint32_t candidate = heap_.back().second;
      heap_.pop_back();
      const float surplus = compute_surplus(candidate);
      if (surplus <= 0) continue;
      if (!heap_.empty() && surplus < heap_.front().first) {
        heap_.emplace_back(surplus, candidate);
        std::ranges::push_heap(heap_);
        continue;
      }
      const uint32_t list = candidates_[candidate];
      proposals_.push_back({row.index, lists_.ids[list], surplus + prices_[list]});
      cover_queries(candidate);
    }
  }

  const Metric metric_;
  const ChoiceInputs& inputs_;
  std::vector<EntryProposal>& proposals_;
  const ScoreSpace space_;
  RowDemand demand_;
  const NearbyLists lists_;
  std::vector<float> prices_;         // For each of `lists_`.
  std::vector<ReadRamp> read_ramps_;  // For each query of `demand_`.

  // The state of one batch.
  std::vector<uint32_t> batch_lists_;
  BytePanels batch_panels_;
  hwy::AlignedVector<float> list_scores_;

  // The state of one row.
  std::vector<uint32_t> candidates_;  // Indices into `lists_`. The first is the primary list.
  std::vector<uint32_t> queries_;
  BytePanels query_panels_;
  std::vector<float> read_ends_;
  std::vector<float> read_slopes_;
  hwy::AlignedVector<float> scores_;
  hwy::AlignedVector<int16_t> probabilities_;  // [candidate, query]
  hwy::AlignedVector<int16_t> weights_;        // What the chosen lists leave of each query's.
  std::vector<std::pair<float, uint32_t>> heap_;
  Selector selector_;
};

// Returns the proposals of the rows that `is_chosen` accepts, by ascending row.
std::vector<EntryProposal> ProposeRows(const ClusteringOptions& options, const ChoiceInputs& inputs,
                                       absl::FunctionRef<bool(uint32_t)> is_chosen) {
  const pb::ListModel& model = inputs.model;
  std::vector<EntryProposal> proposals;
  for (uint32_t row = 0; row < inputs.vectors.row_count(); ++row) {
    if (!is_chosen(row)) continue;
    proposals.push_back(
        {.row = row, .list = {model.partition(), model.primary_lists(row)}, .is_primary = true});
  }
  std::vector<uint32_t> rows;
  std::ranges::copy_if(model.needed_rows(), std::back_inserter(rows), is_chosen);
  if (!rows.empty()) CopyChooser(options.metric, inputs, proposals).ProposeCopies(rows);
  std::ranges::stable_sort(proposals, {}, &EntryProposal::row);
  return proposals;
}

}  // namespace

std::vector<uint32_t> GetQueryOwners(const pb::ListModel& model) {
  std::vector<uint32_t> owners;
  for (const pb::QuerySubset& subset : model.query_subsets()) owners.push_back(subset.owner());
  return owners;
}

std::vector<uint32_t> GetListOwners(const pb::ListModel& model) {
  std::vector<uint32_t> owners = {model.partition()};
  for (const pb::PartitionEdge& edge : model.neighbors()) owners.push_back(edge.partition());
  return owners;
}

Trial RunTrial(const ClusteringOptions& options, const ChoiceInputs& inputs, uint32_t trial_index) {
  const auto is_counted = [&](uint32_t row) {
    return row % kTrialStride == trial_index % kTrialStride;
  };
  const auto is_sampled = [&](uint32_t row) {
    return FitsReadRamps(trial_index + 1) && row % options.sample_stride == 0;
  };
  Trial trial;
  trial.choices.mutable_list_counts()->Resize(
      hwy::DivCeil(inputs.vectors.row_count(), options.sample_stride), 0);
  std::map<ListId, uint32_t> entry_counts;
  for (const EntryProposal& proposal : ProposeRows(
           options, inputs, [&](uint32_t row) { return is_counted(row) || is_sampled(row); })) {
    if (is_counted(proposal.row)) entry_counts[proposal.list] += kTrialStride;
    if (!is_sampled(proposal.row)) continue;
    ++(*trial.choices.mutable_list_counts())[proposal.row / options.sample_stride];
    trial.choices.add_lists(proposal.list.Pack());
  }
  for (const auto& [list, entry_count] : entry_counts) {
    trial.demands[list.partition].add_lists(list.index);
    trial.demands[list.partition].add_entry_counts(entry_count);
  }
  return trial;
}

std::vector<EntryProposal> ProposeListEntries(const ClusteringOptions& options,
                                              const ChoiceInputs& inputs) {
  return ProposeRows(options, inputs, [](uint32_t) { return true; });
}

}  // namespace flashvec

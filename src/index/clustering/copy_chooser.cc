#include "index/clustering/copy_chooser.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <utility>

#include "index/clustering/candidate_finder.h"
#include "index/clustering/list_prices.h"
#include "index/clustering/nearby_lists.h"
#include "index/clustering/parent_fit.h"
#include "index/clustering/partition_tree.h"
#include "index/clustering/query_routes.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/row_demand.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// A trial uses one row in this many. Successive trials rotate through the rows.
constexpr uint32_t kTrialStride = 8;
// Neighbors are dropped from the last while they have less than this share of the votes.
constexpr double kDroppedVoteShare = 0.002;
constexpr size_t kMaxNeighborCount = 512;
// The lists and the queries that a row considers. Above kHighDemand times the mean demand, both
// grow with its effort, the square root of the demand.
constexpr double kCandidateCount = 128;
constexpr double kQueryCount = 384;
constexpr double kHighDemand = 2;
constexpr double kMaxEffort = 4;
// A row's candidates are the lists nearest to a point between the row and the mean of this many of
// its queries. The mean alone is noisy, and favors the lists that all queries read.
constexpr double kProbeQueryCount = 96;
constexpr float kProbeRowShare = 0.6F;
// A small k needs a query's best results in its first few lists, so the read ramp of a result
// shrinks by up to kShrinkagePerDepth times its depth. Only a wide ramp keeps a row with few needs
// from overfitting them: with kHalfShrinkageNeedCount, the shrinkage is halved. See
// journal/read-ramps.md.
constexpr float kShrinkagePerDepth = 0.9F;
constexpr float kMaxShrinkageDepth = 0.8F;
constexpr float kHalfShrinkageNeedCount = 3000;
// The rows whose candidates are found together.
constexpr size_t kBatchSize = 384;
// The queries that stand for all that gain from one entry.
constexpr int kGainerCount = 24;
// The same for the readers of one list.
constexpr size_t kMaxReaderCount = 1024;
// The mean of few readers is noisy. With this many, their ramp width, and so the step, is halved.
constexpr size_t kPriorReaderCount = 16;
// Gains are noisy, so the price rises between these factors from the first candidate to the last.
constexpr float kFirstPriceFactor = 0.8F;
constexpr float kLastPriceFactor = 1.5F;
// The fixed-point value of the largest weight. No gain overflows.
constexpr float kMaxWeight = 4095;
// Tiles of scores fit in the L2 cache.
constexpr size_t kTileSize = 16;

// A row that chooses lists.
struct Row {
  uint32_t index;
  std::span<const float> vector;
  double effort;
  // The share of a read ramp's width that is removed for each unit of a need's depth.
  float ramp_shrinkage;
  std::vector<RowDemand::Need> needs;  // Not empty.
};

// Keeps up to about `count` of `needs`, with probabilities proportional to their weights, and
// preserves the total.
std::vector<RowDemand::Need> SampleNeeds(std::span<const RowDemand::Need> needs, double count) {
  std::vector<RowDemand::Need> sample;
  const auto min_weight = static_cast<float>(SumWeights(needs) / count);
  float skipped_weight = min_weight / 2;
  for (const RowDemand::Need& need : needs) {
    skipped_weight += std::min(need.weight, min_weight);
    if (skipped_weight <= min_weight) continue;
    skipped_weight -= min_weight;
    sample.push_back({need.query, std::max(need.weight, min_weight), need.depth});
  }
  return sample;
}

float GetWeightUnit(const Row& row) {
  return std::ranges::max(row.needs, {}, &RowDemand::Need::weight).weight / kMaxWeight;
}

// Means over the queries of a partition, weighted by their results there.
struct QueryStatistics {
  double difficulty = 1;
  double ramp_width = 0;
};

QueryStatistics ComputeQueryStatistics(const ReceivedQueries& received) {
  double total_weight = 0;
  double difficulty_sum = 0;
  double width_sum = 0;
  for (const auto& [owner, subset] : received.subsets()) {
    const pb::TrainingQueries& queries = subset.queries();
    const double weight = static_cast<double>(subset.result_count()) / queries.weights_size();
    for (int i = 0; i < queries.weights_size(); ++i) {
      total_weight += weight;
      difficulty_sum += weight * queries.difficulties(i);
      width_sum += weight * (queries.read_ramps().ends(i) - queries.read_ramps().starts(i));
    }
  }
  if (total_weight == 0) return {};
  return {difficulty_sum / total_weight, width_sum / total_weight};
}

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
      : metric_(metric),
        inputs_(inputs),
        proposals_(proposals),
        space_(metric, inputs.model.center()),
        demand_(space_, inputs.queries),
        lists_(space_, ListPartitions(inputs.neighbors), inputs.states),
        statistics_(ComputeQueryStatistics(inputs.queries)),
        prices_(ListPrices(inputs, statistics_.difficulty)),
        candidate_finder_(lists_.vectors, prices_, statistics_.ramp_width) {
    for (const RowDemand::Query& query : demand_.queries()) {
      const pb::ScoreRamps& ramps = query.source->read_ramps();
      demand_.ScaleWeight(read_ramps_.size(), query.source->difficulties(query.index));
      read_ramps_.push_back({ramps.ends(query.index) - query.result_end,
                             GetRampSlope(ramps, query.index),
                             inputs.queries.stride() * query.source->weights(query.index)});
    }
  }

  // `vectors` are those of `rows`. `gainers`, if not null, gets the queries that gain from each
  // entry, by ListId::Pack.
  void ProposeCopies(std::span<const uint32_t> rows, MatrixView vectors,
                     QueryMeanBuilder* gainers) {
    const double high_demand = kHighDemand * inputs_.model.mean_demand() * statistics_.difficulty;
    std::vector<Row> batch;
    demand_.ForEachRow(vectors, [&](size_t i, std::span<const RowDemand::Need> needs) {
      const double effort =
          std::min(kMaxEffort, std::max(1.0, std::sqrt(SumWeights(needs) / high_demand)));
      const float ramp_shrinkage =
          kShrinkagePerDepth * needs.size() / (needs.size() + kHalfShrinkageNeedCount);
      Row row{rows[i], vectors.row(i), effort, ramp_shrinkage,
              SampleNeeds(needs, kQueryCount * effort)};
      if (!row.needs.empty()) batch.push_back(std::move(row));
      if (batch.size() == kBatchSize) ProposeBatch(std::exchange(batch, {}), gainers);
    });
    if (!batch.empty()) ProposeBatch(batch, gainers);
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
        const ReadRamp& ramp = read_ramps_[matches[i].index];
        const float probability = std::min(1.0F, matches[i].score * ramp.slope);
        indices.push_back(matches[i].index);
        width_sum -= 1 / ramp.slope;
        weights.push_back(stride * ramp.query_weight * probability * (1 - probability));
      }
      readers.AddQueries(list, indices, weights);
      widths.push_back(width_sum / (indices.size() + kPriorReaderCount));
      variances.push_back(space_.EstimateQueryVariance(demand_.vectors(), indices));
    };
    const std::vector<uint32_t> lists = MakeIndexRange(inputs_.model.hot_list_count());
    ByteScanner(MakeReaderVectors()).FindNegative(lists_.vectors, lists, add_readers);
    *own_demand.mutable_readers() =
        readers.GetMeans(std::vector<uint64_t>(lists.begin(), lists.end()));
    for (const uint32_t list : own_demand.readers().lists()) {
      own_demand.add_ramp_widths(widths[list]);
      own_demand.add_reader_variances(variances[list]);
    }
    own_demand.set_gain_per_read(GetGainPerRead(inputs_.neighbors, inputs_.states));
  }

  pb::ParentFits FitParentCells() const {
    std::vector<float> weights(demand_.queries().size());
    std::ranges::transform(demand_.queries(), weights.begin(), &RowDemand::Query::weight);
    return FitParents(inputs_.model, lists_.vectors, MakeReaderVectors(), weights);
  }

  QueryMeanBuilder MakeMeanBuilder() const { return {space_, demand_.vectors()}; }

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
  struct ReadRamp {
    float end;
    float slope;
    float query_weight;
  };

  // Returns the queries with scores that are relative to the ends of their read ramps.
  ByteVectors MakeReaderVectors() const {
    ByteVectors queries = demand_.vectors();
    for (size_t i = 0; i < queries.size(); ++i) queries.constants[i] -= read_ramps_[i].end;
    return queries;
  }

  ByteVectors MakeProbes(std::span<const Row> rows) const {
    Matrix points(rows.size(), inputs_.model.center_size());
    std::vector<uint32_t> queries;
    std::vector<float> buffer;
    for (size_t index = 0; const Row& row : rows) {
      queries.clear();
      for (const RowDemand::Need& need : SampleNeeds(row.needs, kProbeQueryCount)) {
        queries.push_back(need.query);
      }
      const std::span<float> point = points.row(index++);
      AddResiduals(demand_.vectors(), queries, std::vector<float>(queries.size(), 1), point);
      space_.ConvertToMeanQuery(queries.size(), point);
      const std::span<const float> own = PrepareRoutingQuery(metric_, row.vector, buffer);
      for (size_t i = 0; i < own.size(); ++i) point[i] += kProbeRowShare * (own[i] - point[i]);
    }
    ByteVectors probes;
    space_.AppendQueries(MakeRoutingQueries(metric_, points), probes);
    return probes;
  }

  void ProposeBatch(std::span<const Row> rows, QueryMeanBuilder* gainers) {
    std::vector<size_t> counts;
    for (const Row& row : rows) counts.push_back(kCandidateCount * row.effort);
    const auto propose_row = [&](size_t index, std::span<const Match> lists) {
      const Row& row = rows[index];
      candidates_.assign(1, inputs_.model.primary_lists(row.index));
      for (const Match& list : lists) {
        if (list.index != candidates_[0]) candidates_.push_back(list.index);
      }
      ComputeReadProbabilities(row);
      ChooseCandidates(row);
      if (gainers != nullptr) AddGainers(row, *gainers);
    };
    candidate_finder_.FindCandidates(MakeProbes(rows), counts, propose_row);
  }

  void ComputeReadProbabilities(const Row& row) {
    const std::span<const RowDemand::Need> needs = row.needs;
    const size_t stride = hwy::RoundUpTo(needs.size(), BytePanels::kPanelWidth);
    queries_.resize(needs.size());
    read_ends_.assign(stride, 0);
    read_slopes_.assign(stride, 0);
    for (size_t i = 0; i < needs.size(); ++i) {
      queries_[i] = needs[i].query;
      const ReadRamp& ramp = read_ramps_[needs[i].query];
      const float shrinkage = row.ramp_shrinkage * std::min(needs[i].depth, kMaxShrinkageDepth);
      read_ends_[i] = ramp.end + shrinkage / ramp.slope;
      read_slopes_[i] = ramp.slope / (1 - shrinkage);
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
    const float weight_unit = GetWeightUnit(row);
    weights_.assign(stride, 0);
    for (size_t i = 0; i < row.needs.size(); ++i) {
      weights_[i] = static_cast<int16_t>(row.needs[i].weight / weight_unit);
    }
    const float price_slope = (kLastPriceFactor - kFirstPriceFactor) / candidates_.size();
    const auto compute_surplus = [&](uint32_t candidate) {
      return ComputeDotProduct(weights_, &probabilities_[candidate * stride]) *
                 (weight_unit / kFullProbability) -
             prices_[candidates_[candidate]] * (kFirstPriceFactor + price_slope * candidate);
    };
    const auto cover_queries = [&](uint32_t candidate) {
      const int16_t* probabilities = &probabilities_[candidate * stride];
      chosen_.push_back(candidate);
      // weight * probability / 128, as the high half of a 16-bit product.
      for (int16_t& weight : weights_) {
        weight -=
            static_cast<int16_t>(4 * weight) * static_cast<int16_t>(128 * *probabilities++) >> 16;
      }
    };

    chosen_.clear();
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

  // The remaining weight of a query includes the factor 1 - p of FindReaders.
  void AddGainers(const Row& row, QueryMeanBuilder& gainers) const {
    const float unit = GetWeightUnit(row) / kFullProbability;
    std::vector<float> gains(queries_.size());
    std::vector<uint32_t> indices(queries_.size());
    for (const uint32_t candidate : chosen_) {
      const int16_t* probabilities = &probabilities_[candidate * query_panels_.stride()];
      // Samples as SampleNeeds does.
      const int min_gain = ComputeDotProduct(weights_, probabilities) / kGainerCount + 1;
      int skipped_gain = min_gain / 2;
      size_t count = 0;
      for (size_t i = 0; i < gains.size(); ++i) {
        const int gain = weights_[i] * probabilities[i];
        gains[count] = unit * std::max(gain, min_gain);
        indices[count] = queries_[i];
        skipped_gain += std::min(gain, min_gain);
        const int kept_count = skipped_gain >= min_gain ? 1 : 0;
        skipped_gain -= kept_count * min_gain;
        count += kept_count;
      }
      gainers.AddQueries(lists_.ids[candidates_[candidate]].Pack(), std::span(indices).first(count),
                         gains);
    }
  }

  const Metric metric_;
  const ChoiceInputs& inputs_;
  std::vector<EntryProposal>& proposals_;
  const ScoreSpace space_;
  RowDemand demand_;
  const NearbyLists lists_;
  const QueryStatistics statistics_;
  const std::vector<float> prices_;  // For each of `lists_`.
  CandidateFinder candidate_finder_;
  std::vector<ReadRamp> read_ramps_;  // For each query of `demand_`.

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
  std::vector<uint32_t> chosen_;  // Indices into `candidates_`.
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

  chooser.FindReaders(trial.demands[model.partition()]);
  for (auto& [owner, demand] : trial.demands) {
    std::vector<uint64_t> lists;
    for (const uint32_t index : demand.lists()) lists.push_back(ListId{owner, index}.Pack());
    demand.set_source(inputs.model.partition());
    *demand.mutable_gainers() = gainers.GetMeans(lists);
    for (const uint32_t index : demand.gainers().lists()) {
      demand.add_measured_entry_counts(gainers.GetCallCount(ListId{owner, index}.Pack()));
    }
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

#include "index/clustering/copy_chooser.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <utility>

#include "index/clustering/list_prices.h"
#include "index/clustering/nearby_lists.h"
#include "index/clustering/partition_tree.h"
#include "index/clustering/query_routes.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/row_demand.h"
#include "index/kernels/selection.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// A trial uses one row in this many. The trials alternate between two such samples.
constexpr uint32_t kTrialStride = 4;
// Neighbors are dropped from the last while they have less than this share of the votes.
constexpr double kDroppedVoteShare = 0.002;
constexpr size_t kMaxNeighborCount = 512;
// The lists and the queries that a row of mean demand considers. Both grow with its effort, the
// square root of its relative demand.
constexpr double kCandidateCount = 64;
constexpr double kQueryCount = 256;
constexpr double kMaxEffort = 8;
// Candidates come from this many times as many lists, those that the row's queries read most.
constexpr size_t kVotedListsPerCandidate = 4;
// Votes are noisy, so a list's rank by distance from the row counts as much as a rank by votes that
// is this many times better.
constexpr float kVoteRankFactor = 4;
// For the same reason, the price rises between these factors from the first candidate to the last.
constexpr float kFirstPriceFactor = 0.8F;
constexpr float kLastPriceFactor = 1.5F;
// The fixed-point value of the largest weight. No gain overflows.
constexpr float kMaxWeight = 4095;
// Tiles of scores fit in the L2 cache.
constexpr size_t kTileSize = 16;

// A row that chooses lists.
struct Row {
  uint32_t index;
  MatrixView vector;
  double effort;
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
    sample.push_back({need.query, std::max(need.weight, min_weight)});
  }
  return sample;
}

float GetWeightUnit(const Row& row) {
  return std::ranges::max(row.needs, {}, &RowDemand::Need::weight).weight / kMaxWeight;
}

Matrix DecodeQueries(const ReceivedQueries& received, size_t dimension) {
  Matrix queries(0, dimension);
  for (const auto& [owner, subset] : received.subsets()) {
    queries.AppendRows(DecodeRows(subset.queries().vectors()));
  }
  return queries;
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
        lists_(space_, ListPartitions(inputs.neighbors), inputs.states) {
    const float factor = GetPriceFactor(inputs.neighbors, inputs.states);
    for (const pb::PartitionEdge& edge : inputs.neighbors) {
      for (const float price : inputs.states.at(edge.partition()).prices()) {
        prices_.push_back(factor * price);
      }
    }
    for (const RowDemand::Query& query : demand_.queries()) {
      const pb::ScoreRamps& ramps = query.source->read_ramps();
      demand_.ScaleWeight(read_ramps_.size(), query.source->difficulties(query.index));
      read_ramps_.push_back(
          {ramps.ends(query.index) - query.result_end, GetRampSlope(ramps, query.index)});
    }
    IndexRoutes();
  }

  // `vectors` are those of `rows`. `gainers`, if not null, gets the queries that gain from each
  // entry, by ListId::Pack.
  void ProposeCopies(std::span<const uint32_t> rows, MatrixView vectors,
                     QueryMeanBuilder* gainers) {
    if (gainers != nullptr) decoded_queries_ = DecodeQueries(inputs_.queries, vectors.dimension());
    demand_.ForEachRow(vectors, [&](size_t i, std::span<const RowDemand::Need> needs) {
      const double effort =
          std::clamp(std::sqrt(SumWeights(needs) / inputs_.model.mean_demand()), 1.0, kMaxEffort);
      const Row row{rows[i], vectors.SliceRows(i, 1), effort,
                    SampleNeeds(needs, kQueryCount * effort)};
      if (row.needs.empty()) return;
      FindCandidates(row);
      ComputeReadProbabilities(row.needs);
      ChooseCandidates(row);
      if (gainers != nullptr) AddGainers(row, *gainers);
    });
  }

  // Only queries that may or may not read a list respond to a change of its score, so one that
  // reads it with the probability p counts p (1 - p) times. Follows a ProposeCopies with gainers.
  pb::QueryMeans FindReaders() const {
    ByteVectors queries = demand_.vectors();
    for (size_t i = 0; i < queries.size(); ++i) queries.constants[i] -= read_ramps_[i].end;
    QueryMeanBuilder readers(inputs_.model.center_size());
    const auto add_readers = [&](size_t list, std::span<const Match> matches) {
      std::vector<uint32_t> indices;
      std::vector<float> weights;
      for (const auto& [score, index] : matches) {
        const float probability = std::min(1.0F, score * read_ramps_[index].slope);
        const RowDemand::Query& query = demand_.queries()[index];
        indices.push_back(index);
        weights.push_back(query.source->weights(query.index) * probability * (1 - probability));
      }
      readers.AddQueries(list, decoded_queries_, indices, weights);
    };
    const std::vector<uint32_t> lists = MakeIndexRange(inputs_.model.hot_list_count());
    ByteScanner(queries).FindNegative(lists_.vectors, lists, add_readers);
    return readers.GetMeans(std::vector<uint64_t>(lists.begin(), lists.end()));
  }

 private:
  struct ReadRamp {
    float end;
    float slope;
  };

  void IndexRoutes() {
    for (const auto& [owner, subset] : inputs_.queries.subsets()) {
      const pb::TrainingQueries& queries = subset.queries();
      std::vector<uint32_t> first_indices;
      for (const uint32_t partition : queries.route_partitions()) {
        first_indices.push_back(lists_.FindIndex({partition, 0}));
      }
      route_length_ = queries.route_lists_size() / queries.weights_size();
      for (const uint32_t list : queries.route_lists()) {
        const uint32_t count = first_indices.size();
        routes_.push_back(
            std::min<uint32_t>(first_indices[list % count] + list / count, lists_.ids.size()));
      }
    }
    votes_.resize(lists_.ids.size() + 1);
  }

  // Finds the `limit` lists, other than the primary one, that the routes of the row's queries
  // contain most often for their price.
  void FindFrequentLists(const Row& row, size_t limit) {
    voted_lists_.resize(row.needs.size() * route_length_ + 1);
    size_t count = 0;
    const uint32_t primary = inputs_.model.primary_lists(row.index);
    votes_.back() = votes_[primary] = 1;
    for (const RowDemand::Need& need : row.needs) {
      for (const uint32_t list : std::span(&routes_[need.query * route_length_], route_length_)) {
        voted_lists_[count] = list;
        count += votes_[list] == 0 ? 1 : 0;
        votes_[list] += need.weight;
      }
    }
    votes_.back() = votes_[primary] = 0;
    negated_votes_.resize(count);
    for (size_t i = 0; i < count; ++i) {
      negated_votes_[i] = -std::exchange(votes_[voted_lists_[i]], 0) / prices_[voted_lists_[i]];
    }
    frequent_lists_.clear();
    for (const uint32_t i : selector_.SelectSmallest(negated_votes_, limit)) {
      frequent_lists_.push_back(voted_lists_[i]);
    }
  }

  // Orders the frequent lists by the better of their ranks by votes and by distance from the row.
  void FindCandidates(const Row& row) {
    const auto limit = static_cast<size_t>(kCandidateCount * row.effort * std::sqrt(row.effort));
    FindFrequentLists(row, kVotedListsPerCandidate * limit);
    ByteVectors probe;
    space_.AppendQueries(MakeRoutingQueries(metric_, row.vector), probe);
    query_panels_.Assign(probe, MakeIndexRange(1));
    ComputeByteScores(lists_.vectors, frequent_lists_, query_panels_, scores_);
    std::vector<float> keys(frequent_lists_.size());
    for (size_t i = 0; i < keys.size(); ++i) keys[i] = scores_[i * query_panels_.stride()];
    for (size_t rank = 0; const uint32_t i : selector_.SelectSmallest(keys, keys.size())) {
      keys[i] = std::min<float>(rank++, kVoteRankFactor * i);
    }
    candidates_.assign(1, inputs_.model.primary_lists(row.index));
    for (const uint32_t i : selector_.SelectSmallest(keys, limit)) {
      candidates_.push_back(frequent_lists_[i]);
    }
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
      size_t count = 0;
      for (size_t i = 0; i < gains.size(); ++i) {
        const int gain = weights_[i] * probabilities[i];
        gains[count] = unit * gain;
        indices[count] = queries_[i];
        count += gain > 0 ? 1 : 0;
      }
      gainers.AddQueries(lists_.ids[candidates_[candidate]].Pack(), decoded_queries_,
                         std::span(indices).first(count), gains);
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
  Matrix decoded_queries_;            // Likewise, if the routing is trained.

  // [query, route_length_]: indices into `lists_`, or its size for a list of another partition.
  std::vector<uint32_t> routes_;
  size_t route_length_ = 0;

  // The state of one row.
  std::vector<float> votes_;  // For each value of `routes_`.
  std::vector<uint32_t> voted_lists_;
  std::vector<float> negated_votes_;
  std::vector<uint32_t> frequent_lists_;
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
  Selector selector_;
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
    const auto& lists = subset.queries().route_lists();
    std::vector<uint64_t> counts(partitions.size());
    for (const uint32_t list : lists) ++counts[list % counts.size()];
    for (int i = 0; i < partitions.size(); ++i) {
      if (counts[i] > 0) {
        votes[partitions[i]] += counts[i] * subset.result_count() / lists.size() + 1;
      }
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
  for (const uint32_t row : model.needed_rows()) {
    if (row % (kTrialStride / 2) == 0) subset.add_rows(row);
  }
  *subset.mutable_vectors() = QuantizeRows(GatherRows(vectors, subset.rows()));
  return subset;
}

Trial RunTrial(const ClusteringOptions& options, const ChoiceInputs& inputs,
               const pb::RowSubset& rows, uint32_t trial_index, uint32_t trial_count) {
  const pb::ListModel& model = inputs.model;
  const auto is_counted = [&](uint32_t row) {
    return row % kTrialStride == trial_index % 2 * (kTrialStride / 2);
  };
  const auto is_sampled = [&](uint32_t row) {
    return RoutesQueries(trial_index + 1) && row % options.sample_stride == 0;
  };
  std::vector<uint32_t> positions;
  std::vector<uint32_t> chosen_rows;
  for (int i = 0; i < rows.rows_size(); ++i) {
    if (!is_counted(rows.rows(i)) && !is_sampled(rows.rows(i))) continue;
    positions.push_back(i);
    chosen_rows.push_back(rows.rows(i));
  }
  const bool trains_routing = trial_index >= 1 && trial_index + 1 < trial_count;
  QueryMeanBuilder gainers(model.center_size());
  std::vector<EntryProposal> proposals = ProposePrimaries(model);
  CopyChooser chooser(options.metric, inputs, proposals);
  chooser.ProposeCopies(chosen_rows, DecodeRows(rows.vectors(), positions),
                        trains_routing ? &gainers : nullptr);
  std::ranges::stable_sort(proposals, {}, &EntryProposal::row);

  Trial trial;
  trial.choices.mutable_list_counts()->Resize(
      hwy::DivCeil(model.primary_lists_size(), options.sample_stride), 0);
  std::map<ListId, uint32_t> entry_counts;
  for (const EntryProposal& proposal : proposals) {
    if (proposal.is_primary || is_counted(proposal.row)) {
      entry_counts[proposal.list] += proposal.is_primary ? 1 : kTrialStride;
    }
    if (!is_sampled(proposal.row)) continue;
    ++(*trial.choices.mutable_list_counts())[proposal.row / options.sample_stride];
    trial.choices.add_lists(proposal.list.Pack());
  }
  for (const auto& [list, entry_count] : entry_counts) {
    trial.demands[list.partition].add_lists(list.index);
    trial.demands[list.partition].add_entry_counts(entry_count);
  }
  if (!trains_routing) return trial;

  *trial.demands[model.partition()].mutable_readers() = chooser.FindReaders();
  for (auto& [owner, demand] : trial.demands) {
    std::vector<uint64_t> lists;
    for (const uint32_t index : demand.lists()) lists.push_back(ListId{owner, index}.Pack());
    demand.set_source(inputs.model.partition());
    *demand.mutable_gainers() = gainers.GetMeans(lists);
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

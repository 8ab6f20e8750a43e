// Steps 2 and 3 of list_clustering.h. Round 0 measures how far each training query reaches. Then
// demand rounds, which choose lists for a part of the vectors, alternate with price rounds.
//
// Exponents are multiples of 1/8, since std::sqrt is exact on every CPU model and std::pow is not.
#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "index/clustering/copy_chooser.h"
#include "index/clustering/list_clustering.h"
#include "index/clustering/spill_batch.h"
#include "index/clustering/spill_inputs.h"
#include "index/kernels/dense_kernels.h"
#include "index/kernels/selection.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

constexpr uint32_t kPriceUpdateCount = 3;
// A demand round uses one vector in this many.
constexpr uint32_t kDemandStride = 4;
// The demand, relative to capacity, at which nearly all lists fill despite sampling noise.
constexpr double kTargetDemand = 1.1;
// A query whose neighbors' primary lists rank 100th reads about this many lists.
constexpr double kTypicalReadCount = 65;
// The ends of the ramps, as shares of a query's neighbor count and of its read count. Wide ramps
// regularize: narrow ones overfit the sample and cost 5% more reads.
constexpr double kResultRampStart = 0.025;
constexpr double kReadRampStart = 0.1;
constexpr double kReadRampEnd = 3;

struct PricePolicy {
  float initial_price;  // Divided by the square of the mean number of copies.
  // A lower total demand, relative to its target, lowers prices no further.
  double min_total_ratio;
  int list_exponent_eighths;
};

// Under inner product no query needs the short vectors, so their lists stay below capacity at any
// price, while the demand for lists of long vectors falls only slowly with the price.
PricePolicy GetPricePolicy(Metric metric) {
  return metric == kInnerProduct ? PricePolicy{32, 1, 5} : PricePolicy{64, 0.25, 3};
}

double RaiseToEighths(double base, int eighths) {
  const double root = std::sqrt(std::sqrt(std::sqrt(base)));
  double result = 1;
  for (int i = 0; i < eighths; ++i) result *= root;
  return result;
}

// Returns the ramp from the score at `start_rank` to the one at `end_rank` of `sorted`, which
// indexes `scores`.
Ramp MakeRamp(std::span<const float> scores, std::span<const uint32_t> sorted, double start_rank,
              double end_rank) {
  const double shrinkage = std::min(1.0, (sorted.size() - 1) / end_rank);
  return {scores[sorted[start_rank * shrinkage]], scores[sorted[end_rank * shrinkage]]};
}

// Estimates how many lists a query reads from the rank of the primary lists of its `neighbors`.
double EstimateReadCount(const SpillInputs& inputs, const SpillBatch& batch,
                         std::span<const uint32_t> neighbors, std::span<const float> list_scores) {
  const std::vector<uint32_t>& lists = batch.lists.indices;
  std::vector<float> scores;
  for (const uint32_t neighbor : neighbors) {
    const uint32_t list = inputs.query_lists[batch.queries.indices[neighbor]];
    const size_t position = std::ranges::lower_bound(lists, list) - lists.begin();
    const bool is_candidate = position < lists.size() && lists[position] == list;
    scores.push_back(is_candidate ? list_scores[position] : HUGE_VALF);
  }
  const auto quantile = scores.begin() + scores.size() * 3 / 5;
  std::ranges::nth_element(scores, quantile);
  const double rank =
      std::ranges::count_if(list_scores, [&](float score) { return score < *quantile; });
  return kTypicalReadCount * RaiseToEighths((rank + 5) / 100, 6);
}

// Sets the ramps of the rows of `batch`, which are training queries.
void FitRamps(const SpillInputs& inputs, const SpillBatch& batch, size_t query_stride,
              pb::SpillState& state) {
  Selector selector;
  hwy::AlignedVector<float> query_scores;
  hwy::AlignedVector<float> list_scores;
  std::vector<uint32_t> tile;
  for (uint32_t i = 0; i < batch.rows.size(); ++i) {
    const size_t tile_row = i % kScoreTileSize;
    if (tile_row == 0) {
      tile.resize(std::min(kScoreTileSize, batch.rows.size() - i));
      std::iota(tile.begin(), tile.end(), i);
      ComputeByteScores(batch.rows_as_queries, tile, batch.queries.panels, query_scores);
      ComputeByteScores(batch.rows_as_queries, tile, batch.lists.panels, list_scores);
    }
    const std::span distances(&query_scores[tile_row * batch.queries.panels.stride()],
                              batch.queries.indices.size());
    const std::span scores(&list_scores[tile_row * batch.lists.panels.stride()],
                           batch.lists.indices.size());

    // In a small index, a query that needed everything would not tell the lists apart.
    const size_t neighbor_count = std::min(kTrainingNeighborCount, distances.size() / 8 + 1);
    const auto nearest = selector.SelectSmallest(distances, neighbor_count + 1);
    const Ramp result_ramp =
        MakeRamp(distances, nearest, neighbor_count * kResultRampStart, neighbor_count);
    const double read_count =
        EstimateReadCount(inputs, batch, nearest.first(neighbor_count * 3 / 8 + 1), scores);
    const Ramp read_ramp =
        MakeRamp(scores, selector.SelectSmallest(scores, kReadRampEnd * read_count + 1),
                 kReadRampStart * read_count, kReadRampEnd * read_count);
    const int query = batch.rows[i] / query_stride;
    state.mutable_result_ramps()->set_starts(query, result_ramp.start);
    state.mutable_result_ramps()->set_ends(query, result_ramp.end);
    state.mutable_read_ramps()->set_starts(query, read_ramp.start);
    state.mutable_read_ramps()->set_ends(query, read_ramp.end);
  }
}

pb::SpillState InitializeState(const ClusteringOptions& options,
                               const PartitionNeighborhood& neighborhood, MatrixView vectors) {
  const pb::PartitionModel& model = *neighborhood.models[0];
  pb::SpillState state;
  state.set_partition(model.partition());
  *state.mutable_neighbors() = model.neighbors();
  if (vectors.row_count() == 0) return state;
  state.mutable_list_prices()->Resize(
      CountLists(model),
      GetPricePolicy(options.metric).initial_price / (options.copies * options.copies));
  for (pb::Ramps* ramps : {state.mutable_result_ramps(), state.mutable_read_ramps()}) {
    ramps->mutable_starts()->Resize(model.training_queries().scales_size(), 0);
    ramps->mutable_ends()->Resize(model.training_queries().scales_size(), 0);
  }
  const SpillInputs inputs(neighborhood, vectors.dimension());
  const size_t stride = GetTrainingQueryStride(options);
  ForEachSpillBatch({.metric = options.metric, .stride = stride, .queries_are_targets = true},
                    model, inputs, vectors,
                    [&](const SpillBatch& batch) { FitRamps(inputs, batch, stride, state); });
  return state;
}

// Returns the proposals of the rows that equal `phase` modulo `stride`.
std::vector<EntryProposal> ChooseLists(const ClusteringOptions& options,
                                       const PartitionNeighborhood& neighborhood,
                                       MatrixView vectors, uint32_t stride, uint32_t phase) {
  if (vectors.row_count() == 0) return {};
  const pb::PartitionModel& model = *neighborhood.models[0];
  const SpillInputs inputs(neighborhood, vectors.dimension());
  CopyChooser chooser(options, model, inputs);
  std::vector<EntryProposal> proposals;
  ForEachSpillBatch({.metric = options.metric, .stride = stride, .phase = phase}, model, inputs,
                    vectors,
                    [&](const SpillBatch& batch) { chooser.ProposeBatch(batch, proposals); });
  return proposals;
}

pb::SpillState EstimateDemand(const ClusteringOptions& options, uint32_t round,
                              const PartitionNeighborhood& neighborhood, MatrixView vectors) {
  std::map<ListId, uint32_t> entry_counts;
  for (const EntryProposal& proposal :
       ChooseLists(options, neighborhood, vectors, kDemandStride, round / 2 % kDemandStride)) {
    entry_counts[proposal.list] += kDemandStride;
  }
  pb::SpillState state = *neighborhood.states[0];
  pb::ListDemand* demand = nullptr;
  for (const auto& [list, entry_count] : entry_counts) {
    if (demand == nullptr || demand->partition() != list.partition) {
      demand = state.add_demands();
      demand->set_partition(list.partition);
    }
    demand->add_lists(list.index);
    demand->add_entry_counts(entry_count);
  }
  return state;
}

// Vectors switch readily between similar lists but hardly change their number of copies, so a
// list's own excess demand moves its price less than that of the whole neighborhood does.
pb::SpillState UpdatePrices(const ClusteringOptions& options,
                            std::span<const pb::SpillState* const> states) {
  pb::SpillState state = *states[0];
  state.clear_demands();
  std::vector<double> demands(state.list_prices_size());
  const double target = kTargetDemand * options.list_capacity;
  double total_demand = 1;
  double total_target = 1;
  for (const pb::SpillState* source : states) {
    total_target += target * source->list_prices_size();
    for (const pb::ListDemand& demand : source->demands()) {
      total_demand += std::reduce(demand.entry_counts().begin(), demand.entry_counts().end(), 0U);
      if (demand.partition() != state.partition()) continue;
      for (int i = 0; i < demand.lists_size(); ++i) {
        demands.at(demand.lists(i)) += demand.entry_counts(i);
      }
    }
  }
  const PricePolicy policy = GetPricePolicy(options.metric);
  const double total_ratio = std::clamp(total_demand / total_target, policy.min_total_ratio, 4.0);
  const double partition_ratio = (std::accumulate(demands.begin(), demands.end(), 0.0) + 1) /
                                 (target * demands.size() + 1) / total_ratio;
  const double factor = RaiseToEighths(total_ratio, 11) * RaiseToEighths(partition_ratio, 2);
  for (size_t list = 0; list < demands.size(); ++list) {
    // The added constant damps the noise of small counts.
    const double list_ratio = (demands[list] / total_ratio / target + 0.1) / 1.1;
    (*state.mutable_list_prices())[list] *=
        factor * RaiseToEighths(list_ratio, policy.list_exponent_eighths);
  }
  return state;
}

}  // namespace

uint32_t GetRefinementRoundCount(const ClusteringOptions& options) {
  return options.copies == 1 ? 0 : 1 + 2 * kPriceUpdateCount;
}

bool IsPriceRound(uint32_t round) { return round > 0 && round % 2 == 0; }

pb::SpillState RefineSpillState(const ClusteringOptions& options, uint32_t round,
                                const PartitionNeighborhood& neighborhood, MatrixView vectors) {
  if (round == 0) return InitializeState(options, neighborhood, vectors);
  if (IsPriceRound(round)) return UpdatePrices(options, neighborhood.states);
  return EstimateDemand(options, round, neighborhood, vectors);
}

std::vector<EntryProposal> ProposeListEntries(const ClusteringOptions& options,
                                              const PartitionNeighborhood& neighborhood,
                                              MatrixView vectors) {
  std::vector<EntryProposal> proposals;
  if (neighborhood.states.empty()) {
    const pb::PartitionModel& model = *neighborhood.models[0];
    for (uint32_t row = 0; const uint32_t list : model.primary_lists()) {
      proposals.push_back({row++, {model.partition(), list}, 0, /*is_primary=*/true});
    }
    return proposals;
  }
  proposals = ChooseLists(options, neighborhood, vectors, /*stride=*/1, /*phase=*/0);
  std::ranges::stable_sort(proposals, {}, &EntryProposal::row);
  return proposals;
}

}  // namespace flashvec

#include "index/clustering/row_cover.h"

#include <algorithm>
#include <cmath>

#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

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
// The queries that stand for all that gain from one entry.
constexpr int kGainerCount = 24;
// Gains are noisy, so the price rises between these factors from the first candidate to the last.
constexpr float kFirstPriceFactor = 0.8F;
constexpr float kLastPriceFactor = 1.5F;
// The fixed-point value of the largest weight. No gain overflows.
constexpr float kMaxWeight = 4095;
// Tiles of scores fit in the L2 cache.
constexpr size_t kTileSize = 16;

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

float GetWeightUnit(const NeededRow& row) {
  return std::ranges::max(row.needs, {}, &RowDemand::Need::weight).weight / kMaxWeight;
}

}  // namespace

RowCover::QueryStatistics RowCover::ComputeQueryStatistics(const ReceivedQueries& received) {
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

RowCover::RowCover(Metric metric, const ScoreSpace& space, const ReceivedQueries& queries,
                   const ByteVectors& lists, double mean_demand)
    : metric_(metric),
      space_(space),
      lists_(lists),
      mean_demand_(mean_demand),
      demand_(space, queries),
      statistics_(ComputeQueryStatistics(queries)),
      candidate_finder_(lists, statistics_.ramp_width) {
  for (const RowDemand::Query& query : demand_.queries()) {
    const pb::ScoreRamps& ramps = query.source->read_ramps();
    demand_.ScaleWeight(read_ramps_.size(), query.source->difficulties(query.index));
    read_ramps_.push_back({ramps.ends(query.index) - query.result_end,
                           GetRampSlope(ramps, query.index),
                           queries.stride() * query.source->weights(query.index)});
  }
}

void RowCover::SetPrices(std::vector<float> prices) {
  prices_ = std::move(prices);
  candidate_finder_.SetPrices(prices_);
}

void RowCover::ForEachNeededRow(MatrixView vectors,
                                absl::FunctionRef<void(NeededRow)> visit) const {
  const double high_demand = kHighDemand * mean_demand_ * statistics_.difficulty;
  demand_.ForEachRow(vectors, [&](size_t index, std::span<const RowDemand::Need> needs) {
    const double effort =
        std::min(kMaxEffort, std::max(1.0, std::sqrt(SumWeights(needs) / high_demand)));
    const float ramp_shrinkage =
        kShrinkagePerDepth * needs.size() / (needs.size() + kHalfShrinkageNeedCount);
    NeededRow row{.index = static_cast<uint32_t>(index),
                  .vector = vectors.row(index),
                  .effort = effort,
                  .ramp_shrinkage = ramp_shrinkage,
                  .needs = SampleNeeds(needs, kQueryCount * effort)};
    if (!row.needs.empty()) visit(std::move(row));
  });
}

ByteVectors RowCover::MakeProbes(std::span<const NeededRow> rows) const {
  Matrix points(rows.size(), space_.dimension());
  std::vector<uint32_t> queries;
  std::vector<float> buffer;
  for (size_t index = 0; const NeededRow& row : rows) {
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

void RowCover::ChooseCopies(std::span<const NeededRow> rows, Visitor visit) {
  while (!rows.empty()) {
    const std::span<const NeededRow> batch = rows.first(std::min(rows.size(), kBatchSize));
    rows = rows.subspan(batch.size());
    std::vector<size_t> counts;
    for (const NeededRow& row : batch) counts.push_back(kCandidateCount * row.effort);
    const auto choose_row = [&](size_t index, std::span<const Match> lists) {
      const NeededRow& row = batch[index];
      candidates_.assign(1, row.primary_list);
      for (const Match& list : lists) {
        if (list.index != candidates_[0]) candidates_.push_back(list.index);
      }
      ComputeReadProbabilities(row);
      ChooseCandidates(row);
      visit(row, copies_);
    };
    candidate_finder_.FindCandidates(MakeProbes(batch), counts, choose_row);
  }
}

void RowCover::ComputeReadProbabilities(const NeededRow& row) {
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
    ComputeByteScores(lists_, std::span(candidates_).subspan(first, count), query_panels_, scores_);
    ApplyRamps(scores_.data(), read_ends_, read_slopes_,
               {&probabilities_[first * stride], count * stride});
  }
}

// A lazy greedy choice: gains only fall, so only the best candidate's needs to be current.
void RowCover::ChooseCandidates(const NeededRow& row) {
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
  copies_.clear();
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
    copies_.push_back({list, surplus + prices_[list]});
    cover_queries(candidate);
  }
}

// The remaining weight of a query includes the factor 1 - p of the readers in copy_chooser.cc.
void RowCover::AddGainers(const NeededRow& row, size_t list_count,
                          QueryMeanBuilder& gainers) const {
  const float unit = GetWeightUnit(row) / kFullProbability;
  std::vector<float> gains(queries_.size());
  std::vector<uint32_t> indices(queries_.size());
  for (const uint32_t candidate : chosen_) {
    if (candidates_[candidate] >= list_count) continue;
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
    gainers.AddQueries(candidates_[candidate], std::span(indices).first(count), gains);
  }
}

}  // namespace flashvec

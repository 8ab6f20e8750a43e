#include "index/clustering/copy_chooser.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace flashvec {
namespace {

constexpr size_t kMinCandidateCount = 64;
// Beyond this many, a vector's queries are subsampled.
constexpr size_t kMaxQueryCount = 256;
// A query that reads one copy keeps the rest of its weight. That limits overfitting, and a second
// copy improves the distance estimate.
constexpr float kCoverage = 0.9F;

}  // namespace

CopyChooser::CopyChooser(const ClusteringOptions& options, const pb::PartitionModel& model,
                         const SpillInputs& inputs)
    : model_(model),
      inputs_(inputs),
      max_copies_(options.copies * 5 / 2),
      candidate_count_(std::max(kMinCandidateCount, size_t{8} * options.copies)) {}

void CopyChooser::ProposeBatch(const SpillBatch& batch, std::vector<EntryProposal>& proposals) {
  batch_ramps_.clear();
  for (const uint32_t query : batch.queries.indices) {
    const Ramp& read_ramp = inputs_.read_ramps[query];
    batch_ramps_.push_back(
        {inputs_.result_ramps[query].GetSlope(), read_ramp.end, read_ramp.GetSlope()});
  }

  const size_t query_stride = batch.queries.panels.stride();
  const size_t list_stride = batch.lists.panels.stride();
  std::vector<uint32_t> tile;
  hwy::AlignedVector<float> query_scores;
  hwy::AlignedVector<float> list_scores;
  for (size_t first = 0; first < batch.rows.size(); first += kScoreTileSize) {
    tile.resize(std::min(kScoreTileSize, batch.rows.size() - first));
    std::iota(tile.begin(), tile.end(), first);
    ComputeByteScores(batch.rows_as_targets, tile, batch.queries.panels, query_scores);
    ComputeByteScores(batch.rows_as_queries, tile, batch.lists.panels, list_scores);
    for (size_t i = 0; i < tile.size(); ++i) {
      const uint32_t row = batch.rows[first + i];
      FindMatchingQueries({&query_scores[i * query_stride], batch.queries.indices.size()});
      FindCandidateLists(batch, row, {&list_scores[i * list_stride], batch.lists.indices.size()});
      ChooseLists(batch, row, proposals);
    }
  }
}

void CopyChooser::FindMatchingQueries(std::span<const float> query_scores) {
  const std::span<const uint32_t> matching_queries = selector_.SelectAtMost(query_scores, 0);
  const size_t count = std::min(matching_queries.size(), kMaxQueryCount);
  const float step = static_cast<float>(matching_queries.size()) / std::max<size_t>(count, 1);
  queries_.resize(count);
  weights_.resize(count);
  read_ends_.resize(count);
  read_slopes_.resize(count);
  for (uint32_t i = 0; i < count; ++i) {
    const uint32_t query = matching_queries[static_cast<uint32_t>(i * step)];
    const QueryRamps& ramps = batch_ramps_[query];
    queries_[i] = query;
    weights_[i] = step * std::min(1.0F, query_scores[query] * ramps.result_slope);
    read_ends_[i] = ramps.read_end;
    read_slopes_[i] = ramps.read_slope;
  }
}

void CopyChooser::FindCandidateLists(const SpillBatch& batch, uint32_t row,
                                     std::span<float> list_scores) {
  const auto primary = std::ranges::lower_bound(batch.lists.indices, model_.primary_lists(row));
  list_scores[primary - batch.lists.indices.begin()] = -HUGE_VALF;
  const std::span<const uint32_t> nearest = selector_.SelectSmallest(list_scores, candidate_count_);
  lists_.assign(nearest.begin(), nearest.end());
  prices_.clear();
  for (const uint32_t list : lists_) {
    prices_.push_back(inputs_.list_prices[batch.lists.indices[list]]);
  }
  list_panels_.Assign(batch.lists.vectors, lists_, batch.lists.biases);
  ComputeByteScores(batch.queries.vectors, queries_, list_panels_, read_probabilities_);
  ApplyRamps(read_ends_, read_slopes_, list_panels_.stride(), read_probabilities_.data());
}

void CopyChooser::ChooseLists(const SpillBatch& batch, uint32_t row,
                              std::vector<EntryProposal>& proposals) {
  const size_t stride = list_panels_.stride();
  gains_.assign(stride, 0);
  net_costs_.resize(lists_.size());
  size_t chosen = 0;
  for (size_t copy = 1;; ++copy) {
    const ListId list = inputs_.list_ids[batch.lists.indices[lists_[chosen]]];
    proposals.push_back({row, list, gains_[chosen], /*is_primary=*/copy == 1});
    if (copy == max_copies_) return;
    prices_[chosen] = HUGE_VALF;
    for (size_t i = 0; i < weights_.size(); ++i) {
      weights_[i] *= 1 - kCoverage * read_probabilities_[i * stride + chosen];
    }
    SumWeightedRows(read_probabilities_.data(), weights_, gains_);
    for (size_t i = 0; i < lists_.size(); ++i) net_costs_[i] = prices_[i] - gains_[i];
    chosen = FindMinimum(net_costs_);
    if (net_costs_[chosen] >= 0) return;
  }
}

}  // namespace flashvec

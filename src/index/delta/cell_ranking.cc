#include "index/delta/cell_ranking.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

#include "util/portable_math.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// Without a bound, cells are ordered under the inner product by the score of a row that is this
// many standard deviations better than the centroid.
constexpr float kOptimism = 3;

// The constants below are measured in journal/written-rows.md.

// Up to the second count, the sample has all cells, so none with a result remains.
constexpr size_t kSampledCellCount = 16;
constexpr size_t kMaxUnsampledCellCount = 64;

// The tail is fitted to the best cosines of this many cells, or of this multiple of the allowed
// misses.
constexpr size_t kMinTailSize = 16;
constexpr double kTailSizeRatio = 2;
// A cell with this many rows, none of which reaches half the cosine of the tail, is of another kind
// than the cells of the tail. It must not lower their frequency.
constexpr size_t kMinDenseRowCount = 16;
// The remaining cells count as at least this multiple of the ranked ones, all with the best
// remaining key. That covers the irrelevant cells which are less distinct.
constexpr double kMinRemainingRatio = 0.6;
// The share of the miss rate that the estimate may reach.
constexpr double kMissShare = 0.7;
// Allows for the error of a scale from few cosines.
constexpr float kScaleMargin = 1.1F;
// Results of one cell whose cosines differ by at most this share of the scale may be near
// duplicates, which are found and missed together.
constexpr float kMaxEqualGap = 0.25F;
constexpr float kMinTailScale = 1e-6F;
// The tail does not describe a result if it expects fewer scanned cells with such a cosine.
constexpr double kMinExpectedCellCount = 0.25;

}  // namespace

void CellRanking::Start(const CellPages& pages, PairFunction function, std::span<const float> query,
                        float query_norm, RoundedQuery& rounded) {
  function_ = function;
  query_norm_ = query_norm;
  bound_ = kInfinity;
  ranked_cells_.clear();
  ranked_indices_.clear();
  cell_pointers_.clear();
  cells_.Clear();
  std::array<float, CellPage::kCapacity + CentroidBlock::kScorePadding> scores;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (i + 6 < pages.size()) Prefetch(pages[i + 6].get(), sizeof(CellPage));
    const CellPage& page = *pages[i];
    page.centroids.Score(function, query, rounded, scores.data(),
                         i + 2 < pages.size() ? &pages[i + 2]->centroids : nullptr);
    for (const auto& cell : page.cells) cell_pointers_.push_back(&cell);
    const auto append_values = [&page](const auto& values, std::vector<float>& output) {
      output.insert(output.end(), values.begin(), values.begin() + page.cells.size());
    };
    append_values(scores, cells_.scores);
    append_values(page.inner_radii, cells_.inner_radii);
    append_values(page.outer_radii, cells_.outer_radii);
  }
  keys_ = cells_.scores;
  if (function == PairFunction::kSquaredDistance) return;
  const float weight = kOptimism * query_norm / std::sqrt(static_cast<float>(query.size()));
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i] -= weight * cells_.outer_radii[i];
}

void CellRanking::SetBound(float bound) {
  bound_ = bound;
  ComputeCellKeys(function_, query_norm_, cells_, {&bound, 1}, keys_);
  ranked_keys_.clear();
  for (const uint32_t index : ranked_indices_) {
    ranked_keys_.push_back(std::exchange(keys_[index], kInfinity));
  }
}

void CellRanking::RankCells(size_t count) {
  if (count == ranked_cells_.size()) return;
  for (const uint32_t index : selector_.SelectSmallest(keys_, count - ranked_cells_.size())) {
    AppendCell(index);
  }
}

void CellRanking::SampleCells(float bound) {
  if (bound != bound_) SetBound(bound);
  const std::span<const uint32_t> indices =
      selector_.SelectAtMost(keys_, CellPage::kMaxRadiusRatio);
  const size_t count =
      indices.size() <= kMaxUnsampledCellCount ? indices.size() : kSampledCellCount;
  for (size_t i = 0; i < count; ++i) {
    AppendCell(indices[(2 * i + 1) * indices.size() / (2 * count)]);
  }
}

void CellRanking::AppendCell(uint32_t index) {
  ranked_cells_.push_back(cell_pointers_[index]->get());
  ranked_indices_.push_back(index);
  keys_[index] = kInfinity;
}

void CellRanking::MeasureCosines(std::span<const ScannedCell> cells,
                                 std::span<const ScannedRow> results) {
  row_cells_.Clear();
  row_scores_.clear();
  const auto add_row = [this](size_t cell_rank, float score) {
    row_cells_.AppendCell(cells_, ranked_indices_[cell_rank]);
    row_scores_.push_back(score);
  };
  for (const ScannedRow& row : results) add_row(row.cell_rank, row.score);
  for (size_t rank = 0; rank < cells.size(); ++rank) {
    if (cells[rank].row_count > 0) add_row(rank, cells[rank].best_score);
  }
  ComputeCellKeys(function_, query_norm_, row_cells_, row_scores_, result_cosines_);
  negated_cosines_.clear();
  dense_cell_cosines_.clear();
  for (size_t i = results.size(); const ScannedCell& cell : cells) {
    if (cell.row_count == 0) continue;
    const float cosine = result_cosines_[i++];
    negated_cosines_.push_back(-cosine);
    if (cell.row_count >= kMinDenseRowCount) dense_cell_cosines_.push_back(cosine);
  }
  result_cosines_.resize(results.size());

  std::vector<float> best_cosines(cells.size(), -kInfinity);
  for (size_t i = 0; i < results.size(); ++i) {
    float& best_cosine = best_cosines[results[i].cell_rank];
    best_cosine = std::max(best_cosine, result_cosines_[i]);
  }
  result_cell_count_ = best_cosines.size() - std::ranges::count(best_cosines, -kInfinity);
  result_gaps_.clear();
  for (size_t i = 0; i < results.size(); ++i) {
    result_gaps_.push_back(best_cosines[results[i].cell_rank] - result_cosines_[i]);
  }
}

CellRanking::Tail CellRanking::FitTail(size_t cell_count) {
  selector_.SelectSmallest(negated_cosines_, cell_count + 1);
  const float origin = -selector_.smallest_scores().back();
  double excess = 0;
  for (const float value : selector_.smallest_scores()) excess += -value - origin;
  const auto scale = static_cast<float>(kScaleMargin * excess / static_cast<double>(cell_count));
  return {cell_count, origin, std::max(scale, kMinTailScale)};
}

double CellRanking::MeasureMultiplicity(const Tail& tail) const {
  const size_t count = std::ranges::count_if(
      result_gaps_, [&](float gap) { return gap <= kMaxEqualGap * tail.scale; });
  return count == 0 ? 1 : static_cast<double>(count) / static_cast<double>(result_cell_count_);
}

double CellRanking::EstimateMissRatio(size_t result_count, double miss_rate) {
  if (negated_cosines_.size() < 2 * kMinTailSize) return HUGE_VAL;
  const double allowed_rate = kMissShare * miss_rate;
  const double allowed_count = allowed_rate * static_cast<double>(result_count);
  const Tail tail = FitTail(std::clamp(static_cast<size_t>(kTailSizeRatio * allowed_count),
                                       kMinTailSize, negated_cosines_.size() / 2));
  const double multiplicity =
      std::min(MeasureMultiplicity(tail), std::max(static_cast<double>(result_count), 1.0));
  const float best_key = keys_[FindMinimum(keys_)];
  // This count assumes no distribution. A result beyond the tail may be of a rare kind that the
  // keys do not predict. The share of the ranked cells with a better key is then uniform, so it is
  // below the miss rate only with that probability.
  const double max_tail_cosine =
      tail.origin + tail.scale * std::numbers::ln2 *
                        PortableLog2(static_cast<double>(tail.cell_count) / kMinExpectedCellCount);
  double found_count = 0;
  for (const float cosine : result_cosines_) {
    if (cosine > best_key) {
      ++found_count;
    } else if (cosine > max_tail_cosine) {
      const double better_count =
          std::ranges::count_if(ranked_keys_, [cosine](float key) { return key < cosine; });
      found_count += better_count / static_cast<double>(ranked_keys_.size());
    }
  }
  const size_t irrelevant_count = std::ranges::count_if(dense_cell_cosines_, [&](float cosine) {
    return cosine < tail.origin - std::abs(tail.origin) / 2;
  });
  const auto ranked_count = static_cast<double>(ranked_cells_.size() - irrelevant_count);
  const double miss_count =
      std::max({multiplicity * tail.CountCells(keys_) / ranked_count,
                multiplicity * kMinRemainingRatio * tail.CountCells({&best_key, 1}),
                kMinRemainingRatio * found_count});
  if (miss_count == 0) return 0;
  // Queries that expect less than one result must together reach the target too. So one without
  // results gets an allowance, of which the sum is at most what the others give up.
  const double credited_count =
      result_count > 0 ? static_cast<double>(result_count) - 0.5
                       : 0.5 * std::min(tail.CountCells(ranked_keys_) / ranked_count, 1.0);
  return miss_count / (allowed_rate * credited_count);
}

}  // namespace flashvec

#include "index/delta/row_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "util/prefetch.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The constants are measured in journal/written-rows.md.

// The convergence test has so many results that the target allows this many misses among them.
constexpr double kSampleMissCount = 4;
// The share of the results that the later half of the cells may have, relative to the allowed
// misses.
constexpr double kMaxLateMissRatio = 0.9;
// These cells yield the bound by which the others are ranked. Under the inner product, they are
// chosen by the score of a row that is this many standard deviations better than the centroid.
constexpr size_t kFirstCellCount = 12;
constexpr float kOptimism = 3;
// Fewer cells often pass the convergence test by chance. These limits are for a miss rate of 0.1,
// and are inversely proportional to a lower one.
constexpr double kReferenceMissRate = 0.1;
constexpr double kMinCellCount = 64;
constexpr double kMinCellsPerResult = 0.15;
constexpr double kCellCountGrowth = 1.2;
// Ranking reads all centroids, so it provides for several rounds.
constexpr size_t kRankedCellRatio = 6;

constexpr size_t kMaxCellsPerCall = 64;
constexpr size_t kCellsPerCandidateBatch = 32;
constexpr size_t kCodePrefetchDistance = 2;
constexpr size_t kTagPrefetchDistance = 6;
constexpr size_t kRowPrefetchDistance = 8;
constexpr size_t kMaxPrefetchedRowBytes = 8 * kCacheLineBytes;

// `compute_key` takes the score, the radius and the outer radius of a cell.
void ComputeCellKeys(const CellPages& pages, const float* __restrict scores, float* __restrict keys,
                     auto compute_key) {
  for (const auto& page : pages) {
    for (size_t i = 0; i < CellPage::kCapacity; ++i) {
      *keys++ = compute_key(*scores++, page->radii[i], page->outer_radii[i]);
    }
  }
}

}  // namespace

void RowSearch::Start(const RowSnapshot& snapshot, RowQuery query) {
  snapshot_ = &snapshot;
  query_ = std::move(query);
  function_ = GetPairFunction(query_.metric);
  query_norm_ = std::sqrt(ComputeSquaredNorm(query_.vector));
  distance_scale_ = query_.metric == kCosine ? 0.5F : 1;
  sample_size_ = static_cast<size_t>(std::ceil(kSampleMissCount / (1 - query_.recall_target)));
  bound_ = kInfinity;
  rounded_.step = 0;
  results_.clear();
  trim_size_ = sample_size_;
  candidates_.clear();
  candidate_bounds_.clear();
  if (snapshot.outliers != nullptr) {
    for (const RecordHandle& row : snapshot.outliers->GetRows()) {
      if (row <= snapshot.last_row) candidates_.push_back({.row = &row});
    }
    candidate_bounds_.resize(candidates_.size(), std::numeric_limits<float>::lowest());
    ScoreCandidates();
  }
  ScoreCentroids();
  ranked_cells_.clear();
  scanned_cell_count_ = 0;
  planned_cell_count_ = std::min(cell_count_, kFirstCellCount);
}

void RowSearch::ScoreCentroids() {
  const CellPages& pages = *snapshot_->pages;
  centroid_scores_.resize(pages.size() * CellPage::kCapacity + CentroidBlock::kScorePadding);
  cell_count_ = 0;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (i + 6 < pages.size()) Prefetch(pages[i + 6].get(), sizeof(CellPage));
    float* scores = &centroid_scores_[i * CellPage::kCapacity];
    pages[i]->centroids.Score(function_, query_.vector, rounded_, scores,
                              i + 2 < pages.size() ? &pages[i + 2]->centroids : nullptr);
    std::fill(scores + pages[i]->cells.size(), scores + CellPage::kCapacity, kInfinity);
    cell_count_ += pages[i]->cells.size();
  }
}

// With a bound, a cell's key is proportional to the cosine between a row's residual and the
// direction to the query that the row needs to reach the bound. That compares cells of any radii.
void RowSearch::RankCells(size_t count) {
  const CellPages& pages = *snapshot_->pages;
  cell_keys_.resize(pages.size() * CellPage::kCapacity);
  const auto compute_keys = [&](auto compute_key) {
    ComputeCellKeys(pages, centroid_scores_.data(), cell_keys_.data(), compute_key);
  };
  // Only an infinite numerator gives an infinite result.
  const auto divide = [](float numerator, float denominator) {
    const float magnitude = std::min(std::abs(numerator), std::numeric_limits<float>::max());
    return numerator / (denominator + 1e-30F * magnitude + std::numeric_limits<float>::min());
  };
  const bool is_distance = function_ == PairFunction::kSquaredDistance;
  const float bound = bound_ / distance_scale_;
  if (scanned_cell_count_ == 0 || bound == kInfinity) {
    const auto dimension = static_cast<float>(query_.vector.size());
    const float weight = is_distance ? 0 : kOptimism * query_norm_ / std::sqrt(dimension);
    compute_keys(
        [=](float score, float, float outer_radius) { return score - weight * outer_radius; });
  } else if (is_distance) {
    compute_keys([=](float score, float inner_radius, float outer_radius) {
      const float best_radius = std::sqrt(std::max(score - bound, 0.0F));
      const float radius = std::max(inner_radius, std::min(best_radius, outer_radius));
      const float distance =
          std::sqrt(std::min(std::abs(score), std::numeric_limits<float>::max()));
      return divide(score + radius * radius - bound, radius * distance);
    });
  } else {
    compute_keys([=](float score, float, float outer_radius) {
      return divide(score - bound, outer_radius);
    });
  }
  count = std::min(count, cell_count_ - ranked_cells_.size());
  for (const uint32_t index : selector_.SelectSmallest(cell_keys_, count)) {
    const CellPage& page = *pages[index / CellPage::kCapacity];
    ranked_cells_.push_back(page.cells[index % CellPage::kCapacity].get());
    centroid_scores_[index] = kInfinity;
  }
}

void RowSearch::ScanNextCells() {
  if (ranked_cells_.size() < planned_cell_count_) {
    const bool has_bound = scanned_cell_count_ > 0 && bound_ < kInfinity;
    RankCells((has_bound ? kRankedCellRatio : 1) * planned_cell_count_);
  }
  const size_t end = std::min(planned_cell_count_, scanned_cell_count_ + kMaxCellsPerCall);
  for (size_t& rank = scanned_cell_count_; rank < end; ++rank) {
    ScanCell(rank);
    // Not by the number of candidates, since tags may reflect later revisions.
    if (rank < 2 || rank % kCellsPerCandidateBatch == 0) ScoreCandidates();
  }
  if (end < planned_cell_count_) return;
  ScoreCandidates();
  TrimResults();
  if (end >= GetMinCellCount() && HasConverged()) return;
  const auto grown_count = static_cast<size_t>(kCellCountGrowth * static_cast<double>(end));
  planned_cell_count_ = std::min(cell_count_, std::max(grown_count, GetMinCellCount()));
}

size_t RowSearch::ApplyTagConditions(const RowCell& cell, std::span<uint32_t> positions) const {
  for (const TagCondition& condition : query_.tag_conditions) {
    const auto* tags = cell.GetTags(query_.vector.size(), condition.column_index);
    size_t count = 0;
    for (const uint32_t position : positions) {
      positions[count] = position;
      count += condition.may_match[tags[position].load(std::memory_order_relaxed)];
    }
    positions = positions.first(count);
  }
  return positions.size();
}

void RowSearch::ScanCell(uint32_t rank) {
  const auto find_later_cell = [&](size_t distance) {
    return rank + distance < ranked_cells_.size() ? ranked_cells_[rank + distance] : nullptr;
  };
  if (const RowCell* later_cell = find_later_cell(kTagPrefetchDistance)) {
    Prefetch(later_cell, kCacheLineBytes);
    for (const TagCondition& condition : query_.tag_conditions) {
      Prefetch(later_cell->GetTags(query_.vector.size(), condition.column_index),
               RowCell::kCapacity);
    }
  }
  const RowCell& cell = *ranked_cells_[rank];
  std::array<uint32_t, RowCell::kCapacity> indices;
  if (!query_.tag_conditions.empty()) {
    std::iota(indices.begin(), indices.end(), 0);
    if (ApplyTagConditions(cell, std::span(indices).first(cell.GetRows().size())) == 0) return;
  }
  std::array<float, RowCell::kCapacity> scores;
  size_t count =
      cell.ComputeLowerBounds(function_, query_.vector, query_norm_, rounded_, snapshot_->last_row,
                              find_later_cell(kCodePrefetchDistance), scores);
  count = SelectInRange({scores.data(), count}, -kInfinity, bound_ / distance_scale_,
                        /*first_index=*/0, indices.data());
  count = ApplyTagConditions(cell, std::span(indices).first(count));
  const RecordHandle* rows = cell.GetRows().data();
  for (const uint32_t index : std::span(indices).first(count)) {
    Prefetch(&rows[index], sizeof(RecordHandle));
    candidates_.push_back({rank, &rows[index]});
    candidate_bounds_.push_back(scores[index] * distance_scale_);
  }
}

bool RowSearch::IsEligible(const WrittenRow& row) const {
  return row.end_revision.load(std::memory_order_relaxed) > query_.revision &&
         (!query_.is_eligible || query_.is_eligible(row));
}

void RowSearch::ScoreCandidates() {
  if (candidates_.empty()) return;
  const size_t prefetched_bytes = std::min(
      sizeof(WrittenRow) + query_.vector.size_bytes() + kCacheLineBytes, kMaxPrefetchedRowBytes);
  const std::span<const uint32_t> order =
      selector_.SelectSmallest(candidate_bounds_, candidates_.size());
  const auto get_row = [&](size_t i) { return &snapshot_->GetRow(*candidates_[order[i]].row); };
  size_t prefetched_count = 0;
  for (size_t i = 0; i < order.size() && candidate_bounds_[order[i]] <= bound_; ++i) {
    while (prefetched_count < std::min(order.size(), i + kRowPrefetchDistance)) {
      Prefetch(get_row(prefetched_count++), prefetched_bytes);
    }
    const WrittenRow& row = *get_row(i);
    if (!IsEligible(row)) continue;
    const float distance = distance_scale_ * ScorePair(function_, query_.vector, row.GetVector());
    if (distance > bound_) continue;
    results_.push_back({{distance, row.id}, candidates_[order[i]].cell_rank, &row});
    if (results_.size() >= trim_size_) TrimResults();
  }
  candidates_.clear();
  candidate_bounds_.clear();
}

void RowSearch::TrimResults() {
  const size_t near_count = std::ranges::count_if(results_, [this](const Result& result) {
    return result.neighbor.distance <= query_.max_distance;
  });
  const size_t count = std::max(sample_size_, std::min(near_count, query_.k));
  if (results_.size() < count) return;
  trim_size_ = count + count / 4 + 1;
  if (count == near_count && count < query_.k) {
    bound_ = query_.max_distance;
    std::erase_if(results_,
                  [this](const Result& result) { return result.neighbor.distance > bound_; });
    return;
  }
  std::ranges::nth_element(results_, results_.begin() + count - 1, {}, &Result::neighbor);
  results_.resize(count);
  bound_ = results_.back().neighbor.distance;
}

size_t RowSearch::GetMinCellCount() const {
  const double count = std::max({kMinCellCount, std::sqrt(static_cast<double>(cell_count_)),
                                 kMinCellsPerResult * static_cast<double>(results_.size())});
  return static_cast<size_t>(count *
                             std::max(1.0, kReferenceMissRate / (1 - query_.recall_target)));
}

// The count is estimated from every `stride`-th row, so the test reads about `sample_size_` rows.
bool RowSearch::HasEnoughLateEligibleRows() const {
  const size_t stride = results_.size() / sample_size_;
  size_t eligible_count = 0;
  size_t position = 0;
  std::array<uint32_t, RowCell::kCapacity> positions;
  for (size_t rank = scanned_cell_count_ / 2; rank < scanned_cell_count_; ++rank) {
    const RowCell& cell = *ranked_cells_[rank];
    const std::span<const RecordHandle> rows = cell.GetRows();
    const size_t row_count = std::ranges::upper_bound(rows, snapshot_->last_row) - rows.begin();
    size_t count = 0;
    for (; position < row_count; position += stride) positions[count++] = position;
    position -= row_count;
    count = ApplyTagConditions(cell, std::span(positions).first(count));
    for (const uint32_t index : std::span(positions).first(count)) {
      eligible_count += IsEligible(snapshot_->GetRow(rows[index]));
      if (eligible_count == sample_size_) return true;
    }
  }
  return false;
}

// Few late results show that farther cells have few only if the late cells have eligible rows.
// Otherwise the search may be between two regions that match a filter.
bool RowSearch::HasConverged() const {
  // A tie at the bound is no better than the result that it replaced.
  const auto late_count = std::ranges::count_if(results_, [this](const Result& result) {
    return 2 * result.cell_rank >= scanned_cell_count_ && result.neighbor.distance < bound_;
  });
  return results_.size() >= sample_size_ &&
         static_cast<double>(late_count + 1) <= kMaxLateMissRatio * (1 - query_.recall_target) *
                                                    static_cast<double>(results_.size()) &&
         HasEnoughLateEligibleRows();
}

void RowSearch::AppendResults(std::vector<Neighbor>& neighbors) const {
  VisitResults(
      [&](float distance, const WrittenRow& row) { neighbors.push_back({distance, row.id}); });
}

void RowSearch::VisitResults(absl::FunctionRef<void(float, const WrittenRow&)> visit) const {
  for (const Result& result : results_) {
    if (result.neighbor.distance <= query_.max_distance) {
      visit(result.neighbor.distance, *result.row);
    }
  }
}

}  // namespace flashvec

#include "index/delta/row_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

#include "index/attributes/code_filter.h"
#include "util/portable_math.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The constants are measured in journal/written-rows.md.

// These cells yield the bound by which the others are ranked.
constexpr size_t kFirstCellCount = 12;
// The estimate needs this many cells, and this many eligible rows for each result.
constexpr size_t kMinCellCount = 64;
constexpr double kMinRowsPerResult = 10;
// A further round scans this multiple of the predicted cells, up to the second multiple of those so
// far.
constexpr double kCellCountMargin = 1.15;
constexpr double kMaxCellGrowth = 3;
// The answer may have only the first results, so those up to this fraction reach the target too.
constexpr size_t kPrefixDivisor = 16;
// A search with fewer results than that divisor, in which one missed row can take all allowed
// misses, is instead estimated for a wider bound: the score of this rank among the best rows of the
// cells. The allowed misses are then those of the last count of results.
constexpr size_t kWideBoundRank = 16;
constexpr size_t kWideBoundResultCount = 5;
// Similar queries have the same error for a row that they all need, so with that few results, the
// margin of a code also has this multiple of its usual standard errors.
constexpr float kWideMarginFactor = 1.6F;

// The times to score a centroid, to read a record and to scan a cell.
constexpr size_t kPostingsPerCentroid = 4;
constexpr size_t kPostingsPerRecord = 128;
constexpr size_t kRecordsPerCell = 4;

constexpr size_t kCellsPerCall = 32;
constexpr size_t kCodePrefetchDistance = 2;
constexpr size_t kHandlePrefetchDistance = 6;
constexpr size_t kRowPrefetchDistance = 8;
constexpr size_t kMaxPrefetchedRowBytes = 8 * kCacheLineBytes;

}  // namespace

double RowSearch::EligibilitySample::EstimateEligibleCount() const {
  return static_cast<double>(scanned_count * (eligible_count + 1)) /
         static_cast<double>(read_count + 1);
}

void RowSearch::Start(const RowSnapshot& snapshot, RowQuery query) {
  snapshot_ = &snapshot;
  query_ = std::move(query);
  function_ = GetPairFunction(query_.metric);
  query_norm_ = std::sqrt(ComputeSquaredNorm(query_.vector));
  distance_scale_ = query_.metric == kCosine ? 0.5F : 1;
  // A normal error exceeds this with a probability below a tenth of the miss rate.
  error_count_ = static_cast<float>(
      std::sqrt(2 * std::numbers::ln2 * PortableLog2(2 / (1 - query_.recall_target))));
  rounded_.step = 0;
  is_done_ = has_sampled_cells_ = false;
  read_row_count_ = ineligible_row_count_ = 0;
  sample_ = {};
  earlier_eligible_count_ = 0;
  scanned_cells_.clear();
  matching_rows_.clear();
  ClearResults();
  bitmap_.Reset(snapshot, query_.filter);
  if (RefineBitmap()) return;
  if (snapshot.outliers != nullptr) ScoreRows(snapshot.outliers->GetRows());
  ranking_.Start(*snapshot.pages, function_, query_.vector, query_norm_, rounded_);
  ranking_.RankCells(std::min(snapshot.cell_count, kFirstCellCount));
}

void RowSearch::ClearResults() {
  bound_ = std::min(kInfinity, query_.max_distance);
  results_.clear();
}

bool RowSearch::RefineBitmap() {
  const size_t cell_count = snapshot_->cell_count;
  // Even an unfiltered search scores all centroids, and scans a minimum of cells.
  if (bitmap_.ApplyConditions(kPostingsPerCentroid * cell_count +
                              kPostingsPerRecord * (kMinCellCount + ineligible_row_count_))) {
    earlier_eligible_count_ += std::exchange(sample_, {}).EstimateEligibleCount();
  }
  const size_t max_row_count =
      std::max(cell_count, kRecordsPerCell * std::max(scanned_cells_.size(), kMinCellCount));
  if (!bitmap_.is_restricted() || bitmap_.row_count() > max_row_count) return false;
  ClearResults();
  matching_rows_ = bitmap_.ListRows();
  is_done_ = matching_rows_.empty();
  return true;
}

void RowSearch::ScanNextCells() {
  if (!matching_rows_.empty()) {
    const size_t count = std::min(matching_rows_.size(), kCellsPerCall * kRecordsPerCell);
    ScoreRows(std::span(matching_rows_).last(count));
    matching_rows_.resize(matching_rows_.size() - count);
    is_done_ = matching_rows_.empty();
    if (is_done_) TrimResults();
    return;
  }
  const size_t planned_count = ranking_.ranked_cells().size();
  // The first cells lower the bound most.
  const size_t end =
      std::min(planned_count,
               scanned_cells_.size() + std::clamp<size_t>(scanned_cells_.size(), 1, kCellsPerCall));
  while (scanned_cells_.size() < end) ScanNextCell();
  ScoreCandidates();
  if (!RefineBitmap() && end == planned_count) PlanNextCells();
}

void RowSearch::PlanNextCells() {
  TrimResults();
  const size_t count = scanned_cells_.size();
  is_done_ = count == ranking_.cell_count();
  if (is_done_) return;
  if (bound_ < kInfinity) ranking_.SetBound(bound_ / distance_scale_);
  if (count < kMinCellCount) {
    return ranking_.RankCells(std::min(ranking_.cell_count(), kMinCellCount));
  }
  if (const double growth = EstimateCellGrowth(); growth > 1) {
    const double factor = std::min(kCellCountMargin * growth, kMaxCellGrowth);
    return ranking_.RankCells(
        std::min(ranking_.cell_count(), static_cast<size_t>(factor * static_cast<double>(count))));
  }
  // The best cells may all be of a kind whose rows hardly vary in the query's direction.
  if (!std::exchange(has_sampled_cells_, true)) ranking_.SampleCells(bound_ / distance_scale_);
  is_done_ = ranking_.ranked_cells().size() == count;
}

double RowSearch::EstimateCellGrowth() {
  const double eligible_count = earlier_eligible_count_ + sample_.EstimateEligibleCount();
  const double growth =
      kMinRowsPerResult * static_cast<double>(results_.size()) / (eligible_count + 1);
  if (bound_ == kInfinity || growth >= kMaxCellGrowth) return kMaxCellGrowth;
  // The misses fall about as the square of the cell count.
  return std::max(growth, std::sqrt(EstimateMissRatio()));
}

double RowSearch::EstimateMissRatio() {
  scanned_rows_.clear();
  for (const Result& result : results_) {
    if (result.cell_rank == kNoCell) continue;
    scanned_rows_.push_back({result.cell_rank, result.neighbor.distance / distance_scale_});
  }
  ranking_.MeasureCosines(scanned_cells_, scanned_rows_);

  const auto estimate_ratio = [this](float bound) {
    // Rows at the bound are interchangeable, so they count as one.
    size_t count = 0;
    bool has_tie = false;
    for (const Result& result : results_) {
      count += result.neighbor.distance < bound;
      has_tie |= result.neighbor.distance == bound;
    }
    return ranking_.EstimateMissRatio(count + has_tie, 1 - query_.recall_target);
  };
  const double ratio = estimate_ratio(bound_);
  if (ratio > 1) return ratio;
  if (results_.size() < kPrefixDivisor) {
    // One extreme row would otherwise end the search before it has seen a rare kind of row.
    std::vector<float> scores;
    for (const ScannedCell& cell : scanned_cells_) {
      if (cell.row_count > 0) scores.push_back(cell.best_score);
    }
    const float score = scores[selector_.SelectSmallest(scores, kWideBoundRank).back()];
    ranking_.SetBound(std::max(score, bound_ / distance_scale_));
    ranking_.MeasureCosines(scanned_cells_, /*results=*/{});
    return ranking_.EstimateMissRatio(kWideBoundResultCount, 1 - query_.recall_target);
  }
  const auto last = results_.begin() + (results_.size() / kPrefixDivisor - 1);
  std::ranges::nth_element(results_, last, {}, &Result::neighbor);
  ranking_.SetBound(last->neighbor.distance / distance_scale_);
  return estimate_ratio(last->neighbor.distance);
}

void RowSearch::ScanNextCell() {
  const uint32_t rank = scanned_cells_.size();
  const std::span<const RowCell* const> cells = ranking_.ranked_cells().subspan(rank);
  if (cells.size() > kHandlePrefetchDistance) {
    Prefetch(cells[kHandlePrefetchDistance],
             bitmap_.is_restricted() ? sizeof(RowCell) : kCacheLineBytes);
  }
  const RowCell& cell = *cells[0];
  const std::span<const RecordHandle> rows = cell.GetRows(snapshot_->last_row);
  std::array<uint32_t, RowCell::kCapacity> indices;
  size_t count = rows.size();
  if (bitmap_.is_restricted()) {
    count = 0;
    for (uint32_t i = 0; i < rows.size(); ++i) {
      indices[count] = i;
      count += bitmap_.ContainsRow(rows[i]);
    }
  }
  scanned_cells_.push_back({static_cast<uint32_t>(count)});
  sample_.scanned_count += count;
  if (count == 0) return;

  RowCell::Scores estimates = {};
  cell.EstimateScores(function_, query_.vector, rounded_, rows.size(),
                      cells.size() > kCodePrefetchDistance ? cells[kCodePrefetchDistance] : nullptr,
                      estimates);
  const float error_count =
      (results_.size() < kPrefixDivisor ? kWideMarginFactor : 1) * error_count_;
  RowCell::Scores bounds =
      cell.ComputeLowerBounds(function_, query_.vector, query_norm_, error_count, estimates);
  const auto get_position = [&, is_gathered = bitmap_.is_restricted()](uint32_t index) {
    return is_gathered ? indices[index] : index;
  };
  for (size_t i = 0; bitmap_.is_restricted() && i < count; ++i) bounds[i] = bounds[indices[i]];
  const std::span<const float> scores(bounds.data(), count);
  const uint32_t best = FindMinimum(scores);
  scanned_cells_.back().best_score = estimates[get_position(best)];
  const float max_score = bound_ / distance_scale_;
  if (bounds[best] > max_score) return;
  // Duplicates can fill any number of cells. The first one shows whether they only tie.
  if (count > 1 && bounds[0] == bounds[count - 1] && results_.size() >= query_.k &&
      std::ranges::count(scores, bounds[0]) == std::ssize(scores) &&
      ComputeDistance(snapshot_->GetRow(rows[get_position(0)])) >= bound_) {
    return;
  }
  std::array<uint32_t, RowCell::kCapacity> selected;
  count = SelectInRange(scores, -kInfinity, max_score, /*first_index=*/0, selected.data());
  for (const uint32_t index : std::span(selected).first(count)) {
    const RecordHandle* row = &rows[get_position(index)];
    Prefetch(row, sizeof(RecordHandle));
    candidates_.push_back({rank, row});
    candidate_bounds_.push_back(bounds[index] * distance_scale_);
  }
}

void RowSearch::ScoreRows(std::span<const RecordHandle> rows) {
  for (const RecordHandle& row : rows) {
    if (row > snapshot_->last_row) break;
    if (bitmap_.is_restricted() && !bitmap_.ContainsRow(row)) continue;
    candidates_.push_back({.row = &row});
  }
  candidate_bounds_.resize(candidates_.size(), std::numeric_limits<float>::lowest());
  ScoreCandidates();
}

bool RowSearch::IsEligible(const WrittenRow& row) const {
  return row.end_revision.load(std::memory_order_relaxed) > query_.revision &&
         (query_.filter == nullptr ||
          query_.filter->MatchesWrittenRow(row.id, row.GetTuple(), row.revision)) &&
         (!query_.is_eligible || query_.is_eligible(row));
}

float RowSearch::ComputeDistance(const WrittenRow& row) const {
  return distance_scale_ * ScorePair(function_, query_.vector, row.GetVector());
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
    ++read_row_count_;
    ++sample_.read_count;
    if (!IsEligible(row)) {
      ++ineligible_row_count_;
      continue;
    }
    ++sample_.eligible_count;
    const float distance = ComputeDistance(row);
    if (distance > bound_) continue;
    results_.push_back({{distance, row.id}, candidates_[order[i]].cell_rank, &row});
    if (results_.size() > query_.k + query_.k / 4) TrimResults();
  }
  candidates_.clear();
  candidate_bounds_.clear();
}

void RowSearch::TrimResults() {
  if (results_.size() < query_.k) return;
  std::ranges::nth_element(results_, results_.begin() + query_.k - 1, {}, &Result::neighbor);
  results_.resize(query_.k);
  bound_ = results_.back().neighbor.distance;
}

void RowSearch::AppendResults(std::vector<Neighbor>& neighbors) const {
  VisitResults(
      [&](float distance, const WrittenRow& row) { neighbors.push_back({distance, row.id}); });
}

void RowSearch::VisitResults(absl::FunctionRef<void(float, const WrittenRow&)> visit) const {
  for (const Result& result : results_) visit(result.neighbor.distance, *result.row);
}

}  // namespace flashvec

// Finds the nearest rows of a RowSnapshot. No calibration has seen those rows, so each search
// checks itself: it scans cells, best first, until the rows that it has seen predict few results in
// the others; see CellRanking. If a filter matches few rows, it scores all of those instead.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/delta/cell_ranking.h"
#include "index/delta/row_bitmap.h"
#include "index/delta/row_index.h"
#include "index/routing/centroid_kernels.h"
#include "index/types.h"

namespace flashvec {

struct RowQuery {
  // Its PairFunction is that of the index.
  Metric metric = kL2;
  std::span<const float> vector;
  // Not before that of the snapshot's last change, and before that of the next.
  uint64_t revision = 0;
  // The results are the nearest `k` >= 1 rows up to `max_distance`.
  size_t k = 0;
  float max_distance = 0;
  double recall_target = 0;
  // Both are optional, and a result meets both. The filter sees the updates up to `revision`.
  std::function<bool(const WrittenRow&)> is_eligible;
  const CodeFilter* filter = nullptr;
};

// Usage: Start, ScanNextCells until IsDone, AppendResults. The results depend
// only on the arguments of Start. Not thread-safe. It keeps its buffers between searches.
class RowSearch {
 public:
  // `snapshot` and what `query` points to must stay alive until the last call.
  void Start(const RowSnapshot& snapshot, RowQuery query);

  bool IsDone() const { return is_done_; }
  // Scans a bounded number of cells or matching rows.
  void ScanNextCells();

  // Appends the results, with exact distances and in no particular order.
  void AppendResults(std::vector<Neighbor>& neighbors) const;
  // Passes the same results with their rows.
  void VisitResults(absl::FunctionRef<void(float distance, const WrittenRow&)> visit) const;

  size_t scanned_cell_count() const { return scanned_cells_.size(); }
  // The rows whose records the search has read.
  size_t read_row_count() const { return read_row_count_; }

 private:
  static constexpr uint32_t kNoCell = UINT32_MAX;

  struct Result {
    Neighbor neighbor;
    uint32_t cell_rank = kNoCell;
    const WrittenRow* row = nullptr;
  };
  struct Candidate {
    uint32_t cell_rank = kNoCell;
    const RecordHandle* row = nullptr;
  };
  // Rows of the scanned cells, all of which the bitmap had.
  struct EligibilitySample {
    double EstimateEligibleCount() const;

    size_t scanned_count = 0;
    size_t read_count = 0;
    size_t eligible_count = 0;
  };

  void ClearResults();
  // Applies the conditions that have become cheaper than the ineligible rows so far. Returns true
  // and fills `matching_rows_` if scoring those is cheaper than scanning cells.
  bool RefineBitmap();
  void ScanNextCell();
  // Scores those that the snapshot and the bitmap have.
  void ScoreRows(std::span<const RecordHandle> rows);
  bool IsEligible(const WrittenRow& row) const;
  float ComputeDistance(const WrittenRow& row) const;
  void ScoreCandidates();
  // Lowers `bound_` as far as the results allow, and drops those beyond it.
  void TrimResults();
  // Ranks the cells to scan next, or ends the search.
  void PlanNextCells();
  // The scanned cells that the target needs, as a multiple of those so far.
  double EstimateCellGrowth();
  // The largest result of CellRanking::EstimateMissRatio for the results and for their first ones.
  double EstimateMissRatio();

  const RowSnapshot* snapshot_ = nullptr;
  RowQuery query_;
  PairFunction function_ = PairFunction::kSquaredDistance;
  float query_norm_ = 0;
  // A distance is this multiple of a value of `function_`.
  float distance_scale_ = 1;
  // A row is read unless its code puts it this many standard errors beyond the bound.
  float error_count_ = 0;
  // No row beyond it can be a result.
  float bound_ = 0;
  bool is_done_ = true;
  bool has_sampled_cells_ = false;

  CellRanking ranking_;
  // By rank. They omit the rows that the bitmap lacks.
  std::vector<ScannedCell> scanned_cells_;
  std::vector<ScannedRow> scanned_rows_;

  RowBitmap bitmap_;
  // Those that remain to be scored, if the search scans no cells.
  std::vector<RecordHandle> matching_rows_;
  size_t read_row_count_ = 0;
  size_t ineligible_row_count_ = 0;
  // Since the last change of the bitmap, and the estimate until then.
  EligibilitySample sample_;
  double earlier_eligible_count_ = 0;

  std::vector<Candidate> candidates_;
  std::vector<float> candidate_bounds_;
  std::vector<Result> results_;
  Selector selector_;
  RoundedQuery rounded_;
};

}  // namespace flashvec

// Finds the nearest rows of a RowSnapshot. No calibration has seen those rows, so each search
// checks itself: it scans cells, best first, until the later half has many eligible rows but few
// results.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/delta/row_index.h"
#include "index/routing/centroid_kernels.h"
#include "index/types.h"

namespace flashvec {

struct RowQuery {
  // Its PairFunction is that of the index.
  Metric metric = kL2;
  std::span<const float> vector;
  // Not before that of the snapshot's last insertion, and before that of the next.
  uint64_t revision = 0;
  // The results are the nearest `k` >= 1 rows up to `max_distance`.
  size_t k = 0;
  float max_distance = 0;
  double recall_target = 0;
  // Optional.
  std::function<bool(const WrittenRow&)> is_eligible;
  // They reject no eligible row, and do not change the results.
  std::vector<TagCondition> tag_conditions;
};

// Usage: Start, ScanNextCells until IsDone, AppendResults. The results depend
// only on the arguments of Start. Not thread-safe. It keeps its buffers between searches.
class RowSearch {
 public:
  // `snapshot` and what `query` points to must stay alive until the last call.
  void Start(const RowSnapshot& snapshot, RowQuery query);

  bool IsDone() const { return scanned_cell_count_ == planned_cell_count_; }
  // Scans a bounded number of cells.
  void ScanNextCells();

  // Appends the results, with exact distances and in no particular order.
  void AppendResults(std::vector<Neighbor>& neighbors) const;
  // Passes the same results with their rows.
  void VisitResults(absl::FunctionRef<void(float distance, const WrittenRow&)> visit) const;

  size_t scanned_cell_count() const { return scanned_cell_count_; }

 private:
  struct Result {
    Neighbor neighbor;
    uint32_t cell_rank = 0;
    const WrittenRow* row = nullptr;
  };
  struct Candidate {
    uint32_t cell_rank = 0;
    const RecordHandle* row = nullptr;
  };

  void ScoreCentroids();
  // Appends the best `count` of the remaining cells to `ranked_cells_`.
  void RankCells(size_t count);
  void ScanCell(uint32_t rank);
  // Returns the number of `positions` that remain.
  size_t ApplyTagConditions(const RowCell& cell, std::span<uint32_t> positions) const;
  bool IsEligible(const WrittenRow& row) const;
  void ScoreCandidates();
  // Lowers `bound_` as far as the results allow, and drops those beyond it.
  void TrimResults();
  size_t GetMinCellCount() const;
  // Whether the later half of the scanned cells has as many eligible rows as there are results.
  bool HasEnoughLateEligibleRows() const;
  bool HasConverged() const;

  const RowSnapshot* snapshot_ = nullptr;
  RowQuery query_;
  PairFunction function_ = PairFunction::kSquaredDistance;
  float query_norm_ = 0;
  // A distance is this multiple of a value of `function_`.
  float distance_scale_ = 1;
  // The convergence test needs this many results, even beyond `k` and `max_distance`.
  size_t sample_size_ = 0;
  // No row beyond it can be a result.
  float bound_ = 0;

  // Both are [page, CellPage::kCapacity], and infinite where no unranked cell is.
  std::vector<float> centroid_scores_;
  std::vector<float> cell_keys_;
  std::vector<const RowCell*> ranked_cells_;
  size_t cell_count_ = 0;
  size_t scanned_cell_count_ = 0;
  size_t planned_cell_count_ = 0;

  std::vector<Candidate> candidates_;
  std::vector<float> candidate_bounds_;
  std::vector<Result> results_;
  // The size of `results_` that causes the next TrimResults.
  size_t trim_size_ = 0;
  Selector selector_;
  RoundedQuery rounded_;
};

}  // namespace flashvec

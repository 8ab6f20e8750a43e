// Orders the cells for one query, and estimates the results in those that were not scanned.
//
// A row is a result if its *cosine*, the key of its cell for its score, is at least the key of its
// cell for the bound. The scanned cells show how large these cosines get for this query. Cells
// without results never count as evidence that the others have none. See journal/written-rows.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "index/delta/cell_directory.h"
#include "index/delta/cell_keys.h"

namespace flashvec {

// The rows of a cell that the search has scored.
struct ScannedCell {
  uint32_t row_count = 0;
  float best_score = 0;
};

// A row of the cell with this rank.
struct ScannedRow {
  uint32_t cell_rank = 0;
  float score = 0;
};

// Not thread-safe. It keeps its buffers between queries.
class CellRanking {
 public:
  // `pages` must stay alive until the last call. The cells are first ordered without a bound.
  void Start(const CellPages& pages, PairFunction function, std::span<const float> query,
             float query_norm, RoundedQuery& rounded);

  size_t cell_count() const { return cells_.size(); }
  std::span<const RowCell* const> ranked_cells() const { return ranked_cells_; }

  // Orders the remaining cells by their keys for the finite score `bound`.
  void SetBound(float bound);
  // Appends the best remaining cells until `count` <= cell_count() are ranked.
  void RankCells(size_t count);
  // Appends an evenly spaced sample of the remaining cells whose rows could reach `bound`, which
  // it also sets.
  void SampleCells(float bound);

  // `cells` are the ranked ones, and `results` their rows up to the bound.
  void MeasureCosines(std::span<const ScannedCell> cells, std::span<const ScannedRow> results);
  // Returns the expected rows up to the bound in the remaining cells, over those that `miss_rate`
  // allows if the search has found `result_count`. A cell remains, and none was ranked after
  // SetBound or MeasureCosines.
  double EstimateMissRatio(size_t result_count, double miss_rate);

 private:
  // The cells whose best cosine exceeds `origin` + x are about `cell_count` * exp(-x / `scale`).
  struct Tail {
    double CountCells(std::span<const float> keys) const {
      return static_cast<double>(cell_count) * SumTailWeights(keys, origin, scale);
    }

    size_t cell_count = 0;
    float origin = 0;
    float scale = 0;
  };

  void AppendCell(uint32_t index);
  // `cell_count` is below the size of `negated_cosines_`.
  Tail FitTail(size_t cell_count);
  // The mean number of results that are about as good as the best one of their cell.
  double MeasureMultiplicity(const Tail& tail) const;

  PairFunction function_ = PairFunction::kSquaredDistance;
  float query_norm_ = 0;
  float bound_ = 0;
  // These three are parallel. The key of a ranked cell is infinite.
  ScoredCells cells_;
  std::vector<const std::shared_ptr<const RowCell>*> cell_pointers_;
  std::vector<float> keys_;

  // By rank. The last has the keys of the cells that were ranked before SetBound.
  std::vector<const RowCell*> ranked_cells_;
  std::vector<uint32_t> ranked_indices_;
  std::vector<float> ranked_keys_;

  // The output of MeasureCosines. The first has the best row of each cell that has one, and the
  // second those of the cells with many.
  std::vector<float> negated_cosines_;
  std::vector<float> dense_cell_cosines_;
  std::vector<float> result_cosines_;
  // For each result, its cosine's difference from the best among the results of its cell.
  std::vector<float> result_gaps_;
  size_t result_cell_count_ = 0;

  ScoredCells row_cells_;
  std::vector<float> row_scores_;
  Selector selector_;
};

}  // namespace flashvec

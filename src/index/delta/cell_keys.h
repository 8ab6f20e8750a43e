// The *key* of a cell for a score is the cosine that a row's residual needs with the direction to
// the query in order to reach that score. It compares cells of any radii, and lower is better.
// The results of these kernels are bit-identical on every CPU model.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "index/kernels/dense_kernels.h"

namespace flashvec {

// Cells as one query sees them. The members are parallel; see CellPage.
struct ScoredCells {
  size_t size() const { return scores.size(); }
  void Clear();
  void AppendCell(const ScoredCells& source, size_t index);

  // Of the centroids.
  std::vector<float> scores;
  std::vector<float> inner_radii;
  std::vector<float> outer_radii;
};

// Overwrites `keys` with the finite key of each cell. `bounds` has one finite score for each cell,
// or one for all.
void ComputeCellKeys(PairFunction function, float query_norm, const ScoredCells& cells,
                     std::span<const float> bounds, std::vector<float>& keys);

// Returns the sum of about exp((`origin` - key) / `scale`) over `keys`, which may be infinite.
// `scale` is positive.
float SumTailWeights(std::span<const float> keys, float origin, float scale);

}  // namespace flashvec

#pragma once

#include <cstddef>
#include <span>

#include "build/stages/weighted_row_sampler.h"
#include "index/metric.h"

namespace flashvec {

// Detects queries whose norm is so unlike those of a sample that float32 distances may not rank
// their neighbors. They are at most a twentieth of its rows or of its weight. No codes would bring
// them to the recall target, so a few would fail a build.
class QueryNormLimits {
 public:
  // `weights` has one value for each of `queries`. Without any, no query is extreme.
  QueryNormLimits(Metric metric, MatrixView queries, std::span<const float> weights);

  bool IsExtremeQuery(std::span<const float> query) const;

 private:
  // 0 if there is no limit.
  double min_norm_ = 0;
  double max_norm_ = 0;
};

// Removes the queries beyond the QueryNormLimits of `log`, and returns their number.
size_t RemoveExtremeQueries(Metric metric, WeightedRows& log);

}  // namespace flashvec

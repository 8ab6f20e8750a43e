#pragma once

#include <cstddef>

#include "build/stages/weighted_row_sampler.h"
#include "index/metric.h"

namespace flashvec {

// Removes the queries of `log` whose norm is so unlike the others that float32 distances may not
// rank their neighbors, and returns their number. They are at most a twentieth of its rows or of
// its weight. No codes would bring them to the recall target, so a few would fail the build.
size_t RemoveExtremeQueries(Metric metric, WeightedRows& log);

}  // namespace flashvec

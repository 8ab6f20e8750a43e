// Draws distinct rows from a query log, with memory for only those drawn.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "util/matrix.h"

namespace flashvec {

// Takes a row and its positive, finite weight. The weights of equal rows add up.
using RowConsumer = absl::FunctionRef<void(std::span<const float>, double)>;
// Passes the same rows in the same order on every call.
using RowSource = absl::FunctionRef<absl::Status(RowConsumer)>;

// Rows with the same hash count as equal.
uint64_t HashRow(std::span<const float> row);

struct WeightedRows {
  Matrix rows;
  // Weighted means over `rows` estimate those over the source. Their own mean is 1.
  std::vector<float> weights;
};

// Draws up to `max_count` distinct rows without replacement, with probabilities proportional to
// their total weights, and returns them in random order. Calls `source` twice, and returns its
// error.
absl::StatusOr<WeightedRows> SampleWeightedRows(RowSource source, size_t dimension,
                                                size_t max_count);

}  // namespace flashvec

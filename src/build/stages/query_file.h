#pragma once

#include <cstddef>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns the canonical queries of the files that `pattern` names, in order. Of more than
// `max_value_count` components, it reads only about that many, in 1,024 evenly spaced ranges.
// INVALID_ARGUMENT for another `dimension`, or an invalid row among those.
absl::StatusOr<Matrix> ReadQueryFiles(const InputFile& pattern, Metric metric, size_t dimension,
                                      size_t max_value_count = 64 << 20);

}  // namespace flashvec

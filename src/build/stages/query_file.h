#pragma once

#include <cstddef>
#include <span>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "flashvec/internal/build.pb.h"
#include "index/metric.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

inline constexpr size_t kMaxQuerySampleValueCount = 64 << 20;

// Returns the canonical queries of the files that `pattern` names, in order. Of more than
// `max_value_count` components, it reads only about that many, in 1,024 evenly spaced ranges.
// INVALID_ARGUMENT for another `dimension`, or an invalid row among those. `spec` has the preferred
// column and the memory limit, beyond which it returns RESOURCE_EXHAUSTED.
absl::StatusOr<Matrix> ReadQueryFiles(const InputFile& pattern, Metric metric, size_t dimension,
                                      size_t max_value_count = kMaxQuerySampleValueCount,
                                      const pb::BuildSpec& spec = {});

// Passes each query of ReadQueryFiles for `spec.queries_file` to `consume`.
absl::Status ReadQueryLog(const pb::BuildSpec& spec, ObjectStore& store, size_t dimension,
                          absl::FunctionRef<void(std::span<const float>)> consume);

}  // namespace flashvec

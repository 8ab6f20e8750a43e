#pragma once

#include <span>
#include <string_view>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "flashvec/v1/metric.pb.h"

namespace flashvec {

using Metric = v1::Metric;
inline constexpr Metric kL2 = v1::METRIC_L2;
inline constexpr Metric kInnerProduct = v1::METRIC_INNER_PRODUCT;
inline constexpr Metric kCosine = v1::METRIC_COSINE;

// The largest magnitude of a vector component. Squared distances then fit in a float32.
inline constexpr float kMaxComponentMagnitude = 1e15F;

// Converts from and to "l2", "ip" and "cosine".
absl::StatusOr<Metric> ParseMetric(std::string_view name);
std::string_view GetMetricName(Metric metric);

// Brings a base vector or a query into the form that the rest of src/index requires: components
// within kMaxComponentMagnitude and, for cosine, unit length. Returns INVALID_ARGUMENT, naming the
// component, for a value that is not finite or too large and for a zero vector under cosine.
absl::Status CanonicalizeVector(Metric metric, std::span<float> vector);

// The distance between two canonical vectors, accumulated in double precision. This is the
// definition that the kernels are tested against, not a fast path.
float ComputeDistance(Metric metric, std::span<const float> left, std::span<const float> right);

}  // namespace flashvec

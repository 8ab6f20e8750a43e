#include "index/metric.h"

#include <cmath>

#include <absl/strings/str_format.h>

namespace flashvec {

absl::StatusOr<Metric> ParseMetric(std::string_view name) {
  for (const Metric metric : {kL2, kInnerProduct, kCosine}) {
    if (name == GetMetricName(metric)) return metric;
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("metric is \"%s\"; expected l2, ip or cosine", name));
}

std::string_view GetMetricName(Metric metric) {
  switch (metric) {
    case kL2:
      return "l2";
    case kInnerProduct:
      return "ip";
    case kCosine:
      return "cosine";
    default:
      return "unspecified";
  }
}

absl::Status CanonicalizeVector(Metric metric, std::span<float> vector) {
  for (size_t i = 0; i < vector.size(); ++i) {
    if (std::abs(vector[i]) <= kMaxComponentMagnitude) continue;
    if (!std::isfinite(vector[i])) {
      return absl::InvalidArgumentError(
          absl::StrFormat("component %d is not finite (%g)", i, vector[i]));
    }
    return absl::InvalidArgumentError(
        absl::StrFormat("component %d is %g; the largest supported magnitude is %g", i, vector[i],
                        kMaxComponentMagnitude));
  }
  if (metric != kCosine) return absl::OkStatus();

  double squared_norm = 0;
  for (const double value : vector) squared_norm += value * value;
  if (squared_norm == 0) {
    return absl::InvalidArgumentError("the vector is zero, so its cosine similarity is undefined");
  }
  const double inverse_norm = 1 / std::sqrt(squared_norm);
  for (float& value : vector) value = static_cast<float>(value * inverse_norm);
  return absl::OkStatus();
}

float ComputeDistance(Metric metric, std::span<const float> left, std::span<const float> right) {
  double sum = 0;
  if (metric == kInnerProduct) {
    for (size_t i = 0; i < left.size(); ++i) sum -= double{left[i]} * right[i];
    return static_cast<float>(sum);
  }
  for (size_t i = 0; i < left.size(); ++i) {
    const double difference = double{left[i]} - right[i];
    sum += difference * difference;
  }
  // For unit vectors, 1 - cosine similarity is half of the squared distance.
  return static_cast<float>(metric == kCosine ? sum / 2 : sum);
}

}  // namespace flashvec

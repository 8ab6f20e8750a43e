#include "index/encoding/distance_resolution.h"

#include <cmath>
#include <limits>

#include <absl/strings/str_format.h>

#include "index/kernels/distance_ties.h"
#include "index/kernels/exact_search.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// A few very long rows must not widen the radius, nor a majority of duplicates narrow it.
constexpr double kRadiusQuantile = 0.99;
// The standard deviation of a query's distances, in tie widths. At this limit, rounding alone costs
// a few percent of the recall at any k.
constexpr double kMinDeviationInTieWidths = 8;
// Normalization moves a row by up to 2^-24, which is under 1% of this.
constexpr double kMinCosineRadius = kMinDeviationInTieWidths * kRelativeTieWidth;

double ComputeExactNorm(std::span<const float> vector) {
  return std::sqrt(-ComputeExactDistance(kInnerProduct, vector, vector));
}

}  // namespace

DistanceResolution::DistanceResolution(const pb::Codec& codec, MatrixView sample)
    : metric_(codec.metric()), has_distance_origin_(!codec.center().empty()) {
  if (sample.row_count() == 0) return;
  std::vector<double> values(sample.row_count());
  for (size_t i = 0; i < sample.dimension(); ++i) {
    for (size_t row = 0; row < values.size(); ++row) values[row] = sample.row(row)[i];
    center_.push_back(static_cast<float>(GetQuantile(values, 0.5)));
  }
  for (size_t row = 0; row < values.size(); ++row) {
    values[row] = std::sqrt(ComputeExactDistance(kL2, sample.row(row), center_));
  }
  const double radius = GetQuantile(values, kRadiusQuantile);
  // Rows that differ only by the rounding of their components have no order to hide.
  if (radius > std::numeric_limits<float>::epsilon() * ComputeExactNorm(center_)) radius_ = radius;
}

absl::Status DistanceResolution::CheckQuery(std::span<const float> query) const {
  if (radius_ == 0) return absl::OkStatus();
  // The gate and the audit score the normalized rows, so neither sees what their rounding loses.
  if (metric_ == kCosine && radius_ < kMinCosineRadius) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "float32 cosine distances cannot order the rows for a query of norm 1: the rows are within "
        "an angle of %.3g of one direction, and must span %.3g; subtract their common offset",
        radius_, kMinCosineRadius));
  }
  // The magnitude of a distance, and the most by which the choice of the row changes it.
  double magnitude = 0;
  double variation = 0;
  if (metric_ == kInnerProduct) {
    variation = ComputeExactNorm(query) * radius_;
    // All inner products with a zero query are exactly equal.
    if (variation == 0) return absl::OkStatus();
    magnitude = variation;
    if (!has_distance_origin_) magnitude += std::abs(ComputeExactDistance(metric_, query, center_));
  } else {
    const double squared_offset = ComputeExactDistance(kL2, query, center_);
    variation = (2 * std::sqrt(squared_offset) + radius_) * radius_;
    magnitude = squared_offset + variation;
  }
  const double deviation = variation / std::sqrt(query.size());
  const double min_deviation = kMinDeviationInTieWidths * GetTieWidth(magnitude);
  if (deviation >= min_deviation) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "float32 %s distances cannot order the rows for a query of norm %.3g: the rows are within "
      "%.3g of a center of norm %.3g, so distances of about %.3g differ by about %.3g, and must "
      "differ by %.3g; %s",
      GetMetricName(metric_), ComputeExactNorm(query), radius_, ComputeExactNorm(center_),
      magnitude, deviation, min_deviation,
      kRelativeTieWidth * magnitude < kAbsoluteTieWidth
          ? "multiply the vectors by a constant, since the distances underflow"
          : "scale and center the query like the rows"));
}

void SubtractOriginDistance(const pb::Codec& codec, std::span<const float> query,
                            std::span<ExactNeighbor> neighbors) {
  if (codec.center().empty()) return;
  const double origin_distance = ComputeExactDistance(kInnerProduct, query, codec.center());
  for (ExactNeighbor& neighbor : neighbors) neighbor.distance -= origin_distance;
}

}  // namespace flashvec

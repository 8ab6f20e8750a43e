#include "index/routing/cell_geometry.h"

#include <algorithm>
#include <cmath>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"

namespace flashvec {
namespace {

// The best of a cell's inner products lies about this many standard deviations above their mean.
constexpr float kPrimaryOptimism = 2;
constexpr float kListOptimism = 3;
constexpr float kParentOptimism = 4;
// A wide list has fewer entries near a query than its centroid suggests. Its squared distance is
// raised by this share of its variance.
constexpr float kVarianceWeight = 0.4F;
constexpr float kParentVarianceWeight = 0.25F;
// Copies were placed for the centroid of the primaries, so they may move it only part of the way.
constexpr float kRefitWeight = 0.3F;

double ComputeMeanSquaredDistance(MatrixView points, std::span<const float> center) {
  double sum = 0;
  for (size_t i = 0; i < points.row_count(); ++i) {
    sum += ComputeSquaredDistance(points.row(i), center);
  }
  return sum / points.row_count();
}

float GetOptimisticBias(float optimism, float radius, size_t dimension) {
  return -optimism * radius / std::sqrt(static_cast<float>(dimension));
}

}  // namespace

std::span<const float> PrepareRoutingQuery(Metric metric, std::span<const float> query,
                                           std::vector<float>& buffer) {
  if (metric != kInnerProduct) return query;
  double squared_norm = 0;
  for (const double value : query) squared_norm += value * value;
  if (squared_norm == 0) return query;
  const double inverse_norm = 1 / std::sqrt(squared_norm);
  buffer.clear();
  for (const float value : query) buffer.push_back(static_cast<float>(value * inverse_norm));
  return buffer;
}

void AppendPrimaryCell(PairFunction function, MatrixView primaries, Cells& cells) {
  std::vector<float> centroid(primaries.dimension());
  ComputeMean(primaries, centroid);
  const double squared_radius = ComputeMeanSquaredDistance(primaries, centroid);
  const auto radius = static_cast<float>(std::sqrt(squared_radius));
  const double count = primaries.row_count();
  cells.Append(centroid, radius,
               function == PairFunction::kSquaredDistance
                   ? kVarianceWeight * squared_radius * count / std::max(1.0, count - 1)
                   : GetOptimisticBias(kPrimaryOptimism, radius, centroid.size()));
}

void AppendListCell(PairFunction function, MatrixView primaries, MatrixView entries, Cells& cells) {
  AppendPrimaryCell(function, primaries, cells);
  const std::span<float> centroid = cells.centroids.row(cells.size() - 1);
  std::vector<float> mean(centroid.size());
  ComputeMean(entries, mean);
  for (size_t i = 0; i < mean.size(); ++i) centroid[i] += kRefitWeight * (mean[i] - centroid[i]);
  const double squared_radius = ComputeMeanSquaredDistance(entries, centroid);
  cells.radii.back() = static_cast<float>(std::sqrt(squared_radius));
  cells.biases.back() = function == PairFunction::kSquaredDistance
                            ? (cells.biases.back() + kVarianceWeight * squared_radius) / 2
                            : GetOptimisticBias(kListOptimism, cells.radii.back(), mean.size());
}

void AppendParentCell(PairFunction function, const Cells& children, Cells& parents) {
  std::vector<float> centroid(children.centroids.dimension());
  ComputeMean(children.centroids, centroid);
  double squared_radius = ComputeMeanSquaredDistance(children.centroids, centroid);
  for (const double radius : children.radii) squared_radius += radius * radius / children.size();
  const auto radius = static_cast<float>(std::sqrt(squared_radius));
  parents.Append(centroid, radius,
                 function == PairFunction::kSquaredDistance
                     ? kParentVarianceWeight * squared_radius
                     : GetOptimisticBias(kParentOptimism, radius, centroid.size()));
}

}  // namespace flashvec

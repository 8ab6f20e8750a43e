#include "index/cell_geometry.h"

#include <algorithm>
#include <cmath>

#include "index/dense_kernels.h"
#include "index/kmeans.h"

namespace flashvec {
namespace {

// The best of a cell's inner products lies about this many standard deviations above their mean.
constexpr float kOptimism = 4;

double ComputeMeanSquaredDistance(MatrixView points, std::span<const float> center) {
  double sum = 0;
  for (size_t i = 0; i < points.row_count(); ++i) {
    sum += ComputeSquaredDistance(points.row(i), center);
  }
  return sum / points.row_count();
}

float GetBias(PairFunction function, float radius, size_t dimension) {
  if (function == PairFunction::kSquaredDistance) return 0;
  return -kOptimism * radius / std::sqrt(static_cast<float>(dimension));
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

void AppendListCell(PairFunction function, MatrixView entries, Cells& cells) {
  std::vector<float> centroid(entries.dimension());
  ComputeMean(entries, centroid);
  const auto radius = static_cast<float>(std::sqrt(ComputeMeanSquaredDistance(entries, centroid)));
  cells.Append(centroid, radius, GetBias(function, radius, centroid.size()));
}

void AppendParentCell(PairFunction function, const Cells& children, Cells& parents) {
  std::vector<float> centroid(children.centroids.dimension());
  ComputeMean(children.centroids, centroid);
  double squared_radius = ComputeMeanSquaredDistance(children.centroids, centroid);
  for (const double radius : children.radii) squared_radius += radius * radius / children.size();
  const auto radius = static_cast<float>(std::sqrt(squared_radius));
  parents.Append(centroid, radius, GetBias(function, radius, centroid.size()));
}

}  // namespace flashvec

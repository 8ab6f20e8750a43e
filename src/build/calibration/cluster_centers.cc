#include "build/calibration/cluster_centers.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"

namespace flashvec {
namespace {

// A cluster has the queries within this multiple of the squared distance of its first ones.
constexpr size_t kMinClusterQueryCount = 16;
constexpr double kClusterExtentRatio = 4;
constexpr size_t kMeanShiftCount = 4;
// A larger cluster has ten anchors.
constexpr size_t kMaxClusterQueryCount = 240;
// Every query tests every region.
constexpr size_t kMaxClusterCount = 16;
// The squared distance of the nearest query from the center, relative to the mean one. It is higher
// from about 16 intrinsic dimensions, where the center needs no further lists.
constexpr double kMaxNearestDistanceRatio = 0.4;
// The squared radius relative to that distance, and its minimum relative to the center's variance.
constexpr double kSquaredRadiusRatio = 0.4;
constexpr double kMinRadiusVarianceRatio = 2;

struct Cluster {
  std::vector<float> center;
  Matrix queries;
};

// Moves `center` to the mean of the queries around it. Returns nullopt if they are too many.
std::optional<Cluster> FindCluster(MatrixView queries, std::vector<float> center) {
  Cluster cluster = {.center = std::move(center)};
  std::vector<double> distances(queries.row_count());
  for (size_t shift = 0; shift < kMeanShiftCount; ++shift) {
    for (size_t row = 0; row < distances.size(); ++row) {
      distances[row] = ComputeSquaredDistance(cluster.center, queries.row(row));
    }
    std::vector<double> ranked_distances = distances;
    const auto last = ranked_distances.begin() + kMinClusterQueryCount - 1;
    std::ranges::nth_element(ranked_distances, last);
    std::vector<size_t> rows;
    for (size_t row = 0; row < distances.size(); ++row) {
      if (distances[row] <= kClusterExtentRatio * *last) rows.push_back(row);
    }
    if (rows.size() > kMaxClusterQueryCount) return std::nullopt;
    cluster.queries = GatherRows(queries, rows);
    ComputeMean(cluster.queries, cluster.center);
  }
  return cluster;
}

std::optional<pb::ShortfallRegion> CreateCenterRegion(Metric metric, Cluster cluster) {
  // The other metrics have queries on the unit sphere.
  if (metric != kL2 && !CanonicalizeVector(kCosine, cluster.center).ok()) return std::nullopt;
  const auto count = static_cast<double>(cluster.queries.row_count());
  double min_distance = HUGE_VAL;
  double mean_distance = 0;
  for (size_t row = 0; row < cluster.queries.row_count(); ++row) {
    const double distance = ComputeSquaredDistance(cluster.center, cluster.queries.row(row));
    min_distance = std::min(min_distance, distance);
    mean_distance += distance / count;
  }
  const double squared_radius = kSquaredRadiusRatio * min_distance;
  if (min_distance > kMaxNearestDistanceRatio * mean_distance ||
      squared_radius <= kMinRadiusVarianceRatio * mean_distance / count) {
    return std::nullopt;
  }
  pb::ShortfallRegion region;
  region.mutable_centers()->Assign(cluster.center.begin(), cluster.center.end());
  region.set_squared_radius(squared_radius);
  return region;
}

}  // namespace

std::vector<pb::ShortfallRegion> FindClusterCenterRegions(Metric metric, MatrixView queries,
                                                          const pb::QueryAnchors& anchors) {
  if (queries.row_count() < kMinClusterQueryCount) return {};
  std::vector<Cluster> clusters;
  for (size_t anchor = 0; anchor < anchors.count(); ++anchor) {
    std::vector<float> center(queries.dimension());
    for (size_t i = 0; i < center.size(); ++i) {
      center[i] = anchors.values(static_cast<int>(i * anchors.count() + anchor));
    }
    if (auto cluster = FindCluster(queries, std::move(center))) {
      clusters.push_back(*std::move(cluster));
    }
  }
  std::ranges::stable_sort(clusters, std::greater(),
                           [](const Cluster& cluster) { return cluster.queries.row_count(); });
  std::vector<pb::ShortfallRegion> regions;
  for (Cluster& cluster : clusters) {
    auto region = CreateCenterRegion(metric, std::move(cluster));
    if (!region || regions.size() == kMaxClusterCount) continue;
    const bool is_duplicate = std::ranges::any_of(regions, [&](const pb::ShortfallRegion& other) {
      return ComputeSquaredDistance(other.centers(), region->centers()) < other.squared_radius();
    });
    if (!is_duplicate) regions.push_back(*std::move(region));
  }
  return regions;
}

}  // namespace flashvec

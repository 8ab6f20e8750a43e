#include "index/query/shortfall_regions.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "index/kernels/dense_kernels.h"

namespace flashvec {
namespace {

constexpr int kMaxRegionCount = 64;
// The audited queries are a sample of a few dozen, so others of their kind lie farther out.
constexpr double kSquaredRadiusFactor = 2;

// Under inner product, the length of a query does not change its answer.
std::vector<float> GetQueryPoint(Metric metric, std::span<const float> query) {
  std::vector<float> point(query.begin(), query.end());
  if (metric == kInnerProduct) CanonicalizeVector(kCosine, point).IgnoreError();
  return point;
}

// A center of another dimension, such as an empty one, excludes no query.
bool ContainsPoint(const pb::ShortfallRegion& region, std::span<const float> point) {
  return std::cmp_not_equal(region.center_size(), point.size()) ||
         ComputeSquaredDistance(region.center(), point) <= region.squared_radius();
}

}  // namespace

pb::ShortfallRegion CreateShortfallRegion(Metric metric, MatrixView queries) {
  pb::ShortfallRegion region;
  if (queries.row_count() == 0) return region;
  Matrix points(0, queries.dimension());
  std::vector<double> sums(queries.dimension());
  for (size_t row = 0; row < queries.row_count(); ++row) {
    points.AppendRow(GetQueryPoint(metric, queries.row(row)));
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += points.row(row)[i];
  }
  for (const double sum : sums) {
    region.add_center(static_cast<float>(sum / static_cast<double>(points.row_count())));
  }
  for (size_t row = 0; row < points.row_count(); ++row) {
    region.set_squared_radius(
        std::max(region.squared_radius(),
                 kSquaredRadiusFactor * ComputeSquaredDistance(region.center(), points.row(row))));
  }
  return region;
}

bool IsInShortfallRegion(const pb::ProbeModel& model, Metric metric, std::span<const float> query) {
  if (model.shortfall_regions().empty()) return false;
  const std::vector<float> point = GetQueryPoint(metric, query);
  return std::ranges::any_of(model.shortfall_regions(), [&](const pb::ShortfallRegion& region) {
    return ContainsPoint(region, point);
  });
}

bool AreInShortfallRegions(const pb::ProbeModel& model, Metric metric, MatrixView queries) {
  if (queries.row_count() == 0) {
    return std::ranges::count(model.shortfall_regions(), 0, &pb::ShortfallRegion::center_size) > 0;
  }
  for (size_t row = 0; row < queries.row_count(); ++row) {
    if (!IsInShortfallRegion(model, metric, queries.row(row))) return false;
  }
  return true;
}

void AddShortfallRegion(pb::ShortfallRegion region, pb::ProbeModel& model) {
  if (model.shortfall_regions_size() >= kMaxRegionCount) region.Clear();
  if (region.center().empty()) model.clear_shortfall_regions();
  *model.add_shortfall_regions() = std::move(region);
}

}  // namespace flashvec

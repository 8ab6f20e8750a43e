#include "index/query/shortfall_regions.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"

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

bool ContainsPoint(const pb::ShortfallRegion& region, std::span<const float> point) {
  for (std::span<const float> centers = region.centers(); centers.size() >= point.size();
       centers = centers.subspan(point.size())) {
    if (ComputeSquaredDistance(centers.first(point.size()), point) <= region.squared_radius()) {
      return true;
    }
  }
  return region.centers().empty();
}

// The same as FindShortfallStrictness, for the least strict of `queries`, or else of all queries.
std::optional<uint32_t> FindMinStrictness(const pb::ProbeModel& model, Metric metric,
                                          MatrixView queries) {
  std::optional<uint32_t> strictness;
  if (queries.row_count() == 0) {
    for (const pb::ShortfallRegion& region : model.shortfall_regions()) {
      if (region.centers().empty() && region.strictness() > strictness) {
        strictness = region.strictness();
      }
    }
  }
  for (size_t row = 0; row < queries.row_count(); ++row) {
    const auto row_strictness = FindShortfallStrictness(model, metric, queries.row(row));
    if (row == 0 || row_strictness < strictness) strictness = row_strictness;
  }
  return strictness;
}

}  // namespace

std::optional<pb::ShortfallRegion> CreateShortfallRegion(const pb::ProbeModel& model, Metric metric,
                                                         MatrixView queries, RegionShape shape) {
  pb::ShortfallRegion region;
  if (const auto strictness = FindMinStrictness(model, metric, queries)) {
    if (*strictness >= kMaxShortfallStrictness) return std::nullopt;
    region.set_strictness(*strictness + 1);
  }
  if (queries.row_count() == 0) return region;
  Matrix points(0, queries.dimension());
  for (size_t row = 0; row < queries.row_count(); ++row) {
    points.AppendRow(GetQueryPoint(metric, queries.row(row)));
  }
  if (shape == RegionShape::kPoints) {
    for (size_t row = 0; row < points.row_count(); ++row) {
      const std::span<const float> point = points.row(row);
      if (row > 0 && ContainsPoint(region, point)) continue;
      region.mutable_centers()->Add(point.begin(), point.end());
    }
    return region;
  }
  std::vector<float> center(points.dimension());
  ComputeMean(points, center);
  region.mutable_centers()->Assign(center.begin(), center.end());
  for (size_t row = 0; row < points.row_count(); ++row) {
    region.set_squared_radius(
        std::max(region.squared_radius(),
                 kSquaredRadiusFactor * ComputeSquaredDistance(center, points.row(row))));
  }
  return region;
}

std::optional<uint32_t> FindShortfallStrictness(const pb::ProbeModel& model, Metric metric,
                                                std::span<const float> query) {
  if (model.shortfall_regions().empty()) return std::nullopt;
  const std::vector<float> point = GetQueryPoint(metric, query);
  std::optional<uint32_t> strictness;
  for (const pb::ShortfallRegion& region : model.shortfall_regions()) {
    if (region.strictness() > strictness && ContainsPoint(region, point)) {
      strictness = std::min(region.strictness(), kMaxShortfallStrictness);
    }
  }
  return strictness;
}

void AddShortfallRegion(pb::ShortfallRegion region, pb::ProbeModel& model) {
  auto& regions = *model.mutable_shortfall_regions();
  *regions.Add() = std::move(region);
  if (regions.size() <= kMaxRegionCount) return;
  std::ranges::stable_sort(regions, {}, &pb::ShortfallRegion::strictness);
  // Replacing fewer than two regions would not lower the count.
  const uint32_t strictness = regions[1].strictness();
  regions.erase(regions.begin(), std::ranges::upper_bound(regions, strictness, {},
                                                          &pb::ShortfallRegion::strictness));
  regions.Add()->set_strictness(strictness);
}

}  // namespace flashvec

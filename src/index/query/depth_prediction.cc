#include "index/query/depth_prediction.h"

#include <algorithm>
#include <cmath>

#include "util/portable_math.h"

namespace flashvec {
namespace {

// A prediction is at most this multiple of the rows that were found.
constexpr double kMaxDepthGrowth = 16;
constexpr int kBisectionStepCount = 16;

}  // namespace

DepthCurve::DepthCurve(const VectorResults& vector, size_t k)
    : distances_(vector.results->distances),
      offset_(vector.distance_offset),
      min_radius_(distances_.empty() ? HUGE_VAL : distances_.front() + offset_),
      max_radius_(distances_.empty() ? -HUGE_VAL : distances_.back() + offset_) {
  anchor_count_ = std::min<size_t>(distances_.size(), 3 * k);
  if (anchor_count_ < 4) return;
  doubling_distance_ =
      (double{distances_[anchor_count_ - 1]} - distances_[anchor_count_ / 4 - 1]) / 2;
}

double DepthCurve::EstimateDepth(double radius) const {
  const auto found_count = static_cast<double>(
      std::ranges::upper_bound(distances_, radius - offset_, std::less<>()) - distances_.begin());
  if (found_count < anchor_count_ || doubling_distance_ == 0) return found_count;
  const double doubling_count =
      (radius - offset_ - distances_[anchor_count_ - 1]) / doubling_distance_;
  return std::max(found_count, anchor_count_ * PortableExp2(std::min(doubling_count, 32.0)));
}

double PredictTotalDepth(size_t k, const RequestAnswer& answer, double total_depth) {
  const double ratio = static_cast<double>(k) / std::max<double>(answer.ids.size(), 1);
  // The more rows a cap has removed, the more of the further rows it removes.
  const double capped_share = answer.capped_count / (answer.capped_count + answer.ids.size() + 1.0);
  return std::max(total_depth, 1.0) *
         std::min(PortableExp2((1 + 1 * capped_share) * PortableLog2(ratio)), kMaxDepthGrowth);
}

std::vector<double> SplitDepth(std::span<const DepthCurve> curves, double total_depth) {
  double min_radius = std::ranges::min(curves, {}, &DepthCurve::min_radius).min_radius();
  double max_radius = std::ranges::max(curves, {}, &DepthCurve::max_radius).max_radius();
  std::vector<double> depths(curves.size(), total_depth);
  if (min_radius > max_radius) return depths;
  const auto estimate_depths = [&](double radius) {
    double sum = 0;
    for (size_t i = 0; i < curves.size(); ++i) sum += depths[i] = curves[i].EstimateDepth(radius);
    return sum;
  };
  max_radius += max_radius - min_radius;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double radius = (min_radius + max_radius) / 2;
    (estimate_depths(radius) < total_depth ? min_radius : max_radius) = radius;
  }
  const double scale = total_depth / std::max(estimate_depths(max_radius), 1.0);
  for (double& depth : depths) depth *= scale;
  return depths;
}

}  // namespace flashvec

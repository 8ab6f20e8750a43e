#include "index/delta/cell_keys.h"

#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/delta/cell_keys.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
// Float sums use this many interleaved partial sums on every target.
constexpr size_t kMaxLanes = 16;
using FloatTag = hn::CappedTag<float, kMaxLanes>;

// Keeps the rounding errors of the scores of equal rows from yielding large keys.
constexpr float kMinRelativeRadius = 1e-4F;
constexpr float kMaxKey = 1e30F;

void ComputeCellKeysKernel(PairFunction function, float query_norm, const ScoredCells& cells,
                           std::span<const float> bounds, float* keys) {
  const FloatTag tag;
  for (size_t i = 0; i < cells.size(); i += hn::Lanes(tag)) {
    const size_t count = cells.size() - i;
    const auto score = hn::LoadN(tag, &cells.scores[i], count);
    const auto outer_radius = hn::LoadN(tag, &cells.outer_radii[i], count);
    auto gap = hn::Sub(
        score, bounds.size() == 1 ? hn::Set(tag, bounds[0]) : hn::LoadN(tag, &bounds[i], count));
    auto range = hn::Mul(outer_radius, hn::Set(tag, query_norm));
    if (function == PairFunction::kSquaredDistance) {
      const auto distance = hn::Sqrt(hn::Abs(score));
      const auto min_radius = hn::Max(hn::LoadN(tag, &cells.inner_radii[i], count),
                                      hn::Mul(distance, hn::Set(tag, kMinRelativeRadius)));
      // The norm of the residual that needs the smallest cosine.
      const auto radius =
          hn::Max(min_radius, hn::Min(hn::Sqrt(hn::ZeroIfNegative(gap)), outer_radius));
      gap = hn::Add(gap, hn::Mul(radius, radius));
      // Near the centroid, the scores vary with the norms of the residuals instead.
      range = hn::Mul(radius, hn::Max(hn::Add(distance, distance), radius));
    }
    const auto key = hn::Div(gap, hn::Max(range, hn::Set(tag, std::numeric_limits<float>::min())));
    hn::StoreN(hn::Clamp(key, hn::Set(tag, -kMaxKey), hn::Set(tag, kMaxKey)), tag, keys + i, count);
  }
}

// Computes (1 + x / 16)^16.
float SumTailWeightsKernel(std::span<const float> keys, float origin, float scale) {
  const FloatTag tag;
  const auto infinity = hn::Set(tag, std::numeric_limits<float>::infinity());
  const auto factor = hn::Set(tag, 1 / (16 * scale));
  HWY_ALIGN float partial_sums[kMaxLanes];
  for (size_t lane = 0; lane < kMaxLanes; lane += hn::Lanes(tag)) {
    auto sums = hn::Zero(tag);
    for (size_t i = lane; i < keys.size(); i += kMaxLanes) {
      const auto key = hn::LoadNOr(infinity, tag, &keys[i], keys.size() - i);
      auto weight = hn::Add(hn::Mul(hn::Sub(hn::Set(tag, origin), key), factor), hn::Set(tag, 1));
      // The limits keep the powers normal.
      weight = hn::IfThenElseZero(hn::Gt(weight, hn::Set(tag, 0.125F)),
                                  hn::Min(weight, hn::Set(tag, 8)));
      for (int j = 0; j < 4; ++j) weight = hn::Mul(weight, weight);
      sums = hn::Add(sums, weight);
    }
    hn::Store(sums, tag, partial_sums + lane);
  }
  float sum = 0;
  for (const float partial_sum : partial_sums) sum += partial_sum;
  return sum;
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {
HWY_EXPORT(ComputeCellKeysKernel);
HWY_EXPORT(SumTailWeightsKernel);
}  // namespace

void ScoredCells::Clear() {
  scores.clear();
  inner_radii.clear();
  outer_radii.clear();
}

void ScoredCells::AppendCell(const ScoredCells& source, size_t index) {
  scores.push_back(source.scores[index]);
  inner_radii.push_back(source.inner_radii[index]);
  outer_radii.push_back(source.outer_radii[index]);
}

void ComputeCellKeys(PairFunction function, float query_norm, const ScoredCells& cells,
                     std::span<const float> bounds, std::vector<float>& keys) {
  keys.resize(cells.size());
  HWY_DYNAMIC_DISPATCH(ComputeCellKeysKernel)(function, query_norm, cells, bounds, keys.data());
}

float SumTailWeights(std::span<const float> keys, float origin, float scale) {
  return HWY_DYNAMIC_DISPATCH(SumTailWeightsKernel)(keys, origin, scale);
}

}  // namespace flashvec
#endif  // HWY_ONCE

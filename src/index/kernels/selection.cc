#include "index/kernels/selection.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include <hwy/contrib/sort/vqsort.h>

#include "index/kernels/sort_key.h"
#include "util/grow_to.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/kernels/selection.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// Must follow highway.h.
#include <hwy/contrib/algo/find-inl.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using FloatTag = hn::CappedTag<float, 16>;

uint32_t FindMinimumKernel(const float* scores, size_t count) {
  const FloatTag tag;
  const size_t lanes = hn::Lanes(tag);
  auto minimum = hn::Set(tag, scores[0]);
  size_t i = 0;
  for (; i + lanes <= count; i += lanes) minimum = hn::Min(minimum, hn::LoadU(tag, scores + i));
  minimum = hn::Min(minimum, hn::LoadNOr(minimum, tag, scores + i, count - i));
  return hn::Find(tag, hn::ReduceMin(tag, minimum), scores, count);
}

size_t SelectInRangeKernel(std::span<const float> scores, float min_score, float max_score,
                           uint32_t first_index, uint32_t* indices) {
  const FloatTag tag;
  const hn::RebindToUnsigned<FloatTag> index_tag;
  const size_t lanes = hn::Lanes(tag);
  size_t selected_count = 0;
  uint32_t i = 0;
  for (; i + lanes <= scores.size(); i += lanes) {
    const auto values = hn::LoadU(tag, &scores[i]);
    const auto mask = hn::RebindMask(index_tag, hn::And(hn::Ge(values, hn::Set(tag, min_score)),
                                                        hn::Le(values, hn::Set(tag, max_score))));
    // Compressing into a register is far faster than into memory on AMD Zen 4.
    hn::StoreU(hn::Compress(hn::Iota(index_tag, first_index + i), mask), index_tag,
               indices + selected_count);
    selected_count += hn::CountTrue(index_tag, mask);
  }
  for (; i < scores.size(); ++i) {
    if (scores[i] >= min_score && scores[i] <= max_score) {
      indices[selected_count++] = first_index + i;
    }
  }
  return selected_count;
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(FindMinimumKernel);
HWY_EXPORT(SelectInRangeKernel);

constexpr float kInfinity = std::numeric_limits<float>::infinity();

}  // namespace

uint32_t FindMinimum(std::span<const float> scores) {
  return HWY_DYNAMIC_DISPATCH(FindMinimumKernel)(scores.data(), scores.size());
}

size_t SelectInRange(std::span<const float> scores, float min_score, float max_score,
                     uint32_t first_index, uint32_t* indices) {
  return HWY_DYNAMIC_DISPATCH(SelectInRangeKernel)(scores, min_score, max_score, first_index,
                                                   indices);
}

std::span<const uint32_t> Selector::SelectAtMost(std::span<const float> scores, float threshold) {
  GrowTo(scores.size(), indices_);
  return {indices_.data(), SelectInRange(scores, -kInfinity, threshold, 0, indices_.data())};
}

// Returns a value that, with high probability, somewhat more than `count` scores do not exceed.
float Selector::EstimateThreshold(std::span<const float> scores, size_t count) {
  constexpr size_t kStride = 17;  // Coprime with the widths of padded blocks.
  const double expected_rank = static_cast<double>(count) / kStride;
  const auto rank = static_cast<size_t>(expected_rank + 2.5 * std::sqrt(expected_rank) + 1);
  if (2 * rank * kStride >= scores.size()) return kInfinity;
  sample_.clear();
  for (size_t i = 0; i < scores.size(); i += kStride) sample_.push_back(scores[i]);
  hwy::VQSelect(sample_.data(), sample_.size(), rank, hwy::SortAscending());
  return sample_[rank];
}

std::span<const uint32_t> Selector::SelectSmallest(std::span<const float> scores, size_t count) {
  count = std::min(count, scores.size());
  std::span<const uint32_t> candidates = SelectAtMost(scores, EstimateThreshold(scores, count));
  if (candidates.size() < count) candidates = SelectAtMost(scores, kInfinity);

  keys_.resize(candidates.size());
  for (size_t i = 0; i < candidates.size(); ++i) {
    keys_[i] = MakeSortKey(scores[candidates[i]], candidates[i]);
  }
  hwy::VQSort(keys_.data(), keys_.size(), hwy::SortAscending());
  for (size_t i = 0; i < count; ++i) indices_[i] = GetSortKeyIndex(keys_[i]);
  return {indices_.data(), count};
}

}  // namespace flashvec
#endif  // HWY_ONCE

#include "index/kernels/selection.h"

#include <algorithm>
#include <bit>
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

size_t FindNonIncreasingPairKernel(std::span<const float> scores, size_t i) {
  const FloatTag tag;
  for (; i + hn::Lanes(tag) < scores.size(); i += hn::Lanes(tag)) {
    const auto mask = hn::Ge(hn::LoadU(tag, &scores[i]), hn::LoadU(tag, &scores[i + 1]));
    if (!hn::AllFalse(tag, mask)) return i + hn::FindKnownFirstTrue(tag, mask);
  }
  for (; i + 1 < scores.size(); ++i) {
    if (scores[i] >= scores[i + 1]) return i;
  }
  return scores.size();
}

// For each score of at most `threshold`, writes a key with the score's index in the low
// `index_bits` bits, and above them a bucket that does not fall as the score rises. Returns the
// number of keys, and may overwrite 16 further elements.
HWY_FLATTEN size_t WriteBucketKeysKernel(std::span<const float> scores, float threshold,
                                         int index_bits, uint32_t* keys) {
  const FloatTag tag;
  const hn::RebindToUnsigned<FloatTag> key_tag;
  const size_t lanes = hn::Lanes(tag);
  const auto visit_vectors = [&](const auto& visit) HWY_ATTR {
    size_t i = 0;
    for (; i + lanes <= scores.size(); i += lanes) {
      const auto values = hn::LoadU(tag, &scores[i]);
      visit(i, values, hn::Le(values, hn::Set(tag, threshold)));
    }
    const auto values = hn::LoadN(tag, scores.data() + i, scores.size() - i);
    visit(i, values,
          hn::And(hn::Le(values, hn::Set(tag, threshold)), hn::FirstN(tag, scores.size() - i)));
  };

  // Larger magnitudes, such as infinite padding, go to the first and the last bucket.
  const auto max_magnitude = hn::Set(tag, 1e36F);
  auto minima = max_magnitude;
  auto maxima = hn::Neg(max_magnitude);
  visit_vectors([&](size_t /*first_index*/, auto values, auto is_selected) HWY_ATTR {
    const auto is_in_range = hn::And(is_selected, hn::Lt(hn::Abs(values), max_magnitude));
    minima = hn::MaskedMinOr(minima, is_in_range, minima, values);
    maxima = hn::MaskedMaxOr(maxima, is_in_range, maxima, values);
  });
  const float minimum = hn::ReduceMin(tag, minima);
  const auto last_bucket = static_cast<float>(UINT32_MAX >> std::max(index_bits, 12));
  const float scale = 0.99F * last_bucket / std::max(hn::ReduceMax(tag, maxima) - minimum, 1e-30F);

  size_t count = 0;
  visit_vectors([&](size_t first_index, auto values, auto is_selected) HWY_ATTR {
    const auto offsets = hn::Mul(hn::Sub(values, hn::Set(tag, minimum)), hn::Set(tag, scale));
    const auto buckets =
        hn::ConvertInRangeTo(hn::RebindToSigned<FloatTag>(),
                             hn::Clamp(offsets, hn::Zero(tag), hn::Set(tag, last_bucket)));
    const auto all_keys = hn::Or(hn::ShiftLeftSame(hn::BitCast(key_tag, buckets), index_bits),
                                 hn::Iota(key_tag, first_index));
    hn::StoreU(hn::Compress(all_keys, hn::RebindMask(key_tag, is_selected)), key_tag, keys + count);
    count += hn::CountTrue(tag, is_selected);
  });
  return count;
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(FindMinimumKernel);
HWY_EXPORT(SelectInRangeKernel);
HWY_EXPORT(FindNonIncreasingPairKernel);
HWY_EXPORT(WriteBucketKeysKernel);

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

size_t FindNonIncreasingPair(std::span<const float> scores, size_t begin) {
  return HWY_DYNAMIC_DISPATCH(FindNonIncreasingPairKernel)(scores, begin);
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
  if (4 * rank * kStride >= 3 * scores.size()) return kInfinity;
  sample_.resize((scores.size() + kStride - 1) / kStride);
  for (size_t i = 0; i < sample_.size(); ++i) sample_[i] = scores[i * kStride];
  hwy::VQSelect(sample_.data(), sample_.size(), rank, hwy::SortAscending());
  return sample_[rank];
}

// Sorting 32-bit keys takes a third of the time of 64-bit ones, and leaves few scores in one
// bucket.
std::span<const uint32_t> Selector::SelectSmallest(std::span<const float> scores, size_t count) {
  count = std::min(count, scores.size());
  GrowTo(scores.size() + 16, bucket_keys_);
  uint32_t* keys = bucket_keys_.data();
  const int index_bits = std::bit_width(scores.size());
  const auto write_keys = [&](float threshold) {
    return HWY_DYNAMIC_DISPATCH(WriteBucketKeysKernel)(scores, threshold, index_bits, keys);
  };
  size_t key_count = write_keys(EstimateThreshold(scores, count));
  if (key_count < count) key_count = write_keys(kInfinity);
  hwy::VQSort(keys, key_count, hwy::SortAscending());

  const uint32_t index_mask = (uint32_t{1} << index_bits) - 1;
  GrowTo(key_count, indices_);
  smallest_scores_.resize(key_count);
  for (size_t i = 0; i < key_count; ++i) {
    smallest_scores_[i] = scores[indices_[i] = keys[i] & index_mask];
  }
  for (size_t begin = 0, end = 0;
       (begin = FindNonIncreasingPair(smallest_scores_, end)) < key_count;) {
    const uint32_t bucket = keys[begin] >> index_bits;
    for (end = begin + 2; end < key_count && keys[end] >> index_bits == bucket;) ++end;
    while (begin > 0 && keys[begin - 1] >> index_bits == bucket) --begin;
    if (begin >= count) break;
    SortRange(begin, end);
  }
  smallest_scores_.resize(count);
  return {indices_.data(), count};
}

void Selector::SortRange(size_t begin, size_t end) {
  if (std::is_sorted(smallest_scores_.data() + begin, smallest_scores_.data() + end)) return;
  keys_.clear();
  for (size_t i = begin; i < end; ++i) {
    keys_.push_back(MakeSortKey(smallest_scores_[i], indices_[i]));
  }
  hwy::VQSort(keys_.data(), keys_.size(), hwy::SortAscending());
  for (size_t i = begin; i < end; ++i) {
    smallest_scores_[i] = GetSortKeyScore(keys_[i - begin]);
    indices_[i] = GetSortKeyIndex(keys_[i - begin]);
  }
}

}  // namespace flashvec
#endif  // HWY_ONCE

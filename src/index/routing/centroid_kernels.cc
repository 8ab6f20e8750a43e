#include "index/routing/centroid_kernels.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "util/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/routing/centroid_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
// Float sums use this many interleaved partial sums on every target.
constexpr size_t kMaxLanes = 16;
using FloatTag = hn::CappedTag<float, kMaxLanes>;
using IntTag = hn::RebindToSigned<FloatTag>;

// Returns zeros beyond the end of `vector`.
HWY_INLINE hn::Vec<FloatTag> LoadComponents(std::span<const float> vector, size_t first) {
  const FloatTag tag;
  if (first + hn::Lanes(tag) <= vector.size()) return hn::LoadU(tag, &vector[first]);
  first = std::min(first, vector.size());
  return hn::LoadN(tag, vector.data() + first, vector.size() - first);
}

template <PairFunction kFunction>
HWY_INLINE float ScoreAnchor(std::span<const float> query, std::span<const float> anchor) {
  const FloatTag tag;
  HWY_ALIGN float partial_sums[kMaxLanes];
  for (size_t lane = 0; lane < kMaxLanes; lane += hn::Lanes(tag)) {
    auto sums = hn::Zero(tag);
    for (size_t i = lane; i < query.size(); i += kMaxLanes) {
      const auto left = LoadComponents(query, i);
      const auto right = LoadComponents(anchor, i);
      if constexpr (kFunction == PairFunction::kSquaredDistance) {
        sums = hn::Add(sums, hn::Mul(hn::Sub(left, right), hn::Sub(left, right)));
      } else {
        sums = hn::Sub(sums, hn::Mul(left, right));
      }
    }
    hn::Store(sums, tag, partial_sums + lane);
  }
  float score = 0;
  for (const float partial_sum : partial_sums) score += partial_sum;
  return score;
}

// Rounds `query` minus `origin`, which may be empty.
HWY_INLINE void RoundQuery(std::span<const float> query, std::span<const float> origin,
                           RoundedQuery& rounded) {
  const FloatTag tag;
  const hn::Rebind<int8_t, FloatTag> byte_tag;
  const auto load_difference = [&](size_t i) HWY_ATTR {
    return hn::Sub(LoadComponents(query, i), LoadComponents(origin, i));
  };
  auto magnitude = hn::Zero(tag);
  for (size_t i = 0; i < query.size(); i += hn::Lanes(tag)) {
    magnitude = hn::Max(magnitude, hn::Abs(load_difference(i)));
  }
  // The lower bound keeps the reciprocal finite.
  rounded.step = std::max(hn::ReduceMax(tag, magnitude) / 127, 1e-30F);
  const auto inverse_step = hn::Set(tag, 1 / rounded.step);
  auto sum = hn::Zero(IntTag());
  for (size_t i = 0; i < hwy::RoundUpTo(query.size(), kComponentsPerWord); i += hn::Lanes(tag)) {
    const auto values = hn::NearestInt(hn::Mul(load_difference(i), inverse_step));
    sum = hn::Add(sum, values);
    hn::StoreU(hn::DemoteTo(byte_tag, values), byte_tag, rounded.values + i);
  }
  rounded.sum = hn::ReduceSum(IntTag(), sum);
}

// The dot products of the query with the codes of one vector of centroids.
class CodeProducts {
 public:
  HWY_INLINE CodeProducts() : sum_(hn::Zero(IntTag())), scaled_sum_(hn::Zero(IntTag())) {}

  // `query` has the 8 components of the word at `codes`.
  HWY_INLINE void AddWord(const uint8_t* codes, const int8_t* query) {
    const IntTag tag;
#if HWY_TARGET == HWY_SCALAR
    for (size_t i = 0; i < 4; ++i) {
      sum_ = hn::Add(sum_, hn::Set(tag, (codes[i] & 15) * query[i]));
      scaled_sum_ = hn::Add(scaled_sum_, hn::Set(tag, (codes[i] & 0xf0) * query[i + 4]));
    }
#else
    const hn::Repartition<uint8_t, IntTag> code_tag;
    const hn::Repartition<int8_t, IntTag> query_tag;
    int32_t quads[2];
    std::memcpy(quads, query, sizeof(quads));
    const auto packed = hn::LoadU(code_tag, codes);
    const auto low = hn::And(packed, hn::Set(code_tag, 15));
    const auto low_query = hn::BitCast(query_tag, hn::Set(tag, quads[0]));
    const auto high_query = hn::BitCast(query_tag, hn::Set(tag, quads[1]));
#if HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL
    // Without VNNI, 16-bit sums are faster. They cannot saturate: 4 * 15 * 127 < 2^15.
    const hn::Repartition<int16_t, IntTag> pair_tag;
    const auto pairs =
        hn::Add(hn::SatWidenMulPairwiseAdd(pair_tag, low, low_query),
                hn::SatWidenMulPairwiseAdd(pair_tag, hn::ShiftRight<4>(packed), high_query));
    sum_ = hn::Add(sum_, hn::WidenMulPairwiseAdd(tag, pairs, hn::Set(pair_tag, 1)));
#else
    sum_ = hn::SumOfMulQuadAccumulate(tag, low, low_query, sum_);
    scaled_sum_ = hn::SumOfMulQuadAccumulate(tag, hn::Xor(packed, low), high_query, scaled_sum_);
#endif
#endif
  }

  HWY_INLINE hn::Vec<IntTag> GetSum() const {
    return hn::Add(sum_, hn::ShiftRight<4>(scaled_sum_));
  }

 private:
  hn::Vec<IntTag> sum_;
  // Of high nibbles that were not shifted down, and so 16 times too large.
  hn::Vec<IntTag> scaled_sum_;
};

// Scores kVectorCount vectors of centroids from index `first`. Their sums are independent, which
// hides the latency of the multiplications. A product is worth `factor` / 2 in the score.
template <size_t kVectorCount>
HWY_INLINE void ScoreVectors(const RoundedQuery& query, size_t word_count, float anchor_score,
                             float factor, int32_t offset, const QuantizedCentroids& centroids,
                             size_t first, std::span<const char>& next_data, float* scores) {
  const FloatTag tag;
  const size_t lanes = hn::Lanes(tag);
  constexpr size_t kPrefetchLineCount = kVectorCount * hn::MaxLanes(FloatTag()) / kMaxLanes + 1;
  CodeProducts products[kVectorCount];
  const uint8_t* codes = centroids.codes + 4 * first;
  for (size_t word = 0; word < word_count; ++word, codes += 4 * centroids.capacity) {
    // One step of several lines is slower in 768 dimensions; see journal/source-layout.md.
    for (size_t line = 0; line < kPrefetchLineCount; ++line) {
      PrefetchPrefix<kCacheLineBytes>(next_data);
    }
    HWY_UNROLL(4)
    for (size_t i = 0; i < kVectorCount; ++i) {
      products[i].AddWord(codes + 4 * lanes * i, query.values + kComponentsPerWord * word);
    }
  }
  HWY_UNROLL(4)
  for (size_t i = 0; i < kVectorCount; ++i) {
    const size_t cell = first + lanes * i;
    const auto sum = products[i].GetSum();
    const auto centered = hn::Sub(hn::Add(sum, sum), hn::Set(IntTag(), offset));
    const auto scale = hn::Mul(hn::LoadU(tag, centroids.scales + cell), hn::Set(tag, factor));
    const auto base = hn::Add(hn::LoadU(tag, centroids.biases + cell), hn::Set(tag, anchor_score));
    hn::StoreU(hn::Sub(base, hn::Mul(hn::ConvertTo(tag, centered), scale)), tag, scores + cell);
  }
}

template <PairFunction kFunction>
void ScoreCentroids(std::span<const float> query, RoundedQuery& rounded,
                    const QuantizedCentroids& centroids, std::span<const float> prefetch_data,
                    float* scores) {
  const std::span anchor(centroids.anchor, query.size());
  if constexpr (kFunction == PairFunction::kSquaredDistance) {
    RoundQuery(query, anchor, rounded);
  } else if (rounded.step == 0) {
    RoundQuery(query, {}, rounded);
  }
  const float anchor_score = ScoreAnchor<kFunction>(query, anchor);
  // |q - a - r|^2 = |q - a|^2 - 2 (q - a).r + |r|^2, and -q.(a + r) = -q.a - q.r.
  const float factor =
      kFunction == PairFunction::kSquaredDistance ? rounded.step : rounded.step / 2;
  // Turns twice the dot product with the codes into twice that with (code - 7.5).
  const int32_t offset = 15 * rounded.sum;
  const size_t word_count = hwy::DivCeil(query.size(), kComponentsPerWord);
  const size_t lanes = hn::Lanes(FloatTag());
  std::span next_data(reinterpret_cast<const char*>(prefetch_data.data()),
                      prefetch_data.size_bytes());
  size_t first = 0;
  for (; first + lanes < centroids.count; first += 2 * lanes) {
    ScoreVectors<2>(rounded, word_count, anchor_score, factor, offset, centroids, first, next_data,
                    scores);
  }
  if (first < centroids.count) {
    ScoreVectors<1>(rounded, word_count, anchor_score, factor, offset, centroids, first, next_data,
                    scores);
  }
  Prefetch(next_data.data(), next_data.size());
}

void ScoreCentroidsKernel(PairFunction function, std::span<const float> query,
                          RoundedQuery& rounded, const QuantizedCentroids& centroids,
                          std::span<const float> prefetch_data, float* scores) {
  if (function == PairFunction::kSquaredDistance) {
    ScoreCentroids<PairFunction::kSquaredDistance>(query, rounded, centroids, prefetch_data,
                                                   scores);
  } else {
    ScoreCentroids<PairFunction::kNegatedDotProduct>(query, rounded, centroids, prefetch_data,
                                                     scores);
  }
}

float ScorePairKernel(PairFunction function, std::span<const float> left,
                      std::span<const float> right) {
  return function == PairFunction::kSquaredDistance
             ? ScoreAnchor<PairFunction::kSquaredDistance>(left, right)
             : ScoreAnchor<PairFunction::kNegatedDotProduct>(left, right);
}

void SpreadScoresKernel(float factor, std::span<float> scores) {
  const FloatTag tag;
  auto lowest = hn::Set(tag, scores[0]);
  for (size_t i = 0; i < scores.size(); i += hn::Lanes(tag)) {
    lowest = hn::Min(lowest, hn::LoadNOr(lowest, tag, &scores[i], scores.size() - i));
  }
  lowest = hn::MinOfLanes(tag, lowest);
  for (size_t i = 0; i < scores.size(); i += hn::Lanes(tag)) {
    const auto differences = hn::Sub(hn::LoadU(tag, &scores[i]), lowest);
    hn::StoreU(hn::Add(lowest, hn::Mul(differences, hn::Set(tag, factor))), tag, &scores[i]);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {
HWY_EXPORT(ScoreCentroidsKernel);
HWY_EXPORT(ScorePairKernel);
HWY_EXPORT(SpreadScoresKernel);
}  // namespace

void ScoreQuantizedCentroids(PairFunction function, std::span<const float> query,
                             RoundedQuery& rounded, const QuantizedCentroids& centroids,
                             std::span<const float> prefetch_data, float* scores) {
  HWY_DYNAMIC_DISPATCH(ScoreCentroidsKernel)(function, query, rounded, centroids, prefetch_data,
                                             scores);
}

float ScorePair(PairFunction function, std::span<const float> left, std::span<const float> right) {
  return HWY_DYNAMIC_DISPATCH(ScorePairKernel)(function, left, right);
}

void SpreadScores(float factor, std::span<float> scores) {
  HWY_DYNAMIC_DISPATCH(SpreadScoresKernel)(factor, scores);
}

}  // namespace flashvec
#endif  // HWY_ONCE

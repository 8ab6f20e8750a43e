#include "index/clustering/spill_kernels.h"

#include <algorithm>
#include <numeric>

#include "index/kernels/panel_transpose.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/clustering/spill_kernels.cc"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr size_t kPanelWidth = BytePanels::kPanelWidth;
constexpr size_t kTileRowCount = 4;
using FloatTag = hn::CappedTag<float, kPanelWidth / 2>;
using IntTag = hn::RebindToSigned<FloatTag>;
using Ints = hn::Vec<IntTag>;

void QuantizeVector(std::span<const float> vector, const float* center, size_t index,
                    ByteVectors& result) {
  const FloatTag tag;
  const IntTag int_tag;
  const hn::Rebind<uint8_t, FloatTag> byte_tag;
  const size_t lanes = hn::Lanes(tag);
  const auto load_residual = [&](size_t i) HWY_ATTR {
    const size_t first = std::min(i, vector.size());
    const size_t count = vector.size() - first;
    return hn::Sub(hn::LoadN(tag, vector.data() + first, count),
                   hn::LoadN(tag, center + first, count));
  };
  auto magnitude = hn::Zero(tag);
  for (size_t i = 0; i < vector.size(); i += lanes) {
    magnitude = hn::Max(magnitude, hn::Abs(load_residual(i)));
  }
  const float scale = std::max(hn::ReduceMax(tag, magnitude) / 63, 1e-30F);

  const size_t byte_count = 4 * result.word_count;
  auto* bytes = reinterpret_cast<uint8_t*>(&result.words[index * result.word_count]);
  Ints sum = hn::Zero(int_tag);
  Ints squared_sum = hn::Zero(int_tag);
  for (size_t i = 0; i < byte_count; i += lanes) {
    const Ints codes = hn::NearestInt(hn::Mul(load_residual(i), hn::Set(tag, 1 / scale)));
    sum = hn::Add(sum, codes);
    squared_sum = hn::MulAdd(codes, codes, squared_sum);
    hn::StoreN(hn::DemoteTo(byte_tag, hn::Add(codes, hn::Set(int_tag, 64))), byte_tag, bytes + i,
               byte_count - i);
  }
  result.scales[index] = scale;
  // sum (a + 64)(b + 64) = sum ab + (64 sum a + 2048 n) + (64 sum b + 2048 n).
  result.offsets[index] =
      64 * hn::ReduceSum(int_tag, sum) + 2048 * static_cast<int32_t>(byte_count);
  result.constants[index] = hn::ReduceSum(int_tag, squared_sum) * scale * scale;
}

void QuantizeKernel(MatrixView vectors, const float* center, ByteVectors& result) {
  const size_t first_index = result.size() - vectors.row_count();
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    QuantizeVector(vectors.row(row), center, first_index + row, result);
  }
}

// Adds to each lane of `sum` the dot product of its four bytes in `left` and `right`, all below
// 128.
HWY_INLINE Ints MultiplyAddBytes(Ints left, Ints right, Ints sum) {
  const IntTag tag;
#if HWY_TARGET == HWY_SCALAR
  for (int shift = 0; shift < 32; shift += 8) {
    sum = hn::Add(sum, hn::Set(tag, (hn::GetLane(left) >> shift & 127) *
                                        (hn::GetLane(right) >> shift & 127)));
  }
  return sum;
#else
  const auto left_bytes = hn::BitCast(hn::Repartition<uint8_t, IntTag>(), left);
  const auto right_bytes = hn::BitCast(hn::Repartition<int8_t, IntTag>(), right);
#if HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL
  const hn::Repartition<int16_t, IntTag> pair_tag;
  const auto pairs = hn::SatWidenMulPairwiseAdd(pair_tag, left_bytes, right_bytes);
  return hn::Add(sum, hn::WidenMulPairwiseAdd(tag, pairs, hn::Set(pair_tag, 1)));
#else
  return hn::SumOfMulQuadAccumulate(tag, left_bytes, right_bytes, sum);
#endif
#endif
}

HWY_INLINE void StoreScores(Ints products, const ByteVectors& rows, size_t row,
                            const BytePanels& columns, size_t column, float* scores) {
  const FloatTag tag;
  const IntTag int_tag;
  const Ints offsets =
      hn::Add(hn::LoadU(int_tag, &columns.offsets[column]), hn::Set(int_tag, rows.offsets[row]));
  const auto scales =
      hn::Mul(hn::LoadU(tag, &columns.scales[column]), hn::Set(tag, 2 * rows.scales[row]));
  const auto constants =
      hn::Add(hn::LoadU(tag, &columns.constants[column]), hn::Set(tag, rows.constants[row]));
  hn::StoreU(hn::Sub(constants, hn::Mul(hn::ConvertTo(tag, hn::Sub(products, offsets)), scales)),
             tag, scores + column);
}

// Computes kTileRowCount rows by two vectors of columns. The sums stay in registers only if every
// loop over the rows is unrolled.
HWY_INLINE void ComputeTile(const ByteVectors& rows, const uint32_t* row_indices,
                            const BytePanels& columns, size_t column, float* scores) {
  const IntTag tag;
  const size_t lanes = hn::Lanes(tag);
  const size_t word_count = rows.word_count;
  const size_t lane = column % kPanelWidth;
  const auto* panel =
      reinterpret_cast<const int32_t*>(&columns.words[(column - lane) * word_count + lane]);
  const uint32_t* row_words[kTileRowCount];
  Ints low_sums[kTileRowCount];
  Ints high_sums[kTileRowCount];
  HWY_UNROLL(4)
  for (size_t i = 0; i < kTileRowCount; ++i) {
    row_words[i] = &rows.words[row_indices[i] * word_count];
    low_sums[i] = high_sums[i] = hn::Zero(tag);
  }
  // GCC copies every sum twice in each iteration, which unrolling amortizes.
  HWY_UNROLL(8)
  for (size_t word = 0; word < word_count; ++word, panel += kPanelWidth) {
    const Ints low = hn::LoadU(tag, panel);
    const Ints high = hn::LoadU(tag, panel + lanes);
    HWY_UNROLL(4)
    for (size_t i = 0; i < kTileRowCount; ++i) {
      const Ints left = hn::Set(tag, static_cast<int32_t>(row_words[i][word]));
      low_sums[i] = MultiplyAddBytes(left, low, low_sums[i]);
      high_sums[i] = MultiplyAddBytes(left, high, high_sums[i]);
    }
  }
  HWY_UNROLL(4)
  for (size_t i = 0; i < kTileRowCount; ++i, scores += columns.stride()) {
    StoreScores(low_sums[i], rows, row_indices[i], columns, column, scores);
    StoreScores(high_sums[i], rows, row_indices[i], columns, column + lanes, scores);
  }
}

// `scores` has room for a whole number of tiles.
void ComputeByteScoresKernel(const ByteVectors& rows, std::span<const uint32_t> row_indices,
                             const BytePanels& columns, float* scores) {
  constexpr size_t kLineWordCount = 16;
  constexpr size_t kPrefetchLineCount = 16;
  const size_t panel_size = kPanelWidth * rows.word_count;
  for (size_t column = 0; column < columns.stride(); column += 2 * hn::Lanes(IntTag())) {
    // Each tile prefetches a part of the next panel, whose first tile would otherwise stall.
    size_t prefetch_word = (column / kPanelWidth + 1) * panel_size;
    const size_t prefetch_end = std::min(prefetch_word + panel_size, columns.words.size());
    for (size_t first = 0; first < row_indices.size(); first += kTileRowCount) {
      for (size_t line = 0; line < kPrefetchLineCount && prefetch_word < prefetch_end; ++line) {
        hwy::Prefetch(&columns.words[prefetch_word]);
        prefetch_word += kLineWordCount;
      }
      uint32_t tile_rows[kTileRowCount];
      for (size_t i = 0; i < kTileRowCount; ++i) {
        tile_rows[i] = row_indices[std::min(first + i, row_indices.size() - 1)];
      }
      ComputeTile(rows, tile_rows, columns, column, scores + first * columns.stride());
    }
  }
}

void ApplyRampsKernel(const float* scores, std::span<const float> ends, const float* slopes,
                      std::span<int16_t> probabilities) {
  const FloatTag tag;
  const hn::Rebind<int16_t, FloatTag> short_tag;
  for (size_t first = 0; first < probabilities.size(); first += ends.size()) {
    for (size_t i = 0; i < ends.size(); i += hn::Lanes(tag)) {
      const auto value =
          hn::Mul(hn::Sub(hn::LoadU(tag, scores + first + i), hn::LoadU(tag, &ends[i])),
                  hn::LoadU(tag, slopes + i));
      const auto scaled =
          hn::Mul(hn::Clamp(value, hn::Zero(tag), hn::Set(tag, 1)), hn::Set(tag, kFullProbability));
      hn::StoreU(hn::DemoteTo(short_tag, hn::ConvertInRangeTo(IntTag(), scaled)), short_tag,
                 &probabilities[first + i]);
    }
  }
}

int32_t ComputeDotProductKernel(std::span<const int16_t> left, const int16_t* right) {
#if HWY_TARGET == HWY_SCALAR
  return std::inner_product(left.begin(), left.end(), right, 0);
#else
  const IntTag tag;
  const hn::Repartition<int16_t, IntTag> short_tag;
  Ints sum = hn::Zero(tag);
  for (size_t i = 0; i < left.size(); i += hn::Lanes(short_tag)) {
    sum = hn::Add(sum, hn::WidenMulPairwiseAdd(tag, hn::LoadU(short_tag, &left[i]),
                                               hn::LoadU(short_tag, right + i)));
  }
  return hn::ReduceSum(tag, sum);
#endif
}

void AddResidualsKernel(const ByteVectors& vectors, std::span<const uint32_t> indices,
                        std::span<const float> weights, std::span<float> sum) {
  const FloatTag tag;
  const size_t lanes = hn::Lanes(tag);
  const auto get_bytes = [&](size_t i) {
    return reinterpret_cast<const uint8_t*>(&vectors.words[indices[i] * vectors.word_count]);
  };
  const auto load_codes = [&](const uint8_t* bytes) HWY_ATTR {
    const Ints codes = hn::PromoteTo(IntTag(), hn::LoadU(hn::Rebind<uint8_t, FloatTag>(), bytes));
    return hn::ConvertTo(tag, hn::Sub(codes, hn::Set(IntTag(), 64)));
  };
  size_t first = 0;
  for (; first + 2 * lanes <= sum.size(); first += 2 * lanes) {
    auto low = hn::LoadU(tag, &sum[first]);
    auto high = hn::LoadU(tag, &sum[first + lanes]);
    for (size_t i = 0; i < indices.size(); ++i) {
      const auto factor = hn::Set(tag, weights[i] * vectors.scales[indices[i]]);
      low = hn::Add(low, hn::Mul(factor, load_codes(get_bytes(i) + first)));
      high = hn::Add(high, hn::Mul(factor, load_codes(get_bytes(i) + first + lanes)));
    }
    hn::StoreU(low, tag, &sum[first]);
    hn::StoreU(high, tag, &sum[first + lanes]);
  }
  for (size_t i = 0; first < sum.size() && i < indices.size(); ++i) {
    const float factor = weights[i] * vectors.scales[indices[i]];
    for (size_t j = first; j < sum.size(); ++j) sum[j] += factor * (get_bytes(i)[j] - 64);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(AddResidualsKernel);
HWY_EXPORT(QuantizeKernel);
HWY_EXPORT(ComputeByteScoresKernel);
HWY_EXPORT(ApplyRampsKernel);
HWY_EXPORT(ComputeDotProductKernel);

// Finite, so that a ramp with slope 0 does not turn it into NaN.
constexpr float kPaddingScore = 1e38F;

}  // namespace

void ByteVectors::Append(MatrixView vectors, std::span<const float> center) {
  const size_t count = size() + vectors.row_count();
  word_count = hwy::DivCeil(center.size(), 4);
  words.resize(count * word_count);
  scales.resize(count);
  offsets.resize(count);
  constants.resize(count);
  HWY_DYNAMIC_DISPATCH(QuantizeKernel)(vectors, center.data(), *this);
}

void BytePanels::Assign(const ByteVectors& vectors, std::span<const uint32_t> indices) {
  const size_t column_count = hwy::RoundUpTo(indices.size(), kPanelWidth);
  const size_t word_count = vectors.word_count;
  words.resize(column_count * word_count);
  TransposeIntoPanels<kPanelWidth>(
      indices.size(), word_count,
      [&](size_t column) { return &vectors.words[indices[column] * word_count]; }, words.data());
  scales.assign(column_count, 0);
  offsets.assign(column_count, 0);
  constants.assign(column_count, kPaddingScore);
  for (size_t column = 0; column < indices.size(); ++column) {
    const size_t index = indices[column];
    scales[column] = vectors.scales[index];
    offsets[column] = vectors.offsets[index];
    constants[column] = vectors.constants[index];
  }
}

void ComputeByteScores(const ByteVectors& rows, std::span<const uint32_t> row_indices,
                       const BytePanels& columns, hwy::AlignedVector<float>& scores) {
  scores.resize(std::max(scores.size(), hwy::RoundUpTo(row_indices.size(), 4) * columns.stride()));
  HWY_DYNAMIC_DISPATCH(ComputeByteScoresKernel)(rows, row_indices, columns, scores.data());
}

void ApplyRamps(const float* scores, std::span<const float> ends, std::span<const float> slopes,
                std::span<int16_t> probabilities) {
  HWY_DYNAMIC_DISPATCH(ApplyRampsKernel)(scores, ends, slopes.data(), probabilities);
}

int32_t ComputeDotProduct(std::span<const int16_t> left, const int16_t* right) {
  return HWY_DYNAMIC_DISPATCH(ComputeDotProductKernel)(left, right);
}

void AddResiduals(const ByteVectors& vectors, std::span<const uint32_t> indices,
                  std::span<const float> weights, std::span<float> sum) {
  HWY_DYNAMIC_DISPATCH(AddResidualsKernel)(vectors, indices, weights, sum);
}

}  // namespace flashvec
#endif  // HWY_ONCE

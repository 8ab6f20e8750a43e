// With the center c, let b = x - c, and a = q - c, or a = q under the inner product. The distance
// is then |a|^2 + |b|^2 - 2 a.b, half of that for cosine, or -q.c - a.b. If a' and b' are the
// rounded vectors, a.b <= a'.b' + |a - a'| |b| + (|a| + |a - a'|) |b - b'|.
#include "index/kernels/bounded_search.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>

#include "index/kernels/exact_search.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/kernels/bounded_search.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kPanelWidth = RoundedRows::kPanelWidth;
// With two SIMD vectors of rows, eight independent sums hide the latency of the multiplication.
constexpr size_t kTileQueryCount = 4;

using SumTag = hn::CappedTag<int32_t, kPanelWidth / 2>;
using Sums = hn::Vec<SumTag>;

// Appends the rows from `first_row` whose `sums` do not rule them out for `query`.
HWY_INLINE void AppendCandidates(Sums sums, const RoundedRows& queries, size_t query,
                                 const RoundedRows& vectors, size_t first_row,
                                 std::vector<uint32_t>& rows) {
  const hn::RebindToFloat<SumTag> tag;
  const auto load = [&](const std::vector<float>& values) {
    return hn::LoadU(tag, values.data() + first_row);
  };
  auto margin = hn::MulSub(hn::Mul(hn::ConvertTo(tag, sums), load(vectors.scales)),
                           hn::Set(tag, queries.scales[query]), load(vectors.thresholds));
  margin = hn::MulAdd(load(vectors.norms), hn::Set(tag, queries.errors[query]), margin);
  margin = hn::MulAdd(load(vectors.errors), hn::Set(tag, queries.norms[query]), margin);
  const auto passes = hn::Gt(margin, hn::Set(tag, queries.thresholds[query]));
  for (uint64_t bits = hn::BitsFromMask(tag, passes); bits != 0; bits &= bits - 1) {
    rows.push_back(first_row + hwy::Num0BitsBelowLS1Bit_Nonzero64(bits));
  }
}

// `offsets` cancel the 128 that makes the vector codes unsigned.
HWY_INLINE void FilterTile(const RoundedRows& queries, size_t first_query, const int32_t* offsets,
                           const RoundedRows& vectors, size_t first_row,
                           std::vector<uint32_t>* candidates) {
  const SumTag tag;
  const hn::RebindToUnsigned<SumTag> word_tag;
  const hn::Repartition<uint8_t, SumTag> unsigned_tag;
  const hn::Repartition<int8_t, SumTag> signed_tag;
  const size_t lanes = hn::Lanes(tag);
  const size_t word_count = vectors.word_count;
  const size_t lane = first_row % kPanelWidth;
  const uint32_t* panel = vectors.code_words.data() + (first_row - lane) * word_count + lane;
  const uint32_t* query_words = queries.code_words.data() + first_query * word_count;
  Sums low_sums[kTileQueryCount];
  Sums high_sums[kTileQueryCount];
  HWY_UNROLL(4)
  for (size_t i = 0; i < kTileQueryCount; ++i) {
    low_sums[i] = high_sums[i] = hn::Set(tag, offsets[i]);
  }
  for (size_t word = 0; word < word_count; ++word, panel += kPanelWidth) {
    const auto low = hn::BitCast(unsigned_tag, hn::LoadU(word_tag, panel));
    const auto high = hn::BitCast(unsigned_tag, hn::LoadU(word_tag, panel + lanes));
    HWY_UNROLL(4)
    for (size_t i = 0; i < kTileQueryCount; ++i) {
      const auto codes =
          hn::BitCast(signed_tag, hn::Set(word_tag, query_words[i * word_count + word]));
      low_sums[i] = hn::SumOfMulQuadAccumulate(tag, low, codes, low_sums[i]);
      high_sums[i] = hn::SumOfMulQuadAccumulate(tag, high, codes, high_sums[i]);
    }
  }
  HWY_UNROLL(4)
  for (size_t i = 0; i < kTileQueryCount; ++i) {
    AppendCandidates(low_sums[i], queries, first_query + i, vectors, first_row, candidates[i]);
    AppendCandidates(high_sums[i], queries, first_query + i, vectors, first_row + lanes,
                     candidates[i]);
  }
}

// The row counts are multiples of kPanelWidth.
void FilterPairs(const RoundedRows& queries, const int32_t* offsets, const RoundedRows& vectors,
                 std::vector<uint32_t>* candidates) {
  for (size_t row = 0; row < vectors.scales.size(); row += 2 * hn::Lanes(SumTag())) {
    for (size_t query = 0; query < queries.scales.size(); query += kTileQueryCount) {
      FilterTile(queries, query, offsets + query, vectors, row, candidates + query);
    }
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(FilterPairs);

constexpr size_t kPanelWidth = RoundedRows::kPanelWidth;

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// Covers the underflow of float32 products.
constexpr float kAbsoluteSlack = 1e-30F;
// Beyond this share of candidates, searching all pairs at once is faster than each query's alone.
constexpr size_t kPairsPerCandidate = 20;

// Covers the float32 rounding of ExactSearch and of the filter, relative to the product of norms.
float GetRelativeSlack(size_t dimension) { return static_cast<float>(dimension + 16) * 0x1p-22F; }

// Padding rows have an infinite threshold and are never candidates.
RoundedRows AllocateRows(size_t row_count, size_t dimension) {
  const size_t padded_count = hwy::RoundUpTo(row_count, kPanelWidth);
  const size_t word_count = hwy::DivCeil(dimension, size_t{4});
  return {.word_count = word_count,
          .code_words = std::vector<uint32_t>(padded_count * word_count),
          .scales = std::vector<float>(padded_count),
          .norms = std::vector<float>(padded_count),
          .errors = std::vector<float>(padded_count),
          .thresholds = std::vector<float>(padded_count, kInfinity)};
}

// Rounds `vector` - `center` to `codes`, and sets the scale, norm and error of `row`.
void RoundRow(std::span<const float> vector, std::span<const float> center, size_t row,
              RoundedRows& rows, std::span<int8_t> codes) {
  float magnitude = std::numeric_limits<float>::min() * 127;
  for (size_t i = 0; i < vector.size(); ++i) {
    magnitude = std::max(magnitude, std::abs(vector[i] - center[i]));
  }
  const float scale = magnitude / 127;
  double squared_norm = 0;
  double squared_error = 0;
  for (size_t i = 0; i < vector.size(); ++i) {
    const double value = vector[i] - center[i];
    codes[i] = static_cast<int8_t>(value / scale + std::copysign(0.5, value));
    const double error = value - static_cast<double>(scale) * codes[i];
    squared_norm += value * value;
    squared_error += error * error;
  }
  rows.scales[row] = scale;
  rows.norms[row] = static_cast<float>(std::sqrt(squared_norm));
  rows.errors[row] = static_cast<float>(std::sqrt(squared_error)) +
                     GetRelativeSlack(vector.size()) * rows.norms[row];
}

// The share of |a|^2 + |b|^2 in the threshold.
float GetNormThreshold(float norm, size_t dimension) {
  return (0.5F - GetRelativeSlack(dimension)) * norm * norm;
}

std::vector<float> ComputeCenter(MatrixView vectors) {
  constexpr size_t kSampleCount = 256;
  const size_t count = std::min(kSampleCount, vectors.row_count());
  std::vector<float> center(vectors.dimension());
  for (size_t sample = 0; sample < count; ++sample) {
    const std::span<const float> vector = vectors.row(sample * vectors.row_count() / count);
    for (size_t i = 0; i < center.size(); ++i) center[i] += vector[i] / static_cast<float>(count);
  }
  return center;
}

}  // namespace

BoundedSearch::BoundedSearch(Metric metric, MatrixView vectors, std::span<const uint64_t> ids)
    : metric_(metric),
      vectors_(vectors),
      ids_(ids),
      center_(ComputeCenter(vectors)),
      rounded_vectors_(RoundVectors()) {}

RoundedRows BoundedSearch::RoundVectors() const {
  RoundedRows rows = AllocateRows(vectors_.row_count(), vectors_.dimension());
  std::vector<int8_t> codes(4 * rows.word_count);
  for (size_t row = 0; row < vectors_.row_count(); ++row) {
    RoundRow(vectors_.row(row), center_, row, rows, codes);
    rows.thresholds[row] =
        metric_ == kInnerProduct ? 0 : GetNormThreshold(rows.norms[row], vectors_.dimension());
    const size_t lane = row % kPanelWidth;
    uint32_t* panel = rows.code_words.data() + (row - lane) * rows.word_count + lane;
    for (size_t word = 0; word < rows.word_count; ++word) {
      std::memcpy(&panel[word * kPanelWidth], &codes[4 * word], 4);
      panel[word * kPanelWidth] ^= 0x80808080;
    }
  }
  return rows;
}

RoundedRows BoundedSearch::RoundQueries(MatrixView queries,
                                        std::span<const ExactNeighbor> bounds) const {
  const size_t dimension = queries.dimension();
  const std::vector<float> origin(dimension);
  const float center_norm = std::sqrt(-ComputeDistance(kInnerProduct, center_, center_));
  RoundedRows rows = AllocateRows(queries.row_count(), dimension);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    const std::span<const float> query = queries.row(row);
    auto* codes = reinterpret_cast<int8_t*>(rows.code_words.data() + row * rows.word_count);
    RoundRow(query, metric_ == kInnerProduct ? origin : center_, row, rows, {codes, dimension});
    const float norm = rows.norms[row];
    rows.norms[row] += rows.errors[row];
    const float bound = static_cast<float>(bounds[row].distance) + kAbsoluteSlack;
    rows.thresholds[row] =
        metric_ == kInnerProduct
            ? ComputeDistance(kInnerProduct, query, center_) - bound -
                  GetRelativeSlack(dimension) * norm * center_norm
            : GetNormThreshold(norm, dimension) - (metric_ == kCosine ? bound : bound / 2);
  }
  return rows;
}

std::vector<std::vector<uint32_t>> BoundedSearch::FindCandidates(
    MatrixView queries, std::span<const ExactNeighbor> bounds) const {
  const RoundedRows rounded = RoundQueries(queries, bounds);
  std::vector<int32_t> offsets(rounded.scales.size());
  const auto* codes = reinterpret_cast<const int8_t*>(rounded.code_words.data());
  for (int32_t& offset : offsets) {
    offset = -128 * std::accumulate(codes, codes + 4 * rounded.word_count, 0);
    codes += 4 * rounded.word_count;
  }
  std::vector<std::vector<uint32_t>> candidates(offsets.size());
  HWY_DYNAMIC_DISPATCH(FilterPairs)(rounded, offsets.data(), rounded_vectors_, candidates.data());
  candidates.resize(queries.row_count());
  return candidates;
}

GroundTruth BoundedSearch::Search(MatrixView queries, std::span<const ExactNeighbor> bounds,
                                  size_t k, size_t max_tie_count) const {
  const auto search = [&](size_t first_query, size_t query_count, MatrixView vectors,
                          std::span<const uint64_t> ids) {
    ExactSearch exact(metric_, queries.SliceRows(first_query, query_count), k, max_tie_count);
    exact.SetBounds(bounds.subspan(first_query, query_count));
    exact.AddVectors(vectors, ids);
    return std::move(exact).FinishUnordered();
  };
  const std::vector<std::vector<uint32_t>> candidates = FindCandidates(queries, bounds);
  size_t candidate_count = 0;
  for (const std::vector<uint32_t>& rows : candidates) candidate_count += rows.size();
  if (candidate_count * kPairsPerCandidate > queries.row_count() * ids_.size()) {
    return search(0, queries.row_count(), vectors_, ids_);
  }

  GroundTruth neighbors(queries.row_count());
  std::vector<uint64_t> ids;
  for (size_t query = 0; query < queries.row_count(); ++query) {
    ids.clear();
    for (const uint32_t row : candidates[query]) ids.push_back(ids_[row]);
    neighbors[query] = std::move(search(query, 1, GatherRows(vectors_, candidates[query]), ids)[0]);
  }
  return neighbors;
}

}  // namespace flashvec
#endif  // HWY_ONCE

#include "index/encoding/residual_scorer.h"

#include <array>
#include <bit>
#include <cmath>

#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"
#include "util/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encoding/residual_scorer.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

#include "index/encoding/residual_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

// Floating-point sums use four lanes on every target, which fixes their order.
using QuadTag = hn::FixedTag<float, kQuadSize>;
using QuadVector = hn::Vec<QuadTag>;

using Scratch = ResidualScorer::Scratch;

// Everything that the kernel needs about one list and the query.
struct ListPlan {
  const char* codes = nullptr;
  const char* factors = nullptr;
  size_t capacity = 0;
  size_t factor_bytes = 0;
  int magnitude_bits = 0;
  Metric metric = kL2;
  ResidualHeader header;

  // A multiple of TrellisDecoder::kUnrollFactor. An added field has zero weights.
  size_t field_count = 0;
  const uint32_t* column_offsets = nullptr;
  const uint32_t* shift_indices = nullptr;
  const uint32_t* width_indices = nullptr;
  const int8_t* high_weights = nullptr;
  const int8_t* low_weights = nullptr;
  int32_t high_weight_sum = 0;
  int32_t low_weight_sum = 0;
  // Converts the kernel's integer sum to the inner product of the query and the code.
  float product_scale = 0;

  float reference_distance = 0;
  // Inner product only: the query's component along the reference point.
  float radial_component = 0;

  // The memory that remains to be prefetched. The steps cover a list of the same size by the end
  // of the scan.
  std::span<const char> next_data;
};

float SumQuad(QuadVector vector) {
  std::array<float, kQuadSize> lanes;
  hn::StoreU(vector, QuadTag(), lanes.data());
  return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]);
}

// Adds the quads of `values` to `sums`, the lowest first.
template <typename Vector>
HWY_INLINE QuadVector AddQuads(QuadVector sums, Vector values) {
  if constexpr (hn::MaxLanes(hn::DFromV<Vector>()) == kQuadSize) {
    return hn::Add(sums, values);
  } else {
    const hn::Half<hn::DFromV<Vector>> tag;
    return AddQuads(AddQuads(sums, hn::LowerHalf(tag, values)), hn::UpperHalf(tag, values));
  }
}

// Calls visit(tag, first dimension) for whole vectors, and then for the remaining quads.
template <typename Visitor>
HWY_INLINE void VisitDimensions(size_t padded_dimension, const Visitor& visit) {
  size_t i = 0;
  for (; i + kLanes <= padded_dimension; i += kLanes) visit(FloatTag(), i);
  for (; i < padded_dimension; i += kQuadSize) visit(QuadTag(), i);
}

// residual = query - reference point.
void SubtractReference(const float* query, const char* reference, std::span<float> residual,
                       ListPlan& plan) {
  const float scale = plan.header.reference_scale;
  QuadVector squares = hn::Zero(QuadTag());
  VisitDimensions(residual.size(), [&](auto tag, size_t i) HWY_ATTR {
    const auto point = hn::Mul(LoadReferenceCodes(tag, reference, i), hn::Set(tag, scale));
    const auto difference = hn::Sub(hn::LoadU(tag, query + i), point);
    hn::StoreU(difference, tag, &residual[i]);
    squares = AddQuads(squares, hn::Mul(difference, difference));
  });
  plan.reference_distance = SumQuad(squares);
}

// residual = query - its projection onto the reference point.
void SubtractProjection(const float* query, const char* reference, std::span<float> residual,
                        ListPlan& plan) {
  QuadVector products = hn::Zero(QuadTag());
  QuadVector squares = hn::Zero(QuadTag());
  VisitDimensions(residual.size(), [&](auto tag, size_t i) HWY_ATTR {
    const auto codes = LoadReferenceCodes(tag, reference, i);
    products = AddQuads(products, hn::Mul(codes, hn::LoadU(tag, query + i)));
    squares = AddQuads(squares, hn::Mul(codes, codes));
  });
  const float product = SumQuad(products);
  const float squared_norm = std::max(SumQuad(squares), 1.0F);
  plan.reference_distance = -product * plan.header.reference_scale;
  plan.radial_component = product / std::sqrt(squared_norm);
  const float multiple = product / squared_norm;
  VisitDimensions(residual.size(), [&](auto tag, size_t i) HWY_ATTR {
    const auto projection = hn::Mul(LoadReferenceCodes(tag, reference, i), hn::Set(tag, multiple));
    hn::StoreU(hn::Sub(hn::LoadU(tag, query + i), projection), tag, &residual[i]);
  });
}

template <int kBegin, int kEnd>
HWY_INLINE Words ExtractBits(Words words) {
  return hn::ShiftRight<32 - kEnd + kBegin>(hn::ShiftLeft<32 - kEnd>(words));
}

// Fills the arrays of `scratch` that have an element for each field.
void UnpackFields(const char* field_table, Scratch& scratch, ListPlan& plan) {
  static constexpr auto kPhases = [] {
    std::array<uint32_t, kLanes + TrellisDecoder::kPhaseCount> phases{};
    for (size_t i = 0; i < phases.size(); ++i) phases[i] = i % TrellisDecoder::kPhaseCount;
    return phases;
  }();
  const WordTag tag;
  const size_t count = plan.header.field_count;
  const auto* bytes = reinterpret_cast<const uint8_t*>(field_table);
  const Words min_scale = hn::BitCast(tag, hn::Set(FloatTag(), Field::DecodeScale(0)));
  for (size_t i = 0; i < count; i += kLanes) {
    const Words fields = hn::BitCast(
        tag, hn::LoadN(ByteTag(), bytes + i * sizeof(Field), (count - i) * sizeof(Field)));
    const Words phases = hn::LoadU(tag, &kPhases[i % TrellisDecoder::kPhaseCount]);
    const Words quads = ExtractBits<0, Field::kWordBit>(fields);
    const Words words = ExtractBits<Field::kWordBit, Field::kShiftBit>(fields);
    const Words shifts = ExtractBits<Field::kShiftBit, Field::kWidthBit>(fields);
    const Words widths = ExtractBits<Field::kWidthBit, Field::kScaleBit>(fields);
    const Words scale_codes = hn::ShiftRight<Field::kScaleBit>(fields);
    hn::StoreU(hn::Mul(words, hn::Set(tag, plan.capacity * sizeof(uint32_t))), tag,
               &scratch.column_offsets[i]);
    hn::StoreU(hn::MulAdd(phases, hn::Set(tag, kShiftCount), shifts), tag,
               &scratch.shift_indices[i]);
    hn::StoreU(hn::MulAdd(phases, hn::Set(tag, kMaxFieldWidth), widths), tag,
               &scratch.width_indices[i]);
    hn::StoreU(hn::Mul(quads, hn::Set(tag, kQuadSize)), tag, &scratch.first_dimensions[i]);
    const Words scales = hn::Add(min_scale, hn::ShiftLeft<Field::kScaleStepBit>(scale_codes));
    hn::StoreU(hn::BitCast(FloatTag(), scales), FloatTag(), &scratch.scales[i]);
  }
  plan.field_count = RoundUp(count, TrellisDecoder::kUnrollFactor);
  plan.column_offsets = scratch.column_offsets.data();
  plan.shift_indices = scratch.shift_indices.data();
  plan.width_indices = scratch.width_indices.data();
}

// Fills scratch.weights, and returns the largest magnitude of a weight.
float ComputeWeights(size_t field_count, Scratch& scratch) {
  const QuadTag tag;
  const float* residual = scratch.query_residual.data();
  const uint32_t* first_dimensions = scratch.first_dimensions.data();
  const float* scales = scratch.scales.data();
  float* weights = scratch.weights.data();
  QuadVector max_weights = hn::Zero(tag);
  for (size_t i = 0; i < field_count; ++i) {
    const QuadVector weight =
        hn::Mul(hn::LoadU(tag, residual + first_dimensions[i]), hn::Set(tag, scales[i]));
    hn::StoreU(weight, tag, weights + i * kQuadSize);
    max_weights = hn::Max(max_weights, hn::Abs(weight));
  }
  hn::StoreU(hn::Zero(FloatTag()), FloatTag(), weights + field_count * kQuadSize);
  return hn::ReduceMax(tag, max_weights);
}

// Rounds each weight to high * 2^kLowWeightBits + low, with both parts in [-127, 127].
void QuantizeWeights(float max_weight, Scratch& scratch, ListPlan& plan) {
  const FloatTag tag;
  const hn::Rebind<int8_t, FloatTag> byte_tag;
  constexpr float kMaxInteger = INT8_MAX << kLowWeightBits;
  const Floats divisor = hn::Set(tag, max_weight > 0 ? max_weight : 1);
  Ints high_sums = hn::Zero(IntTag());
  Ints low_sums = hn::Zero(IntTag());
  for (size_t i = 0; i < plan.field_count * kQuadSize; i += kLanes) {
    const Floats ratio = hn::Div(hn::LoadU(tag, &scratch.weights[i]), divisor);
    const Ints weight = hn::NearestInt(hn::Mul(ratio, hn::Set(tag, kMaxInteger)));
    const Ints high = RoundWeights(weight);
    const Ints low = hn::Sub(weight, hn::ShiftLeft<kLowWeightBits>(high));
    hn::StoreU(hn::DemoteTo(byte_tag, high), byte_tag, &scratch.high_weights[i]);
    hn::StoreU(hn::DemoteTo(byte_tag, low), byte_tag, &scratch.low_weights[i]);
    high_sums = hn::Add(high_sums, high);
    low_sums = hn::Add(low_sums, low);
  }
  plan.high_weights = scratch.high_weights.data();
  plan.low_weights = scratch.low_weights.data();
  plan.high_weight_sum = hn::ReduceSum(IntTag(), high_sums);
  plan.low_weight_sum = hn::ReduceSum(IntTag(), low_sums);
  plan.product_scale = max_weight / (2 * INT8_MAX);
}

// Applies the factors of the entries from `first_entry` to their codes' products with the query.
template <size_t kFactorBytes>
HWY_INLINE Floats EstimateDistances(const ListPlan& plan, size_t first_entry, Floats products) {
  const WordTag word_tag;
  const auto* columns = reinterpret_cast<const uint8_t*>(plan.factors) + first_entry;
  Words factors = hn::Zero(word_tag);
  HWY_UNROLL(4)
  for (size_t i = 1; i <= kFactorBytes; ++i) {
    const uint8_t* column = columns + (kFactorBytes - i) * plan.capacity;
    const auto bytes = hn::LoadU(hn::Rebind<uint8_t, WordTag>(), column);
    factors = hn::Or(hn::ShiftLeft<8>(factors), hn::PromoteTo(word_tag, bytes));
  }

  return CombineFactors(plan.metric, DecodeFactors(plan.header, plan.magnitude_bits, factors),
                        products, plan.reference_distance, plan.radial_component);
}

// Replaces the products in the first `end` elements of `values` by distances. `plan` is a copy, so
// that the stores cannot alias it.
template <size_t kFactorBytes = kMinFactorBytes>
HWY_INLINE void ApplyFactors(ListPlan plan, size_t end, float* values) {
  if constexpr (kFactorBytes < kMaxFactorBytes) {
    if (plan.factor_bytes > kFactorBytes) return ApplyFactors<kFactorBytes + 1>(plan, end, values);
  }
  for (size_t entry = 0; entry < end; entry += kLanes) {
    PrefetchPrefix<4 * kVectorBytes>(plan.next_data);
    const Floats products = hn::LoadU(FloatTag(), values + entry);
    hn::StoreU(EstimateDistances<kFactorBytes>(plan, entry, products), FloatTag(), values + entry);
  }
}

// Writes the inner products of the query and the codes of kVectorCount * kLanes entries. A field
// costs each vector a load and 4 AVX-512 operations, and its constants are loaded once for the
// tile.
template <size_t kVectorCount, bool kHasWideWeights>
HWY_NOINLINE void MultiplyTile(ListPlan& plan, size_t first_entry, float* products) {
  const char* words = plan.codes + first_entry * sizeof(uint32_t);
  Sums high_sums[kVectorCount];
  Sums low_sums[kVectorCount];
  TrellisDecoder::State states[kVectorCount];
  HWY_UNROLL(8)
  for (size_t v = 0; v < kVectorCount; ++v) {
    high_sums[v] = low_sums[v] = Sums{};
    states[v] = TrellisDecoder::CreateState();
  }
  // The first layer is cyclic: its last two fields are also the steps -2 and -1.
  HWY_UNROLL(2)
  for (size_t distance = 2; distance > 0; --distance) {
    const size_t i = std::max<size_t>(plan.header.first_layer_size, distance) - distance;
    const size_t phase = (2 * TrellisDecoder::kPhaseCount - distance) % TrellisDecoder::kPhaseCount;
    const TrellisDecoder decoder(phase * kShiftCount + plan.shift_indices[i] % kShiftCount,
                                 phase * kMaxFieldWidth + plan.width_indices[i] % kMaxFieldWidth);
    const char* column = words + plan.column_offsets[i];
    HWY_UNROLL(8)
    for (size_t v = 0; v < kVectorCount; ++v) {
      decoder.DecodeLevels(LoadWords(column + v * kVectorBytes), states[v]);
    }
  }
  constexpr size_t kUnrollFactor = TrellisDecoder::kUnrollFactor;
  std::span<const char> next_data = plan.next_data;
  for (size_t first = 0; first < plan.field_count; first += kUnrollFactor) {
    PrefetchPrefix<kUnrollFactor * kVectorCount * kVectorBytes / 4>(next_data);
    HWY_UNROLL(2)
    for (size_t step = 0; step < kUnrollFactor; ++step) {
      const size_t i = first + step;
      const TrellisDecoder decoder(plan.shift_indices[i], plan.width_indices[i]);
      const char* column = words + plan.column_offsets[i];
      HWY_UNROLL(8)
      for (size_t v = 0; v < kVectorCount; ++v) {
        const Words levels = decoder.DecodeLevels(LoadWords(column + v * kVectorBytes), states[v]);
        high_sums[v] = AddProducts(levels, plan.high_weights + i * kQuadSize, high_sums[v]);
        if constexpr (kHasWideWeights) {
          low_sums[v] = AddProducts(levels, plan.low_weights + i * kQuadSize, low_sums[v]);
        }
      }
    }
  }
  plan.next_data = next_data;
  HWY_UNROLL(8)
  for (size_t v = 0; v < kVectorCount; ++v) {
    const FloatTag tag;
    Floats sums = CenterProducts(high_sums[v], plan.high_weight_sum);
    if constexpr (kHasWideWeights) {
      const Floats unit = hn::Set(tag, 1.0F / (1 << kLowWeightBits));
      sums = hn::Add(sums, hn::Mul(CenterProducts(low_sums[v], plan.low_weight_sum), unit));
    }
    hn::StoreU(hn::Mul(sums, hn::Set(tag, plan.product_scale)), tag,
               products + first_entry + v * kLanes);
  }
}

// Covers the entries in [first_entry, end) with the fewest tiles, of nearly equal sizes: a tile of
// one or two vectors would wait for the latency of its sums.
template <size_t kVectorCount, bool kHasWideWeights>
void MultiplyTiles(ListPlan& plan, size_t first_entry, size_t end, float* products) {
  constexpr size_t kTileSize = kVectorCount * kLanes;
  while (end - first_entry > hwy::DivCeil(end - first_entry, kTileSize) * (kTileSize - kLanes)) {
    MultiplyTile<kVectorCount, kHasWideWeights>(plan, first_entry, products);
    first_entry += kTileSize;
  }
  if constexpr (kVectorCount > 1) {
    MultiplyTiles<kVectorCount - 1, kHasWideWeights>(plan, first_entry, end, products);
  }
}

void ScoreResidualList(const Codec& codec, const ListHeader& header, const char* list,
                       const float* query, std::span<const char> next_data, Scratch& scratch,
                       float* distances) {
  const ListLayout& layout = codec.layout();
  const pb::Codec& proto = codec.ToProto();
  ListPlan plan{
      .codes = list + ListLayout::kCodesOffset,
      .factors = list + layout.factors_offset,
      .capacity = proto.list_capacity(),
      .factor_bytes = proto.factor_bytes(),
      .magnitude_bits = static_cast<int>(GetMagnitudeBits(proto.metric(), proto.factor_bytes())),
      .metric = proto.metric(),
      .header = header.residual,
      .next_data = next_data};
  if (plan.metric == kInnerProduct) {
    SubtractProjection(query, list + layout.reference_offset, scratch.query_residual, plan);
  } else {
    SubtractReference(query, list + layout.reference_offset, scratch.query_residual, plan);
  }
  scratch.reference_distance = plan.reference_distance;
  scratch.radial_component = plan.radial_component;
  UnpackFields(list + layout.fields_offset, scratch, plan);
  QuantizeWeights(ComputeWeights(plan.header.field_count, scratch), scratch, plan);
  // Each vector of a tile occupies registers for its trellis state and for one or two sums.
  constexpr size_t kRegisterCount = HWY_MAX_BYTES >= 64 ? 21 : 9;
  constexpr size_t kStateSize = sizeof(TrellisDecoder::State) / sizeof(Words);
  const size_t end = RoundUp(header.entry_count, kLanes);
  if (plan.header.needs_wide_weights != 0) {
    MultiplyTiles<kRegisterCount / (kStateSize + 2), true>(plan, 0, end, distances);
  } else {
    MultiplyTiles<std::min<size_t>(kRegisterCount / (kStateSize + 1), 8), false>(plan, 0, end,
                                                                                 distances);
  }
  ApplyFactors(plan, end, distances);
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {

HWY_EXPORT(ScoreResidualList);

void ResidualScorer::Reset(const Codec& codec, std::span<const float> query) {
  codec_ = &codec;
  query_ = query;
  const size_t padded_dimension = RoundUp(codec.dimension(), kQuadSize);
  is_transformed_.assign(codec.transforms().size(), false);
  transformed_queries_.resize(codec.transforms().size() * padded_dimension);

  const size_t max_field_count = RoundUp(GetMaxFieldCount(codec.ToProto()), kMaxLaneCount);
  const size_t max_weight_count = max_field_count * kQuadSize + kMaxLaneCount;
  scratch_.query_residual.resize(padded_dimension);
  scratch_.column_offsets.resize(max_field_count);
  scratch_.shift_indices.resize(max_field_count);
  scratch_.width_indices.resize(max_field_count);
  scratch_.first_dimensions.resize(max_field_count);
  scratch_.scales.resize(max_field_count);
  scratch_.weights.resize(max_weight_count);
  scratch_.high_weights.resize(max_weight_count);
  scratch_.low_weights.resize(max_weight_count);
}

void ResidualScorer::ScoreList(const ListHeader& header, const char* list,
                               std::span<const char> next_data, float* distances) {
  if (header.entry_count == 0) return;
  const float* query = GetTransformedQuery(header.residual.transform_index);
  HWY_DYNAMIC_DISPATCH(ScoreResidualList)(*codec_, header, list, query, next_data, scratch_,
                                          distances);
}

const float* ResidualScorer::GetTransformedQuery(size_t transform_index) {
  float* transformed = &transformed_queries_[transform_index * scratch_.query_residual.size()];
  if (!is_transformed_[transform_index]) {
    codec_->transforms()[transform_index].Apply({query_.data(), 1, query_.size()}, transformed);
    is_transformed_[transform_index] = true;
  }
  return transformed;
}

}  // namespace flashvec
#endif  // HWY_ONCE

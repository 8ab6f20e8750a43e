#include "index/encoding/residual_scorer.h"

#include <array>
#include <bit>
#include <cmath>

#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"
#include "index/encoding/trellis.h"
#include "util/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encoding/residual_scorer.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Every 32-bit lane holds one entry, and its four bytes hold the four dimensions of a field.
using FloatTag = hn::CappedTag<float, kMaxLaneCount>;
using IntTag = hn::RebindToSigned<FloatTag>;
using WordTag = hn::RebindToUnsigned<FloatTag>;
using ByteTag = hn::Repartition<uint8_t, FloatTag>;
using Floats = hn::Vec<FloatTag>;
using Ints = hn::Vec<IntTag>;
using Words = hn::Vec<WordTag>;
constexpr size_t kLanes = hn::MaxLanes(FloatTag());
constexpr size_t kVectorBytes = kLanes * sizeof(uint32_t);

// Floating-point sums use four lanes on every target, which fixes their order.
using QuadTag = hn::FixedTag<float, kQuadSize>;
using QuadVector = hn::Vec<QuadTag>;

using FieldPlan = ResidualScorer::FieldPlan;
using Scratch = ResidualScorer::Scratch;

// A wide weight is two int8 values, and takes two products.
constexpr int kLowWeightBits = 7;

// Everything that the kernel needs about one list and the query.
struct ListPlan {
  const char* codes = nullptr;
  const char* factors = nullptr;
  size_t capacity = 0;
  size_t factor_bytes = 0;
  int magnitude_bits = 0;
  Metric metric = kL2;
  ResidualHeader header;

  std::span<const FieldPlan> fields;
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

QuadVector LoadReferenceCodes(const char* reference, size_t first) {
  const hn::Rebind<int16_t, QuadTag> short_tag;
  const auto* bytes = reinterpret_cast<const uint8_t*>(reference) + first * sizeof(int16_t);
  const auto codes = hn::BitCast(short_tag, hn::LoadU(hn::Full64<uint8_t>(), bytes));
  return hn::ConvertTo(QuadTag(), hn::PromoteTo(hn::RebindToSigned<QuadTag>(), codes));
}

// residual = query - reference point.
void SubtractReference(const float* query, const char* reference, std::span<float> residual,
                       ListPlan& plan) {
  const QuadTag tag;
  const QuadVector scale = hn::Set(tag, plan.header.reference_scale);
  QuadVector squares = hn::Zero(tag);
  for (size_t i = 0; i < residual.size(); i += kQuadSize) {
    const QuadVector difference =
        hn::Sub(hn::LoadU(tag, query + i), hn::Mul(LoadReferenceCodes(reference, i), scale));
    hn::StoreU(difference, tag, &residual[i]);
    squares = hn::Add(squares, hn::Mul(difference, difference));
  }
  plan.reference_distance = SumQuad(squares);
}

// residual = query - its projection onto the reference point.
void SubtractProjection(const float* query, const char* reference, std::span<float> residual,
                        ListPlan& plan) {
  const QuadTag tag;
  QuadVector products = hn::Zero(tag);
  QuadVector squares = hn::Zero(tag);
  for (size_t i = 0; i < residual.size(); i += kQuadSize) {
    const QuadVector codes = LoadReferenceCodes(reference, i);
    products = hn::Add(products, hn::Mul(codes, hn::LoadU(tag, query + i)));
    squares = hn::Add(squares, hn::Mul(codes, codes));
  }
  const float product = SumQuad(products);
  const float squared_norm = std::max(SumQuad(squares), 1.0F);
  plan.reference_distance = -product * plan.header.reference_scale;
  plan.radial_component = product / std::sqrt(squared_norm);
  const QuadVector multiple = hn::Set(tag, product / squared_norm);
  for (size_t i = 0; i < residual.size(); i += kQuadSize) {
    const QuadVector projection = hn::Mul(LoadReferenceCodes(reference, i), multiple);
    hn::StoreU(hn::Sub(hn::LoadU(tag, query + i), projection), tag, &residual[i]);
  }
}

// Fills scratch.fields and scratch.weights, and returns the largest magnitude of a weight.
float PlanFields(const char* field_table, Scratch& scratch, ListPlan& plan) {
  const QuadTag tag;
  const float* residual = scratch.query_residual.data();
  const std::span<FieldPlan> fields(scratch.fields.data(), plan.header.field_count);
  float* weights = scratch.weights.data();
  const uint32_t column_bytes = plan.capacity * sizeof(uint32_t);
  QuadVector max_weights = hn::Zero(tag);
  for (size_t i = 0; i < fields.size(); ++i) {
    const Field field = LoadField(field_table, i);
    fields[i] = {field.word() * column_bytes, field.shift(),
                 kLevelTables[field.width() - 1].data()};
    const QuadVector weight =
        hn::Mul(hn::LoadU(tag, residual + field.quad() * kQuadSize), hn::Set(tag, field.scale()));
    hn::StoreU(weight, tag, weights + i * kQuadSize);
    max_weights = hn::Max(max_weights, hn::Abs(weight));
  }
  hn::StoreU(hn::Zero(FloatTag()), FloatTag(), weights + fields.size() * kQuadSize);
  // The kernel takes fields in pairs. The added one has zero weights.
  scratch.fields[fields.size()] = fields[0];
  plan.fields = {fields.data(), RoundUp(fields.size(), 2)};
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
  for (size_t i = 0; i < plan.fields.size() * kQuadSize; i += kLanes) {
    const Floats ratio = hn::Div(hn::LoadU(tag, &scratch.weights[i]), divisor);
    const Ints weight = hn::NearestInt(hn::Mul(ratio, hn::Set(tag, kMaxInteger)));
    const Ints half = hn::Set(IntTag(), 1 << (kLowWeightBits - 1));
    const Ints high = hn::ShiftRight<kLowWeightBits>(hn::Add(weight, half));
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

// Returns the field's codes in the low bits of each byte. Up to three higher bits belong to other
// fields, and the level tables ignore them.
HWY_INLINE Words ExtractCodes(const char* words, const FieldPlan& field) {
  const WordTag tag;
  const auto bytes = hn::LoadU(ByteTag(), reinterpret_cast<const uint8_t*>(words + field.offset));
  return hn::And(hn::Shr(hn::BitCast(tag, bytes), hn::Set(tag, field.shift)),
                 hn::Set(tag, 0x0f0f0f0fU));
}

// Uses the low 4 bits of each index, whose high bit is clear.
HWY_INLINE Words LookUpBytes(Words table, Words indices) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3
  return hn::TableLookupBytes(table, indices);  // PSHUFB ignores bits 4 to 6.
#else
  return hn::TableLookupBytes(table, hn::And(indices, hn::Set(WordTag(), 0x0f0f0f0fU)));
#endif
}

// Returns kMaxLevel in the bytes whose code is odd, and 0 in the others.
HWY_INLINE Words ExpandLowBits(Words codes) {
  return hn::TableLookupBytes(hn::Set(WordTag(), kMaxLevel * 0x01000100U), codes);
}

HWY_INLINE Ints AddProducts(Words levels, const int8_t* weights, Ints sums) {
  const auto unsigned_bytes = hn::BitCast(ByteTag(), levels);
  const auto signed_bytes = hn::BitCast(
      hn::Repartition<int8_t, IntTag>(),
      hn::Set(IntTag(), LoadUnaligned<int32_t>(reinterpret_cast<const char*>(weights))));
#if HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL
  // Without VNNI the general operation takes 8 instructions. 7-bit levels cannot saturate these 3.
  const hn::Repartition<int16_t, IntTag> short_tag;
  const auto pairs = hn::SatWidenMulPairwiseAdd(short_tag, unsigned_bytes, signed_bytes);
  return hn::Add(sums, hn::WidenMulPairwiseAdd(IntTag(), pairs, hn::Set(short_tag, 1)));
#else
  return hn::SumOfMulQuadAccumulate(IntTag(), unsigned_bytes, signed_bytes, sums);
#endif
}

// Turns the sum of weight * level into twice the sum of weight * (level - kZeroLevel).
HWY_INLINE Floats CenterProducts(Ints sums, int32_t weight_sum) {
  const Ints offset = hn::Mul(hn::Set(IntTag(), weight_sum), hn::Set(IntTag(), kMaxLevel));
  return hn::ConvertTo(FloatTag(), hn::Sub(hn::Add(sums, sums), offset));
}

// Applies the factors of the entries from `first_entry` to their codes' products with the query.
HWY_INLINE Floats EstimateDistances(const ListPlan& plan, size_t first_entry, Floats products) {
  const FloatTag tag;
  const WordTag word_tag;
  const auto* columns = reinterpret_cast<const uint8_t*>(plan.factors) + first_entry;
  Words factors = hn::Zero(word_tag);
  for (size_t byte = plan.factor_bytes; byte-- > 0;) {
    const auto bytes = hn::LoadU(hn::Rebind<uint8_t, WordTag>(), columns + byte * plan.capacity);
    factors = hn::Or(hn::ShiftLeft<8>(factors), hn::PromoteTo(word_tag, bytes));
  }
  const ResidualHeader& header = plan.header;
  const Floats offset = hn::Set(tag, header.magnitude_offset);
  const Words low_codes = hn::And(factors, hn::Set(word_tag, (1U << plan.magnitude_bits) - 1));
  const Words steps = hn::Mul(low_codes, hn::Set(word_tag, header.magnitude_step));
  const Floats magnitudes =
      hn::Sub(hn::BitCast(tag, hn::Add(hn::BitCast(word_tag, offset), steps)), offset);
  const Ints high_codes = hn::BitCast(IntTag(), hn::ShiftRightSame(factors, plan.magnitude_bits));
  const Floats coefficients =
      hn::Add(hn::Set(tag, header.coefficient_min),
              hn::Mul(hn::ConvertTo(tag, high_codes), hn::Set(tag, header.coefficient_step)));

  Floats distances = hn::Set(tag, plan.reference_distance);
  if (plan.metric == kInnerProduct) {
    const Floats radial = hn::Mul(coefficients, hn::Set(tag, plan.radial_component));
    distances = hn::Sub(distances, hn::Add(radial, hn::Mul(magnitudes, products)));
  } else {
    const Floats difference = hn::Sub(magnitudes, hn::Mul(coefficients, products));
    distances = hn::ZeroIfNegative(hn::Add(distances, hn::Mul(magnitudes, difference)));
    distances = hn::Mul(distances, hn::Set(tag, plan.metric == kCosine ? 0.5F : 1.0F));
  }
  const Floats max_distance = hn::Set(tag, kMaxDistance);
  return hn::IfThenElse(hn::Lt(hn::Abs(distances), max_distance), distances, max_distance);
}

// Writes the inner products of the query and the codes of kVectorCount * kLanes entries. A field
// costs each vector 8 AVX-512 instructions, and its constants are loaded once for the tile.
template <size_t kVectorCount, bool kHasWideWeights>
HWY_NOINLINE void MultiplyTile(ListPlan& plan, size_t first_entry, float* products) {
  const char* words = plan.codes + first_entry * sizeof(uint32_t);
  Ints high_sums[kVectorCount];
  Ints low_sums[kVectorCount];
  // The trellis state, which starts as that at the end of the cyclic first layer.
  Words previous[kVectorCount];
  Words second_previous[kVectorCount];
  const size_t last = plan.header.first_layer_size - 1;
  HWY_UNROLL(8)
  for (size_t v = 0; v < kVectorCount; ++v) {
    high_sums[v] = low_sums[v] = hn::Zero(IntTag());
    previous[v] = ExpandLowBits(ExtractCodes(words + v * kVectorBytes, plan.fields[last]));
    second_previous[v] = ExpandLowBits(
        ExtractCodes(words + v * kVectorBytes, plan.fields[last == 0 ? 0 : last - 1]));
  }
  // Replaces `older` by the low bits of field i, so that the two arrays alternate without moves.
  const auto add_field = [&](size_t i, const Words* newer, Words* older) HWY_ATTR
      __attribute__((always_inline)) {
        const FieldPlan& field = plan.fields[i];
        const Words table = hn::BitCast(WordTag(), hn::LoadDup128(ByteTag(), field.levels));
        HWY_UNROLL(8)
        for (size_t v = 0; v < kVectorCount; ++v) {
          const Words codes = ExtractCodes(words + v * kVectorBytes, field);
          const Words levels = hn::Xor(LookUpBytes(table, hn::Xor(codes, older[v])), newer[v]);
          older[v] = ExpandLowBits(codes);
          high_sums[v] = AddProducts(levels, plan.high_weights + i * kQuadSize, high_sums[v]);
          if constexpr (kHasWideWeights) {
            low_sums[v] = AddProducts(levels, plan.low_weights + i * kQuadSize, low_sums[v]);
          }
        }
      };
  std::span<const char> next_data = plan.next_data;
  for (size_t i = 0; i < plan.fields.size(); i += 2) {
    PrefetchPrefix<kVectorCount * kVectorBytes / 2>(next_data);
    add_field(i, previous, second_previous);
    add_field(i + 1, second_previous, previous);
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

// Covers the entries in [first_entry, end) with full tiles and one smaller tile.
template <size_t kVectorCount, bool kHasWideWeights>
void MultiplyTiles(ListPlan& plan, size_t first_entry, size_t end, float* products) {
  for (; first_entry + kVectorCount * kLanes <= end; first_entry += kVectorCount * kLanes) {
    MultiplyTile<kVectorCount, kHasWideWeights>(plan, first_entry, products);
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
  QuantizeWeights(PlanFields(list + layout.fields_offset, scratch, plan), scratch, plan);
  // Each vector of a tile occupies three registers, or four with wide weights.
  constexpr bool kHas32Registers = HWY_MAX_BYTES >= 64;
  const size_t end = RoundUp(header.entry_count, kLanes);
  if (plan.header.needs_wide_weights != 0) {
    MultiplyTiles<kHas32Registers ? 5 : 2, true>(plan, 0, end, distances);
  } else {
    MultiplyTiles<kHas32Registers ? 7 : 3, false>(plan, 0, end, distances);
  }
  for (size_t entry = 0; entry < end; entry += kLanes) {
    PrefetchPrefix<4 * kVectorBytes>(plan.next_data);
    const Floats products = hn::LoadU(FloatTag(), distances + entry);
    hn::StoreU(EstimateDistances(plan, entry, products), FloatTag(), distances + entry);
  }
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

  const size_t max_weight_count = kMaxLayerCount * padded_dimension + kMaxLaneCount;
  scratch_.query_residual.resize(padded_dimension);
  scratch_.fields.resize(max_weight_count / kQuadSize);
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

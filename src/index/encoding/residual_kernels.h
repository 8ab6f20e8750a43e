// What the scorers of residual codes share. A source file includes this once for each SIMD target,
// after highway.h.
#if defined(FLASHVEC_RESIDUAL_KERNELS_TOGGLE) == defined(HWY_TARGET_TOGGLE)
#ifdef FLASHVEC_RESIDUAL_KERNELS_TOGGLE
#undef FLASHVEC_RESIDUAL_KERNELS_TOGGLE
#else
#define FLASHVEC_RESIDUAL_KERNELS_TOGGLE
#endif

#include <cstddef>
#include <cstdint>

#include <hwy/highway.h>

#include "index/encoding/trellis_decoder.h"
#include "index/metric.h"

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {

// Every 32-bit lane holds one entry, and its four bytes hold the four dimensions of a field.
using FloatTag = hn::RebindToFloat<WordTag>;
using IntTag = hn::RebindToSigned<WordTag>;
using Floats = hn::Vec<FloatTag>;
using Ints = hn::Vec<IntTag>;
inline constexpr size_t kLanes = hn::MaxLanes(FloatTag());
inline constexpr size_t kVectorBytes = kLanes * sizeof(uint32_t);

// A wide weight is two int8 values, and takes two products.
inline constexpr int kLowWeightBits = 7;

// Returns the high parts of wide `weights`.
HWY_INLINE Ints RoundWeights(Ints weights) {
  return hn::ShiftRight<kLowWeightBits>(
      hn::Add(weights, hn::Set(IntTag(), 1 << (kLowWeightBits - 1))));
}

// Ints is a vector of 64-bit lanes to GCC, which would copy such a sum twice in every iteration.
using Sums = int32_t __attribute__((vector_size(kVectorBytes)));

HWY_INLINE Sums AddProducts(Words levels, const int8_t* weights, Sums old_sums) {
  auto sums = __builtin_bit_cast(Ints, old_sums);
  const auto unsigned_bytes = hn::BitCast(ByteTag(), levels);
  const auto signed_bytes = hn::BitCast(
      hn::Repartition<int8_t, IntTag>(),
      hn::Set(IntTag(), LoadUnaligned<int32_t>(reinterpret_cast<const char*>(weights))));
#if HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL
  // Without VNNI the general operation takes 8 instructions. 7-bit levels cannot saturate these 3.
  const hn::Repartition<int16_t, IntTag> short_tag;
  const auto pairs = hn::SatWidenMulPairwiseAdd(short_tag, unsigned_bytes, signed_bytes);
  sums = hn::Add(sums, hn::WidenMulPairwiseAdd(IntTag(), pairs, hn::Set(short_tag, 1)));
#else
  sums = hn::SumOfMulQuadAccumulate(IntTag(), unsigned_bytes, signed_bytes, sums);
#endif
  return __builtin_bit_cast(Sums, sums);
}

// Turns the sum of weight * level into twice the sum of weight * (level - kZeroLevel).
HWY_INLINE Floats CenterProducts(Sums raw_sums, int32_t weight_sum) {
  const auto sums = __builtin_bit_cast(Ints, raw_sums);
  const Ints offset = hn::Mul(hn::Set(IntTag(), weight_sum), hn::Set(IntTag(), kMaxLevel));
  return hn::ConvertTo(FloatTag(), hn::Sub(hn::Add(sums, sums), offset));
}

HWY_INLINE Words LoadWords(const char* bytes) {
  return hn::BitCast(WordTag(), hn::LoadU(ByteTag(), reinterpret_cast<const uint8_t*>(bytes)));
}

template <typename Tag>
HWY_INLINE hn::Vec<Tag> LoadReferenceCodes(Tag tag, const char* reference, size_t first) {
  const hn::Rebind<int16_t, Tag> short_tag;
  const hn::Repartition<uint8_t, decltype(short_tag)> byte_tag;
  const auto* bytes = reinterpret_cast<const uint8_t*>(reference) + first * sizeof(int16_t);
  const auto codes = hn::BitCast(short_tag, hn::LoadU(byte_tag, bytes));
  return hn::ConvertTo(tag, hn::PromoteTo(hn::RebindToSigned<Tag>(), codes));
}

// The factors of a vector of entries; see residual_format.h.
struct EntryFactors {
  Floats magnitudes;
  Floats coefficients;
};

// `factors` has the factor bytes of each entry.
HWY_INLINE EntryFactors DecodeFactors(const ResidualHeader& header, int magnitude_bits,
                                      Words factors) {
  const FloatTag tag;
  const WordTag word_tag;
  const Floats offset = hn::Set(tag, header.magnitude_offset);
  const Words low_codes = hn::And(factors, hn::Set(word_tag, (1U << magnitude_bits) - 1));
  const Words steps = hn::Mul(low_codes, hn::Set(word_tag, header.magnitude_step));
  const Floats magnitudes =
      hn::Sub(hn::BitCast(tag, hn::Add(hn::BitCast(word_tag, offset), steps)), offset);
  const Ints high_codes =
      hn::BitCast(IntTag(), hn::Shr(factors, hn::Set(word_tag, magnitude_bits)));
  const Floats coefficients =
      hn::Add(hn::Set(tag, header.coefficient_min),
              hn::Mul(hn::ConvertTo(tag, high_codes), hn::Set(tag, header.coefficient_step)));
  return {magnitudes, coefficients};
}

// `products` are those of the entries' codes with the query. The last two arguments are its
// ResidualScorer::Scratch::reference_distance and radial_component.
HWY_INLINE Floats CombineFactors(Metric metric, const EntryFactors& factors, Floats products,
                                 float reference_distance, float radial_component) {
  const FloatTag tag;
  const auto [magnitudes, coefficients] = factors;
  Floats distances = hn::Set(tag, reference_distance);
  if (metric == kInnerProduct) {
    const Floats radial = hn::Mul(coefficients, hn::Set(tag, radial_component));
    distances = hn::Sub(distances, hn::Add(radial, hn::Mul(magnitudes, products)));
  } else {
    const Floats difference = hn::Sub(magnitudes, hn::Mul(coefficients, products));
    distances = hn::ZeroIfNegative(hn::Add(distances, hn::Mul(magnitudes, difference)));
    distances = hn::Mul(distances, hn::Set(tag, metric == kCosine ? 0.5F : 1.0F));
  }
  const Floats max_distance = hn::Set(tag, kMaxDistance);
  return hn::IfThenElse(hn::Lt(hn::Abs(distances), max_distance), distances, max_distance);
}

}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // FLASHVEC_RESIDUAL_KERNELS_TOGGLE

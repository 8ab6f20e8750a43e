// What the encoder and the scorer of residual codes share; see docs/internals/format.md.
//
// An entry is its vector's residual to the list's reference point, in the coordinates of the list's
// transform. The residual's direction is a code y, and two factors complete the estimate:
//
//   L2, cosine     |q - c|^2 + magnitude * (magnitude - coefficient * <q - c, y>)
//   inner product  -<q, c> - <q, n> * coefficient - magnitude * <q - <q, n> n, y>
//
// for query q, reference point c and n = c / |c|. The list's field table describes y.
// A field is a code of 1 to 4 bits for each dimension of one quad, and y is the sum of all fields'
// levels times their scales. A quad gets more than 4 bits through further layers: fields that
// encode the error of its earlier ones. The i-th dimensions of all fields form one trellis chain,
// whose codes lie in the i-th bytes of the entry's code words.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

#include <absl/status/status.h>

#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/trellis.h"
#include "index/types.h"

namespace flashvec {

inline constexpr size_t kMaxLayerCount = 3;
inline constexpr size_t kMaxQuadWidth = kMaxLayerCount * kMaxFieldWidth;
inline constexpr size_t kMinFactorBytes = 2;
inline constexpr size_t kMaxFactorBytes = 4;

constexpr size_t GetMaxCodeWords(size_t dimension) {
  return RoundUp(GetQuadCount(dimension) * kMaxQuadWidth, 8) / 8;
}

// The magnitude takes the low bits of an entry's factor bytes, and the coefficient the others. The
// term that dominates the estimate gets more: the magnitude under L2, else the coefficient.
constexpr size_t GetMagnitudeBits(Metric metric, size_t factor_bytes) {
  return metric == kInnerProduct ? 4 * factor_bytes - 1 : 4 * factor_bytes + 2;
}

inline float DecodeMagnitude(const ResidualHeader& header, uint32_t code) {
  const auto offset_bits = std::bit_cast<uint32_t>(header.magnitude_offset);
  return std::bit_cast<float>(offset_bits + code * header.magnitude_step) - header.magnitude_offset;
}

// The size of the field table. More fields would rarely be used, and each one costs scan time.
inline size_t GetMaxFieldCount(const pb::Codec& codec) {
  const size_t quad_count = GetQuadCount(codec.dimension());
  return std::clamp(size_t{3} * codec.code_words(), quad_count, kMaxLayerCount * quad_count);
}

// One element of the field table.
class Field {
 public:
  static constexpr uint32_t kScaleCodeCount = 64;

  // The first bit of each member. Each ends where the next begins, and `quad` begins at bit 0.
  static constexpr int kWordBit = 10;
  static constexpr int kShiftBit = 21;
  static constexpr int kWidthBit = 24;
  static constexpr int kScaleBit = 26;
  // The difference between the bit patterns of consecutive scales is 1 << kScaleStepBit.
  static constexpr int kScaleStepBit = 21;

  Field() = default;
  Field(uint32_t quad, uint32_t word, uint32_t shift, uint32_t width, uint32_t scale_code)
      : bits_(quad | word << kWordBit | shift << kShiftBit | (width - 1) << kWidthBit |
              scale_code << kScaleBit) {}

  // 2^-16 to 7/8, in four steps per octave.
  static float DecodeScale(uint32_t scale_code) {
    return std::bit_cast<float>(std::bit_cast<uint32_t>(0x1p-16F) + (scale_code << kScaleStepBit));
  }

  uint32_t quad() const { return GetBits(0, kWordBit); }
  // The code of the quad's i-th dimension is `width` bits from bit `shift` of byte i of this word.
  uint32_t word() const { return GetBits(kWordBit, kShiftBit); }
  uint32_t shift() const { return GetBits(kShiftBit, kWidthBit); }
  uint32_t width() const { return GetBits(kWidthBit, kScaleBit) + 1; }
  // The value of one unit of a level.
  float scale() const { return DecodeScale(bits_ >> kScaleBit); }

 private:
  uint32_t GetBits(int begin, int end) const { return bits_ % (1U << end) >> begin; }

  uint32_t bits_ = 0;
};
static_assert(GetQuadCount(kMaxDimension) <= 1024 && GetMaxCodeWords(kMaxDimension) <= 2048);

inline Field LoadField(const char* field_table, size_t index) {
  return LoadUnaligned<Field>(field_table + index * sizeof(Field));
}

// Returns DATA_LOSS if scoring `list` would access memory out of bounds.
absl::Status CheckResidualList(const Codec& codec, const ResidualHeader& header, const char* list);

}  // namespace flashvec

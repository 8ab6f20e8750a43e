// The parts of the residual encoding that the encoder and the scorer share; see docs/format.md.
//
// An entry is its vector's residual to the list's reference point, in the coordinates of the list's
// transform. The residual's direction is a code y, and two factors complete the estimate:
//
//   L2, cosine     |q - c|^2 + magnitude * (magnitude - coefficient * <q - c, y>)
//   inner product  -<q, c> - <q, n> * coefficient - magnitude * <q - <q, n> n, y>
//
// for query q, reference point c and n = c / |c|. Each list chooses a width for every quad. A quad
// of more than 4 bits has several layers, and each layer encodes the error of the previous one. One
// layer of one quad is a field. The i-th dimensions of all fields form one trellis chain, whose
// codes are packed into the i-th bytes of the entry's code words.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include <absl/status/status.h>

#include "index/codec.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/trellis.h"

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

// The bits per dimension of a quad and the standard deviation of its dimensions, in 16 bits.
class QuadDescriptor {
 public:
  QuadDescriptor() = default;
  // Rounds `deviation`, which is not negative, to 4 mantissa bits.
  QuadDescriptor(size_t width, float deviation)
      : bits_((std::bit_cast<uint32_t>(deviation) + (1 << 18)) >> 19 << 4 | width) {}

  size_t width() const { return bits_ % 16; }
  float deviation() const { return std::bit_cast<float>(uint32_t{bits_} >> 4 << 19); }

 private:
  uint16_t bits_ = 0;
};

inline QuadDescriptor LoadQuadDescriptor(const char* quads, size_t quad) {
  return LoadUnaligned<QuadDescriptor>(quads + quad * sizeof(QuadDescriptor));
}

// kLevelScales[quad width][layer] is the distance between adjacent 7-bit levels, in deviations.
// A layer that is followed by another spreads its levels more widely than it would alone, because
// the next layer cannot correct a clipped value.
inline constexpr std::array<std::array<float, kMaxLayerCount>, kMaxQuadWidth + 1> kLevelScales = {{
    {},
    {0.0185F},
    {0.0300F},
    {0.0390F},
    {0.0460F},
    {0.049F, 0.0016F},
    {0.051F, 0.0023F},
    {0.054F, 0.0034F},
    {0.058F, 0.0041F},
    {0.062F, 0.0050F, 0.00015F},
    {0.064F, 0.0056F, 0.00025F},
    {0.068F, 0.0062F, 0.00036F},
    {0.072F, 0.0070F, 0.00050F},
}};

struct Field {
  size_t quad = 0;
  size_t layer = 0;
  size_t width = 0;
  // The position of the code within its chain: bit `first_bit % 8` of word `first_bit / 8`. A code
  // may continue in the next word.
  size_t first_bit = 0;
  float scale = 0;
};

// Calls `visit(field)` in chain order: by layer, then by quad. The first layer is a cyclic chain,
// and the other layers extend it.
template <typename Visitor>
void ForEachField(const char* quads, size_t quad_count, Visitor visit) {
  size_t first_bit = 0;
  for (size_t layer = 0; quad_count > 0; ++layer) {
    const size_t earlier_width = layer * kMaxFieldWidth;
    size_t next_quad_count = 0;
    for (size_t quad = 0; quad < quad_count; ++quad) {
      const QuadDescriptor descriptor = LoadQuadDescriptor(quads, quad);
      if (descriptor.width() <= earlier_width) continue;
      const size_t remaining_width = descriptor.width() - earlier_width;
      const size_t width = std::min(remaining_width, kMaxFieldWidth);
      visit(Field{quad, layer, width, first_bit,
                  descriptor.deviation() * kLevelScales[descriptor.width()][layer]});
      first_bit += width;
      next_quad_count = remaining_width > width ? quad + 1 : next_quad_count;
    }
    quad_count = next_quad_count;
  }
}

// Returns DATA_LOSS if scoring `list` would access memory out of bounds.
absl::Status CheckResidualList(const Codec& codec, const ResidualHeader& header, const char* list);

}  // namespace flashvec

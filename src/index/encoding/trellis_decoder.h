// DecodeLevel for a vector of trellis chains, one in each byte. A source file includes this once
// for each SIMD target, after highway.h. See journal/scan-kernel.md.
#if defined(FLASHVEC_TRELLIS_DECODER_TOGGLE) == defined(HWY_TARGET_TOGGLE)
#ifdef FLASHVEC_TRELLIS_DECODER_TOGGLE
#undef FLASHVEC_TRELLIS_DECODER_TOGGLE
#else
#define FLASHVEC_TRELLIS_DECODER_TOGGLE
#endif

#include <array>
#include <cstddef>
#include <cstdint>

#include <hwy/highway.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/trellis.h"

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<uint32_t, kMaxLaneCount>;
using ByteTag = hn::Repartition<uint8_t, WordTag>;
using Words = hn::Vec<WordTag>;

inline constexpr size_t kShiftCount = 8;

// Both variants of TrellisDecoder decode the step i of the chains, whose codes are `width` bits
// from bit `shift` of each byte. With phase = i % kPhaseCount, the constructor takes
//   shift_index = phase * kShiftCount + shift,
//   width_index = phase * kMaxFieldWidth + width - 1.
// A State is valid after any two consecutive steps.

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL

// Three instructions per vector. A byte of the state is the 6-bit index of a table of levels: bits
// 3 to 5 are the upper bits of the latest code, and bits 0 to 2 the low bits of the last three
// codes. A step overwrites the bit of its phase, so the other two need no shift.
class TrellisDecoder {
 public:
  static constexpr size_t kPhaseCount = 3;
  // A loop with this many steps in its body needs no moves between registers.
  static constexpr size_t kUnrollFactor = 1;

  struct State {
    Words indices;
  };

  static HWY_INLINE State CreateState() { return {hn::Zero(WordTag())}; }

  HWY_INLINE TrellisDecoder(size_t shift_index, size_t width_index)
      : matrix_(_mm512_set1_epi64(static_cast<int64_t>(kTables.matrices[shift_index]))),
        mask_(hn::Set(WordTag(), kTables.masks[shift_index])),
        levels_(_mm512_load_si512(&kTables.levels[width_index])) {}

  HWY_INLINE Words DecodeLevels(Words words, State& state) const {
    const Words code_bits{_mm512_gf2p8affine_epi64_epi8(words.raw, matrix_, 0)};
    constexpr int kSelectSecondIfThird = 0xd8;
    state.indices.raw = _mm512_ternarylogic_epi64(state.indices.raw, code_bits.raw, mask_.raw,
                                                  kSelectSecondIfThird);
    return Words{_mm512_maskz_permutexvar_epi8(UINT64_MAX, state.indices.raw, levels_)};
  }

 private:
  struct Tables {
    alignas(64) std::array<std::array<uint8_t, 64>, kPhaseCount * kMaxFieldWidth> levels;
    // Byte 7 - i of a matrix selects the input bit that becomes bit i of the index.
    std::array<uint64_t, kPhaseCount * kShiftCount> matrices;
    // The index bits that a step overwrites.
    std::array<uint32_t, kPhaseCount * kShiftCount> masks;
  };

  static constexpr Tables kTables = [] {
    Tables tables{};
    for (size_t phase = 0; phase < kPhaseCount; ++phase) {
      for (size_t shift = 0; shift < kShiftCount; ++shift) {
        for (size_t code_bit = 0; code_bit < kMaxFieldWidth; ++code_bit) {
          const size_t index_bit = code_bit == 0 ? phase : code_bit + 2;
          const uint64_t row = 1U << (shift + code_bit) & UINT8_MAX;
          tables.matrices[phase * kShiftCount + shift] |= row << 8 * (7 - index_bit);
          tables.masks[phase * kShiftCount + shift] |= 0x01010101U << index_bit;
        }
      }
      for (size_t width = 1; width <= kMaxFieldWidth; ++width) {
        auto& levels = tables.levels[phase * kMaxFieldWidth + width - 1];
        for (size_t index = 0; index < levels.size(); ++index) {
          levels[index] =
              DecodeLevel(width, index >> 3 << 1 | (index >> phase & 1),
                          index >> (phase + 2) % kPhaseCount, index >> (phase + 1) % kPhaseCount);
        }
      }
    }
    return tables;
  }();

  __m512i matrix_;
  Words mask_;
  __m512i levels_;
};

#else

class TrellisDecoder {
 public:
  static constexpr size_t kPhaseCount = 1;
  static constexpr size_t kUnrollFactor = 2;

  // kMaxLevel in the bytes whose code was odd, and 0 in the others.
  struct State {
    Words previous;
    Words second_previous;
  };

  static HWY_INLINE State CreateState() { return {hn::Zero(WordTag()), hn::Zero(WordTag())}; }

  HWY_INLINE TrellisDecoder(uint32_t shift_index, size_t width_index)
      : shift_(hn::Set(WordTag(), shift_index)),
        levels_(
            hn::BitCast(WordTag(), hn::LoadDup128(ByteTag(), kLevelTables[width_index].data()))) {}

  HWY_INLINE Words DecodeLevels(Words words, State& state) const {
    const Words low_nibbles = hn::Set(WordTag(), 0x0f0f0f0fU);
    // Up to three bits belong to other steps, and the level tables ignore them.
    const Words codes = hn::And(hn::Shr(words, shift_), low_nibbles);
    Words indices = hn::Xor(codes, state.second_previous);
#if !HWY_ARCH_X86 || HWY_TARGET > HWY_SSSE3
    indices = hn::And(indices, low_nibbles);  // Only PSHUFB ignores bits 4 to 6.
#endif
    const Words levels = hn::Xor(hn::TableLookupBytes(levels_, indices), state.previous);
    state.second_previous = state.previous;
    state.previous = hn::TableLookupBytes(hn::Set(WordTag(), kMaxLevel * 0x01000100U), codes);
    return levels;
  }

 private:
  Words shift_;
  Words levels_;
};

#endif

}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // FLASHVEC_TRELLIS_DECODER_TOGGLE

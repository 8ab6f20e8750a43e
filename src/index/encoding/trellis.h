// Trellis-coded quantization (Marcellin and Fischer, 1990) with four states.
//
// A chain is a sequence of codes of 1 to 4 bits. A code selects one of 2^(width + 1) levels, twice
// as many as a scalar quantizer offers: the low bits of the two previous codes supply the rest.
// Searching the whole chain at once makes the squared error 0.5 to 1.6 dB smaller than that of the
// best scalar quantizer (journal/residual-codes.md), and decoding costs two XORs.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace flashvec {

inline constexpr size_t kMaxFieldWidth = 4;

// Levels have 7 bits, so that AVX2 can add two products of a level and an int8 without saturation.
inline constexpr uint8_t kMaxLevel = 127;
inline constexpr float kZeroLevel = kMaxLevel / 2.0F;

// Half of the levels of each width, from Lloyd iterations on a Gaussian source. The other half are
// their mirror images. A row repeats, so that index bits beyond the width have no effect.
inline constexpr std::array<std::array<uint8_t, 16>, kMaxFieldWidth> kLevelTables = {{
    {0, 85, 0, 85, 0, 85, 0, 85, 0, 85, 0, 85, 0, 85, 0, 85},
    {0, 43, 70, 101, 0, 43, 70, 101, 0, 43, 70, 101, 0, 43, 70, 101},
    {0, 29, 44, 55, 66, 77, 90, 110, 0, 29, 44, 55, 66, 77, 90, 110},
    {0, 20, 31, 39, 45, 50, 55, 60, 65, 69, 74, 79, 85, 92, 101, 115},
}};

// The definition of decoding. Only the low bits of the two preceding codes are used.
constexpr uint8_t DecodeLevel(size_t width, uint8_t code, uint8_t previous_code,
                              uint8_t second_previous_code) {
  const uint8_t index = (code ^ (second_previous_code % 2 * kMaxLevel)) % 16;
  return kLevelTables[width - 1][index] ^ (previous_code % 2 * kMaxLevel);
}

// One position of `chain_count` independent chains.
struct TrellisStep {
  size_t width = 0;
  // A level stands for the value (level - kZeroLevel) * scale, where `scale` is positive.
  float scale = 0;
  // Multiplies the squared error.
  float importance = 0;
  // [chain_count] values to quantize, which are replaced by their quantization errors.
  float* values = nullptr;
  // [chain_count] outputs.
  uint8_t* codes = nullptr;
};

// Both functions find the codes with the least weighted squared error, the same on every CPU.
// `steps` is not empty, and `chain_count` is a multiple of kMaxLaneCount.

// Quantizes cyclic chains, in which the last two codes precede the first. A fixed initial state
// would add 0.3 dB of error at 32 steps and 0.6 dB at 16.
void QuantizeCyclicChains(std::span<const TrellisStep> steps, size_t chain_count);

// Continues chains that end with the [chain_count] codes given.
void ExtendChains(std::span<const TrellisStep> steps, size_t chain_count,
                  const uint8_t* previous_codes, const uint8_t* second_previous_codes);

}  // namespace flashvec

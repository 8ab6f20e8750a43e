// Non-cryptographic hashes whose values are stable across processes and releases.
#pragma once

#include <cstdint>
#include <string_view>

namespace flashvec {

// XXH3, 64 bits.
uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0);

// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Order-dependent; suitable for deriving the seed of an independent random stream.
constexpr uint64_t CombineHashes(uint64_t first, uint64_t second) {
  return MixBits(MixBits(first + 0x9e3779b97f4a7c15) ^ second);
}

}  // namespace flashvec

#pragma once

#include <cstdint>
#include <random>

namespace flashvec {

// Returns 64 bits from the system's entropy source, which differ between processes and calls.
inline uint64_t GenerateRandomId() {
  thread_local std::random_device entropy_source;
  return std::uniform_int_distribution<uint64_t>()(entropy_source);
}

}  // namespace flashvec

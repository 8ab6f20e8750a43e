// The load word that every reply and pong of a node carries: the load of the answering thread in
// microseconds, and one flag.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "util/clock.h"

namespace flashvec {

// Set while the node avoids its drives. A receiver that ignores the flag sees a very high load.
inline constexpr uint32_t kStalledDrivesFlag = uint32_t{1} << 31;

// `load` saturates at about 36 minutes.
inline uint32_t EncodeLoadWord(Duration load, bool are_drives_stalled) {
  const int64_t load_us =
      std::min<int64_t>(load / std::chrono::microseconds(1), kStalledDrivesFlag - 1);
  return static_cast<uint32_t>(load_us) | (are_drives_stalled ? kStalledDrivesFlag : 0);
}

inline Duration DecodeLoad(uint32_t load_word) {
  return std::chrono::microseconds(load_word & ~kStalledDrivesFlag);
}

inline bool HasStalledDrivesFlag(uint32_t load_word) {
  return (load_word & kStalledDrivesFlag) != 0;
}

}  // namespace flashvec

// The timing assumptions of the catalog protocol; see docs/internals/catalog.md.
#pragma once

#include <chrono>
#include <ctime>

#include "util/clock.h"

namespace flashvec {

struct LeaseClock;
using LeaseTime = std::chrono::time_point<LeaseClock, Duration>;

// Unlike Clock::now, this advances while the machine is suspended.
inline LeaseTime GetLeaseTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return LeaseTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

inline constexpr Duration kSyncInterval = std::chrono::seconds(1);

// A grant lasts this long on its receiver's clock, from the time that it echoes.
inline constexpr Duration kLeaseDuration = std::chrono::seconds(4);

// A controller grants leases for this long after etcd has confirmed that it leads.
inline constexpr Duration kLeaderGrantPeriod = std::chrono::seconds(1);

// After this long on any clock, every earlier grant has expired, and so has every grant of a
// deposed leader, provided that no clock runs over 10% faster than another.
inline constexpr Duration kFencingDelay = (kLeaseDuration + kLeaderGrantPeriod) * 11 / 10;

}  // namespace flashvec

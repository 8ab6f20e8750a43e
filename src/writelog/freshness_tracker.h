#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>

#include "catalog/replication/lease_clock.h"

namespace flashvec {

// The promised 10 s, on a clock that may run 10% slow.
inline constexpr Duration kMaxStaleness = std::chrono::seconds(9);

// Derives from observations of a log's head the time before which a reader has every acknowledged
// write. Only IsFreshSince is thread-safe.
class FreshnessTracker {
 public:
  explicit FreshnessTracker(LeaseTime fresh_time) : fresh_time_(fresh_time) {}

  bool IsFreshSince(LeaseTime time) const { return fresh_time_.load() >= time; }

  // No write above `head_revision` was acknowledged before `time`.
  void AddObservation(uint64_t head_revision, LeaseTime time) {
    LeaseTime& latest_time = observations_.try_emplace(head_revision, time).first->second;
    latest_time = std::max(latest_time, time);
    std::erase_if(observations_, [&](const auto& observation) {
      return observation.second < time - kMaxStaleness;
    });
  }

  void SetAppliedRevision(uint64_t revision) {
    while (!observations_.empty() && observations_.begin()->first <= revision) {
      fresh_time_ = std::max(fresh_time_.load(), observations_.begin()->second);
      observations_.erase(observations_.begin());
    }
  }

  // For a reader that lacks a write which its applied observations may have missed.
  void DiscardAppliedObservations() { fresh_time_ = LeaseTime::min(); }

 private:
  std::atomic<LeaseTime> fresh_time_;
  // By head revision, until that is applied.
  std::map<uint64_t, LeaseTime> observations_;
};

}  // namespace flashvec

#pragma once

#include <algorithm>

namespace flashvec {

// A token bucket that limits hedges to 5% of calls, so that they cannot amplify an overload. The
// burst covers the calls that are in flight to a node when it stops.
class HedgeBudget {
 public:
  void RecordCall() { tokens_ = std::min(tokens_ + 1, kMaxBurst * kCallsPerHedge); }

  bool TakeHedge() {
    if (tokens_ < kCallsPerHedge) return false;
    tokens_ -= kCallsPerHedge;
    return true;
  }

 private:
  static constexpr int kCallsPerHedge = 20;
  static constexpr int kMaxBurst = 32;

  int tokens_ = kMaxBurst * kCallsPerHedge;
};

}  // namespace flashvec

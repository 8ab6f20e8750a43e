#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "util/hash.h"

namespace flashvec {

// Counts the distinct upserted or deleted ids. It is exact up to `max_id_count` ids, and beyond
// that keeps a sample of them, chosen by their hashes. Not thread-safe.
class WrittenIdCounter {
 public:
  // The default takes at most 70 MB, and has a standard error below 0.15%.
  explicit WrittenIdCounter(size_t max_id_count = size_t{1} << 20) : max_id_count_(max_id_count) {}

  void SetState(uint64_t id, bool is_live) {
    if (!IsSampled(id)) return;
    states_[id] = is_live;
    while (states_.size() > max_id_count_) {
      ++halving_count_;
      absl::erase_if(states_, [this](const auto& entry) { return !IsSampled(entry.first); });
    }
  }

  // Both add `error_count` standard errors, which may be negative.
  uint64_t EstimateIdCount(double error_count) const {
    return ScaleCount(states_.size(), error_count);
  }
  uint64_t EstimateLiveCount(double error_count) const {
    return ScaleCount(
        std::ranges::count_if(states_, [](const auto& entry) { return entry.second; }),
        error_count);
  }

 private:
  // Independent of the other samples and partitions by MixBits(id).
  bool IsSampled(uint64_t id) const {
    return std::countl_zero(MixBits(~MixBits(id))) >= halving_count_;
  }

  uint64_t ScaleCount(size_t sampled_count, double error_count) const {
    const double factor = std::ldexp(1.0, halving_count_);
    const auto count = static_cast<double>(sampled_count);
    const double error = std::sqrt((count + 1) * factor * (factor - 1));
    return static_cast<uint64_t>(std::max(0.0, count * factor + error_count * error));
  }

  size_t max_id_count_;
  int halving_count_ = 0;
  absl::flat_hash_map<uint64_t, bool> states_;
};

}  // namespace flashvec

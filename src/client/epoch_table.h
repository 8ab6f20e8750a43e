#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

namespace flashvec {

// The highest epoch that a client has seen for each index. Thread-safe.
class EpochTable {
 public:
  uint64_t GetEpoch(std::string_view index) const {
    const std::lock_guard lock(mutex_);
    const auto entry = epochs_.find(index);
    return entry == epochs_.end() ? 0 : entry->second;
  }

  void RecordEpoch(std::string_view index, uint64_t epoch) {
    const std::lock_guard lock(mutex_);
    uint64_t& highest = epochs_[index];
    highest = std::max(highest, epoch);
  }

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, uint64_t> epochs_;
};

}  // namespace flashvec

// Bounds the number of groups that a cap can form from one attribute, with the written values.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_set.h>

#include "flashvec/internal/codec.pb.h"

namespace flashvec {

// For a column with nulls, each of which is a group of its own, or with more groups than any k.
inline constexpr uint64_t kUnboundedGroupCount = UINT32_MAX;

// The bound for the built rows.
uint64_t GetMaxGroupCount(const pb::AttributeColumn& column);

class GroupCounter {
 public:
  // `column` must outlive the counter.
  explicit GroupCounter(const pb::AttributeColumn& column)
      : column_(&column), max_group_count_(GetMaxGroupCount(column)) {}

  void AddWrittenKey(std::string_view key);

  uint64_t max_group_count() const { return max_group_count_; }

 private:
  const pb::AttributeColumn* column_;
  uint64_t max_group_count_;
  // The written keys that have no code.
  absl::flat_hash_set<std::string> new_keys_;
};

}  // namespace flashvec

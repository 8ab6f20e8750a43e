// Maps the values of an attribute to order-preserving codes from 1. A null has the code 0.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/codec.pb.h"

namespace flashvec {

using AttributeColumns = google::protobuf::RepeatedPtrField<pb::AttributeColumn>;

// Every node holds the dictionaries. An integer column with more values needs none.
inline constexpr size_t kMaxDictionarySize = 100'000;

// Of the codes of one row. It bounds the RAM for the summary of a list.
inline constexpr size_t kMaxAttributeBitCount = 256;

inline bool HasValueLists(const pb::AttributeColumn& column) { return column.lists_per_band() > 0; }

// Collects the distinct keys of one column. The result does not depend on their order. Errors are
// INVALID_ARGUMENT and name the column.
class DictionaryBuilder {
 public:
  // With `limits_strings`, more than kMaxDictionarySize strings are an error.
  explicit DictionaryBuilder(std::string name, bool limits_strings = true)
      : name_(std::move(name)), limits_strings_(limits_strings) {}

  bool empty() const { return keys_.empty(); }

  absl::Status AddKey(std::string_view key);

  // Combine the builders of several tasks.
  pb::AttributeColumn ExportKeys() const;
  absl::Status ImportKeys(const pb::AttributeColumn& exported);

  absl::StatusOr<pb::AttributeColumn> BuildColumn() const;

 private:
  std::string name_;
  bool limits_strings_;
  absl::btree_set<std::string> keys_;
  // If set, `keys_` has only the smallest and the largest key.
  bool is_integer_range_ = false;
};

// Returns the number of codes whose keys sort before `key`.
uint64_t CountSmallerValues(const pb::AttributeColumn& column, std::string_view key);

// Appends one code for each of `columns`, which were built from rows that include `tuple`.
void AppendAttributeCodes(const AttributeColumns& columns, std::string_view tuple,
                          std::vector<uint64_t>& codes);

}  // namespace flashvec

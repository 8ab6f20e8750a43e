// Maps the values of an attribute to order-preserving codes from 1. A null has the code 0.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/codec.pb.h"
#include "index/attributes/attribute_tuple.h"

namespace flashvec {

using AttributeColumns = google::protobuf::RepeatedPtrField<pb::AttributeColumn>;

// Every node holds the dictionaries. A column of numbers or times with more values needs none.
inline constexpr size_t kMaxDictionarySize = 100'000;
// The limit of pb::ListValues::elements, which determines `slot_count`. Up to kMaxLongListCount
// lists may exceed it if slots for them would stay mostly empty. They take at most 64 MiB on every
// node.
inline constexpr size_t kMaxLongListElementCount = 200'000;
inline constexpr size_t kMaxLongListCount = 16'384;

inline bool HasValueLists(const pb::AttributeColumn& column) { return column.lists_per_band() > 0; }
inline bool IsListColumn(const pb::AttributeColumn& column) { return column.has_list_values(); }
// Versions before format 5 do not record it.
inline bool MayHaveNulls(const pb::AttributeColumn& column) {
  return !column.has_has_nulls() || column.has_nulls();
}

// Both return kNull if `column` has only a name. The second is the type of a list's elements.
KeyType GetColumnType(const pb::AttributeColumn& column);
KeyType GetScalarKeyType(const pb::AttributeColumn& column);
// Returns some value of the type of `column`.
std::string MakeTypeKey(const pb::AttributeColumn& column);

// Collects the distinct keys of one column. The result does not depend on their order. Integers
// beside a float become floats. Errors are INVALID_ARGUMENT and name the column.
class DictionaryBuilder {
 public:
  // With `limits_strings`, more than kMaxDictionarySize strings are an error.
  explicit DictionaryBuilder(std::string name, bool limits_strings = true)
      : name_(std::move(name)), limits_strings_(limits_strings) {}

  absl::Status AddKey(std::string_view key);
  // Adds `key` only if the column does not have its type yet.
  absl::Status AddTypeKey(std::string_view key);

  // Combine the builders of several tasks.
  pb::AttributeColumn ExportKeys() const { return ExportKeys(slot_count_); }
  absl::Status ImportKeys(const pb::AttributeColumn& exported);

  // Fails unless HasValues. The index's `row_count` affects only the slots of lists.
  absl::StatusOr<pb::AttributeColumn> BuildColumn(uint64_t row_count = 0) const;

  // Whether a key other than a null or an empty list has been added.
  bool HasValues() const { return !keys_.empty(); }
  // The total size of the distinct strings.
  uint64_t string_bytes() const { return string_bytes_; }

 private:
  absl::Status AddType(KeyType type);
  absl::Status ConvertToFloats();
  absl::Status AddScalarKey(std::string_view key);
  void AddToRange(std::string_view key);
  void AddLongList(std::string_view key, size_t element_count);
  void RaiseSlotCount(size_t slot_count);
  size_t ChooseSlotCount(uint64_t row_count) const;
  pb::AttributeColumn ExportKeys(size_t slot_count) const;
  absl::Status CreateError(std::string_view problem) const;

  std::string name_;
  bool limits_strings_;
  KeyType type_ = KeyType::kNull;
  bool has_nulls_ = false;
  absl::btree_set<std::string> keys_;
  uint64_t string_bytes_ = 0;
  // If set, `keys_` has only the smallest and the largest key.
  bool is_integer_range_ = false;
  // The greatest common divisor of the differences between the DecodeIntegerKey of all keys.
  uint64_t range_step_ = 0;
  // The least power of 10 that makes all floats whole, or 0.
  uint32_t decimal_scale_ = 1;

  size_t slot_count_ = 0;
  // The distinct lists of each size above `slot_count_`, and the sum of their sizes.
  std::map<size_t, absl::btree_set<std::string>> long_lists_;
  size_t long_element_count_ = 0;
  size_t long_list_count_ = 0;
};

// Returns the number of codes whose keys sort before `key`, which has their type.
uint64_t CountSmallerValues(const pb::AttributeColumn& column, std::string_view key);

// Returns the key of a scalar value or of a list's element. An unknown code is a null.
std::string DecodeKey(const pb::AttributeColumn& column, uint64_t code);

// The element codes of the long list with the entry's `code`. Empty for any other code.
std::span<const uint64_t> GetLongList(const pb::AttributeColumn& column, uint64_t code);

// `codes` start with a row's code and slots. Returns the codes of its elements, or of its scalar
// value, or none for a null.
std::span<const uint64_t> GetScalarCodes(const pb::AttributeColumn& column,
                                         std::span<const uint64_t> codes);

// Appends CountCodesPerRow(columns) codes. `columns` were built from rows that include `tuple`.
void AppendAttributeCodes(const AttributeColumns& columns, std::string_view tuple,
                          std::vector<uint64_t>& codes);

}  // namespace flashvec

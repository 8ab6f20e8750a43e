// The conditions of a filter on one attribute, for its codes and for its keys.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/key_range.h"
#include "index/encoding/attribute_layout.h"

namespace flashvec {

class ColumnUpdates;

// The codes above `lower` and up to `upper`, so never that of a null.
struct CodeRange {
  uint64_t lower = 0;
  uint64_t upper = 0;
};

// The range is empty, at the position of the keys, if no row has a value from one to the other.
CodeRange FindCodeRange(const pb::AttributeColumn& column, std::string_view min_key,
                        std::string_view max_key);

// The buckets in a list's histogram of one attribute; see group_summary.h.
inline constexpr size_t kMaxBucketCount = 32;
size_t GetBucketCount(const AttributeColumns& columns, const pb::AttributeColumn& column);

// A scalar value matches if it is in the ranges, and a list if any element is.
struct ColumnFilter {
  // Sets the fields up to `key_ranges`. Errors are INVALID_ARGUMENT and name the attribute.
  static absl::StatusOr<ColumnFilter> Compile(const AttributeColumns& columns,
                                              const v1::FilterCondition& condition);
  // These two change the same fields. `other` is on the same scalar attribute.
  void Negate();
  void MergeFilter(ColumnFilter other, bool is_disjunction);
  // Derives `ranges` from `key_ranges`.
  void EncodeRanges(const pb::AttributeColumn& column);
  // Derives the fields after `ranges`.
  void PrepareCodeTests(const AttributeColumns& columns);

  // `code` is that of a scalar value or of an element.
  bool ContainsCode(uint64_t code) const {
    if (!code_bitmap.empty()) return TestBit(code_bitmap, code);
    const auto range = std::ranges::lower_bound(ranges, code, {}, &CodeRange::upper);
    return range != ranges.end() && range->lower < code;
  }
  // `read_slot` maps an index below `slot_count` to a code; see attribute_layout.h.
  template <typename Function>
  bool MatchesCodes(uint64_t code, Function read_slot) const {
    if (code == 0) return accepts_null;
    if (!is_on_lists) return ContainsCode(code);
    bool has_element = TestBit(long_list_bitmap, code);
    for (size_t slot = 0; slot < slot_count; ++slot) has_element |= ContainsCode(read_slot(slot));
    return has_element != is_negated;
  }
  bool MatchesEntry(const AttributeLayout& layout, const char* bytes, size_t entry) const {
    return MatchesCodes(layout.ReadCode(bytes, entry),
                        [&](size_t slot) { return layout.ReadSlot(bytes, entry, slot); });
  }
  bool MatchesKey(std::string_view key) const;

  // The last word of `bitmap` is 0, and stands for all further ones.
  static bool TestBit(std::span<const uint64_t> bitmap, uint64_t index) {
    return (bitmap[std::min<uint64_t>(index / 64, bitmap.size() - 1)] >> index % 64 & 1) != 0;
  }

  int column_index = 0;
  bool is_on_lists = false;
  bool is_on_floats = false;
  bool accepts_null = false;
  // Only for lists, which then match if no element is in the ranges.
  bool is_negated = false;
  // Non-empty, disjoint and ascending. They also cover the values that the dictionary lacks.
  std::vector<KeyRange> key_ranges;

  std::vector<CodeRange> ranges;

  // See GetFirstCodeIndex.
  size_t first_code_index = 0;
  size_t slot_count = 0;
  // Optional, and equivalent to `ranges`.
  std::vector<uint64_t> code_bitmap;
  // By the code of an entry: whether its long list has an element in the ranges.
  std::vector<uint64_t> long_list_bitmap;
  // See CodeFilter::IsFragmented.
  bool is_fragmented = false;
  // The share of all rows that match, to about 1%, or 4% for lists.
  double row_share = 1;

  // Null if the column has none.
  const ColumnUpdates* updates = nullptr;
  // Whether a scan must also return the entries that match only by an update. No value list or
  // summary tells where they are. If false, there are none, or they are looked up by id.
  bool has_matching_updates = false;
};

}  // namespace flashvec

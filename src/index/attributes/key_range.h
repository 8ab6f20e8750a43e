// Ranges of attribute keys, which need not be in a version's dictionary; see attribute_tuple.h.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "flashvec/internal/codec.pb.h"

namespace flashvec {

// A position between keys: just before `key`, or just after it.
struct KeyBound {
  std::string key;
  bool is_after = false;

  auto operator<=>(const KeyBound&) const = default;
  bool Precedes(std::string_view other_key) const {
    return is_after ? key < other_key : key <= other_key;
  }
};

struct KeyRange {
  // Follows every key.
  static constexpr char kEndKey[] = "\xff";

  // Has every key but that of a null.
  static KeyRange CreateUnbounded() { return {{"", /*is_after=*/true}, {kEndKey}}; }

  KeyBound lower;
  KeyBound upper;

  auto operator<=>(const KeyRange&) const = default;
};

// The number of codes whose keys precede `bound`.
uint64_t CountPrecedingCodes(const pb::AttributeColumn& column, const KeyBound& bound);

// Buckets are consecutive ranges of keys, with equal numbers of the column's codes. `key` is not
// empty.
size_t FindKeyBucket(const pb::AttributeColumn& column, std::string_view key, size_t bucket_count);
// Returns the distinct buckets that overlap the ascending `ranges`.
std::vector<size_t> ListKeyBuckets(const pb::AttributeColumn& column,
                                   std::span<const KeyRange> ranges, size_t bucket_count);

}  // namespace flashvec

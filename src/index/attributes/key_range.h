// Ranges of attribute keys, which need not be in a version's dictionary; see attribute_tuple.h.
#pragma once

#include <endian.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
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
    // A filter compares many integers, and many keys with an unbounded end.
    if (key.empty() || other_key.empty()) return key.empty() && !(is_after && other_key.empty());
    if (key[0] != other_key[0]) return std::char_traits<char>::lt(key[0], other_key[0]);
    if (key.size() == 1 + sizeof(uint64_t) && other_key.size() == key.size()) {
      const uint64_t value = LoadPayload(key);
      return is_after ? value < LoadPayload(other_key) : value <= LoadPayload(other_key);
    }
    return is_after ? key < other_key : key <= other_key;
  }

  static uint64_t LoadPayload(std::string_view key) {
    uint64_t big_endian_value = 0;
    std::memcpy(&big_endian_value, &key[1], sizeof(big_endian_value));
    return be64toh(big_endian_value);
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

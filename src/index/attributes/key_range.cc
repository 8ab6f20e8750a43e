#include "index/attributes/key_range.h"

#include <algorithm>

#include "index/attributes/attribute_dictionary.h"

namespace flashvec {
namespace {

// Twice the number of smaller codes, plus 1 for a key of the dictionary.
using KeyPosition = unsigned __int128;

size_t GetBucket(const pb::AttributeColumn& column, KeyPosition position, size_t bucket_count) {
  return position * bucket_count / (2 * KeyPosition{column.max_code()} + 1);
}

}  // namespace

uint64_t CountPrecedingCodes(const pb::AttributeColumn& column, const KeyBound& bound) {
  if (bound.key.empty()) return 0;
  if (bound.key == KeyRange::kEndKey) return column.max_code();
  return CountSmallerValues(column, bound.is_after ? bound.key + '\0' : bound.key);
}

size_t FindKeyBucket(const pb::AttributeColumn& column, std::string_view key, size_t bucket_count) {
  const KeyPosition position = KeyPosition{CountSmallerValues(column, key)} +
                               CountPrecedingCodes(column, {std::string(key), /*is_after=*/true});
  return GetBucket(column, position, bucket_count);
}

std::vector<size_t> ListKeyBuckets(const pb::AttributeColumn& column,
                                   std::span<const KeyRange> ranges, size_t bucket_count) {
  const auto find_bucket = [&](const KeyBound& bound, bool includes_key) {
    if (includes_key) return FindKeyBucket(column, bound.key, bucket_count);
    return GetBucket(column, 2 * KeyPosition{CountPrecedingCodes(column, bound)}, bucket_count);
  };
  std::vector<size_t> buckets;
  for (size_t bucket = 0; const auto& [lower, upper] : ranges) {
    bucket = std::max(bucket, find_bucket(lower, !lower.is_after));
    for (const size_t last = find_bucket(upper, upper.is_after); bucket <= last; ++bucket) {
      buckets.push_back(bucket);
    }
  }
  return buckets;
}

}  // namespace flashvec

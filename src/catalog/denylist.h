#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "util/hash.h"

namespace flashvec {

class ObjectStore;

namespace pb {
class ObjectRef;
}  // namespace pb

inline constexpr size_t kMaxDenylistSize = 1'000'000;

// The ids that no answer of an index may contain. Immutable, and safe to share between threads.
class Denylist {
 public:
  Denylist() : Denylist(std::vector<uint64_t>()) {}

  // The serialized form is the ascending ids, as little-endian uint64. Parse returns DATA_LOSS for
  // anything else.
  static absl::StatusOr<Denylist> Parse(std::string_view bytes);
  std::string Serialize() const;

  // Reads the serialized form. A `ref` of size 0 is the empty denylist, and needs no object.
  static absl::StatusOr<Denylist> Read(ObjectStore& store, const pb::ObjectRef& ref);

  // Returns a copy with `deny_ids` added and `allow_ids` removed. Returns INVALID_ARGUMENT if an id
  // is in both, or if the result has more than kMaxDenylistSize ids.
  absl::StatusOr<Denylist> Update(std::span<const uint64_t> deny_ids,
                                  std::span<const uint64_t> allow_ids) const;

  // A query tests thousands of ids, nearly all absent. The filter rejects over 99% of those with
  // one load from a table of 2 to 4 bytes per id.
  bool Contains(uint64_t id) const {
    const uint64_t hash = MixBits(id);
    const uint64_t mask = GetFilterMask(hash);
    return (filter_[hash & (filter_.size() - 1)] & mask) == mask && SearchSortedIds(id);
  }

  size_t size() const { return sorted_ids_.size(); }
  bool empty() const { return sorted_ids_.empty(); }

  bool operator==(const Denylist& other) const { return sorted_ids_ == other.sorted_ids_; }

 private:
  explicit Denylist(std::vector<uint64_t> sorted_ids);

  static uint64_t GetFilterMask(uint64_t hash) {
    const auto get_bit = [hash](int shift) { return uint64_t{1} << (hash >> shift & 63); };
    return get_bit(40) | get_bit(46) | get_bit(52) | get_bit(58);
  }
  bool SearchSortedIds(uint64_t id) const;

  std::vector<uint64_t> sorted_ids_;
  // A Bloom filter whose blocks are single words. The size is a power of two.
  std::vector<uint64_t> filter_;
};

}  // namespace flashvec

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

namespace flashvec {

class ObjectStore;

namespace pb {
class ObjectRef;
}  // namespace pb

inline constexpr size_t kMaxDenylistSize = 1'000'000;

// The ids that no answer of an index may contain. Immutable, and safe to share between threads.
class Denylist {
 public:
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

  bool Contains(uint64_t id) const { return ids_.contains(id); }
  size_t size() const { return ids_.size(); }
  bool empty() const { return ids_.empty(); }

  bool operator==(const Denylist&) const = default;

 private:
  absl::flat_hash_set<uint64_t> ids_;
};

// Copies a revision below `object_prefix`, for work that outlasts it. An empty denylist needs no
// object. Returns UNAVAILABLE if `ref` is unreadable, as it is two revisions later.
absl::StatusOr<pb::ObjectRef> CopyDenylist(ObjectStore& store, const pb::ObjectRef& ref,
                                           const std::string& object_prefix);

}  // namespace flashvec

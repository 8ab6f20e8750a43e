#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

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

  // Reads the serialized form. A `ref` of size 0 is the empty denylist, and needs no object.
  static absl::StatusOr<Denylist> Read(ObjectStore& store, const pb::ObjectRef& ref);

  Denylist() = default;
  // Shares `base`, which must come from Parse or Read, and have none of `recent_ids`.
  Denylist(std::shared_ptr<const Denylist> base, std::span<const uint64_t> recent_ids)
      : base_(std::move(base)), ids_(recent_ids.begin(), recent_ids.end()) {}

  bool Contains(uint64_t id) const {
    return ids_.contains(id) || (base_ && base_->ids_.contains(id));
  }
  size_t size() const { return ids_.size() + (base_ ? base_->ids_.size() : 0); }
  bool empty() const { return size() == 0; }

  bool operator==(const Denylist& other) const;

 private:
  std::shared_ptr<const Denylist> base_;
  absl::flat_hash_set<uint64_t> ids_;
};

// These three work on ascending ids.
absl::StatusOr<std::vector<uint64_t>> ParseDeniedIds(std::string_view bytes);
std::string_view SerializeDeniedIds(std::span<const uint64_t> ids);
// Adds `deny_ids` and removes `allow_ids`, which may have any order. Returns INVALID_ARGUMENT if an
// id is in both, or if the result has more than kMaxDenylistSize ids.
absl::StatusOr<std::vector<uint64_t>> UpdateDeniedIds(std::vector<uint64_t> ids,
                                                      std::span<const uint64_t> deny_ids,
                                                      std::span<const uint64_t> allow_ids);

// Copies a revision into one object below `object_prefix`, for work that outlasts it. An empty
// denylist needs no object. Returns UNAVAILABLE if `ref` is unreadable, as it is two revisions
// later.
absl::StatusOr<pb::ObjectRef> CopyDenylist(ObjectStore& store, const pb::ObjectRef& ref,
                                           std::span<const uint64_t> recent_ids,
                                           const std::string& object_prefix);

}  // namespace flashvec

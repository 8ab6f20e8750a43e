#include "catalog/denylist.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <vector>

#include <absl/strings/str_format.h>

#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {

static_assert(std::endian::native == std::endian::little);

absl::StatusOr<std::vector<uint64_t>> ParseDeniedIds(std::string_view bytes) {
  if (bytes.size() % sizeof(uint64_t) != 0) {
    return absl::DataLossError(
        absl::StrFormat("denylist size %d is not a multiple of 8 bytes", bytes.size()));
  }
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  if (std::ranges::adjacent_find(ids, std::greater_equal<>()) != ids.end()) {
    return absl::DataLossError("denylist ids are not ascending");
  }
  return ids;
}

absl::StatusOr<Denylist> Denylist::Parse(std::string_view bytes) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ParseDeniedIds(bytes));
  Denylist denylist;
  denylist.ids_.reserve(ids.size());
  denylist.ids_.insert(ids.begin(), ids.end());
  return denylist;
}

bool Denylist::operator==(const Denylist& other) const {
  const auto is_in_other = [&](uint64_t id) { return other.Contains(id); };
  return size() == other.size() && std::ranges::all_of(ids_, is_in_other) &&
         (base_ == nullptr || std::ranges::all_of(base_->ids_, is_in_other));
}

std::string_view SerializeDeniedIds(std::span<const uint64_t> ids) {
  return {reinterpret_cast<const char*>(ids.data()), ids.size_bytes()};
}

absl::StatusOr<Denylist> Denylist::Read(ObjectStore& store, const pb::ObjectRef& ref) {
  if (ref.size() == 0) return Denylist();
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, ref));
  return Parse(bytes);
}

absl::StatusOr<std::vector<uint64_t>> UpdateDeniedIds(std::vector<uint64_t> ids,
                                                      std::span<const uint64_t> deny_ids,
                                                      std::span<const uint64_t> allow_ids) {
  const absl::flat_hash_set<uint64_t> allowed_ids(allow_ids.begin(), allow_ids.end());
  const auto is_allowed = [&](uint64_t id) { return allowed_ids.contains(id); };
  if (const auto id = std::ranges::find_if(deny_ids, is_allowed); id != deny_ids.end()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("id %d is in both deny_ids and allow_ids", *id));
  }
  if (!allow_ids.empty()) std::erase_if(ids, is_allowed);
  const auto added_ids = ids.insert(ids.end(), deny_ids.begin(), deny_ids.end());
  std::sort(added_ids, ids.end());
  std::ranges::inplace_merge(ids, added_ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  if (ids.size() > kMaxDenylistSize) {
    return absl::InvalidArgumentError(
        absl::StrFormat("deny_ids would grow the denylist to %d ids; the limit is %d", ids.size(),
                        kMaxDenylistSize));
  }
  return ids;
}

absl::StatusOr<pb::ObjectRef> CopyDenylist(ObjectStore& store, const pb::ObjectRef& ref,
                                           std::span<const uint64_t> recent_ids,
                                           const std::string& object_prefix) {
  if (ref.size() == 0 && recent_ids.empty()) return pb::ObjectRef();
  const absl::StatusOr<std::string> bytes =
      ref.size() == 0 ? std::string() : ReadObjectRef(store, ref);
  if (!bytes.ok()) return absl::UnavailableError(bytes.status().message());
  ASSIGN_OR_RETURN(std::vector<uint64_t> ids, ParseDeniedIds(*bytes));
  ASSIGN_OR_RETURN(ids, UpdateDeniedIds(std::move(ids), recent_ids, {}));
  return WriteObject(store, object_prefix + "/denylist", SerializeDeniedIds(ids));
}

}  // namespace flashvec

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

absl::StatusOr<Denylist> Denylist::Parse(std::string_view bytes) {
  if (bytes.size() % sizeof(uint64_t) != 0) {
    return absl::DataLossError(
        absl::StrFormat("denylist size %d is not a multiple of 8 bytes", bytes.size()));
  }
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  if (std::ranges::adjacent_find(ids, std::greater_equal<>()) != ids.end()) {
    return absl::DataLossError("denylist ids are not ascending");
  }
  Denylist denylist;
  denylist.ids_.reserve(ids.size());
  denylist.ids_.insert(ids.begin(), ids.end());
  return denylist;
}

std::string Denylist::Serialize() const {
  std::vector<uint64_t> ids(ids_.begin(), ids_.end());
  std::ranges::sort(ids);
  const auto* bytes = reinterpret_cast<const char*>(ids.data());
  return {bytes, bytes + ids.size() * sizeof(uint64_t)};
}

absl::StatusOr<Denylist> Denylist::Read(ObjectStore& store, const pb::ObjectRef& ref) {
  if (ref.size() == 0) return Denylist();
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, ref));
  return Parse(bytes);
}

absl::StatusOr<Denylist> Denylist::Update(std::span<const uint64_t> deny_ids,
                                          std::span<const uint64_t> allow_ids) const {
  Denylist result = *this;
  for (const uint64_t id : allow_ids) result.ids_.erase(id);
  result.ids_.insert(deny_ids.begin(), deny_ids.end());
  for (const uint64_t id : allow_ids) {
    if (result.Contains(id)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("id %d is in both deny_ids and allow_ids", id));
    }
  }
  if (result.size() > kMaxDenylistSize) {
    return absl::InvalidArgumentError(
        absl::StrFormat("deny_ids would grow the denylist to %d ids; the limit is %d",
                        result.size(), kMaxDenylistSize));
  }
  return result;
}

absl::StatusOr<pb::ObjectRef> CopyDenylist(ObjectStore& store, const pb::ObjectRef& ref,
                                           const std::string& object_prefix) {
  if (ref.size() == 0) return pb::ObjectRef();
  const absl::StatusOr<std::string> bytes = ReadObjectRef(store, ref);
  if (!bytes.ok()) return absl::UnavailableError(bytes.status().message());
  return WriteObject(store, object_prefix + "/denylist", *bytes);
}

}  // namespace flashvec

#include "catalog/denylist_record.h"

#include "util/hash.h"

namespace flashvec {
namespace {

// No object has this key. It precedes those of all denylists, so an earlier release does not take
// any of them for an old revision.
constexpr char kPlaceholderKey[] = "catalog/denylist-requires-release-0.5.0";

bool HasPlaceholder(const pb::IndexRecord& index) {
  return index.denylist().key() == kPlaceholderKey;
}

}  // namespace

bool HasDenylistObject(const pb::IndexRecord& index) {
  return HasPlaceholder(index) ? index.has_base_denylist() : index.has_denylist();
}

const pb::ObjectRef& GetDenylistObject(const pb::IndexRecord& index) {
  return HasPlaceholder(index) ? index.base_denylist() : index.denylist();
}

void SetDeniedIds(const std::optional<pb::ObjectRef>& object, std::span<const uint64_t> recent_ids,
                  pb::IndexRecord& index) {
  index.clear_denylist();
  index.clear_base_denylist();
  index.mutable_recent_denied_ids()->Assign(recent_ids.begin(), recent_ids.end());
  if (object)
    *(recent_ids.empty() ? index.mutable_denylist() : index.mutable_base_denylist()) = *object;
  if (recent_ids.empty()) return;
  pb::ObjectRef& placeholder = *index.mutable_denylist();
  placeholder.set_key(kPlaceholderKey);
  placeholder.set_size(index.base_denylist().size() + recent_ids.size_bytes());
  placeholder.set_checksum(HashBytes(kPlaceholderKey));
}

void ClearReplacedDeniedIds(pb::IndexRecord& index) {
  if (HasPlaceholder(index)) return;
  index.clear_base_denylist();
  index.clear_recent_denied_ids();
}

}  // namespace flashvec

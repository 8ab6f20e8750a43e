#include "catalog/denylist_record.h"

#include <algorithm>

#include <google/protobuf/util/message_differencer.h>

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

std::optional<pb::ObjectRef> CopyDenylistObject(const pb::IndexRecord& index) {
  return HasDenylistObject(index) ? std::optional(GetDenylistObject(index)) : std::nullopt;
}

void SetDeniedIds(const std::optional<pb::ObjectRef>& object, std::span<const uint64_t> recent_ids,
                  pb::IndexRecord& index) {
  index.clear_denylist();
  index.clear_base_denylist();
  index.mutable_recent_denied_ids()->Assign(recent_ids.begin(), recent_ids.end());
  const bool needs_placeholder = !recent_ids.empty() || index.has_writes();
  if (object) {
    *(needs_placeholder ? index.mutable_base_denylist() : index.mutable_denylist()) = *object;
  }
  if (!needs_placeholder) return;
  pb::ObjectRef& placeholder = *index.mutable_denylist();
  placeholder.set_key(kPlaceholderKey);
  // An earlier release would take the size 0 for an empty denylist, without reading the object.
  placeholder.set_size(
      std::max(sizeof(uint64_t), index.base_denylist().size() + recent_ids.size_bytes()));
  placeholder.set_checksum(HashBytes(kPlaceholderKey));
}

void MarkIndexAsWritten(pb::IndexRecord& index) {
  index.set_has_writes(true);
  const auto recent_ids = index.recent_denied_ids();
  SetDeniedIds(CopyDenylistObject(index), recent_ids, index);
}

bool DiffersOnlyInRecentDenials(const pb::IndexRecord& earlier, const pb::IndexRecord& later) {
  if (GetDenylistObject(earlier).key() != GetDenylistObject(later).key()) return false;
  pb::IndexRecord expected = earlier;
  CopyRecentDenials(earlier, later, expected);
  pb::IndexRecord actual = later;
  // Both are equal now, and most of the record.
  expected.mutable_request_log()->clear_entries();
  actual.mutable_request_log()->clear_entries();
  return google::protobuf::util::MessageDifferencer::Equals(expected, actual);
}

std::optional<std::vector<const pb::IndexRecord*>> ListRecentDenials(const CatalogRecords& earlier,
                                                                     const CatalogRecords& later) {
  if (earlier.cluster.record != later.cluster.record ||
      earlier.indexes.size() != later.indexes.size()) {
    return std::nullopt;
  }
  std::vector<const pb::IndexRecord*> changed_indexes;
  auto earlier_entry = earlier.indexes.begin();
  for (const auto& [name, index] : later.indexes) {
    const CatalogEntry<pb::IndexRecord>& earlier_index = earlier_entry++->second;
    if (earlier_index.record == index.record) continue;
    if (!DiffersOnlyInRecentDenials(*earlier_index, *index)) return std::nullopt;
    changed_indexes.push_back(index.record.get());
  }
  return changed_indexes;
}

void CopyRecentDenials(const pb::IndexRecord& earlier, const pb::IndexRecord& later,
                       pb::IndexRecord& index) {
  SetDeniedIds(CopyDenylistObject(later), later.recent_denied_ids(), index);
  index.set_term(later.term());
  index.set_change_count(later.change_count());
  // Each denial raises both by one. Any other change of the epoch is a further difference.
  index.set_epoch(index.epoch() + later.denylist_revision() - earlier.denylist_revision());
  index.set_denylist_revision(later.denylist_revision());
  *index.mutable_request_log()->mutable_entries() = later.request_log().entries();
}

void ClearReplacedDeniedIds(pb::IndexRecord& index) {
  if (HasPlaceholder(index)) return;
  index.clear_base_denylist();
  index.clear_recent_denied_ids();
}

}  // namespace flashvec

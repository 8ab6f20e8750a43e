// The denied ids of an index record: those of one object, and the recent ones.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "catalog/catalog.h"

namespace flashvec {

bool HasDenylistObject(const pb::IndexRecord& index);
// Without an object, the result has size 0.
const pb::ObjectRef& GetDenylistObject(const pb::IndexRecord& index);
std::optional<pb::ObjectRef> CopyDenylistObject(const pb::IndexRecord& index);

// `recent_ids` are ascending, and not in `object`.
void SetDeniedIds(const std::optional<pb::ObjectRef>& object, std::span<const uint64_t> recent_ids,
                  pb::IndexRecord& index);

// Sets `has_writes`. As with recent ids, a release before 0.5.0 then finds no denylist object and
// refuses the index. It could otherwise serve a version of format 4 without the writes.
void MarkIndexAsWritten(pb::IndexRecord& index);

// Whether `later` differs from `earlier` at most as denials that keep the object change a record.
// Nodes then have nothing to load, and the placement nothing to do.
bool DiffersOnlyInRecentDenials(const pb::IndexRecord& earlier, const pb::IndexRecord& later);
// Returns the records of `later` that differ in that way, or nullopt if any differs otherwise.
std::optional<std::vector<const pb::IndexRecord*>> ListRecentDenials(const CatalogRecords& earlier,
                                                                     const CatalogRecords& later);
// Repeats that difference in `index`, which is another successor of `earlier`.
void CopyRecentDenials(const pb::IndexRecord& earlier, const pb::IndexRecord& later,
                       pb::IndexRecord& index);

// A release before 0.5.0 keeps the fields that it does not know when it drops an index or replaces
// its denylist. This removes them.
void ClearReplacedDeniedIds(pb::IndexRecord& index);

}  // namespace flashvec

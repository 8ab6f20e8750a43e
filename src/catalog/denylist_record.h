// The denied ids of an index record: those of one object, and the recent ones.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

bool HasDenylistObject(const pb::IndexRecord& index);
// Without an object, the result has size 0.
const pb::ObjectRef& GetDenylistObject(const pb::IndexRecord& index);

// `recent_ids` are ascending, and not in `object`.
void SetDeniedIds(const std::optional<pb::ObjectRef>& object, std::span<const uint64_t> recent_ids,
                  pb::IndexRecord& index);

// A release before 0.5.0 keeps the fields that it does not know when it drops an index or replaces
// its denylist. This removes them.
void ClearReplacedDeniedIds(pb::IndexRecord& index);

}  // namespace flashvec

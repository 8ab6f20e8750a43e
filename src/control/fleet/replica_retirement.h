// Which versions keep a retiring replica in place.
#pragma once

#include <cstdint>

#include "catalog/catalog.h"

namespace flashvec {

// Whether the retiring replicas of `placement` stay until their replacements are ready for the
// loaded `version`. They do not if it is not served and all of them have failed to load it, since
// their removal then takes nothing from it.
bool MustAwaitReplacements(const pb::IndexRecord& index, uint64_t version,
                           const pb::ShardPlacement& placement, const Catalog& catalog);

}  // namespace flashvec

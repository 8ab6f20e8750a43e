// Decides which unloaded versions an index keeps; see docs/guides/operations.md.
#pragma once

#include <cstdint>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

// Forgets all but `stored_version_count` unloaded versions of each tag. Versions whose input
// another retained version also holds expire first, and then those of the oldest builds. The last
// served version of an unpublished tag neither counts nor expires. Recalibrations and rebuilds
// that were never served are counted separately. The tag's last build whose automatic publication
// is still to start or was refused does not expire before a later build is published.
void ExpireVersions(pb::IndexRecord& index, uint32_t stored_version_count);

}  // namespace flashvec

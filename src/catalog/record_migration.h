#pragma once

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

// Converts a record of an earlier release. Every reader calls it directly after parsing, so no
// other code sees the earlier forms. Idempotent.
void MigrateIndexRecord(pb::IndexRecord& index);

}  // namespace flashvec

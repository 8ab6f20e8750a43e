// Detects an --as-of-revision that is too high, with which a build would lose acknowledged writes;
// see journal/export-revision-check.md.
#pragma once

#include <cstdint>

#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Compares the rows of `version` with the last writes that its export should include, newest first.
// Sets `refusal` if an earlier revision explains more rows than the export's own, unless the source
// has undone older writes often enough to explain them too.
// Compares nothing if the log or a version is missing or damaged, because a build from an export is
// how those are replaced. Returns the other errors of `store`.
absl::Status CheckExportHasWrites(ObjectStore& store, const pb::IndexRecord& index,
                                  uint64_t version, absl::Status& refusal);

}  // namespace flashvec

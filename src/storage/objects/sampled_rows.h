#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

// Returns the version's sample of canonical rows. Formats 1 and 2 have none, so the centroids of
// some of their lists stand in for it. Blocks, and returns the errors of version_files.h.
absl::StatusOr<Matrix> ReadSampledRows(ObjectStore& store, const pb::VersionManifest& manifest);

}  // namespace flashvec

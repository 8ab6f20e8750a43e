// Keeps a version from being served without rows that were written since its export: only for the
// models that callers already use, without an attribute that it adds, or with a value that it
// cannot hold.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/catalog.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Whether the upserts for either of two versions also reach the other.
inline bool SharesUpserts(const pb::VersionRecord& left, const pb::VersionRecord& right) {
  return left.summary().model_tag() == right.summary().model_tag() &&
         left.summary().dimension() == right.summary().dimension() &&
         left.space_id() == right.space_id();
}

// Returns the evidence that two versions are in different embedding spaces, or an empty string.
absl::StatusOr<std::string> FindSpaceChange(ObjectStore& store, const pb::VersionRecord& served,
                                            const pb::VersionRecord& candidate);

// Returns nothing if `version` can hold every write that `index` accepts, so that a publication or
// rollback need not read the log.
std::optional<pb::WriteGuard> CreateWriteGuard(const pb::IndexRecord& index, uint64_t version,
                                               bool is_rollback);

// Sets `refusal` if `version` lacks such rows, or if the log can no longer show that it has them.
// Reads the log only if `version` has a new tag, space or attribute, begins to use cosine, or may
// be from an older export in an index with several tags. Waits for a few seconds before it refuses,
// because a writer sends the upserts of a row separately.
absl::Status CheckMissingUpserts(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                                 absl::Status& refusal);

// Returns FAILED_PRECONDITION if `version` lacks, or may lack, vectors or attribute values of the
// rows that were written since the export of `served_version`, which has the same tag. Does not
// wait.
absl::Status CheckRollbackHasUpserts(ObjectStore& store, const pb::IndexRecord& index,
                                     uint64_t version, uint64_t served_version);

}  // namespace flashvec

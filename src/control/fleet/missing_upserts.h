// Keeps a version from being served without rows that were written since its export: only for the
// models that callers already use, without an attribute that it adds, or with a value that it
// cannot hold.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "flashvec/internal/catalog.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Whether every upsert that reaches one of two versions also reaches the other.
inline bool SharesUpserts(const pb::VersionRecord& left, const pb::VersionRecord& right) {
  return left.summary().model_tag() == right.summary().model_tag() &&
         left.summary().dimension() == right.summary().dimension() &&
         left.space_id() == right.space_id();
}

// Whether every upsert that reaches `served` can set the vector and all attributes of `record`.
bool HasUpsertsOf(const pb::VersionRecord& record, const pb::VersionRecord& served);

// Sets `refusal` if `version` lacks such rows, or if the log can no longer show that it has them.
// Reads the log only if `version` has a new tag, space or attribute, or begins to use cosine. Waits
// for a few seconds before it refuses, because a writer sends the upserts of a row separately.
absl::Status CheckMissingUpserts(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                                 absl::Status& refusal);

// Returns FAILED_PRECONDITION if `version` lacks, or may lack, vectors or attribute values of the
// rows that were upserted since the export of `served_version`, which has the same tag. Does not
// wait.
absl::Status CheckRollbackHasUpserts(ObjectStore& store, const pb::IndexRecord& index,
                                     uint64_t version, uint64_t served_version);

}  // namespace flashvec

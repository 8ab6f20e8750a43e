// Keeps a version from being served without the rows that were upserted, since its export, only for
// the models that callers already use, or without an attribute that it adds.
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

// Sets `refusal` if `version` lacks such rows, or if the log can no longer show that it has them.
// Reads the log only if `version` has a new tag, space or attribute. Waits for a few seconds before
// it refuses, because a writer sends the upserts of a row separately.
absl::Status CheckMissingUpserts(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                                 absl::Status& refusal);

}  // namespace flashvec

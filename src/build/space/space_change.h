// Detects that two sets of vectors are in different embedding spaces, so that the queries of one
// are meaningless for the other. Each FindSpaceChange returns the evidence for a change, or an
// empty string if there is none.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Compares the vectors of shared ids or, if no ids denote the same items in both samples, the two
// distributions.
std::string FindSpaceChange(const pb::RowSample& served, const pb::RowSample& sample);

// `sample` has the writes up to `revision`, which are therefore applied to `served`. If that has no
// row sample, searches its lists for rows of `sample`. Returns the errors of `store`.
absl::StatusOr<std::string> FindSpaceChange(ObjectStore& store, const pb::VersionManifest& served,
                                            const pb::RowSample& sample, uint64_t revision = 0);

// If neither version has a row sample, compares only their dimensions, and returns NOT_FOUND if
// their model tags differ.
absl::StatusOr<std::string> FindSpaceChange(ObjectStore& store, const pb::VersionManifest& served,
                                            const pb::VersionManifest& version);

// Whether an error of FindSpaceChange is permanent.
inline bool IsMissingOrDamaged(const absl::Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

// A FAILED_PRECONDITION that names the options with which to proceed.
absl::Status MakeSpaceChangeError(uint64_t served_version, std::string_view evidence);

}  // namespace flashvec

// Finds the files of a build's input.
#pragma once

#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Returns the URIs of the vector files of `spec.inputs`, in the order in which their rows are
// concatenated. Errors are those of SelectInputFiles, and INVALID_ARGUMENT for a query file among
// them.
absl::StatusOr<std::vector<std::string>> ListInputFiles(const pb::BuildSpec& spec,
                                                        ObjectStore& store);

// Likewise for `spec.queries_file`; see ExpandInputPattern.
absl::StatusOr<std::vector<std::string>> ListQueryFiles(const pb::BuildSpec& spec,
                                                        ObjectStore& store);

}  // namespace flashvec

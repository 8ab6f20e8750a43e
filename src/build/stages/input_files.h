// Finds the files of a build's input.
#pragma once

#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

struct InputUris {
  // In the order in which their rows are concatenated.
  std::vector<std::string> selected;
  // Other files in the input's directories, except the id and query files.
  std::vector<std::string> skipped;
};

// Returns a key that is equal for the URIs of one file, also through symbolic and hard links.
std::string GetFileIdentity(const std::string& uri);

// Expands the inputs of `spec`. Returns INVALID_ARGUMENT for the files of a table format and for an
// incomplete export, unless the input options allow them.
absl::StatusOr<InputUris> ListInputFiles(const pb::BuildSpec& spec, ObjectStore& store);

}  // namespace flashvec

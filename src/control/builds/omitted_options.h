// Gives the options that a build request omits the values of what is served.
#pragma once

#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/catalog.pb.h"
#include "flashvec/v1/build_service.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// An empty `model_tag` selects the default tag, unless `index` serves a version without a tag.
std::string ResolveModelTag(const pb::IndexRecord& index, const std::string& model_tag);

// Completes a build from files that replaces `served`, and returns the schema of `served`. If its
// manifest is lost, only the options in its summary are known. Other errors are those of `store`.
absl::StatusOr<v1::VersionSummary> FillOmittedOptions(ObjectStore& store,
                                                      const pb::VersionRecord& served,
                                                      v1::StartBuildRequest& request);

}  // namespace flashvec

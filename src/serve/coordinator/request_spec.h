// Translates a validated search request into the input of its plan.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "index/query/request_plan.h"
#include "serve/coordinator/query.h"

namespace flashvec {

// Returns Query::attribute_columns, or INVALID_ARGUMENT.
absl::StatusOr<std::vector<uint32_t>> FindAttributeColumns(const pb::VersionManifest& manifest,
                                                           const v1::SearchRequest& request);

// The result points into `query`.
RequestSpec CreateRequestSpec(const Query& query);

}  // namespace flashvec

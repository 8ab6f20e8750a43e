// A version's schema is the part of its summary that callers depend on: the metric, the dimension,
// the recall promise, the attributes and the kind of ids. See docs/guides/models.md.
#pragma once

#include <cstdint>

#include <absl/status/status.h>

#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// The summaries of earlier formats lack the attributes and the kind of ids.
inline constexpr uint32_t kFirstFormatWithSchema = 5;

// Each sets its part of the schema in `summary`.
void DescribeSchema(const pb::VersionManifest& manifest, v1::VersionSummary& summary);
void DescribePromise(const pb::RecallPromise& promise, v1::VersionSummary& summary);
void DescribeAttributes(const google::protobuf::RepeatedPtrField<pb::AttributeColumn>& columns,
                        v1::VersionSummary& summary);

// Returns FAILED_PRECONDITION, with every difference, if a request that `served` answers could get
// other neighbors or an error from `candidate`. What a build does not know yet may be unset in
// `candidate`, and is not compared: the dimension, the attribute types and the kind of ids.
absl::Status CheckSchemaCompatibility(uint64_t served_version, const v1::VersionSummary& served,
                                      const v1::VersionSummary& candidate);

}  // namespace flashvec

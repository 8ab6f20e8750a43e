// Lets a build fail early on a change of schema that its publication would refuse.
#pragma once

#include <absl/status/status.h>

#include "build/task/task_context.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// The part of the schema that is known before the input is read. `spec` is normalized.
v1::VersionSummary DescribeRequestedSchema(const pb::BuildSpec& spec);

// Compares the scanned input with `served`. The task needs the scan stage's attribute keys.
absl::Status CheckScannedSchema(const TaskContext& context, const pb::VersionManifest& served);

}  // namespace flashvec

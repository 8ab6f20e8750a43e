// The text form of the cluster's state, for commands run without --json.
#pragma once

#include <string>

#include "flashvec/v1/admin_service.pb.h"
#include "flashvec/v1/build_service.pb.h"

namespace flashvec {

std::string FormatNodes(const v1::ClusterStatus& status);
std::string FormatWorkers(const v1::ListWorkersResponse& workers);

// A heading and a table of the versions.
std::string FormatIndex(const v1::IndexInfo& index);

// What the publication gate measured.
std::string FormatRecall(const v1::RecallSummary& recall);

std::string FormatBuilds(const v1::ListBuildsResponse& builds);

// One line without a line break.
std::string FormatBuildProgress(const v1::BuildInfo& build);

}  // namespace flashvec

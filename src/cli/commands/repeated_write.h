// Recognizes the repetition of an `upsert` or `update` command whose input has become invalid, or
// is read differently, because the index's schema has changed since its first run.
#pragma once

#include <cstdint>
#include <string>

#include <absl/status/statusor.h>

#include "cli/cluster_connection.h"
#include "cli/commands/write_arguments.h"
#include "flashvec/internal/write_log.pb.h"

namespace flashvec {

// Returns the request id of the command's call that starts at `first_row`.
std::string FormatCallRequestId(const std::string& command_request_id, uint64_t first_row);

struct RepeatedWrite {
  pb::WriteKind kind = pb::WRITE_KIND_UPSERT;
  std::string index;
  std::string model_tag;
  std::string request_id;
};

// Returns `result`, unless that is the refusal of a command with a request id. It then reads
// `input` with the schema of each stored version, and looks up the calls that result, without
// writing. If all were committed, returns the result of that run. If some were, adds that to the
// error.
absl::StatusOr<CommandResult> ResolveRepeatedWrite(const ClusterConnection& cluster,
                                                   const RepeatedWrite& write,
                                                   const WriteInputArguments& input,
                                                   absl::StatusOr<CommandResult> result);

}  // namespace flashvec

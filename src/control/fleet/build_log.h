// Access to IndexRecord.build_log.
#pragma once

#include <cstdint>

#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

// Keeps kRequestLogCapacity builds with a request id. Builds without one do not evict those.
void AppendBuildLogEntry(pb::IndexRecord& index, const pb::BuildLogEntry& entry);

// Returns null if the log lacks `version`.
const pb::BuildLogEntry* FindBuildLogEntry(const pb::IndexRecord& index, uint64_t version);

// Does nothing if the log lacks `version` or has a later state for it.
void AdvanceBuildState(pb::IndexRecord& index, uint64_t version, pb::BuildLogEntry::State state);

absl::Status CreateBuildCancelledError();

}  // namespace flashvec

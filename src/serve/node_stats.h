#pragma once

#include "flashvec/v1/node_service.pb.h"
#include "serve/state/node_state.h"
#include "storage/drives/drive_array.h"

namespace flashvec {

// Sets `cpu_seconds` and `resident_bytes`.
void AddProcessStats(v1::NodeStats& stats);

// `state` is null while the node starts or stops.
void AddDriveStats(const DriveArray& drives, const NodeState* state, v1::NodeStats& stats);

}  // namespace flashvec

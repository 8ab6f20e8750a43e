#pragma once

#include <cstdint>
#include <span>

#include "flashvec/v1/node_service.pb.h"
#include "storage/drives/drive_array.h"

namespace flashvec {

// Sets `cpu_seconds` and `resident_bytes`.
void AddProcessStats(v1::NodeStats& stats);

void AddDriveStats(const DriveArray& drives, std::span<const uint32_t> failed_drives,
                   v1::NodeStats& stats);

}  // namespace flashvec

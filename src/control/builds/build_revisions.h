#pragma once

#include <absl/status/status.h>

#include "flashvec/internal/build_record.pb.h"
#include "flashvec/internal/catalog.pb.h"
#include "writelog/log_reader.h"

namespace flashvec {

// Sets the input and base revisions of `record`. For a recalibration or rebuild, its input revision
// is already the base revision of its version. Fails if `log` lacks a write that the input may
// lack.
absl::Status ChooseRevisions(const v1::StartBuildRequest& request, const pb::IndexRecord& index,
                             LogRange log, pb::BuildRecord& record);

}  // namespace flashvec

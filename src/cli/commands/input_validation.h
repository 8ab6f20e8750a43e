// Checks the whole input of upsert or update, so that a bad row is found before any is written.
#pragma once

#include <absl/status/status.h>

#include "dataset/write_input.h"
#include "flashvec/internal/schema_service.pb.h"
#include "flashvec/internal/write_log.pb.h"

namespace flashvec {

// Applies the validation of a node with `schema` to each call, and refuses an id that two calls
// share. Reads `input` from its start, and returns it there.
absl::Status ValidateWriteInput(pb::WriteKind kind, pb::IndexSchema schema, WriteInput& input);

}  // namespace flashvec

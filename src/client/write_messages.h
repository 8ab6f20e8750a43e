// Converts the types of client.h to the write messages.
#pragma once

#include <absl/status/statusor.h>

#include "client/client.h"
#include "flashvec/v1/write_service.pb.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if the sizes of the fields of `batch` disagree, or an attribute has
// values of several types. The nodes check everything else. Leaves `timeout_us` unset.
absl::StatusOr<v1::WriteRequest> CreateWriteRequest(const WriteBatch& batch);

}  // namespace flashvec

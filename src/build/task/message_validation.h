// Checks the sizes in a message that another task wrote, before they are used as indices.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

// Returns FAILED_PRECONDITION, naming the type of `message`, unless `is_consistent`.
absl::Status RequireConsistentMessage(const google::protobuf::Message& message, bool is_consistent);

// Returns FAILED_PRECONDITION if the fields of `message`, or of one nested in it, contradict each
// other or the task `input`, as only those of a defective worker do.
absl::Status ValidateTaskMessage(const google::protobuf::Message& message,
                                 const pb::TaskInput& input);

}  // namespace flashvec

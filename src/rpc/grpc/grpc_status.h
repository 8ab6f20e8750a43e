// Conversions between the two status types, whose codes have equal values.
#pragma once

#include <absl/status/status.h>
#include <grpcpp/support/status.h>

#include "util/utf8.h"

namespace flashvec {

inline grpc::Status ToGrpcStatus(const absl::Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), SanitizeMessage(status.message())};
}

inline absl::Status FromGrpcStatus(const grpc::Status& status) {
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}

}  // namespace flashvec

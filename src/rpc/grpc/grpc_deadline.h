#pragma once

#include <grpc/support/time.h>

#include "util/clock.h"

namespace flashvec {

// Returns the time `timeout` from now. gRPC's C++ time type follows the wall clock; this does not.
inline gpr_timespec ComputeGrpcDeadline(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
}

}  // namespace flashvec

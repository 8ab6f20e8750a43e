// Runs the real StageSchedule in simulated time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/status/statusor.h>

#include "flashvec/v1/build_service.pb.h"

namespace flashvec {

struct SimulatedWorkers {
  size_t thread_count = 1000;
  // The share of the threads that fall silent in a minute. Each is replaced when its attempt ends.
  double loss_share_per_minute = 0.05;
  uint64_t seed = 0;
};

// Returns the statistics of a stage whose task i takes `task_seconds[i]`, with a standard deviation
// of 20% between attempts. Its CPU times are the times during which attempts made progress.
absl::StatusOr<v1::BuildStage> SimulateStage(std::span<const double> task_seconds,
                                             const SimulatedWorkers& workers);

}  // namespace flashvec

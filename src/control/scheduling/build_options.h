#pragma once

#include <chrono>
#include <cstdint>

#include "control/scheduling/compaction_options.h"
#include "util/clock.h"

namespace flashvec {

// How the controller schedules builds; journal/build-scheduling.md explains the defaults.
struct BuildControlOptions {
  // An attempt without a heartbeat for this long can no longer commit, and its task is reassigned.
  // Workers send 10 heartbeats per lease.
  Duration task_lease = std::chrono::seconds(10);
  // A running attempt gets a backup only once it lags the other attempts by this much.
  Duration min_straggler_delay = std::chrono::seconds(3);

  // A build fails once a task, or the planning of a stage, has had this many errors.
  uint32_t max_task_failures = 8;
  // The delay after the first error, which doubles with each further one.
  Duration retry_delay = std::chrono::milliseconds(500);
  // The first quarantine of a worker, which doubles until one of its attempts succeeds.
  Duration quarantine_duration = std::chrono::seconds(15);

  // How often the controller looks for expired versions. It also does so when a build ends.
  Duration garbage_collection_interval = std::chrono::seconds(30);

  // The controller copies its own, for the compactions before a version is loaded.
  CompactionOptions compaction = {};
};

}  // namespace flashvec

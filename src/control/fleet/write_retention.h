// Decides which writes the log of an index keeps; see docs/internals/compaction.md. Pure functions
// of an index record.
#pragma once

#include <cstdint>

#include <absl/status/status.h>

#include "control/fleet/fleet_options.h"
#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

// Returns FAILED_PRECONDITION if nodes cannot replay every write after `base_revision`.
absl::Status CheckWritesAreRetained(const pb::IndexRecord& index, uint64_t version,
                                    uint64_t base_revision);

struct LogUsage {
  uint64_t head_revision = 0;
  // The lowest input revision of an unfinished build.
  uint64_t min_build_revision = UINT64_MAX;
  int64_t unix_seconds = 0;
  // See LogRange.
  uint64_t start_revision = 0;
  // The time since this leader's wall clock was first read, or last went backward.
  Duration wall_clock_age{};
};

// Raises `expired_revision` and `trimmed_revision` as far as `options`, the versions and `usage`
// allow. It also records the times that later calls need, so it must be called periodically.
void AdvanceTrimmedRevision(const FleetOptions& options, const LogUsage& usage,
                            pb::IndexRecord& index);

}  // namespace flashvec

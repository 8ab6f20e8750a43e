// Everything that one load generator measured, in a form that can be saved and merged with the
// runs of generators on other machines.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <absl/time/time.h>

#include "bench/cluster_usage.h"
#include "bench/load_generator.h"
#include "bench/load_summary.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

struct RecordedRun {
  std::string index;
  // The version that was served when the command began.
  v1::VersionInfo version;
  uint64_t generator_index = 0;
  absl::Time start_time;
  // A file omits `load.answers` and the requests' perturbation seeds.
  LoadRecord load;
  // At most one for each query.
  std::vector<QueryRecall> recalls;
  ClusterStats stats_before;
  ClusterStats stats_after;
};

absl::Status WriteRecordedRun(const std::filesystem::path& path, const RecordedRun& run);

// Returns INVALID_ARGUMENT for a file that WriteRecordedRun did not write.
absl::StatusOr<RecordedRun> ReadRecordedRun(const std::filesystem::path& path);

// Returns one run with the requests of all `runs`, which must not be empty. The nodes' counters
// include the load of every generator, so they are those of the first run. Returns
// INVALID_ARGUMENT unless the runs have the same index and version, distinct generator indices,
// and start and end times within 5% of the first run's duration.
absl::StatusOr<RecordedRun> MergeRuns(std::vector<RecordedRun> runs);

}  // namespace flashvec

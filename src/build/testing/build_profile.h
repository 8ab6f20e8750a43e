// What the tasks of a small, real build did, from which those of a large one are extrapolated.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "build/task/blob_reader.h"
#include "flashvec/internal/build_task.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// The tasks of one kind in one stage.
struct TaskProfile {
  // By first key, or by index for tasks without keys.
  std::map<uint32_t, pb::TaskSummary> summaries;
  // Sums over the tasks.
  double cpu_seconds = 0;
  uint64_t key_count = 0;
  std::map<pb::BlobKind, uint64_t> written_bytes;
  // The stage's reads from the store, in proportion to the CPU time, and the reads of the input.
  double read_bytes = 0;
};

struct BuildProfile {
  // `round` counts the earlier stages of `stage_kind`. Returns the nearest round that has run, or
  // null if there is none.
  const TaskProfile* FindTasks(pb::StageKind stage_kind, pb::TaskKind kind, size_t round) const;

  pb::VersionManifest manifest;
  // Reads the blobs that are not transient.
  BlobReader reader;
  std::map<std::pair<pb::StageKind, pb::TaskKind>, std::vector<TaskProfile>> rounds;
};

// Runs the build of `spec`, whose input is float32. `store` must outlive the result.
absl::StatusOr<BuildProfile> ProfileBuild(const pb::BuildSpec& spec, ObjectStore& store,
                                          size_t thread_count);

}  // namespace flashvec

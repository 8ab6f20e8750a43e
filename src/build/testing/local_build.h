// Runs a whole build inside this process, with the tasks and the error handling of a cluster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "build/planner.h"
#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/build_task.pb.h"
#include "index/metric.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

struct LocalBuildOptions {
  size_t thread_count = 4;
  // Called when a stage completes for the first time. It may damage the results or their objects.
  std::function<void(const StagePlan& plan, StageResults& results)> on_stage_complete;
};

struct LocalStageStats {
  std::string name;
  size_t task_count = 0;
  double cpu_seconds = 0;
  double max_task_cpu_seconds = 0;
  uint64_t bytes_written = 0;
  // Of the last attempt of each task.
  std::vector<double> task_cpu_seconds;
  // From the start of that attempt's stage to the end of the task.
  std::vector<double> task_end_seconds;
  std::vector<pb::TaskKind> task_kinds;
};

struct LocalBuild {
  pb::ObjectRef manifest_ref;
  pb::VersionManifest manifest;
  std::vector<LocalStageStats> stages;
  // Tasks that ran again because their committed output was damaged.
  size_t recomputed_task_count = 0;
  // Tasks that ran again because a recomputed task needed their deleted outputs.
  size_t restored_task_count = 0;
  // With each stage's inputs deleted only when it ends.
  uint64_t peak_store_bytes = 0;
};

absl::StatusOr<LocalBuild> RunLocalBuild(const pb::BuildSpec& spec, ObjectStore& store,
                                         const LocalBuildOptions& options = {});

// Writes `vectors`, and `ids` unless empty, to files in `input_directory`, and returns the spec of
// version 1 of the index "test" over them, with object_prefix "test/1".
pb::BuildSpec WriteBuildInput(const std::filesystem::path& input_directory, Metric metric,
                              MatrixView vectors, std::span<const uint64_t> ids = {});

}  // namespace flashvec

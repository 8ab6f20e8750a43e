#pragma once

#include <cstddef>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "build/planning/stage_output_cache.h"
#include "build/planning/stage_plan.h"
#include "build/task/blob_reader.h"
#include "build/task/blob_set.h"
#include "build/task/shuffle.h"
#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

// For display, such as "store-rows".
std::string GetStageName(pb::StageKind kind);

// The planner's view of the complete stages of a build. Reads summaries on demand and keeps them.
// Not thread-safe.
class BuildHistory {
 public:
  // `stages`, `store` and `cache` must outlive the history, and `spec` is normalized.
  BuildHistory(pb::BuildSpec spec, std::span<const StageResults> stages, ObjectStore& store,
               StageOutputCache& cache);

  // Checks that every result belongs where it is and was computed from the present results of the
  // earlier stages, and reads the layout. Must succeed before any other method is called.
  absl::Status Initialize();

  const pb::BuildSpec& spec() const { return spec_; }
  // Empty until the first stage is complete.
  const pb::BuildLayout& layout() const { return layout_; }
  const BlobReader& reader() const { return reader_; }
  ObjectStore& store() const { return store_; }
  size_t stage_count() const { return stages_.size(); }
  // The TaskResult::history_fingerprint of the next stage.
  uint64_t fingerprint() const { return fingerprint_; }

  // Skips shuffle passes. STAGE_UNSPECIFIED before the first stage.
  pb::StageKind GetLastStageKind() const;

  // Counts the stages of `kind` after the last one of kind `since`, or all if there is none.
  size_t CountStages(pb::StageKind kind, pb::StageKind since = pb::STAGE_UNSPECIFIED) const;

  // The output of the last stage of any of `kinds`, or FAILED_PRECONDITION. Valid as long as the
  // history.
  absl::StatusOr<const StageOutput*> GetOutput(std::initializer_list<pb::StageKind> kinds);
  absl::StatusOr<const StageOutput*> GetOutput(pb::StageKind kind) { return GetOutput({kind}); }
  // The same, but ignores the last `skipped_count` stages of `kind`.
  absl::StatusOr<const StageOutput*> GetEarlierOutput(pb::StageKind kind, size_t skipped_count);

  // Counts the calibrate stages since the last raise-precision stage that found the recall target
  // unreachable.
  absl::StatusOr<size_t> CountFailedCalibrations() const;

  // With the fan-out and the task count limit of this build.
  ShufflePass PlanShufflePass(const BlobSet& blobs) const;

  // Writes an object whose key is derived from `name` and its contents.
  absl::StatusOr<pb::ObjectRef> WritePlanObject(std::string_view name,
                                                std::string_view bytes) const;
  absl::StatusOr<pb::ObjectRef> WritePlanMessage(
      std::string_view name, const google::protobuf::MessageLite& message) const;

 private:
  pb::StageKind GetStageKind(size_t stage) const;
  absl::Status CheckFingerprint(const pb::TaskResult& result) const;
  absl::StatusOr<const StageOutput*> ReadOutput(size_t stage) const;
  // Moves the blobs of the summaries to `blobs`.
  absl::StatusOr<std::vector<pb::TaskSummary>> ReadSummaries(size_t stage,
                                                             std::vector<pb::Blob>& blobs) const;

  const pb::BuildSpec spec_;
  const std::span<const StageResults> stages_;
  ObjectStore& store_;
  StageOutputCache& cache_;
  BlobReader reader_;
  pb::BuildLayout layout_;
  uint64_t fingerprint_ = 1;
};

}  // namespace flashvec

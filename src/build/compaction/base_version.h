#pragma once

#include <algorithm>
#include <cstdint>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"
#include "flashvec/internal/manifest.pb.h"
#include "index/encoding/index_space.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {

// The version whose lists a compaction reuses.
struct BaseVersion {
  pb::VersionManifest manifest;
  pb::RouterDirectory router_directory;
};

inline absl::StatusOr<BaseVersion> ReadBaseVersion(const TaskContext& context) {
  BaseVersion base;
  ASSIGN_OR_RETURN(base.manifest, ReadManifest(context.store(), context.spec().rebuilt_manifest()));
  RETURN_IF_ERROR(
      ReadMessage(context.store(), base.manifest.router_directory(), base.router_directory));
  return base;
}

inline absl::StatusOr<IndexSpace> GetIndexSpace(const pb::VersionManifest& manifest) {
  return IndexSpace::FromProto(manifest.codec().index_space(), manifest.dimension());
}

// The k for which a compaction of `base` chooses copies.
inline uint32_t GetTypicalK(const pb::VersionManifest& base) {
  constexpr uint32_t kTypicalK = 2000;
  return std::clamp(kTypicalK, base.promise().min_k(), base.promise().max_k());
}

// `manifest` has a recall report.
inline pb::ListTraining GetListTraining(const pb::VersionManifest& manifest) {
  if (manifest.has_list_training()) return manifest.list_training();
  pb::ListTraining training;
  training.set_vector_count(manifest.vector_count());
  const auto& rows = manifest.recall_report().results();
  *training.mutable_recall() = rows[rows.size() / 2];
  *training.mutable_results() = rows;
  training.set_count_factor(1);
  return training;
}

// Upserts can grow a partition beyond its lists or the worker memory, which is RESOURCE_EXHAUSTED.
// New partitions resolve that. Returns any other `status`.
inline absl::Status RequestRetrainingIfFull(absl::Status status, TaskContext& context) {
  if (!absl::IsResourceExhausted(status)) return status;
  context.summary().set_retraining_reason(status.message());
  return absl::OkStatus();
}

}  // namespace flashvec

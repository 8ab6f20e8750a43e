// The ground truth of an index with writes, or of requests with a RequestShape, from its stored
// rows and its write log.
#pragma once

#include <memory>
#include <string>

#include "bench/live_row_scorer.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Not thread-safe.
class LiveGroundTruth {
 public:
  // Reads the log if the index already has one, and searches the remaining rows of `manifest`
  // exactly. Consecutive `queries` are the vectors of one request.
  static absl::StatusOr<std::unique_ptr<LiveGroundTruth>> Create(
      std::shared_ptr<ObjectStore> store, const pb::VersionManifest& manifest, bool has_log,
      MatrixView queries, size_t max_k, const v1::Filter& filter,
      std::function<bool(uint64_t id)> is_denied, const RequestShape& shape);

  // Call it periodically during a run, because a compaction trims the log.
  absl::Status ReadNewWrites();

  absl::StatusOr<LiveRecalls> ScoreAnswers(std::span<const KeptAnswer> answers);

 private:
  LiveGroundTruth(std::shared_ptr<ObjectStore> store, const pb::VersionManifest& manifest,
                  LiveRowScorer scorer);

  absl::Status SearchBaseRows(MatrixView queries, size_t depth, const RequestShape& shape);
  absl::Status ReadWrites(uint64_t last_revision);

  const std::shared_ptr<ObjectStore> store_;
  const pb::VersionManifest manifest_;
  LiveRowScorer scorer_;
  uint64_t revision_;
};

}  // namespace flashvec

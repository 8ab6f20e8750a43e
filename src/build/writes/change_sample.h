// Draws the samples in which FindChangedRegions searches. Each has the rows whose ids have the
// lowest hashes, so it does not depend on the order of the rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "build/task/task_context.h"
#include "build/writes/write_overlay.h"

namespace flashvec {

// The rows in the samples of all tasks together, for each kind of row.
size_t GetChangeSampleSize(size_t dimension);

// For one TASK_MERGE_WRITES. Vectors need not be canonical. Not thread-safe.
class ChangeSampler {
 public:
  // Both arguments must outlive the sampler. `base_written_ids` are the result of ReadWrittenIds
  // for the rebuilt version.
  ChangeSampler(TaskContext& context, std::span<const uint64_t> base_written_ids);

  // `overlay` has not been applied to `rows`.
  void AddInputRows(const VectorBatch& rows, const WriteOverlay& overlay);
  void AddUpsertedRows(const VectorBatch& rows);

  // Writes the task's BLOB_CHANGE_SAMPLE.
  absl::Status WriteSample();

 private:
  struct Rows {
    std::map<uint64_t, std::vector<float>> vector_by_hash;
    uint64_t row_count = 0;
  };

  void AddRow(uint64_t id, std::span<const float> vector, Rows& rows) const;
  pb::ChangeSample::Rows ToProto(const Rows& rows) const;

  TaskContext& context_;
  std::span<const uint64_t> base_written_ids_;
  size_t max_row_count_;
  Rows live_;
  Rows written_;
  Rows removed_;
};

}  // namespace flashvec

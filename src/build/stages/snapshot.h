// Pins the input files of a build and reads them. A file that differs from its pinned state is
// FAILED_PRECONDITION. Other errors are those of VectorReader.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/id_value.h"
#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/snapshot.pb.h"
#include "index/metric.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

// Expands the inputs of `spec` and reads their headers. Returns INVALID_ARGUMENT, naming the files,
// unless they agree with each other and with the id file and have at least one row, or if the ids
// are ambiguous; see docs/reference/input.md.
// `preferred_embedding_column` is set, possibly to an empty name, only for a query log.
// `default_attribute_types` receives that field of BuildLayout.
absl::StatusOr<pb::Snapshot> PinSnapshot(
    const pb::BuildSpec& spec, ObjectStore& store, std::vector<std::string>& warnings,
    std::optional<std::string_view> preferred_embedding_column = {},
    std::string* default_attribute_types = nullptr);

absl::Status CheckSnapshotUnchanged(const pb::Snapshot& snapshot, ObjectStore& store);

// Cuts `snapshot` into consecutive parts, all but the last of at least `min_row_count` rows. Does
// not cut inside a Parquet row group, which can only be decoded from its start.
std::vector<pb::Snapshot> SplitSnapshot(const pb::Snapshot& snapshot, uint64_t min_row_count);

// Returns "<file>, row <index within the file>" for an index into the concatenated files.
std::string DescribeRow(const pb::Snapshot& snapshot, uint64_t row);

// The error for an `id` that two rows of the concatenated files have.
absl::Status MakeRepeatedIdError(const pb::Snapshot& snapshot, uint64_t id, uint64_t first_row,
                                 uint64_t second_row);

struct InputBatch {
  // An index into the concatenated files.
  uint64_t first_row = 0;
  std::vector<uint64_t> ids;
  Matrix stored_vectors;
  Matrix canonical_vectors;
  // See VectorBatch.
  std::vector<std::string> attribute_tuples;
  IdRange id_range;
};

// Adds a hash of each row's id and stored values.
void AddRowsToDigest(const InputBatch& batch, pb::MultisetDigest& digest);

// Passes each range of `snapshot` to `consume` and returns the first error.
absl::Status ReadSnapshot(const pb::Snapshot& snapshot, Metric metric, ObjectStore& store,
                          absl::FunctionRef<absl::Status(const InputBatch&)> consume);

}  // namespace flashvec

// The original rows that a version keeps: the BLOB_VECTORS segments that its cluster stage wrote.
// A Snapshot with `is_stored` describes them, so that whatever reads an input also reads them.
#pragma once

#include <cstddef>
#include <string_view>

#include <absl/status/statusor.h>

#include "build/task/blob_reader.h"
#include "build/task/blob_set.h"
#include "dataset/vector_reader.h"
#include "flashvec/internal/snapshot.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Describes `segments`, which hold the rows of `input`.
pb::Snapshot DescribeStoredRows(const pb::Snapshot& input, BlobSpan segments,
                                const BlobReader& reader);

// The stored rows of a version, or its input files if its lists were built in format 1 or 2.
absl::StatusOr<pb::Snapshot> ReadVersionSnapshot(ObjectStore& store,
                                                 const pb::VersionManifest& manifest);

// The vectors have the values of the input; they are not canonical.
absl::StatusOr<VectorBatch> DecodeStoredRows(std::string_view segment, size_t dimension,
                                             ElementType element_type);

// Reads and decodes one range of a stored `snapshot`. Returns the errors of ReadObjectRef.
absl::StatusOr<VectorBatch> ReadStoredRows(ObjectStore& store, const pb::Snapshot& snapshot,
                                           const pb::SnapshotFile& file,
                                           const pb::SnapshotRange& range);

}  // namespace flashvec

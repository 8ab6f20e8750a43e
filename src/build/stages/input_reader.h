// Opens the input files of a snapshot with the options that it records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"
#include "flashvec/internal/snapshot.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// The threads mostly wait for the filesystem.
inline constexpr size_t kFileThreadCount = 16;

RowRange MakeRowRange(const pb::SnapshotRange& range);

VectorReaderOptions MakeReaderOptions(const pb::Snapshot& snapshot);

absl::StatusOr<std::unique_ptr<VectorReader>> OpenReader(
    const pb::Snapshot& snapshot, const std::string& uri, ObjectStore& store,
    int64_t max_decoder_bytes = INT64_MAX, std::optional<uint64_t> expected_file_bytes = {});

}  // namespace flashvec

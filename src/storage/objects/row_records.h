// Looks up rows by id in the id index of a stored version.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

using RowRecordConsumer = absl::FunctionRef<absl::Status(uint64_t id, std::string_view record)>;

// Passes the input of DecodeRowRecord to `consume`, from several threads, for each of the distinct
// `ids` that the version has. It has none without an id index. Ids with one home page share their
// reads. Errors are those of version_files.h and `consume`.
absl::Status ReadRowRecords(ObjectStore& store, const pb::VersionManifest& manifest,
                            std::span<const uint64_t> ids, RowRecordConsumer consume);

}  // namespace flashvec

// Reads the files in which a writer records the parts of its export.
#pragma once

#include <filesystem>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/input_listing.h"

namespace flashvec {

struct ExportManifest {
  // Hadoop lists only its first 100 files.
  std::vector<std::filesystem::path> added_paths;
  std::vector<std::filesystem::path> removed_paths;
};

// `entry` of `listing` may be _SUCCESS of Hadoop's S3A and manifest committers, Parquet's
// _metadata, _committed_* of Databricks, or Redshift's *manifest. The result is empty for any other
// entry, and for a malformed one.
absl::StatusOr<ExportManifest> ReadExportManifest(const InputListing& listing,
                                                  const arrow::fs::FileInfo& entry);

}  // namespace flashvec

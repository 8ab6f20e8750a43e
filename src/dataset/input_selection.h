// Decides which files a command reads. Every visible file that a pattern names is read, has an
// auxiliary name, is excluded by the caller, or is an error; see docs/reference/input.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"

namespace flashvec {

struct InputSelectionOptions {
  // See InputListing.
  std::vector<std::string> exclude_globs;
  bool allows_incomplete_export = false;
  bool allows_table_files = false;
  // The caller compares the row count with one that the export's writer has reported.
  bool has_expected_row_count = false;
  // Orders all files by MakeNumericSortKey, instead of by pattern and then bytewise.
  bool sorts_numerically = false;
  // The id file, which may be among the files of a pattern and is not selected.
  std::string ids_path;
};

// Returns at least one vector file; see InputListing::ExpandPattern. A file that cannot be read is
// INVALID_ARGUMENT, as are a table format and an incomplete export unless `options` allow them.
absl::StatusOr<std::vector<InputFile>> SelectInputFiles(std::span<const InputFile> patterns,
                                                        const InputSelectionOptions& options);

// As SelectInputFiles, for a sample, which need not be complete. `exclude_globs` apply only if a
// file cannot be read, because the caller may use them to omit the sample from another input.
absl::StatusOr<std::vector<InputFile>> ExpandInputPattern(
    const InputFile& pattern, const std::vector<std::string>& exclude_globs = {});

}  // namespace flashvec

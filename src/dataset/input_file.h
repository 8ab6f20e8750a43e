// Names the files that the readers of this module open.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

namespace arrow::fs {
class FileSystem;
}

namespace flashvec {

// A path on a local or remote Arrow filesystem. Its extension selects the format.
struct InputFile {
  std::shared_ptr<arrow::fs::FileSystem> filesystem;
  std::string path;
};

// `path` may be relative to the working directory.
InputFile MakeLocalFile(std::string_view path);

// Returns the files that `pattern.path` names, sorted by path. It may be
//   - a file, whatever characters its name contains;
//   - a directory: every vector file below it, except names that start with '.' or '_';
//   - a glob with *, ? or [...] in any component, whose matches are such files or directories.
// Returns NOT_FOUND if that leaves no file. `skipped_paths`, unless null, receives the files that
// were left out for their extension.
absl::StatusOr<std::vector<InputFile>> ExpandInputPattern(
    const InputFile& pattern, std::vector<std::string>* skipped_paths = nullptr);

}  // namespace flashvec

// Names the files that the readers of this module open.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace arrow::fs {
class FileSystem;
}

namespace flashvec {

// A path on a local or remote Arrow filesystem.
struct InputFile {
  std::shared_ptr<arrow::fs::FileSystem> filesystem;
  std::string path;
};

// Returns the absolute form of a local `path`, without the components "." and "..".
std::string NormalizeLocalPath(std::string_view path);

// `path` may be relative to the working directory.
InputFile MakeLocalFile(std::string_view path);

// Returns a key that is equal for the paths of one file, also through symbolic and hard links.
// `path` is local if it starts with '/'.
std::string GetFileIdentity(const std::string& path);

}  // namespace flashvec

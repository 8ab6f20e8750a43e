#pragma once

#include <string_view>

#include <absl/status/statusor.h>

namespace flashvec {

enum class FileFormat {
  kFbin,
  kU8bin,
  kI8bin,
  kU64bin,
  kNpy,
  kFvecs,
  kBvecs,
  kParquet,
  kJsonLines
};

// Looks only at the extension of `path`, in any letter case. The error lists the supported ones.
absl::StatusOr<FileFormat> GetFileFormat(std::string_view path);

}  // namespace flashvec

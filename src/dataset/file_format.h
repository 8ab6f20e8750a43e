#pragma once

#include <string_view>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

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

// Spark's file counter, as in part-00000.c000, is not an extension.
bool HasExtension(std::string_view path);

// As GetFileFormat, but without an extension the first bytes select Parquet or JSON Lines.
absl::StatusOr<FileFormat> DetectFileFormat(std::string_view path, const ByteSource& source);

}  // namespace flashvec

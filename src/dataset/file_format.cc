#include "dataset/file_format.h"

#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

namespace flashvec {
namespace {

constexpr std::pair<std::string_view, FileFormat> kFormatsByExtension[] = {
    {".fbin", FileFormat::kFbin},       {".u8bin", FileFormat::kU8bin},
    {".i8bin", FileFormat::kI8bin},     {".u64bin", FileFormat::kU64bin},
    {".npy", FileFormat::kNpy},         {".fvecs", FileFormat::kFvecs},
    {".bvecs", FileFormat::kBvecs},     {".parquet", FileFormat::kParquet},
    {".jsonl", FileFormat::kJsonLines}, {".ndjson", FileFormat::kJsonLines},
};

}  // namespace

absl::StatusOr<FileFormat> GetFileFormat(std::string_view path) {
  for (const auto& [extension, format] : kFormatsByExtension) {
    if (absl::EndsWithIgnoreCase(path, extension)) return format;
  }
  const auto append_extension = [](std::string* output, const auto& entry) {
    output->append(entry.first);
  };
  return absl::InvalidArgumentError(
      absl::StrCat("unsupported file extension; expected one of ",
                   absl::StrJoin(kFormatsByExtension, " ", append_extension)));
}

}  // namespace flashvec

#include "dataset/file_format.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "dataset/json_text.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::pair<std::string_view, FileFormat> kFormatsByExtension[] = {
    {".fbin", FileFormat::kFbin},       {".u8bin", FileFormat::kU8bin},
    {".i8bin", FileFormat::kI8bin},     {".u64bin", FileFormat::kU64bin},
    {".npy", FileFormat::kNpy},         {".fvecs", FileFormat::kFvecs},
    {".bvecs", FileFormat::kBvecs},     {".parquet", FileFormat::kParquet},
    {".jsonl", FileFormat::kJsonLines}, {".ndjson", FileFormat::kJsonLines},
    {".json", FileFormat::kJsonLines},  {".parq", FileFormat::kParquet},
    {".pq", FileFormat::kParquet},
};

}  // namespace

absl::StatusOr<FileFormat> GetFileFormat(std::string_view path) {
  for (const auto& [extension, format] : kFormatsByExtension) {
    if (absl::EndsWithIgnoreCase(path, extension)) return format;
  }
  return absl::InvalidArgumentError(
      absl::StrCat("unsupported file extension; expected one of ",
                   absl::StrJoin(kFormatsByExtension | std::views::keys, " ")));
}

bool HasExtension(std::string_view path) {
  const std::string extension = std::filesystem::path(path).extension();
  const bool is_file_counter = extension.size() > 2 && extension.starts_with(".c") &&
                               extension.find_first_not_of("0123456789", 2) == std::string::npos;
  return !extension.empty() && !is_file_counter;
}

absl::StatusOr<FileFormat> DetectFileFormat(std::string_view path, const ByteSource& source) {
  if (HasExtension(path)) return GetFileFormat(path);
  ASSIGN_OR_RETURN(const std::string magic,
                   source.ReadString(0, std::min<uint64_t>(source.size(), 64)));
  if (magic.starts_with("PAR1")) return FileFormat::kParquet;
  // Hive writes an empty file for a bucket without rows.
  if (magic.empty() || StripJsonPreamble(magic).starts_with('{')) return FileFormat::kJsonLines;
  return absl::InvalidArgumentError("a file without an extension must be Parquet or JSON Lines");
}

}  // namespace flashvec

#include "dataset/input_file.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/filesystem/filesystem.h>
#include <arrow/filesystem/localfs.h>

#include "dataset/arrow_status.h"
#include "dataset/file_format.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::fs::FileInfo;
using arrow::fs::FileSystem;

constexpr char kGlobCharacters[] = "*?[";

// Bounds the recursion through a cycle of symbolic links.
constexpr int kMaxDirectoryDepth = 16;

absl::StatusOr<std::vector<FileInfo>> ListDirectory(FileSystem& filesystem,
                                                    const std::string& directory) {
  arrow::fs::FileSelector selector;
  selector.base_dir = directory;
  selector.allow_not_found = true;
  return FromArrow(filesystem.GetFileInfo(selector));
}

// Spark and Hadoop keep markers and uncommitted output under such names.
bool IsHidden(const FileInfo& entry) {
  const std::string name = entry.base_name();
  return name.starts_with('.') || name.starts_with('_');
}

bool IsVectorFile(const FileInfo& entry) {
  const absl::StatusOr<FileFormat> format = GetFileFormat(entry.path());
  return format.ok() && *format != FileFormat::kU64bin;
}

// Skipping a compressed vector file, as other files are skipped, would drop its rows silently.
absl::Status CheckSkippedFile(FileSystem& filesystem, const FileInfo& entry) {
  for (const std::string_view suffix : {".gz", ".bz2", ".xz", ".zst", ".lz4", ".snappy", ".zip"}) {
    std::string_view path = entry.path();
    if (!absl::ConsumeSuffix(&path, suffix) || !IsVectorFile(FileInfo(std::string(path)))) continue;
    ASSIGN_OR_RETURN(const FileInfo original, FromArrow(filesystem.GetFileInfo(std::string(path))));
    if (original.IsFile()) break;
    return absl::InvalidArgumentError(
        absl::StrCat(entry.path(), ": compressed files are not supported; decompress it"));
  }
  return absl::OkStatus();
}

struct FoundFiles {
  std::vector<std::string> paths;
  std::vector<std::string> skipped_paths;
};

// Adds `entry`, or the files below it, to `found`.
absl::Status CollectFiles(FileSystem& filesystem, const FileInfo& entry, int depth,
                          FoundFiles& found) {
  if (!entry.IsDirectory()) {
    const bool is_vector_file = IsVectorFile(entry);
    (is_vector_file ? found.paths : found.skipped_paths).push_back(entry.path());
    return is_vector_file ? absl::OkStatus() : CheckSkippedFile(filesystem, entry);
  }
  if (depth > kMaxDirectoryDepth) {
    return absl::InvalidArgumentError(
        absl::StrCat(entry.path(), ": more than ", kMaxDirectoryDepth, " nested directories"));
  }
  ASSIGN_OR_RETURN(const std::vector<FileInfo> children, ListDirectory(filesystem, entry.path()));
  for (const FileInfo& child : children) {
    if (!IsHidden(child)) RETURN_IF_ERROR(CollectFiles(filesystem, child, depth + 1, found));
  }
  return absl::OkStatus();
}

// Lists one directory level for each component from the first one with a wildcard.
absl::StatusOr<std::vector<FileInfo>> MatchGlob(FileSystem& filesystem, const std::string& glob) {
  const size_t wildcard = glob.find_first_of(kGlobCharacters);
  const size_t separator = glob.rfind('/', wildcard);
  if (wildcard == std::string::npos || separator == std::string::npos) {
    return std::vector<FileInfo>();
  }
  std::vector<FileInfo> matches = {
      FileInfo(glob.substr(0, std::max<size_t>(separator, 1)), arrow::fs::FileType::Directory)};
  const std::vector<std::string> components =
      absl::StrSplit(glob.substr(separator), '/', absl::SkipEmpty());
  for (const std::string& component : components) {
    const bool accepts_hidden = component.starts_with('.') || component.starts_with('_');
    for (const FileInfo& parent : std::exchange(matches, {})) {
      if (!parent.IsDirectory()) continue;
      ASSIGN_OR_RETURN(const auto entries, ListDirectory(filesystem, parent.path()));
      std::ranges::copy_if(entries, std::back_inserter(matches), [&](const FileInfo& entry) {
        return (accepts_hidden || !IsHidden(entry)) &&
               fnmatch(component.c_str(), entry.base_name().c_str(), 0) == 0;
      });
    }
  }
  return matches;
}

}  // namespace

InputFile MakeLocalFile(std::string_view path) {
  return {std::make_shared<arrow::fs::LocalFileSystem>(),
          (std::filesystem::current_path() / path).string()};
}

absl::StatusOr<std::vector<InputFile>> ExpandInputPattern(const InputFile& pattern,
                                                          std::vector<std::string>* skipped_paths) {
  FileSystem& filesystem = *pattern.filesystem;
  ASSIGN_OR_RETURN(const FileInfo literal, FromArrow(filesystem.GetFileInfo(pattern.path)));
  if (literal.IsFile()) return std::vector<InputFile>{{pattern.filesystem, literal.path()}};
  std::vector<FileInfo> matches = {literal};
  if (literal.type() == arrow::fs::FileType::NotFound) {
    ASSIGN_OR_RETURN(matches, MatchGlob(filesystem, pattern.path));
  }
  if (matches.empty()) {
    return absl::NotFoundError(absl::StrCat(pattern.path, ": no such file or directory"));
  }

  FoundFiles found;
  for (const FileInfo& match : matches) RETURN_IF_ERROR(CollectFiles(filesystem, match, 0, found));
  if (skipped_paths != nullptr) *skipped_paths = std::move(found.skipped_paths);
  std::vector<std::string>& paths = found.paths;
  if (paths.empty()) {
    return absl::NotFoundError(
        absl::StrCat(pattern.path, ": contains no file with a vector file extension"));
  }
  std::ranges::sort(paths);
  std::vector<InputFile> files;
  files.reserve(paths.size());
  for (std::string& path : paths) files.push_back({pattern.filesystem, std::move(path)});
  return files;
}

}  // namespace flashvec

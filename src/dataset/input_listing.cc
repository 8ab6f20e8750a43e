#include "dataset/input_listing.h"

#include <fnmatch.h>

#include <algorithm>
#include <regex>
#include <system_error>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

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

bool HasJsonExtension(std::string_view name) { return absl::EndsWithIgnoreCase(name, ".json"); }

bool IsVectorFileName(const std::string& name) {
  if (HasJsonExtension(name) || !HasExtension(name)) return IsPartName(name);
  const absl::StatusOr<FileFormat> format = GetFileFormat(name);
  return format.ok() && *format != FileFormat::kU64bin;
}

absl::StatusOr<bool> IsVectorFile(const std::shared_ptr<FileSystem>& filesystem,
                                  const FileInfo& file) {
  if (IsVectorFileName(file.base_name())) return true;
  if (HasExtension(file.path()) || !file.IsFile()) return false;
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open({filesystem, file.path()}));
  const absl::StatusOr<FileFormat> format = DetectFileFormat(file.path(), source);
  if (absl::IsInvalidArgument(format.status())) return false;
  RETURN_IF_ERROR(format.status());
  return *format == FileFormat::kParquet;
}

// Skipping a compressed vector file, as other files are skipped, would drop its rows silently.
absl::Status CheckNotCompressed(FileSystem& filesystem, const FileInfo& file) {
  for (const std::string_view suffix : {".gz", ".bz2", ".xz", ".zst", ".lz4", ".snappy", ".zip"}) {
    if (!file.path().ends_with(suffix)) continue;
    const std::string path(absl::StripSuffix(file.path(), suffix));
    if (!IsVectorFileName(FileInfo(path).base_name())) break;
    ASSIGN_OR_RETURN(const FileInfo original, FromArrow(filesystem.GetFileInfo(path)));
    if (original.IsFile()) break;
    return absl::InvalidArgumentError(
        absl::StrCat(file.path(), ": compressed files are not supported; decompress it"));
  }
  return absl::OkStatus();
}

}  // namespace

bool IsHidden(const FileInfo& entry) {
  const std::string name = entry.base_name();
  return name.starts_with('.') || name.starts_with('_');
}

bool IsPartName(const std::string& name) {
  static const std::regex kPartName(R"(^(part-([mr]-)?\d|\d{6}_\d))");
  return std::regex_search(name, kPartName);
}

bool IsAccessDenied(const absl::Status& status) {
  return absl::StrContains(status.message(), "AWS Error ACCESS_DENIED") ||
         absl::StrContains(status.message(), std::generic_category().message(EACCES));
}

InputListing::InputListing(std::shared_ptr<FileSystem> filesystem)
    : filesystem_(std::move(filesystem)) {}

absl::StatusOr<std::vector<std::string>> InputListing::ExpandPattern(const std::string& pattern) {
  ASSIGN_OR_RETURN(const FileInfo literal, FromArrow(filesystem_->GetFileInfo(pattern)));
  if (literal.IsFile()) return std::vector{selected_paths_.emplace_back(literal.path())};
  Entries matches = {literal};
  if (literal.type() == arrow::fs::FileType::NotFound) {
    ASSIGN_OR_RETURN(matches, MatchGlob(pattern));
  }
  if (matches.empty()) return absl::NotFoundError(pattern + ": no such file or directory");

  Entries files;
  for (const FileInfo& match : matches) RETURN_IF_ERROR(CollectFiles(match, 0, files));
  std::ranges::sort(files, FileInfo::ByPath());
  ASSIGN_OR_RETURN(std::vector<std::string> paths, SelectVectorFiles(files));
  if (paths.empty()) {
    return absl::NotFoundError(pattern + ": contains no file with a vector file extension");
  }
  selected_paths_.insert(selected_paths_.end(), paths.begin(), paths.end());
  return paths;
}

absl::StatusOr<std::span<const FileInfo>> InputListing::ListDirectory(std::string_view directory) {
  arrow::fs::FileSelector selector;
  selector.base_dir = directory == "/" ? directory : absl::StripSuffix(directory, "/");
  selector.allow_not_found = true;
  if (!entries_by_directory_.contains(selector.base_dir)) {
    ASSIGN_OR_RETURN(Entries entries, FromArrow(filesystem_->GetFileInfo(selector)));
    std::ranges::sort(entries, FileInfo::ByPath());
    entries_by_directory_[selector.base_dir] = std::move(entries);
  }
  return entries_by_directory_[selector.base_dir];
}

// Lists one directory level for each component from the first one with a wildcard.
absl::StatusOr<InputListing::Entries> InputListing::MatchGlob(const std::string& glob) {
  const size_t wildcard = glob.find_first_of(kGlobCharacters);
  const size_t separator = glob.rfind('/', wildcard);
  if (wildcard == std::string::npos || separator == std::string::npos) return Entries();
  Entries matches = {
      FileInfo(glob.substr(0, std::max<size_t>(separator, 1)), arrow::fs::FileType::Directory)};
  const std::vector<std::string> components =
      absl::StrSplit(glob.substr(separator), '/', absl::SkipEmpty());
  for (const std::string& component : components) {
    const bool accepts_hidden = component.starts_with('.') || component.starts_with('_');
    for (const FileInfo& parent : std::exchange(matches, {})) {
      if (!parent.IsDirectory()) continue;
      ASSIGN_OR_RETURN(const auto entries, ListDirectory(parent.path()));
      std::ranges::copy_if(entries, std::back_inserter(matches), [&](const FileInfo& entry) {
        return (accepts_hidden || !IsHidden(entry)) &&
               fnmatch(component.c_str(), entry.base_name().c_str(), 0) == 0;
      });
    }
  }
  return matches;
}

// Adds `entry`, or the visible files below it, to `files`.
absl::Status InputListing::CollectFiles(const FileInfo& entry, int depth, Entries& files) {
  if (!entry.IsDirectory()) {
    files.push_back(entry);
    return absl::OkStatus();
  }
  if (depth > kMaxDirectoryDepth) {
    return absl::InvalidArgumentError(
        absl::StrCat(entry.path(), ": more than ", kMaxDirectoryDepth, " nested directories"));
  }
  ASSIGN_OR_RETURN(const auto children, ListDirectory(entry.path()));
  for (const FileInfo& child : children) {
    if (!IsHidden(child)) RETURN_IF_ERROR(CollectFiles(child, depth + 1, files));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> InputListing::SelectVectorFiles(const Entries& files) {
  std::vector<std::string> paths;
  Entries other_files;
  for (const FileInfo& file : files) {
    ASSIGN_OR_RETURN(const bool is_vector_file, IsVectorFile(filesystem_, file));
    if (is_vector_file) {
      paths.push_back(file.path());
    } else {
      RETURN_IF_ERROR(CheckNotCompressed(*filesystem_, file));
      other_files.push_back(file);
    }
  }
  const bool selects_json_files = paths.empty();
  for (FileInfo& file : other_files) {
    if (selects_json_files && HasJsonExtension(file.path())) {
      paths.push_back(file.path());
    } else {
      skipped_files_.push_back(std::move(file));
    }
  }
  return paths;
}

}  // namespace flashvec

#include "dataset/input_listing.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <system_error>
#include <utility>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/util/io_util.h>

#include "dataset/arrow_status.h"
#include "dataset/file_format.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::fs::FileInfo;
using arrow::fs::FileSystem;

constexpr char kGlobCharacters[] = "*?[";

// Bounds the recursion through a cycle of symbolic links.
constexpr int kMaxDirectoryDepth = 16;

bool HasJsonExtension(std::string_view name) { return absl::EndsWithIgnoreCase(name, ".json"); }

enum class FileClass {
  kVectors,
  // A .json file, or JSON without an extension, that is not named like a part. Metadata has such
  // names too, and one line of statistics would be read as a row.
  kAmbiguousJson,
  kUnsupported,
};

absl::StatusOr<FileClass> ClassifyFile(const InputListing& listing, const FileInfo& file) {
  const std::string name = file.base_name();
  // Opening a named pipe would block.
  if (!file.IsFile()) return FileClass::kUnsupported;
  if (IsVectorFileName(name)) return FileClass::kVectors;
  if (HasJsonExtension(name)) return FileClass::kAmbiguousJson;
  if (HasExtension(name)) return FileClass::kUnsupported;
  ASSIGN_OR_RETURN(const ByteSource source, listing.OpenFile(file.path()));
  const absl::StatusOr<FileFormat> format = DetectFileFormat(file.path(), source);
  if (absl::IsInvalidArgument(format.status())) return FileClass::kUnsupported;
  RETURN_IF_ERROR(format.status());
  return *format == FileFormat::kParquet || source.size() == 0 ? FileClass::kVectors
                                                               : FileClass::kAmbiguousJson;
}

std::vector<std::string> SplitPath(std::string_view path) {
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

// Both arguments are path components.
bool MatchesGlob(std::span<const std::string> glob, std::span<const std::string> path) {
  if (glob.empty()) return path.empty();
  if (glob[0] == "**") {
    return MatchesGlob(glob.subspan(1), path) ||
           (!path.empty() && MatchesGlob(glob, path.subspan(1)));
  }
  return !path.empty() &&
         (glob[0] == path[0] || fnmatch(glob[0].c_str(), path[0].c_str(), 0) == 0) &&
         MatchesGlob(glob.subspan(1), path.subspan(1));
}

// The target may be a directory of vector files on a volume that is not mounted.
absl::Status CheckNotDangling(const FileInfo& entry) {
  if (entry.type() != arrow::fs::FileType::NotFound || IsAuxiliaryFileName(entry.base_name())) {
    return absl::OkStatus();
  }
  return absl::NotFoundError(absl::StrCat(
      entry.path(),
      ": the target of this symbolic link does not exist; restore it, or pass --exclude '",
      entry.base_name(), "'"));
}

absl::Status CheckDepth(const FileInfo& directory, int depth) {
  if (depth <= kMaxDirectoryDepth) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat(directory.path(), ": more than ", kMaxDirectoryDepth, " nested directories"));
}

// Arrow's own listing omits dangling symbolic links. Here they have the type NotFound.
absl::StatusOr<InputListing::Entries> ListLocalDirectory(FileSystem& filesystem,
                                                         const std::string& directory) {
  ASSIGN_OR_RETURN(
      const auto names,
      FromArrow(arrow::internal::ListDir(arrow::internal::PlatformFilename(directory))));
  InputListing::Entries entries;
  for (const auto& name : names) {
    const std::string path = std::filesystem::path(directory) / name.ToString();
    ASSIGN_OR_RETURN(FileInfo entry, FromArrow(filesystem.GetFileInfo(path)));
    if (std::error_code error;
        entry.type() != arrow::fs::FileType::NotFound || std::filesystem::is_symlink(path, error)) {
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

// With `allow_not_found`, Arrow would take HTTP status 404 on any page for the end of the listing.
// Without it that is UNAVAILABLE, and only a prefix without keys is NOT_FOUND.
absl::StatusOr<InputListing::Entries> ListRemoteDirectory(FileSystem& filesystem,
                                                          const std::string& directory,
                                                          bool is_listed_by_parent) {
  arrow::fs::FileSelector selector;
  selector.base_dir = directory;
  absl::StatusOr<InputListing::Entries> entries = FromArrow(filesystem.GetFileInfo(selector));
  if (absl::IsNotFound(entries.status())) {
    if (!is_listed_by_parent) return InputListing::Entries();
    return absl::NotFoundError(absl::Utf8SafeCEscape(directory) +
                               "/ is listed, but has no keys; it is being deleted, or its name has "
                               "an XML entity such as &#xD; and must be changed");
  }
  RETURN_IF_ERROR(entries.status());
  for (const FileInfo& entry : *entries) {
    if (absl::StripSuffix(entry.path(), "/") != directory) continue;
    return absl::InvalidArgumentError(
        directory + "//: keys with two consecutive slashes cannot be read; rename them");
  }
  return entries;
}

}  // namespace

bool IsHidden(const FileInfo& entry) {
  const std::string name = entry.base_name();
  return name.starts_with('.') || name.starts_with('_');
}

bool IsPartName(const std::string& name) {
  static const std::regex kPartName(R"(^(part[-_.]?([mr]-)?[-a-f]*\d|\d{6}_\d))");
  return std::regex_search(name, kPartName);
}

bool IsVectorFileName(const std::string& name) {
  if (HasJsonExtension(name) || !HasExtension(name)) return IsPartName(name);
  const absl::StatusOr<FileFormat> format = GetFileFormat(name);
  return format.ok() && *format != FileFormat::kU64bin;
}

bool IsAuxiliaryFileName(const std::string& name) {
  // Redshift writes the manifest, and Hadoop on S3 marks a directory with the last of these.
  static constexpr const char* kGlobs[] = {"README*", "LICENSE*", "*.md",      "*.crc",
                                           "*.md5",   "*.sha256", "*manifest", "*_$folder$"};
  return !IsVectorFileName(name) && std::ranges::any_of(kGlobs, [&](const char* glob) {
    return fnmatch(glob, name.c_str(), 0) == 0;
  });
}

bool IsPartitionDirectory(const std::string& directory) {
  return directory.find('=', directory.rfind('/') + 1) != std::string::npos;
}

std::string MaskPartNumbers(const std::string& path) {
  static const std::regex kVariableText(
      R"(=[^/]*/|(^|[-_./])[0-9a-f]{4,}(?![[:alnum:]])|[-_./]?\d+)");
  return std::regex_replace(path, kVariableText, "#");
}

bool IsAccessDenied(const absl::Status& status) {
  return absl::StrContains(status.message(), "AWS Error ACCESS_DENIED") ||
         absl::StrContains(status.message(), std::generic_category().message(EACCES));
}

InputListing::InputListing(std::shared_ptr<FileSystem> filesystem,
                           std::span<const std::string> exclude_globs)
    : filesystem_(std::move(filesystem)) {
  for (const std::string& glob : exclude_globs) {
    if (glob.empty()) continue;
    exclude_globs_.push_back(SplitPath(absl::StrCat("**/", absl::StripPrefix(glob, "s3://"))));
    std::erase(exclude_globs_.back(), ".");
  }
}

bool InputListing::IsExcluded(std::string_view path) const {
  return std::ranges::any_of(exclude_globs_, [&](const std::vector<std::string>& glob) {
    return MatchesGlob(glob, SplitPath(path));
  });
}

absl::StatusOr<std::vector<std::string>> InputListing::ExpandPattern(const std::string& pattern) {
  ASSIGN_OR_RETURN(FileInfo literal, FromArrow(filesystem_->GetFileInfo(pattern)));
  // Some tools mark an S3 directory with an empty object of its name.
  if (literal.IsFile() && literal.size() == 0 && filesystem_->type_name() != "local") {
    ASSIGN_OR_RETURN(const auto children, ListDirectory(pattern));
    if (!children.empty()) literal.set_type(arrow::fs::FileType::Directory);
  }
  std::vector<std::string> paths;
  if (!literal.IsFile()) {
    ASSIGN_OR_RETURN(const Entries files, FindFiles(pattern, literal));
    ASSIGN_OR_RETURN(paths, SelectVectorFiles(files));
  } else if (!IsExcluded(literal.path()) && !IsAuxiliaryFileName(literal.base_name())) {
    paths.push_back(literal.path());
  }
  selected_paths_.insert(selected_paths_.end(), paths.begin(), paths.end());
  return paths;
}

// Returns the visible files of a directory or glob, sorted by path.
absl::StatusOr<InputListing::Entries> InputListing::FindFiles(const std::string& pattern,
                                                              const FileInfo& literal) {
  Entries matches = {literal};
  if (literal.type() == arrow::fs::FileType::NotFound) {
    ASSIGN_OR_RETURN(matches, MatchGlob(pattern));
    expanded_globs_.push_back(pattern);
  } else {
    expanded_directories_.emplace(absl::StripSuffix(literal.path(), "/"));
  }
  if (matches.empty()) return absl::NotFoundError(pattern + ": no such file or directory");

  Entries files;
  for (const FileInfo& match : matches) RETURN_IF_ERROR(CollectFiles(match, 0, files));
  std::ranges::sort(files, FileInfo::ByPath());
  // With **, a glob matches both a directory and the files below it.
  files.erase(std::ranges::unique(files, {}, &FileInfo::path).begin(), files.end());
  std::erase_if(files, [](const FileInfo& file) { return IsAuxiliaryFileName(file.base_name()); });
  if (files.empty() && !IsExcluded(pattern)) {
    return absl::NotFoundError(pattern + ": contains no vector file");
  }
  return files;
}

absl::StatusOr<std::span<const FileInfo>> InputListing::ListDirectory(std::string_view directory) {
  const std::string path(directory == "/" ? directory : absl::StripSuffix(directory, "/"));
  if (!entries_by_directory_.contains(path)) {
    const FileInfo* entry = FindEntry(path);
    ASSIGN_OR_RETURN(
        Entries entries,
        filesystem_->type_name() == "local"
            ? ListLocalDirectory(*filesystem_, path)
            : ListRemoteDirectory(*filesystem_, path, entry != nullptr && entry->IsDirectory()));
    std::ranges::sort(entries, FileInfo::ByPath());
    entries_by_directory_[path] = std::move(entries);
  }
  return entries_by_directory_[path];
}

absl::StatusOr<InputListing::Entries> InputListing::ListRecursively(
    const std::string& directory) const {
  arrow::fs::FileSelector selector;
  selector.base_dir = directory;
  selector.recursive = true;
  absl::StatusOr<Entries> entries = FromArrow(filesystem_->GetFileInfo(selector));
  if (absl::IsNotFound(entries.status())) return Entries();
  return entries;
}

const FileInfo* InputListing::FindEntry(const std::filesystem::path& path) const {
  const auto listed = entries_by_directory_.find(path.parent_path());
  if (listed == entries_by_directory_.end()) return nullptr;
  const Entries& entries = listed->second;
  const std::string name = path.filename();
  const auto entry = std::ranges::lower_bound(entries, name, {}, &FileInfo::base_name);
  return entry != entries.end() && entry->base_name() == name ? &*entry : nullptr;
}

bool InputListing::MatchesPattern(const std::filesystem::path& path) const {
  if (IsExcluded(path.native())) return false;
  for (auto parent = path.parent_path(); parent.has_filename(); parent = parent.parent_path()) {
    if (FindEntry(parent) != nullptr && IsExcluded(parent.native())) return false;
    if (expanded_directories_.contains(parent)) return true;
  }
  return std::ranges::any_of(expanded_globs_, [&](const std::string& glob) {
    return MatchesGlob(SplitPath(glob + "/**"), SplitPath(path.native()));
  });
}

// Lists only the directories from the first component with a wildcard on.
absl::StatusOr<InputListing::Entries> InputListing::MatchGlob(const std::string& glob) {
  const size_t wildcard = glob.find_first_of(kGlobCharacters);
  const size_t separator = glob.rfind('/', wildcard);
  if (wildcard == std::string::npos || separator == std::string::npos) return Entries();
  Entries matches = {
      FileInfo(glob.substr(0, std::max<size_t>(separator, 1)), arrow::fs::FileType::Directory)};
  for (const std::string& component : SplitPath(glob.substr(separator))) {
    if (component != "**" && absl::StrContains(component, "**")) {
      return absl::InvalidArgumentError(glob +
                                        ": ** must be a whole path component, as in **/*.parquet");
    }
    for (const FileInfo& parent : std::exchange(matches, {})) {
      RETURN_IF_ERROR(AddContext(MatchComponent(parent, component, 0, matches), glob));
    }
  }
  return matches;
}

absl::Status InputListing::MatchComponent(const FileInfo& parent, const std::string& component,
                                          int depth, Entries& matches) {
  if (!parent.IsDirectory()) return CheckNotDangling(parent);
  RETURN_IF_ERROR(CheckDepth(parent, depth));
  const bool is_recursive = component == "**";
  const bool accepts_hidden = component.starts_with('.') || component.starts_with('_');
  if (is_recursive) matches.push_back(parent);
  ASSIGN_OR_RETURN(const auto entries, ListDirectory(parent.path()));
  for (const FileInfo& entry : entries) {
    if ((IsHidden(entry) && !accepts_hidden) || IsExcluded(entry.path())) continue;
    if (is_recursive) {
      RETURN_IF_ERROR(MatchComponent(entry, component, depth + 1, matches));
    } else if (fnmatch(component.c_str(), entry.base_name().c_str(), 0) == 0) {
      matches.push_back(entry);
    }
  }
  return absl::OkStatus();
}

// Adds `entry`, or the visible files below it, to `files`. A directory such as _bucket=1 is added
// as it is: Spark reads it, but it may also have been renamed to hide it.
absl::Status InputListing::CollectFiles(const FileInfo& entry, int depth, Entries& files) {
  if (IsExcluded(entry.path())) return absl::OkStatus();
  if (!entry.IsDirectory()) {
    files.push_back(entry);
    return CheckNotDangling(entry);
  }
  RETURN_IF_ERROR(CheckDepth(entry, depth));
  ASSIGN_OR_RETURN(const auto children, ListDirectory(entry.path()));
  for (const FileInfo& child : children) {
    if (!IsHidden(child)) {
      RETURN_IF_ERROR(CollectFiles(child, depth + 1, files));
    } else if (child.IsDirectory() && child.base_name().starts_with('_') &&
               IsPartitionDirectory(child.path()) && !IsExcluded(child.path())) {
      files.push_back(child);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> InputListing::SelectVectorFiles(const Entries& files) {
  std::vector<FileClass> classes;
  bool has_vector_file = false;
  for (const FileInfo& file : files) {
    ASSIGN_OR_RETURN(classes.emplace_back(), ClassifyFile(*this, file));
    has_vector_file |= classes.back() == FileClass::kVectors && file.size() > 0;
  }
  std::vector<std::string> paths;
  for (size_t i = 0; i < files.size(); ++i) {
    const std::string& path = files[i].path();
    if (files[i].IsDirectory()) {
      unread_causes_[path] = "is a partition whose name starts with '_'; name it in --input too";
    } else if (!files[i].IsFile()) {
      unread_causes_[path] = "is not a regular file; remove it";
    } else if (classes[i] == FileClass::kUnsupported) {
      unread_causes_[path] = "has no supported vector format; decompress, convert or rename it";
    } else if (classes[i] == FileClass::kAmbiguousJson && has_vector_file) {
      unread_causes_[path] =
          "is JSON beside other vector files, so it may be rows or metadata; rename it to *.jsonl "
          "if it has rows";
    } else {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace flashvec

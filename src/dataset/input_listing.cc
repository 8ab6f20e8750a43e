#include "dataset/input_listing.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <system_error>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/util/io_util.h>

#include "dataset/arrow_status.h"
#include "dataset/file_format.h"
#include "dataset/json_inspection.h"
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
  kOther,
  kVectors,
  // JSON under a name with a digit and no extension. It is a part if a vector file has a similar
  // name, and otherwise metadata, such as "20270108_manifest".
  kJsonWithoutList,
  // Also several rows under a name without a digit. It is data if no other file is.
  kJsonWithOneList,
};

absl::StatusOr<FileClass> ClassifyFile(const InputListing& listing, const FileInfo& file) {
  const std::string name = file.base_name();
  if (IsVectorFileName(name)) return FileClass::kVectors;
  if (HasExtension(name) || !file.IsFile()) return FileClass::kOther;
  ASSIGN_OR_RETURN(const ByteSource source, listing.OpenFile(file.path()));
  const absl::StatusOr<FileFormat> format = DetectFileFormat(file.path(), source);
  if (absl::IsInvalidArgument(format.status())) return FileClass::kOther;
  RETURN_IF_ERROR(format.status());
  if (*format == FileFormat::kParquet) return FileClass::kVectors;
  if (source.size() == 0) return FileClass::kOther;
  const bool has_digit = std::ranges::any_of(name, absl::ascii_isdigit);
  if (has_digit && name.starts_with("part") && !absl::ascii_isalpha(name[4])) {
    return FileClass::kVectors;
  }
  ASSIGN_OR_RETURN(const size_t row_count, CountJsonRowsWithNumberList(source, /*max_count=*/2));
  // JSON under a name without a number, such as "metadata", is less likely to be data.
  if (!has_digit) return row_count > 1 ? FileClass::kJsonWithOneList : FileClass::kOther;
  if (row_count == 0) return FileClass::kJsonWithoutList;
  return row_count == 1 ? FileClass::kJsonWithOneList : FileClass::kVectors;
}

std::vector<std::string> SplitPath(std::string_view path) {
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

// Whether the components `glob` match `path` or one of its ancestors.
bool MatchesGlob(std::span<const std::string> glob, std::span<const std::string> path) {
  if (glob.empty() || path.empty()) return glob.empty();
  if (glob[0] == "**") {
    return MatchesGlob(glob.subspan(1), path) || MatchesGlob(glob, path.subspan(1));
  }
  return fnmatch(glob[0].c_str(), path[0].c_str(), 0) == 0 &&
         MatchesGlob(glob.subspan(1), path.subspan(1));
}

// Skipping a compressed vector file, as other files are skipped, would drop its rows silently.
absl::Status CheckNotCompressed(FileSystem& filesystem, const FileInfo& file) {
  const std::string path(StripCompressionExtension(file.path()));
  if (path == file.path() || !IsVectorFileName(FileInfo(path).base_name())) return absl::OkStatus();
  ASSIGN_OR_RETURN(const FileInfo original, FromArrow(filesystem.GetFileInfo(path)));
  if (original.IsFile()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      file.path(), ": compressed files are not supported; decompress it",
      path.ends_with(".parquet") ? ", or rename it to *.parquet if only its pages are compressed"
                                 : ""));
}

// The target may be on a volume that is not mounted, and may be a directory such as "v1.2" or
// "items.db". Only the extension of a side file shows that it has no rows.
absl::Status CheckNotDangling(const FileInfo& entry) {
  static const std::regex kSideFileName(
      R"([^=]*\.(cfg|err|html|ini|lock|log|md|pid|png|py|sh|sock|toml|ya?ml))", std::regex::icase);
  if (entry.type() != arrow::fs::FileType::NotFound ||
      std::regex_match(entry.base_name(), kSideFileName)) {
    return absl::OkStatus();
  }
  return absl::NotFoundError(
      entry.path() +
      ": the target of this symbolic link does not exist; restore it, or remove the link");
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

std::string_view StripCompressionExtension(std::string_view path) {
  for (const std::string_view extension :
       {".7z", ".br", ".bz2", ".bzip2", ".deflate", ".gz", ".gzip", ".lz", ".lz4", ".lzma", ".lzo",
        ".snappy", ".sz", ".xz", ".z", ".zip", ".zlib", ".zst", ".zstd"}) {
    if (absl::EndsWithIgnoreCase(path, extension)) {
      return path.substr(0, path.size() - extension.size());
    }
  }
  return path;
}

bool IsHidden(const FileInfo& entry) {
  const std::string name = entry.base_name();
  return name.starts_with('.') || name.starts_with('_');
}

bool IsPartName(const std::string& name) {
  static const std::regex kPartName(R"(^(part-([mr]-)?\d|\d{6}_\d))");
  return std::regex_search(name, kPartName);
}

bool IsVectorFileName(const std::string& name) {
  if (HasJsonExtension(name) || !HasExtension(name)) return IsPartName(name);
  const absl::StatusOr<FileFormat> format = GetFileFormat(name);
  return format.ok() && *format != FileFormat::kU64bin;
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

InputListing::InputListing(std::shared_ptr<FileSystem> filesystem)
    : filesystem_(std::move(filesystem)) {}

absl::StatusOr<std::vector<std::string>> InputListing::ExpandPattern(const std::string& pattern) {
  ASSIGN_OR_RETURN(FileInfo literal, FromArrow(filesystem_->GetFileInfo(pattern)));
  // Some tools mark an S3 directory with an empty object of its name.
  if (literal.IsFile() && literal.size() == 0 && filesystem_->type_name() != "local") {
    ASSIGN_OR_RETURN(const auto children, ListDirectory(pattern));
    if (!children.empty()) literal.set_type(arrow::fs::FileType::Directory);
  }
  if (literal.IsFile()) return std::vector{selected_paths_.emplace_back(literal.path())};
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
  ASSIGN_OR_RETURN(std::vector<std::string> paths, SelectVectorFiles(files));
  if (paths.empty()) {
    return absl::NotFoundError(pattern + ": contains no file with a vector file extension");
  }
  selected_paths_.insert(selected_paths_.end(), paths.begin(), paths.end());
  return paths;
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
  for (auto parent = path.parent_path(); parent.has_filename(); parent = parent.parent_path()) {
    if (expanded_directories_.contains(parent)) return true;
  }
  return std::ranges::any_of(expanded_globs_, [&](const std::string& glob) {
    return MatchesGlob(SplitPath(glob), SplitPath(path.native()));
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
    if (IsHidden(entry) && !accepts_hidden) continue;
    if (is_recursive) {
      RETURN_IF_ERROR(MatchComponent(entry, component, depth + 1, matches));
    } else if (fnmatch(component.c_str(), entry.base_name().c_str(), 0) == 0) {
      matches.push_back(entry);
    }
  }
  return absl::OkStatus();
}

// Adds `entry`, or the visible files below it, to `files`.
absl::Status InputListing::CollectFiles(const FileInfo& entry, int depth, Entries& files) {
  if (!entry.IsDirectory()) {
    files.push_back(entry);
    return CheckNotDangling(entry);
  }
  RETURN_IF_ERROR(CheckDepth(entry, depth));
  ASSIGN_OR_RETURN(const auto children, ListDirectory(entry.path()));
  for (const FileInfo& child : children) {
    if (!IsHidden(child)) RETURN_IF_ERROR(CollectFiles(child, depth + 1, files));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> InputListing::SelectVectorFiles(const Entries& files) {
  std::vector<FileClass> classes;
  std::set<std::string> name_masks;
  bool has_json_extension = false;
  for (const FileInfo& file : files) {
    ASSIGN_OR_RETURN(classes.emplace_back(), ClassifyFile(*this, file));
    const bool is_vector_file = classes.back() == FileClass::kVectors;
    has_json_extension |= HasJsonExtension(file.path());
    // Opening a named pipe would block.
    if (!file.IsFile() && (is_vector_file || HasJsonExtension(file.path()))) {
      return absl::InvalidArgumentError(file.path() + ": not a regular file");
    }
    if (is_vector_file) {
      name_masks.insert(MaskPartNumbers(file.base_name()));
    } else {
      RETURN_IF_ERROR(CheckNotCompressed(*filesystem_, file));
    }
  }
  const bool selects_json_files = name_masks.empty();
  for (size_t i = 0; selects_json_files && !has_json_extension && i < files.size(); ++i) {
    if (classes[i] == FileClass::kJsonWithOneList) {
      name_masks.insert(MaskPartNumbers(files[i].base_name()));
    }
  }
  std::vector<std::string> paths;
  for (size_t i = 0; i < files.size(); ++i) {
    const FileInfo& file = files[i];
    const bool is_selected = classes[i] == FileClass::kOther
                                 ? selects_json_files && HasJsonExtension(file.path())
                                 : name_masks.contains(MaskPartNumbers(file.base_name()));
    if (is_selected) {
      paths.push_back(file.path());
    } else {
      skipped_files_.push_back(file);
    }
  }
  return paths;
}

}  // namespace flashvec

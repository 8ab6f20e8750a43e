#include "dataset/table_format.h"

#include <algorithm>
#include <filesystem>
#include <regex>
#include <set>

#include <absl/strings/str_format.h>

#include "dataset/arrow_status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::fs::FileInfo;

struct TableFormat {
  const char* name;
  // A child of the table's root.
  const char* log_directory;
  // Unless null, a regular expression that a name in `log_directory` must match.
  const char* log_file_pattern = nullptr;
};

constexpr TableFormat kTableFormats[] = {
    {"Delta Lake", "_delta_log"},
    {"Hudi", ".hoodie"},
    {"Iceberg", "metadata", R"(v?\d.*\.metadata\.json(\.gz)?|version-hint\.text)"},
    {"Paimon", "snapshot", R"(snapshot-\d+)"},
    {"Spark streaming", "_spark_metadata"},
};

// Permissions often end at the input's own directory. What cannot be read is no evidence.
template <typename T>
absl::StatusOr<T> IgnoreAccessDenial(arrow::Result<T> result) {
  return IsAccessDenied(FromArrow(result.status())) ? T() : FromArrow(std::move(result));
}

// Does not list `directory`, which may be the root of a large bucket.
absl::StatusOr<bool> HasSubdirectory(const InputListing& listing,
                                     const std::filesystem::path& directory, const char* name) {
  const auto listed = listing.entries_by_directory().find(directory);
  if (listed != listing.entries_by_directory().end()) {
    return std::ranges::any_of(listed->second, [&](const FileInfo& entry) {
      return entry.IsDirectory() && entry.base_name() == name;
    });
  }
  ASSIGN_OR_RETURN(
      const FileInfo entry,
      IgnoreAccessDenial(listing.filesystem().GetFileInfo((directory / name).string())));
  return entry.IsDirectory();
}

absl::StatusOr<bool> IsTableRoot(const InputListing& listing,
                                 const std::filesystem::path& directory,
                                 const TableFormat& format) {
  ASSIGN_OR_RETURN(const bool has_log, HasSubdirectory(listing, directory, format.log_directory));
  if (!has_log || format.log_file_pattern == nullptr) return has_log;
  arrow::fs::FileSelector selector;
  selector.base_dir = directory / format.log_directory;
  ASSIGN_OR_RETURN(const std::vector<FileInfo> entries,
                   IgnoreAccessDenial(listing.filesystem().GetFileInfo(selector)));
  const std::regex pattern(format.log_file_pattern);
  return std::ranges::any_of(entries, [&](const FileInfo& entry) {
    return entry.IsFile() && std::regex_match(entry.base_name(), pattern);
  });
}

// Includes the ancestors of the targets of symbolic links.
std::set<std::filesystem::path> CollectAncestors(const InputListing& listing) {
  std::set<std::filesystem::path> ancestors;
  const auto add_ancestors = [&](std::filesystem::path path) {
    while (path.has_parent_path() && ancestors.insert(path.parent_path()).second) {
      path = path.parent_path();
    }
  };
  const bool is_local = listing.filesystem().type_name() == "local";
  for (const std::string& path : listing.selected_paths()) {
    add_ancestors(path);
    std::error_code error;  // The reader reports a missing file.
    if (is_local) add_ancestors(std::filesystem::canonical(path, error));
  }
  return ancestors;
}

absl::Status MakeTableError(std::string_view format_name, const std::filesystem::path& evidence) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "the input is in the %s table %s (it has %s/), whose files can hold deleted and replaced "
      "rows; export the table's current rows to a Parquet directory outside it, or pass "
      "--allow-table-files if every row of the input files is current",
      format_name, evidence.parent_path().string(), evidence.filename().string()));
}

}  // namespace

absl::Status CheckNotInTable(const InputListing& listing) {
  static const std::regex kHiveTransactionName(R"((base_0\d{6}|delta_\d{7}_\d{7})(_.*)?)");
  for (const std::filesystem::path& directory : CollectAncestors(listing)) {
    if (std::regex_match(directory.filename().string(), kHiveTransactionName)) {
      return MakeTableError("transactional Hive", directory);
    }
    for (const TableFormat& format : kTableFormats) {
      ASSIGN_OR_RETURN(const bool is_table_root, IsTableRoot(listing, directory, format));
      if (is_table_root) return MakeTableError(format.name, directory / format.log_directory);
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec

#include "dataset/export_completeness.h"

#include <algorithm>
#include <filesystem>
#include <optional>
#include <regex>
#include <set>

#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include "dataset/missing_files.h"
#include "dataset/part_numbers.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::fs::FileInfo;
using std::filesystem::path;

absl::Status MakeIncompleteError(std::string_view evidence) {
  return absl::InvalidArgumentError(
      absl::StrCat("the export looks incomplete: ", evidence,
                   "; let it finish or repeat it, or pass --allow-incomplete-export to build from "
                   "the vector files that are there"));
}

// Returns the directories that can hold the markers of the job that wrote to `directory`: itself,
// and the parent of each partition directory.
std::vector<path> GetJobDirectories(const path& directory) {
  std::vector<path> directories = {directory};
  while (IsPartitionDirectory(directories.back())) {
    directories.push_back(directories.back().parent_path());
  }
  return directories;
}

// A job that has committed may leave the files of failed attempts, which are older than its marker.
absl::StatusOr<bool> PrecedesCommit(const InputListing& listing, const path& directory,
                                    const FileInfo& entry) {
  const FileInfo* marker = listing.FindEntry(directory / kSuccessMarker);
  if (marker == nullptr) return false;
  std::vector<FileInfo> files = {entry};
  if (entry.IsDirectory()) {
    ASSIGN_OR_RETURN(const auto listed_files, listing.ListRecursively(entry.path()));
    files.insert(files.end(), listed_files.begin(), listed_files.end());
  }
  return std::ranges::none_of(files, [&](const FileInfo& file) {
    return file.mtime() >
           (file.IsDirectory() ? marker->mtime() + kMaxMarkerLeadTime : marker->mtime());
  });
}

// Databricks marks both ends of a transaction, and writes its parts under their final names.
bool IsOpenTransaction(const InputListing& listing, const path& directory, std::string_view id) {
  return listing.FindEntry(directory / absl::StrCat("_started_", id)) != nullptr &&
         listing.FindEntry(directory / absl::StrCat("_committed_", id)) == nullptr;
}

absl::Status CheckPartsAreCommitted(const InputListing& listing) {
  static const std::regex kTransactionId(R"(-tid-(\d+)-)");
  for (const path file : listing.selected_paths()) {
    const std::string name = file.filename();
    if (std::smatch match; std::regex_search(name, match, kTransactionId) &&
                           IsOpenTransaction(listing, file.parent_path(), match.str(1))) {
      return MakeIncompleteError(
          absl::StrCat(file.native(), " is uncommitted, with no _committed_", match.str(1)));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckCommitted(const InputListing& listing) {
  for (const auto& [directory, entries] : listing.entries_by_directory()) {
    for (const FileInfo& entry : entries) {
      const std::string name = entry.base_name();
      if (std::string_view id = name; absl::ConsumePrefix(&id, "_started_")) {
        if (!IsOpenTransaction(listing, directory, id)) continue;
      } else if (!IsJobStagingName(name)) {
        continue;
      }
      ASSIGN_OR_RETURN(const bool is_obsolete, PrecedesCommit(listing, directory, entry));
      if (is_obsolete) continue;
      return MakeIncompleteError(
          absl::StrCat(entry.path(), " is uncommitted, with no later ", kSuccessMarker));
    }
  }
  return absl::OkStatus();
}

// Whether `entry` is a visible file that is named like a vector file or has one of
// `selected_extensions`, or a directory that may contain one.
bool MayHoldVectors(const InputListing& listing, const std::set<path>& selected_extensions,
                    const FileInfo& entry) {
  if (IsHidden(entry)) return entry.IsDirectory() && IsPartitionDirectory(entry.path());
  if (const std::string name = entry.base_name(); !entry.IsDirectory()) {
    return IsVectorFileName(name) ||
           (!IsAuxiliaryFileName(name) && selected_extensions.contains(path(name).extension()));
  }
  const auto listed = listing.entries_by_directory().find(entry.path());
  return listed == listing.entries_by_directory().end() ||
         std::ranges::any_of(listed->second, [&](const FileInfo& child) {
           return MayHoldVectors(listing, selected_extensions, child);
         });
}

// True of shard=1-of-3 and items-1-of-12, but not of week-1-of-2027 or campaign=top-1-of-3.
bool IsShardDirectoryName(const std::string& name) {
  static const std::regex kShardName(
      R"((^|[-_.])(part|shard|chunk|batch|rank|worker|task|split)[-_.=]?\d+[-_.]?of[-_.]?\d|\d[-_.]?of[-_.]?0\d)",
      std::regex::icase);
  // 2048 is a part count more often than a year.
  static const std::regex kPartCount(R"(\d[-_.]?of[-_.]?(?!(?!2048)(19|20)\d\d(?!\d))\d)");
  return std::regex_search(name, kShardName) ||
         (!IsPartitionDirectory(name) && std::regex_search(name, kPartCount));
}

// Returns a marker at any depth of `directory`, which has been listed and has no vector file. An
// interrupted copy may have only the marker of a job.
const FileInfo* FindMarkerWithoutRows(const InputListing& listing, const FileInfo& directory) {
  const auto listed = listing.entries_by_directory().find(directory.path());
  if (listed == listing.entries_by_directory().end() || IsHidden(directory)) return nullptr;
  for (const FileInfo& entry : listed->second) {
    if (entry.base_name() == kSuccessMarker) return &entry;
    if (const FileInfo* marker = FindMarkerWithoutRows(listing, entry)) return marker;
  }
  return nullptr;
}

absl::Status CheckPartNumbers(const InputListing& listing, bool has_expected_row_count) {
  // The selected files and their ancestors.
  std::set<path> selected_paths;
  std::set<path> selected_extensions;
  for (path entry : listing.selected_paths()) {
    selected_extensions.insert(entry.extension());
    while (selected_paths.insert(entry).second) entry = entry.parent_path();
  }
  std::vector<PartFile> files;
  bool has_empty_partition = false;
  for (const auto& [directory, entries] : listing.entries_by_directory()) {
    has_empty_partition |= entries.empty() && IsPartitionDirectory(directory);
    std::optional<arrow::fs::TimePoint> commit_time;
    for (const path& job_directory : GetJobDirectories(directory)) {
      const FileInfo* marker = listing.FindEntry(job_directory / kSuccessMarker);
      if (marker != nullptr && commit_time < marker->mtime()) commit_time = marker->mtime();
    }
    for (const FileInfo& entry : entries) {
      if (!MayHoldVectors(listing, selected_extensions, entry)) {
        if (!selected_paths.contains(directory) || has_expected_row_count) continue;
        const FileInfo* marker = FindMarkerWithoutRows(listing, entry);
        if (marker == nullptr) continue;
        return MakeIncompleteError(
            absl::StrCat(marker->dir_name(), " has ", kSuccessMarker,
                         " but no vector file, so it is either not completely copied, or empty, "
                         "which --expected-rows can show"));
      }
      if (entry.IsDirectory() && !IsShardDirectoryName(entry.base_name())) continue;
      files.push_back({.directory = directory,
                       .name = entry.base_name(),
                       .is_selected = selected_paths.contains(entry.path()),
                       .is_committed = commit_time >= entry.mtime() - kMaxMarkerLeadTime,
                       .is_directory = entry.IsDirectory()});
    }
  }
  const std::optional<std::string> description =
      FindMissingPart(files, /*may_lack_task_zero=*/has_expected_row_count && !has_empty_partition);
  return description ? MakeIncompleteError(*description) : absl::OkStatus();
}

}  // namespace

absl::Status CheckExportIsComplete(InputListing& listing, bool has_expected_row_count) {
  for (const std::string& selected_path : listing.selected_paths()) {
    for (const path& directory : GetJobDirectories(path(selected_path).parent_path())) {
      const absl::Status status = listing.ListDirectory(directory.string()).status();
      if (!IsAccessDenied(status)) RETURN_IF_ERROR(status);
    }
  }
  RETURN_IF_ERROR(CheckCommitted(listing));
  RETURN_IF_ERROR(CheckPartsAreCommitted(listing));
  RETURN_IF_ERROR(CheckPartNumbers(listing, has_expected_row_count));
  ASSIGN_OR_RETURN(const std::optional<std::string> description, FindMissingFile(listing));
  return description ? MakeIncompleteError(*description) : absl::OkStatus();
}

}  // namespace flashvec

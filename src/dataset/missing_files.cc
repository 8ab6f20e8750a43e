#include "dataset/missing_files.h"

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include "dataset/export_manifest.h"
#include "dataset/file_format.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::fs::FileInfo;
using arrow::fs::TimePoint;
using std::filesystem::path;
using Description = std::optional<std::string>;

bool HasHiddenTemporaryName(const FileInfo& entry) {
  static const std::regex kTemporaryWord(
      "[^a-z](te?mp|temporary|partial|incomplete|inprogress|staging|azdownload)(?![a-z])",
      std::regex::icase);
  return IsHidden(entry) && std::regex_search(entry.base_name(), kTemporaryWord);
}

std::string GetExtension(const path& name) {
  return HasExtension(name.native()) ? name.extension() : "";
}

class MissingFileFinder {
 public:
  explicit MissingFileFinder(const InputListing& listing) : listing_(listing) {
    for (const path selected_path : listing.selected_paths()) {
      selected_paths_.insert(selected_path);
      name_masks_.insert(MaskPartNumbers(selected_path.filename()));
      extensions_.insert(GetExtension(selected_path));
      const FileInfo* file = listing.FindEntry(selected_path);
      if (file == nullptr) continue;
      TimePoint& time =
          oldest_time_by_directory_.emplace(selected_path.parent_path(), file->mtime())
              .first->second;
      time = std::min(time, file->mtime());
      oldest_time_ = std::min(oldest_time_, time);
    }
  }

  // Also records the files that `entry` refers to as a checksum or manifest.
  absl::StatusOr<Description> InspectEntry(const FileInfo& entry) {
    if (selected_paths_.contains(entry.path())) return std::nullopt;
    if (entry.IsDirectory()) return InspectDirectory(entry);
    const absl::StatusOr<ExportManifest> manifest = ReadExportManifest(listing_, entry);
    if (IsAccessDenied(manifest.status())) return std::nullopt;
    RETURN_IF_ERROR(manifest.status());
    for (const path& file : manifest->added_paths) AddRecord(file, entry);
    for (const path& file : manifest->removed_paths) removal_by_path_[file] = &entry;
    return InspectName(entry);
  }

  // Requires that all entries have been inspected.
  Description FindMissingRecordedFile() const {
    for (const auto& [file, record] : removal_by_path_) {
      if (!selected_paths_.contains(file) || IsObsolete(*record, file)) continue;
      return absl::StrCat(record->path(), " has removed ", file.native(), ", which still exists");
    }
    const bool has_unrecorded_file = std::ranges::any_of(
        selected_paths_, [&](const path& file) { return !record_by_path_.contains(file); });
    for (const auto& [file, record] : record_by_path_) {
      if (removal_by_path_.contains(file) || !IsMissing(file) || IsObsolete(*record, file)) {
        continue;
      }
      // The only part of a job is often given another name.
      if (has_unrecorded_file && !HasSimilarName(file.filename())) continue;
      return absl::StrCat(file.native(), " is missing, although ", record->path(), " records it");
    }
    return std::nullopt;
  }

 private:
  bool HasSimilarName(const std::string& name) const {
    return name_masks_.contains(MaskPartNumbers(name));
  }

  bool CanBeVectorFile(const std::string& name) const {
    return !IsHidden(FileInfo(name)) &&
           (IsVectorFileName(name) || extensions_.contains(GetExtension(name)));
  }

  // A shell expands a glob to the files that exist, so the parts beside those count too.
  bool IsInInput(const path& file) const {
    return listing_.MatchesPattern(file) ||
           (oldest_time_by_directory_.contains(file.parent_path()) &&
            (file.filename().native().starts_with("part") ||
             IsPartitionDirectory(file.parent_path())) &&
            HasSimilarName(file.filename()));
  }

  bool IsMissing(const path& file) const {
    return listing_.FindEntry(file) == nullptr && CanBeVectorFile(file.filename()) &&
           IsInInput(file);
  }

  // Whether `record` is of an earlier export, whose `file` was deleted or replaced.
  bool IsObsolete(const FileInfo& record, const path& file) const {
    const auto entry = oldest_time_by_directory_.find(file.parent_path());
    return record.mtime() + kMaxMarkerLeadTime <
           (entry == oldest_time_by_directory_.end() ? oldest_time_ : entry->second);
  }

  void AddRecord(const path& file, const FileInfo& entry) {
    const FileInfo*& record = record_by_path_[file];
    if (record == nullptr || record->mtime() < entry.mtime()) record = &entry;
  }

  // Whether `file` is missing, and so is each name that follows a separator in its name.
  bool AreAllSuffixesMissing(const path& file) const {
    const std::string name = file.filename();
    bool is_missing = false;
    for (size_t start = 1; start < name.size(); ++start) {
      if (absl::ascii_isalnum(name[start - 1])) continue;
      const path original = file.parent_path() / name.substr(start);
      if (listing_.FindEntry(original) != nullptr) return false;
      is_missing |= HasExtension(original.native()) && IsMissing(original);
    }
    return is_missing;
  }

  Description InspectName(const FileInfo& entry) {
    static const std::regex kChecksumName(R"(\.?(.+)\.(crc|md5|sha256))");
    // rsync appends 6 random characters to a hidden name, and the AWS CLI 8 hexadecimal digits.
    static const std::regex kTemporaryName(
        R"(\.(.+)\.[[:alnum:]]{6}|\.?(.+)\.(?:te?mp|part|partial|_COPYING_|(?!\d+$)[[:xdigit:]]{8}))");
    const std::string name = entry.base_name();
    const path directory = path(entry.path()).parent_path();
    if (std::smatch match; std::regex_match(name, match, kChecksumName)) {
      AddRecord(directory / match.str(1), entry);
    } else if ((std::regex_match(name, match, kTemporaryName) &&
                IsMissing(directory / match.format("$1$2"))) ||
               (HasHiddenTemporaryName(entry) && AreAllSuffixesMissing(entry.path()))) {
      return entry.path() + " is a temporary file";
    }
    return std::nullopt;
  }

  absl::StatusOr<Description> InspectDirectory(const FileInfo& directory) const {
    if (!HasHiddenTemporaryName(directory)) return std::nullopt;
    const path parent = path(directory.path()).parent_path();
    // A directory outside the input may be large or unreadable.
    if (selected_paths_.empty() || !IsInInput(parent / selected_paths_.begin()->filename())) {
      return std::nullopt;
    }
    const auto files = listing_.ListRecursively(directory.path());
    if (IsAccessDenied(files.status())) return std::nullopt;
    RETURN_IF_ERROR(files.status());
    for (const FileInfo& file : *files) {
      if (file.IsFile() &&
          IsMissing(parent / path(file.path()).lexically_relative(directory.path()))) {
        return file.path() + " is a temporary file";
      }
    }
    return std::nullopt;
  }

  const InputListing& listing_;
  // These five describe the selected files.
  std::set<path> selected_paths_;
  std::set<std::string> name_masks_;
  std::set<std::string> extensions_;
  std::map<path, TimePoint> oldest_time_by_directory_;
  TimePoint oldest_time_ = TimePoint::max();
  // The newest checksum or manifest that has each file, and a manifest that has removed it.
  std::map<path, const FileInfo*> record_by_path_;
  std::map<path, const FileInfo*> removal_by_path_;
};

}  // namespace

bool IsJobStagingName(const std::string& name) {
  static const std::regex kStagingName(
      R"(_temporary|\.(spark|hive)-staging.*|_(task_)?tmp\..*|__magic.*|\..*\.inprogress.*)");
  return std::regex_match(name, kStagingName);
}

absl::StatusOr<Description> FindMissingFile(const InputListing& listing) {
  MissingFileFinder finder(listing);
  for (const auto& [directory, entries] : listing.entries_by_directory()) {
    for (const FileInfo& entry : entries) {
      if (IsJobStagingName(entry.base_name())) continue;
      ASSIGN_OR_RETURN(Description description, finder.InspectEntry(entry));
      if (description) return description;
    }
  }
  return finder.FindMissingRecordedFile();
}

}  // namespace flashvec

// Finds the vector files that a file name, directory or glob selects.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>
#include <arrow/filesystem/filesystem.h>

#include "dataset/byte_source.h"

namespace flashvec {

inline constexpr char kSuccessMarker[] = "_SUCCESS";

// Whether the name starts with '.' or '_', as those of markers and uncommitted output do.
bool IsHidden(const arrow::fs::FileInfo& entry);

// Whether `name` is one that Hadoop, Spark, Flink or Hive gives an output file: part-00000* or
// 000000_0*.
bool IsPartName(const std::string& name);

// Whether a file with this name holds vectors, whatever its content and the other files.
bool IsVectorFileName(const std::string& name);

// Whether `name` is on the fixed list of names that are never data, such as README.md.
bool IsAuxiliaryFileName(const std::string& name);

// Whether the last component of `directory` has the form column=value.
bool IsPartitionDirectory(const std::string& directory);

// Replaces partition values, hashes and numbers, in which the paths of one export's parts differ.
std::string MaskPartNumbers(const std::string& path);

// Whether `status` is a local or S3 filesystem's error for a missing permission.
bool IsAccessDenied(const absl::Status& status);

// Expands patterns on one filesystem, and remembers what it saw. Lists each directory once.
class InputListing {
 public:
  using Entries = std::vector<arrow::fs::FileInfo>;

  // A file or directory is omitted if one of `exclude_globs` matches the last components of its
  // path.
  explicit InputListing(std::shared_ptr<arrow::fs::FileSystem> filesystem,
                        std::span<const std::string> exclude_globs = {});

  // Returns the paths of the vector files that `pattern` names, sorted bytewise. It may be
  //   - a file, whatever characters its name contains;
  //   - a directory: every vector file below it, except names that start with '.' or '_';
  //   - a glob with *, ? or [...] in any component, whose matches are such files or directories.
  //     The component ** matches any number of directories, including none.
  // The result may be empty. Returns NOT_FOUND if nothing matches, and for a dangling symbolic
  // link.
  absl::StatusOr<std::vector<std::string>> ExpandPattern(const std::string& pattern);

  // The result is sorted by name, and lives as long as this object. A missing local directory
  // is NOT_FOUND.
  absl::StatusOr<std::span<const arrow::fs::FileInfo>> ListDirectory(std::string_view directory);

  // Returns everything below `directory`, and does not remember it. Empty if that is missing.
  absl::StatusOr<Entries> ListRecursively(const std::string& directory) const;

  // Returns null unless the directory of `path` has been listed and has that entry.
  const arrow::fs::FileInfo* FindEntry(const std::filesystem::path& path) const;

  // Whether an expanded directory or glob would select a vector file at `path`.
  bool MatchesPattern(const std::filesystem::path& path) const;

  absl::StatusOr<ByteSource> OpenFile(const std::string& path) const {
    return ByteSource::Open({filesystem_, path});
  }

  arrow::fs::FileSystem& filesystem() const { return *filesystem_; }
  // The results of all calls of ExpandPattern.
  const std::vector<std::string>& selected_paths() const { return selected_paths_; }
  // What those calls neither selected nor were allowed to omit, each with the cause.
  const std::map<std::string, std::string>& unread_causes() const { return unread_causes_; }
  const std::map<std::string, Entries>& entries_by_directory() const {
    return entries_by_directory_;
  }

 private:
  bool IsExcluded(std::string_view path) const;
  absl::StatusOr<Entries> FindFiles(const std::string& pattern, const arrow::fs::FileInfo& literal);
  absl::StatusOr<Entries> MatchGlob(const std::string& glob);
  absl::Status MatchComponent(const arrow::fs::FileInfo& parent, const std::string& component,
                              int depth, Entries& matches);
  absl::Status CollectFiles(const arrow::fs::FileInfo& entry, int depth, Entries& files);
  absl::StatusOr<std::vector<std::string>> SelectVectorFiles(const Entries& files);

  std::shared_ptr<arrow::fs::FileSystem> filesystem_;
  // The components of each glob, after a leading **.
  std::vector<std::vector<std::string>> exclude_globs_;
  std::vector<std::string> selected_paths_;
  std::map<std::string, std::string> unread_causes_;
  std::set<std::string> expanded_directories_;
  std::vector<std::string> expanded_globs_;
  std::map<std::string, Entries> entries_by_directory_;
};

}  // namespace flashvec

#include "dataset/export_completeness.h"

#include <algorithm>
#include <filesystem>
#include <optional>
#include <regex>
#include <set>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include "dataset/arrow_status.h"
#include "dataset/compressed_file.h"
#include "dataset/file_format.h"
#include "dataset/json_inspection.h"
#include "dataset/missing_files.h"
#include "dataset/part_numbers.h"
#include "dataset/skipped_rows.h"
#include "util/status.h"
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

absl::Status MakeSkippedDataError(std::string_view file_path) {
  return absl::InvalidArgumentError(absl::StrCat(
      file_path,
      " looks like part of the export, but would be skipped for its extension; convert "
      "or rename it, or leave it out with a glob or with --allow-incomplete-export"));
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

std::set<std::string_view> GetSkippedPaths(const InputListing& listing) {
  std::set<std::string_view> skipped_paths;
  for (const FileInfo& file : listing.skipped_files()) skipped_paths.insert(file.path());
  return skipped_paths;
}

absl::Status CheckPartNumbers(const InputListing& listing) {
  const std::set<path> selected_paths(listing.selected_paths().begin(),
                                      listing.selected_paths().end());
  const std::set<std::string_view> skipped_paths = GetSkippedPaths(listing);
  const auto get_kind = [&](const FileInfo& file) {
    if (selected_paths.contains(file.path())) return PartFile::Kind::kSelected;
    const bool is_readable =
        !IsHidden(file) && !skipped_paths.contains(file.path()) && CanHoldVectors(file.path());
    return is_readable ? PartFile::Kind::kUnselected : PartFile::Kind::kUnreadable;
  };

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
      if (entry.IsDirectory()) continue;
      const bool is_committed = commit_time >= entry.mtime() - kMaxMarkerLeadTime;
      files.push_back({directory, entry.base_name(), get_kind(entry), is_committed});
    }
  }
  const std::optional<std::string> description = FindMissingPart(files, has_empty_partition);
  return description ? MakeIncompleteError(*description) : absl::OkStatus();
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

// Includes subdirectories. False if one of them, or `directory`, has not been listed.
bool HasOnlySideFiles(const InputListing& listing, const std::set<std::string_view>& skipped_paths,
                      const std::string& directory) {
  const auto listed = listing.entries_by_directory().find(directory);
  return listed != listing.entries_by_directory().end() &&
         std::ranges::all_of(listed->second, [&](const FileInfo& entry) {
           if (IsHidden(entry)) return !entry.IsDirectory() || !IsPartitionDirectory(entry.path());
           if (entry.IsDirectory()) return HasOnlySideFiles(listing, skipped_paths, entry.path());
           return skipped_paths.contains(entry.path()) || !CanHoldVectors(entry.path());
         });
}

// An interrupted copy may have only the marker of a shard. Unlike a shard, a partition such as
// hour=3 is often empty.
bool IsCommittedShard(const InputListing& listing, const FileInfo& directory) {
  static const std::regex kNumberedShardName(
      R"((^|[-_.])(part|shard|chunk|rank)(_?id)?[-_.=]?\d+(\.[a-z]+)?$)", std::regex::icase);
  const std::string name = directory.base_name();
  return listing.FindEntry(path(directory.path()) / kSuccessMarker) != nullptr &&
         (IsShardDirectoryName(name) || std::regex_search(name, kNumberedShardName));
}

// Checks directories such as shard-00001-of-00012, and partitions whose column starts with '_'.
absl::Status CheckDirectoryNames(const InputListing& listing) {
  std::set<path> selected_directories;
  for (const path file : listing.selected_paths()) {
    for (path parent = file.parent_path(); parent.has_filename(); parent = parent.parent_path()) {
      if (!selected_directories.insert(parent).second) break;
    }
  }
  const path part_name = path(listing.selected_paths().front()).filename();
  const std::set<std::string_view> skipped_paths = GetSkippedPaths(listing);
  std::vector<PartFile> parts;
  for (const auto& [directory, entries] : listing.entries_by_directory()) {
    for (const FileInfo& entry : entries) {
      if (!entry.IsDirectory()) continue;
      const std::string name = entry.base_name();
      const bool is_selected = selected_directories.contains(entry.path());
      const auto lacks_vector_files = [&] {
        return !is_selected && HasOnlySideFiles(listing, skipped_paths, entry.path());
      };
      if (selected_directories.contains(directory) && IsCommittedShard(listing, entry) &&
          lacks_vector_files()) {
        return MakeIncompleteError(absl::StrCat(
            entry.path(), " has ", kSuccessMarker,
            " but no vector file, so the shard is either empty or not completely copied"));
      }
      if (IsShardDirectoryName(name)) {
        const auto kind = is_selected            ? PartFile::Kind::kSelected
                          : lacks_vector_files() ? PartFile::Kind::kUnreadable
                                                 : PartFile::Kind::kUnselected;
        parts.push_back({.directory = directory, .name = name, .kind = kind, .is_directory = true});
      }
      if (is_selected || !name.starts_with('_') || !IsPartitionDirectory(name) ||
          !listing.MatchesPattern(entry.path() / part_name)) {
        continue;
      }
      // Beside day=2, the directory _day=1 has been hidden on purpose.
      const bool has_visible_partition = std::ranges::any_of(entries, [](const FileInfo& sibling) {
        return !IsHidden(sibling) && sibling.IsDirectory() && IsPartitionDirectory(sibling.path());
      });
      if (has_visible_partition) continue;
      return absl::InvalidArgumentError(absl::StrCat(
          entry.path(),
          " looks like a partition, but would be ignored for its '_'; name it in --input too, or "
          "omit it with --allow-incomplete-export"));
    }
  }
  const auto description = FindMissingPart(parts, /*has_empty_partition=*/false);
  return description ? MakeIncompleteError(*description) : absl::OkStatus();
}

// Unlike a dated copy of a Parquet file, it has other rows than the current file of its name.
bool IsRotatedJsonName(const path& file) {
  static const std::regex kRotatedName(R"(.*\.(jsonl?|ndjson)[-._]\d[-+_.: TZ\d]*)");
  return std::regex_match(file.filename().native().c_str(), kRotatedName);
}

// Whether the name is that of JSON that may be rows or metadata, which CheckHoldsNoVectors reads.
bool IsInspectedJsonName(std::string_view file_path) {
  const std::string_view original = absl::StripSuffix(file_path, ".gz");
  return absl::EndsWithIgnoreCase(original, ".json") || IsRotatedJsonName(original);
}

// A skipped file is harmless if it is not data, or if a selected file has the same stem.
absl::Status CheckSkippedFiles(const InputListing& listing) {
  static const std::regex kTemporaryExtension(
      R"(\.(te?mp|part|partial|incomplete|inprogress|crdownload|gstmp|_COPYING_))");
  static const std::regex kDataExtension(R"(\.(arrow|avro|feather|h5|hdf5|npz|orc|tfrecords?))");
  static const std::regex kGroundTruthName(
      R"((ground[-_]?truth|gt|neighbou?rs|distances)([-_.]?\d+)?\.(npz|h5|hdf5))",
      std::regex::icase);
  // A shard whose number follows the extension.
  static const std::regex kNumberedDataName(R"(.*\.(parquet|jsonl)[-.]\d+(-of-\d+)?)");
  static const std::regex kJsonLinesExtension(R"(\.(jsonl|ndjson))");
  std::set<path> selected_stems;
  bool has_json_file = false;
  for (const std::string& selected_path : listing.selected_paths()) {
    has_json_file |= absl::StrContains(path(selected_path).extension().native(), "json");
    selected_stems.insert({path(selected_path), path(selected_path).replace_extension()});
  }
  for (const FileInfo& file : listing.skipped_files()) {
    if (selected_stems.contains(file.path()) || IsInspectedJsonName(file.path())) continue;
    const path original = StripCompressionExtension(file.path());
    // Beside other formats, .json is metadata.
    if (IsRotatedJsonName(original) &&
        (has_json_file || std::regex_search(file.base_name(), kJsonLinesExtension))) {
      return MakeSkippedDataError(file.path());
    }
    if (selected_stems.contains(path(file.path()).replace_extension())) continue;
    const std::string extension = path(file.path()).extension();
    if (std::regex_match(extension, kTemporaryExtension)) {
      return MakeIncompleteError(file.path() + " is a temporary file");
    }
    // Neither can be inspected for vectors. Trino gives compressed JSON no other extension.
    const bool is_compressed_data =
        original != file.path() && (GetFileFormat(original.string()).ok() ||
                                    (extension == ".gz" && !original.has_extension()));
    const bool has_data_name = std::regex_match(original.extension().string(), kDataExtension) &&
                               !std::regex_match(file.base_name(), kGroundTruthName);
    if (is_compressed_data || has_data_name || IsPartName(file.base_name()) ||
        std::regex_match(file.base_name(), kNumberedDataName)) {
      return MakeSkippedDataError(file.path());
    }
  }
  return absl::OkStatus();
}

// Whether each period of the name starts a version or a date, as in "items-v1.2" but not "a.log.1".
bool IsVersionedStem(const path& file) {
  static const std::regex kVersionedStem(R"([^.]*(\.v?\d[^.]*)+)");
  return std::regex_match(file.filename().string(), kVersionedStem);
}

// Text has no control characters but those from bell to carriage return, and escape.
absl::StatusOr<bool> IsBinaryFile(const ByteSource& source) {
  ASSIGN_OR_RETURN(const std::string head,
                   source.ReadString(0, std::min<uint64_t>(source.size(), 512)));
  const bool is_utf16 = head.starts_with("\xff\xfe") || head.starts_with("\xfe\xff");
  return !is_utf16 && std::ranges::any_of(head, [](unsigned char byte) {
    return byte < '\a' || (byte > '\r' && byte < ' ' && byte != '\x1b');
  });
}

// Whether `source` starts like gzip, bzip2, xz, Zstandard, LZ4, Avro, ORC, Arrow or .npy.
absl::StatusOr<bool> HasDataSignature(const ByteSource& source) {
  static constexpr std::string_view kSignatures[] = {"\x1f\x8b",   "BZh",       "\3757zXZ",
                                                     "(\xb5/\xfd", "\4\"M\x18", "Obj\1",
                                                     "ORC",        "ARROW1",    "\x93NUMPY"};
  ASSIGN_OR_RETURN(const std::string head,
                   source.ReadString(0, std::min<uint64_t>(source.size(), 8)));
  return std::ranges::any_of(
      kSignatures, [&](std::string_view signature) { return head.starts_with(signature); });
}

// With `requires_valid_json`, the file may hold vectors unless it is shown to be JSON metadata.
absl::StatusOr<bool> MayHoldVectors(const ByteSource& source, const VectorSchema& schema,
                                    bool requires_valid_json) {
  if (requires_valid_json) {
    ASSIGN_OR_RETURN(const bool is_metadata,
                     IsJsonMetadata(source, schema.embedding_column, schema.dimension));
    if (!is_metadata) return true;
  }
  return ContainsJsonVectors(source, schema.embedding_column, schema.dimension);
}

absl::StatusOr<bool> MayHoldOwnRows(const InputFile& file, const VectorSchema& schema,
                                    std::span<const std::string> selected_paths) {
  ASSIGN_OR_RETURN(ByteSource source, ByteSource::Open(file));
  const std::string_view original = StripCompressionExtension(file.path);
  const bool is_compressed = original != file.path;
  if (is_compressed) {
    // The copy is itself selected or inspected.
    ASSIGN_OR_RETURN(const bool has_copy, HasDecompressedCopy(file, source, selected_paths));
    if (has_copy) return false;
    ASSIGN_OR_RETURN(const std::optional<ByteSource> text, DecompressMetadata(file.path, source));
    if (!text) return true;
    source = *text;
  }
  if (!HasExtension(original) || IsVersionedStem(original)) {
    ASSIGN_OR_RETURN(const bool is_binary, IsBinaryFile(source));
    ASSIGN_OR_RETURN(const bool has_data_signature, HasDataSignature(source));
    // Another binary file without an extension is more often a model or a program.
    if (is_binary && (is_compressed || has_data_signature)) return true;
  }
  // Rotated or compressed JSON is more often data than metadata.
  const bool requires_valid_json =
      IsRotatedJsonName(original) || (is_compressed && GetFileFormat(original).ok());
  return MayHoldVectors(source, schema, requires_valid_json);
}

// Inspects a file whose name, without a compression extension, may be that of a vector file.
absl::Status CheckPossibleVectorFile(const InputFile& skipped_file, const VectorSchema& schema,
                                     std::span<const std::string> selected_paths) {
  const std::string& file_path = skipped_file.path;
  const std::string_view original = StripCompressionExtension(file_path);
  if (!CanHoldVectors(original) && !IsRotatedJsonName(original) &&
      (original == file_path || !IsVersionedStem(original))) {
    return absl::OkStatus();
  }
  // An id file has no vectors.
  if (absl::EndsWithIgnoreCase(original, ".u64bin")) return absl::OkStatus();
  ASSIGN_OR_RETURN(const FileInfo info, FromArrow(skipped_file.filesystem->GetFileInfo(file_path)));
  // Opening a named pipe would block.
  if (!info.IsFile()) return absl::OkStatus();
  const absl::StatusOr<bool> has_rows = MayHoldOwnRows(skipped_file, schema, selected_paths);
  RETURN_IF_ERROR(AddContext(has_rows.status(), file_path));
  if (!*has_rows) return absl::OkStatus();
  if (original == file_path) return MakeSkippedDataError(file_path);
  return absl::InvalidArgumentError(absl::StrCat(
      file_path,
      " looks like part of the export, and cannot be verified as a compressed copy of the files "
      "beside it; decompress and remove it, or omit it with a glob or with "
      "--allow-incomplete-export"));
}

}  // namespace

absl::Status CheckHoldsNoVectors(const InputFile& skipped_file, const VectorSchema& schema,
                                 std::span<const std::string> selected_paths,
                                 const VectorReaderOptions& options) {
  RETURN_IF_ERROR(CheckPossibleVectorFile(skipped_file, schema, selected_paths));
  const absl::StatusOr<bool> has_rows =
      HasUnselectedRows(skipped_file, schema, selected_paths, options);
  RETURN_IF_ERROR(AddContext(has_rows.status(), skipped_file.path));
  if (!*has_rows) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      skipped_file.path, " looks like part of the export: it has vectors of dimension ",
      schema.dimension,
      " that were not found in the other files, but its format cannot be read; convert or extract "
      "it, or omit it with a glob or with --allow-incomplete-export"));
}

absl::Status CheckExportIsComplete(InputListing& listing) {
  for (const std::string& selected_path : listing.selected_paths()) {
    for (const path& directory : GetJobDirectories(path(selected_path).parent_path())) {
      const absl::Status status = listing.ListDirectory(directory.string()).status();
      if (!IsAccessDenied(status)) RETURN_IF_ERROR(status);
    }
  }
  RETURN_IF_ERROR(CheckCommitted(listing));
  RETURN_IF_ERROR(CheckPartsAreCommitted(listing));
  RETURN_IF_ERROR(CheckSkippedFiles(listing));
  RETURN_IF_ERROR(CheckPartNumbers(listing));
  RETURN_IF_ERROR(CheckDirectoryNames(listing));
  ASSIGN_OR_RETURN(const std::optional<std::string> description, FindMissingFile(listing));
  return description ? MakeIncompleteError(*description) : absl::OkStatus();
}

}  // namespace flashvec

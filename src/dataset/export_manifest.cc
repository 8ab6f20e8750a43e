#include "dataset/export_manifest.h"

#include <algorithm>
#include <climits>
#include <set>
#include <string>

#include <absl/strings/strip.h>
#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <arrow/util/uri.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>
#include <simdjson.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::fs::FileInfo;
using std::filesystem::path;

// Parsing takes about ten times as much memory.
constexpr int64_t kMaxManifestBytes = int64_t{16} << 20;

// Returns the string at the JSON pointer `element_pointer` of each element of the array `field`.
std::set<std::string> ParseJsonStrings(const std::string& text, std::string_view field,
                                       std::string_view element_pointer = "") {
  simdjson::dom::parser parser;
  simdjson::dom::array elements;
  std::set<std::string> strings;
  if (parser.parse(text)[field].get(elements) != simdjson::SUCCESS) return strings;
  for (const simdjson::dom::element element : elements) {
    if (std::string_view value;
        element.at_pointer(element_pointer).get(value) == simdjson::SUCCESS) {
      strings.emplace(value);
    }
  }
  return strings;
}

std::set<std::string> ParseRowGroupPaths(const std::string& bytes) {
  std::set<std::string> paths;
  try {
    const auto metadata = parquet::ReadMetaData(
        std::make_shared<arrow::io::BufferReader>(std::make_shared<arrow::Buffer>(bytes)));
    for (int group = 0; group < metadata->num_row_groups(); ++group) {
      paths.insert(metadata->RowGroup(group)->ColumnChunk(0)->file_path());
    }
  } catch (const parquet::ParquetException&) {
    return {};
  }
  return paths;
}

// Whether `entries` have the directory `name`, or a partition of the same column.
bool HasSimilarDirectory(const InputListing::Entries& entries, const std::string& name) {
  const bool is_partition = IsPartitionDirectory(name);
  const std::string prefix = is_partition ? name.substr(0, name.find('=') + 1) : name;
  const auto entry = std::ranges::lower_bound(entries, prefix, {}, &FileInfo::base_name);
  return entry != entries.end() && entry->IsDirectory() &&
         (is_partition ? entry->base_name().starts_with(prefix) : entry->base_name() == name);
}

// Returns `file` without its first 0, 1, 2, ... directories. The last element is its name.
std::vector<path> ListSuffixes(const path& file) {
  std::vector<path> suffixes = {file.filename()};
  for (path parent = file.parent_path(); parent.has_filename(); parent = parent.parent_path()) {
    suffixes.push_back(parent.filename() / suffixes.back());
  }
  std::ranges::reverse(suffixes);
  return suffixes;
}

// Leading directories of all recorded paths, which may be where the export was written.
struct RecordedPrefix {
  // False if a path without the prefix is also recorded as it is.
  bool is_distinct = true;
  // The paths that, without the prefix, name an existing file, or start with a similar directory.
  size_t existing_file_count = 0;
  size_t similar_directory_count = 0;
  size_t depth = 0;

  auto operator<=>(const RecordedPrefix&) const = default;
};

// Returns the greatest prefix. `recorded_paths` must not be empty.
RecordedPrefix FindRecordedPrefix(const InputListing& listing, const path& directory,
                                  const std::set<path>& recorded_paths,
                                  const std::set<path>& exact_paths) {
  const InputListing::Entries& entries = listing.entries_by_directory().at(directory);
  const std::vector<path> first_suffixes = ListSuffixes(*recorded_paths.begin());
  std::vector<RecordedPrefix> prefixes(first_suffixes.size());
  for (const path& recorded_path : recorded_paths) {
    const std::vector<path> suffixes = ListSuffixes(recorded_path);
    for (size_t depth = 0; depth < prefixes.size(); ++depth) {
      const path first_component = *suffixes[depth].begin();
      RecordedPrefix& prefix = prefixes[depth];
      prefix.depth = depth;
      prefix.is_distinct &= !exact_paths.contains(suffixes[depth]);
      if (listing.FindEntry(directory / suffixes[depth]) != nullptr) ++prefix.existing_file_count;
      if (HasSimilarDirectory(entries, first_component)) ++prefix.similar_directory_count;
      if (depth + 1 == suffixes.size() || first_component != *first_suffixes[depth].begin()) {
        prefixes.resize(depth + 1);
      }
    }
  }
  return std::ranges::max(prefixes);
}

// The export may have been copied to `directory` since its paths were recorded. Returns a distinct
// suffix of each, so that no file stands for two of them, and `exact_paths`. A missing file may
// have two possible locations.
std::set<path> GetRelativePaths(const InputListing& listing, const path& directory,
                                const std::set<path>& recorded_paths,
                                const std::set<path>& exact_paths) {
  std::set<path> relative_paths = exact_paths;
  if (recorded_paths.empty() || !listing.entries_by_directory().contains(directory)) {
    return relative_paths;
  }
  const RecordedPrefix prefix = FindRecordedPrefix(listing, directory, recorded_paths, exact_paths);
  std::vector<path> missing_paths;
  for (const path& recorded_path : recorded_paths) {
    const path& file = *relative_paths.insert(ListSuffixes(recorded_path)[prefix.depth]).first;
    if (listing.FindEntry(directory / file) == nullptr) missing_paths.push_back(file);
  }

  // A file may also have been moved up, or be recorded under another prefix by an appending job.
  std::set<std::pair<path, path>> moved_directories;
  for (const path& file : missing_paths) {
    for (const path& suffix : ListSuffixes(file)) {
      if (listing.FindEntry(directory / suffix) != nullptr &&
          relative_paths.insert(suffix).second) {
        relative_paths.erase(file);
        moved_directories.emplace(file.parent_path(), suffix.parent_path());
        break;
      }
    }
  }
  const InputListing::Entries& entries = listing.entries_by_directory().at(directory);
  const bool is_flat = prefix.existing_file_count == 0 && prefix.similar_directory_count == 0;
  for (const path& file : missing_paths) {
    if (!relative_paths.contains(file)) continue;
    for (const path& suffix : ListSuffixes(file)) {
      if (moved_directories.contains({file.parent_path(), suffix.parent_path()}) ||
          HasSimilarDirectory(entries, *suffix.begin()) || (is_flat && !suffix.has_parent_path())) {
        relative_paths.insert(suffix);
        break;
      }
    }
  }
  return relative_paths;
}

}  // namespace

absl::StatusOr<ExportManifest> ReadExportManifest(const InputListing& listing,
                                                  const FileInfo& entry) {
  const std::string name = entry.base_name();
  const bool is_manifest = name == kSuccessMarker || name == "_metadata" ||
                           name.starts_with("_committed_") || name.ends_with("manifest");
  ExportManifest manifest;
  if (!is_manifest || !entry.IsFile() || entry.size() == 0 || entry.size() > kMaxManifestBytes) {
    return manifest;
  }
  ASSIGN_OR_RETURN(const ByteSource source, listing.OpenFile(entry.path()));
  ASSIGN_OR_RETURN(const std::string bytes, source.ReadString(0, source.size()));

  const path directory = path(entry.path()).parent_path();
  const auto add_path = [&](const path& relative_path) {
    manifest.added_paths.push_back(directory / relative_path.lexically_normal());
  };
  std::set<path> original_paths;
  std::set<path> exact_paths;
  const auto add_original_path = [&](const path& original) {
    const path file = original.lexically_normal().relative_path();
    if (!file.has_filename() || file.native().size() >= PATH_MAX) return;
    const bool is_exact =
        original.is_relative() && listing.FindEntry(directory / *file.begin()) != nullptr;
    (is_exact ? exact_paths : original_paths).insert(file);
  };
  if (name == kSuccessMarker) {
    // The S3A committers write paths, and the manifest committer URIs.
    for (const std::string& file : ParseJsonStrings(bytes, "filenames")) {
      add_original_path(file.starts_with('/') ? file : arrow::util::UriUnescape(file));
    }
  } else if (name == "_metadata") {
    // The caller of pyarrow sets these paths, which are relative only by convention.
    std::ranges::for_each(ParseRowGroupPaths(bytes), add_original_path);
  } else {
    for (const std::string& url : ParseJsonStrings(bytes, "entries", "/url")) {
      add_original_path(url);
    }
    for (const std::string& file : ParseJsonStrings(bytes, "added")) add_path(file);
    for (const std::string& file : ParseJsonStrings(bytes, "removed")) {
      manifest.removed_paths.push_back(directory / file);
    }
  }
  std::ranges::for_each(GetRelativePaths(listing, directory, original_paths, exact_paths),
                        add_path);
  return manifest;
}

}  // namespace flashvec

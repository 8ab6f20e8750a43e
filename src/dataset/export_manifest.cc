#include "dataset/export_manifest.h"

#include <algorithm>
#include <optional>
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

#include "dataset/part_numbers.h"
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

// The export in `directory` may have been copied since `original_path` was recorded. Returns a
// suffix of that path that starts with one of its subdirectories: one that exists, or else the
// shortest. Without such a suffix, returns the file name.
path GetRelativePath(const InputListing& listing, const path& directory,
                     const path& original_path) {
  const InputListing::Entries& entries = listing.entries_by_directory().at(directory);
  path relative_path = original_path.filename();
  path suffix = relative_path;
  for (path parent = original_path.parent_path(); parent.has_filename();
       parent = parent.parent_path()) {
    suffix = parent.filename() / suffix;
    if (!HasSimilarDirectory(entries, parent.filename())) continue;
    if (listing.FindEntry(directory / suffix) != nullptr) return suffix;
    if (!relative_path.has_parent_path() &&
        listing.FindEntry(directory / relative_path) == nullptr) {
      relative_path = suffix;
    }
  }
  return relative_path;
}

// The files that exist also locate those whose whole subdirectory is missing.
std::vector<path> GetRelativePaths(const InputListing& listing, const path& directory,
                                   const std::vector<path>& original_paths) {
  std::vector<path> relative_paths;
  if (!listing.entries_by_directory().contains(directory)) return relative_paths;
  std::optional<std::string_view> original_prefix;
  for (const path& original : original_paths) {
    const path& relative =
        relative_paths.emplace_back(GetRelativePath(listing, directory, original));
    if (listing.FindEntry(directory / relative) == nullptr) continue;
    original_prefix = absl::StripSuffix(original.native(), relative.native());
  }
  if (!original_prefix) return relative_paths;
  for (size_t i = 0; i < original_paths.size(); ++i) {
    std::string_view suffix = original_paths[i].native();
    if (listing.FindEntry(directory / relative_paths[i]) == nullptr &&
        absl::ConsumePrefix(&suffix, *original_prefix)) {
      relative_paths[i] = suffix;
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
  std::vector<path> original_paths;
  const auto add_original_path = [&](const path& original) { original_paths.push_back(original); };
  if (name == kSuccessMarker) {
    // The S3A committers write paths, and the manifest committer URIs.
    for (const std::string& file : ParseJsonStrings(bytes, "filenames")) {
      add_original_path(file.starts_with('/') ? file : arrow::util::UriUnescape(file));
    }
  } else if (name == "_metadata") {
    // The caller of pyarrow sets these paths, which are relative only by convention.
    for (const std::string& file : ParseRowGroupPaths(bytes)) {
      if (file.empty()) continue;
      const path first_component = *path(file).lexically_normal().begin();
      const bool is_relative =
          first_component != "/" && listing.FindEntry(directory / first_component) != nullptr;
      is_relative ? add_path(file) : add_original_path(file);
    }
  } else {
    for (const std::string& url : ParseJsonStrings(bytes, "entries", "/url")) {
      add_original_path(url);
    }
    for (const std::string& file : ParseJsonStrings(bytes, "added")) add_path(file);
    for (const std::string& file : ParseJsonStrings(bytes, "removed")) {
      manifest.removed_paths.push_back(directory / file);
    }
  }
  std::ranges::for_each(GetRelativePaths(listing, directory, original_paths), add_path);
  return manifest;
}

}  // namespace flashvec

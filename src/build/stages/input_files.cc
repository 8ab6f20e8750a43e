#include "build/stages/input_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <regex>
#include <set>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/strip.h>

#include "dataset/export_completeness.h"
#include "dataset/file_order.h"
#include "dataset/input_listing.h"
#include "dataset/part_numbers.h"
#include "dataset/table_format.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

std::string GetScheme(const std::string& uri) { return uri.starts_with('/') ? "" : "s3://"; }

// Whether a partition directory of `uri` may hold another kind of vector than `item_uris`: it has
// none of them, or it is named like "type=user" and lacks some.
bool IsInQueryPartition(const std::string& uri, const std::vector<std::string>& item_uris) {
  static const std::regex kQueryValue("=(users?|query|queries)$", std::regex::icase);
  for (size_t end = uri.find('/'); end != std::string::npos; end = uri.find('/', end + 1)) {
    const std::string directory = uri.substr(0, end);
    if (!IsPartitionDirectory(directory)) continue;
    // Other partitions may precede it, as in day=1/type=user and day=2/type=user.
    const std::string component = uri.substr(0, end + 1).substr(directory.rfind('/'));
    const auto is_inside = [&](const std::string& item_uri) {
      return absl::StrContains(item_uri, component);
    };
    if (std::regex_search(directory, kQueryValue) ? !std::ranges::all_of(item_uris, is_inside)
                                                  : std::ranges::none_of(item_uris, is_inside)) {
      return true;
    }
  }
  return false;
}

// The whole input or a numbered part may serve as the query sample. Any other query file is
// probably not of items, even if --input names it: a shell names each match of a glob.
absl::Status CheckQueriesAreNotItems(const pb::BuildSpec& spec,
                                     const std::vector<std::string>& uris, ObjectStore& store) {
  const std::string& queries = spec.queries_file();
  if (queries.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(queries));
  ASSIGN_OR_RETURN(const auto paths, InputListing(pattern.filesystem).ExpandPattern(pattern.path));
  std::set<std::string> query_files;
  for (const std::string& path : paths) {
    query_files.insert(GetFileIdentity(GetScheme(queries) + path));
  }

  std::vector<std::string> item_uris;
  std::vector<std::string> query_uris;
  for (const std::string& uri : uris) {
    (query_files.contains(GetFileIdentity(uri)) ? query_uris : item_uris).push_back(uri);
  }
  if (item_uris.empty() || query_uris.empty()) return absl::OkStatus();
  std::set<std::string> item_series;
  for (const std::string& uri : item_uris) item_series.insert(MaskPartNumbers(uri));
  // A whole partition, such as "type=user", may hold another kind of vector.
  const bool is_partition = IsPartitionDirectory(std::string(absl::StripSuffix(queries, "/")));
  for (const std::string& uri : query_uris) {
    if (!is_partition && item_series.contains(MaskPartNumbers(uri)) &&
        !IsInQueryPartition(uri, item_uris)) {
      continue;
    }
    return absl::InvalidArgumentError(
        absl::StrFormat("the input includes the query file %s; move it or select only the items, "
                        "or to index it, pass a copy of it as --queries",
                        uri));
  }
  return absl::OkStatus();
}

}  // namespace

std::string GetFileIdentity(const std::string& uri) {
  struct stat status{};
  if (!uri.starts_with('/') || stat(uri.c_str(), &status) != 0) return uri;
  // Some network filesystems, which have no hard links, repeat inode numbers.
  if (S_ISREG(status.st_mode) && status.st_nlink > 1) {
    return absl::StrCat(status.st_dev, ":", status.st_ino);
  }
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(uri, error);
  return error ? uri : path.string();
}

absl::StatusOr<InputUris> ListInputFiles(const pb::BuildSpec& spec, ObjectStore& store) {
  InputUris uris;
  std::map<std::string, InputListing> listing_by_scheme;
  for (const std::string& input : spec.inputs()) {
    ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(input));
    const std::string scheme = GetScheme(input);
    InputListing& listing = listing_by_scheme.try_emplace(scheme, pattern.filesystem).first->second;
    ASSIGN_OR_RETURN(const std::vector<std::string> paths, listing.ExpandPattern(pattern.path));
    for (const std::string& path : paths) uris.selected.push_back(scheme + path);
  }

  const v1::InputOptions& options = spec.input_options();
  const bool is_one_named_file = uris.selected.size() == 1 && uris.selected[0] == spec.inputs(0);
  for (auto& [scheme, listing] : listing_by_scheme) {
    if (!options.allow_table_files()) RETURN_IF_ERROR(CheckNotInTable(listing));
    if (!options.allow_incomplete_export() && !is_one_named_file) {
      RETURN_IF_ERROR(CheckExportIsComplete(listing));
    }
    for (const auto& file : listing.skipped_files()) uris.skipped.push_back(scheme + file.path());
  }

  if (!spec.ids_file().empty()) {
    const std::string ids_file = GetFileIdentity(spec.ids_file());
    std::erase_if(uris.selected,
                  [&](const std::string& uri) { return GetFileIdentity(uri) == ids_file; });
  }
  const std::set<std::string> selected_uris(uris.selected.begin(), uris.selected.end());
  std::erase_if(uris.skipped, [&](const std::string& uri) {
    return uri == spec.ids_file() || uri == spec.queries_file() || selected_uris.contains(uri);
  });
  RETURN_IF_ERROR(CheckQueriesAreNotItems(spec, uris.selected, store));
  if (options.file_order() == v1::FILE_ORDER_NUMERIC) {
    std::ranges::stable_sort(uris.selected, {}, MakeNumericSortKey);
  }
  return uris;
}

}  // namespace flashvec

#include "build/stages/input_files.h"

#include <algorithm>
#include <regex>
#include <set>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <absl/strings/strip.h>

#include "dataset/input_listing.h"
#include "dataset/input_selection.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

std::vector<std::string> GetUris(std::span<const InputFile> files) {
  std::vector<std::string> uris;
  for (const InputFile& file : files) {
    uris.push_back(file.path.starts_with('/') ? file.path : "s3://" + file.path);
  }
  return uris;
}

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
  ASSIGN_OR_RETURN(const std::vector<std::string> log_uris, ListQueryFiles(spec, store));
  std::set<std::string> query_files;
  for (const std::string& uri : log_uris) query_files.insert(GetFileIdentity(uri));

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
        absl::StrFormat("the input includes the query file %s; omit it with --exclude, "
                        "or to index it, pass a copy of it as --queries",
                        uri));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ListInputFiles(const pb::BuildSpec& spec,
                                                        ObjectStore& store) {
  std::vector<InputFile> patterns;
  for (const std::string& input : spec.inputs()) {
    ASSIGN_OR_RETURN(patterns.emplace_back(), store.ResolveInput(input));
  }
  const v1::InputOptions& options = spec.input_options();
  const InputSelectionOptions selection{
      .exclude_globs = {options.exclude_globs().begin(), options.exclude_globs().end()},
      .allows_incomplete_export = options.allow_incomplete_export(),
      .allows_table_files = options.allow_table_files(),
      .has_expected_row_count = options.has_expected_row_count(),
      .sorts_numerically = options.file_order() == v1::FILE_ORDER_NUMERIC,
      .ids_path = std::string(absl::StripPrefix(spec.ids_file(), "s3://"))};
  ASSIGN_OR_RETURN(const std::vector<InputFile> files, SelectInputFiles(patterns, selection));
  std::vector<std::string> uris = GetUris(files);
  RETURN_IF_ERROR(CheckQueriesAreNotItems(spec, uris, store));
  return uris;
}

absl::StatusOr<std::vector<std::string>> ListQueryFiles(const pb::BuildSpec& spec,
                                                        ObjectStore& store) {
  ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(spec.queries_file()));
  const auto& globs = spec.input_options().exclude_globs();
  ASSIGN_OR_RETURN(const auto files, ExpandInputPattern(pattern, {globs.begin(), globs.end()}));
  return GetUris(files);
}

}  // namespace flashvec

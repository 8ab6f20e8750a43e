#include "build/stages/input_files.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>

#include "dataset/export_completeness.h"
#include "dataset/file_order.h"
#include "dataset/input_listing.h"
#include "dataset/table_format.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// One numbered part may serve as the query sample. Any other query file is probably not of items.
absl::Status CheckQueriesAreNotItems(const pb::BuildSpec& spec,
                                     const std::vector<std::string>& uris) {
  const std::string& queries = spec.queries_file();
  if (uris.size() == 1 || std::ranges::count(uris, queries) == 0 ||
      std::ranges::count(spec.inputs(), queries) > 0 ||
      std::ranges::any_of(std::filesystem::path(queries).stem().string(), absl::ascii_isdigit)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the input includes the query file %s; move it or select the items with a glob, or to index "
      "it, list each file in --input",
      queries));
}

}  // namespace

absl::StatusOr<InputUris> ListInputFiles(const pb::BuildSpec& spec, ObjectStore& store) {
  InputUris uris;
  std::map<std::string, InputListing> listing_by_scheme;
  for (const std::string& input : spec.inputs()) {
    ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(input));
    const std::string scheme = input.starts_with('/') ? "" : "s3://";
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

  std::erase(uris.selected, spec.ids_file());
  std::erase_if(uris.skipped, [&](const std::string& uri) {
    return uri == spec.ids_file() || uri == spec.queries_file() ||
           std::ranges::count(uris.selected, uri) > 0;
  });
  RETURN_IF_ERROR(CheckQueriesAreNotItems(spec, uris.selected));
  if (options.file_order() == v1::FILE_ORDER_NUMERIC) {
    std::ranges::stable_sort(uris.selected, {}, MakeNumericSortKey);
  }
  return uris;
}

}  // namespace flashvec

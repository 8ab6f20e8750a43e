#include "dataset/input_selection.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include <absl/strings/str_cat.h>

#include "dataset/export_completeness.h"
#include "dataset/file_order.h"
#include "dataset/input_listing.h"
#include "dataset/table_format.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// `ids_identity` is the result of GetFileIdentity for the id file.
absl::Status CheckAllFilesAreRead(const InputListing& listing, const std::string& ids_identity) {
  const std::set<std::string_view> selected_paths(listing.selected_paths().begin(),
                                                  listing.selected_paths().end());
  std::map<std::string, std::string> causes = listing.unread_causes();
  // Another pattern may have named the file or directory itself.
  std::erase_if(causes, [&](const auto& entry) {
    const std::string& path = entry.first;
    return selected_paths.contains(path) || listing.entries_by_directory().contains(path) ||
           GetFileIdentity(path) == ids_identity;
  });
  if (causes.empty()) return absl::OkStatus();
  const auto& [path, cause] = *causes.begin();
  std::string message =
      absl::StrCat(path, " ", cause, ", or omit it with --exclude '",
                   std::filesystem::path(path).filename().native(), "' or with a narrower glob");
  if (causes.size() > 1) {
    absl::StrAppend(&message, "; ", causes.size(), " files cannot be read, and the last is ",
                    causes.rbegin()->first);
  }
  return absl::InvalidArgumentError(message);
}

absl::Status AppendMatches(const InputFile& pattern, InputListing& listing,
                           std::vector<InputFile>& files) {
  ASSIGN_OR_RETURN(std::vector<std::string> paths, listing.ExpandPattern(pattern.path));
  for (std::string& path : paths) files.push_back({pattern.filesystem, std::move(path)});
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<InputFile>> SelectInputFiles(std::span<const InputFile> patterns,
                                                        const InputSelectionOptions& options) {
  std::vector<InputFile> files;
  std::map<std::string, InputListing> listing_by_type;
  for (const InputFile& pattern : patterns) {
    const auto entry = listing_by_type.try_emplace(pattern.filesystem->type_name(),
                                                   pattern.filesystem, options.exclude_globs);
    RETURN_IF_ERROR(AppendMatches(pattern, entry.first->second, files));
  }
  const std::string ids_identity = GetFileIdentity(options.ids_path);
  const bool is_one_named_file = files.size() == 1 && files[0].path == patterns[0].path;
  for (auto& [type, listing] : listing_by_type) {
    if (!options.allows_table_files) RETURN_IF_ERROR(CheckNotInTable(listing));
    RETURN_IF_ERROR(CheckAllFilesAreRead(listing, ids_identity));
    if (!options.allows_incomplete_export && !is_one_named_file) {
      RETURN_IF_ERROR(CheckExportIsComplete(listing, options.has_expected_row_count));
    }
  }
  std::erase_if(files, [&](const InputFile& file) {
    return !ids_identity.empty() && GetFileIdentity(file.path) == ids_identity;
  });
  if (files.empty()) {
    return absl::NotFoundError(absl::StrCat("no vector file is selected",
                                            patterns.empty() ? "" : ": " + patterns[0].path));
  }
  if (options.sorts_numerically) {
    std::ranges::stable_sort(files, {},
                             [](const InputFile& file) { return MakeNumericSortKey(file.path); });
  }
  return files;
}

absl::StatusOr<std::vector<InputFile>> ExpandInputPattern(
    const InputFile& pattern, const std::vector<std::string>& exclude_globs) {
  InputSelectionOptions options{.allows_incomplete_export = true, .allows_table_files = true};
  absl::StatusOr<std::vector<InputFile>> files = SelectInputFiles({&pattern, 1}, options);
  if (!absl::IsInvalidArgument(files.status()) || exclude_globs.empty()) return files;
  options.exclude_globs = exclude_globs;
  return SelectInputFiles({&pattern, 1}, options);
}

}  // namespace flashvec

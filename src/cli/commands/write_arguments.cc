#include "cli/commands/write_arguments.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include "cli/command.h"
#include "dataset/file_order.h"
#include "util/status_macros.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

absl::StatusOr<InputFile> ResolveLocation(const Config& config, const std::string& location) {
  if (location.find("://") == std::string::npos) return MakeLocalFile(location);
  RETURN_IF_ERROR(RequireSetting(!config.store.uri.empty(), "store.uri"));
  ASSIGN_OR_RETURN(const auto store, ObjectStore::Open(config.store));
  return store->ResolveInput(location);
}

}  // namespace

void AddWriteInputOptions(CLI::App& command, WriteInputArguments& arguments) {
  command.add_option("--input", arguments.inputs, "Files, directories, globs or s3:// URIs")
      ->type_name("PATH")
      ->required()
      ->default_str("");
  CLI::Option* ids =
      command.add_option("--ids", arguments.ids_file, "One id per row, as .u64bin or .npy")
          ->type_name("FILE");
  CLI::Option* id_column =
      command
          .add_option("--id-column", arguments.id_column,
                      "Parquet and JSON Lines (default: that of the build, or id)")
          ->excludes(ids);
  command.add_flag("--row-index-ids", arguments.uses_row_index_ids, "Use row indices as ids")
      ->excludes(ids, id_column);
  command.add_option(
      "--attribute-columns", arguments.attribute_columns,
      "The comma-separated attributes to write (default: those that the files have)");
  command.add_option("--file-order", arguments.file_order, "As in build")
      ->check(CLI::IsMember({"numeric", "listed"}));
  command.add_option("--exclude", arguments.selection.exclude_globs, "As in build")
      ->type_name("GLOB")
      ->allow_extra_args(false)
      ->default_str("");
  command.add_option("--expected-rows", arguments.expected_row_count, "As in build")
      ->check(MakeRangeValidator(0, 1e15));
  command.add_flag("--allow-incomplete-export", arguments.selection.allows_incomplete_export,
                   "As in build");
  command.add_flag("--allow-table-files", arguments.selection.allows_table_files, "As in build");
}

absl::StatusOr<WriteInputOptions> ResolveWriteInput(const Config& config,
                                                    const WriteInputArguments& arguments,
                                                    const pb::IndexSchema& schema) {
  const pb::VersionManifest& manifest = schema.manifest();
  WriteInputOptions options{.id_column = arguments.id_column,
                            .embedding_column = arguments.embedding_column,
                            .index_columns = GetIndexColumns(manifest),
                            .metric = manifest.metric(),
                            .dimension = manifest.dimension()};
  options.index_columns.has_other_models = schema.has_other_models();
  const WriteSchema served = GetWriteSchema(manifest);
  for (const auto& [name, type_name] : served.attributes) {
    options.attributes.push_back({name, type_name});
  }
  const v1::VersionSummary& pending = schema.pending();
  for (const v1::AttributeSchema& attribute : pending.attributes()) {
    if (absl::c_contains(options.index_columns.attribute_names, attribute.name())) continue;
    options.attributes.push_back({attribute.name(), attribute.type()});
  }
  if (schema.is_tag_pending()) {
    options.metric = pending.metric();
    options.dimension = pending.dimension() != 0 ? pending.dimension() : kAnyDimension;
  }
  if (arguments.attribute_columns) {
    options.attribute_columns.emplace() =
        absl::StrSplit(*arguments.attribute_columns, ',', absl::SkipEmpty());
  }
  InputSelectionOptions selection = arguments.selection;
  selection.has_expected_row_count = arguments.expected_row_count.has_value();
  selection.sorts_numerically = arguments.file_order == "numeric";
  if (arguments.uses_row_index_ids) options.first_row_id = 0;
  if (!arguments.ids_file.empty()) {
    ASSIGN_OR_RETURN(const InputFile ids_file, ResolveLocation(config, arguments.ids_file));
    options.ids_file = ids_file;
    selection.ids_path = ids_file.path;
  }
  std::vector<InputFile> patterns;
  for (const std::string& input : arguments.inputs) {
    ASSIGN_OR_RETURN(patterns.emplace_back(), ResolveLocation(config, input));
    options.input_paths.push_back(patterns.back().path);
  }
  ASSIGN_OR_RETURN(options.files, SelectInputFiles(patterns, selection));
  if (options.ids_file || options.first_row_id) {
    std::vector<std::string> paths(options.files.size());
    std::ranges::transform(options.files, paths.begin(), &InputFile::path);
    RETURN_IF_ERROR(CheckRowPositions(paths, /*has_file_order=*/!arguments.file_order.empty()));
  }
  return options;
}

absl::StatusOr<std::unique_ptr<Client>> CreateWriteClient(const ClusterConnection& cluster) {
  ASSIGN_OR_RETURN(const auto addresses, cluster.ListNodeAddresses(FrontEnd::kNative));
  return CreateClient(addresses, cluster.security(), /*thread_count=*/1);
}

}  // namespace flashvec

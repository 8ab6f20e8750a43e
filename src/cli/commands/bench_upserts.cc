#include "cli/commands/bench_upserts.h"

#include <algorithm>
#include <utility>

#include "rpc/write_limits.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kDefaultCallsPerSecond = 100;

absl::StatusOr<WriteInput> OpenUpserts(const Config& config, const UpsertArguments& arguments,
                                       const pb::IndexSchema& schema) {
  ASSIGN_OR_RETURN(WriteInputOptions options, ResolveWriteInput(config, arguments.input, schema));
  options.first_row_id = arguments.first_id;
  if (arguments.operation == WriteOperation::kUpdate) {
    options.dimension = 0;
  } else if (!options.first_row_id && !options.ids_file) {
    ASSIGN_OR_RETURN(const auto reader, VectorReader::Open(options.files[0], {}));
    const VectorSchema& file_schema = reader->schema();
    const bool has_only_vectors =
        file_schema.dimension != 0 && !file_schema.has_ids && file_schema.other_columns.empty();
    if (has_only_vectors) options.first_row_id = schema.manifest().vector_count();
  }
  ASSIGN_OR_RETURN(WriteInput input, WriteInput::Open(std::move(options)));
  if (input.row_count() == 0) {
    return absl::InvalidArgumentError("--upserts or --updates has no rows");
  }
  return input;
}

}  // namespace

void AddUpsertOptions(CLI::App& command, UpsertArguments& arguments) {
  CLI::Option* rate =
      command.add_option("--write-rate", arguments.rows_per_second, "Written rows per second")
          ->check(MakeRangeValidator(0.001, 1e8))
          ->default_str("");
  CLI::Option* upserts =
      command
          .add_option("--upserts", arguments.input.inputs,
                      "Rows to upsert beside the queries; they stay in the index")
          ->type_name("PATH")
          ->default_str("")
          ->allow_extra_args(false)
          ->needs(rate)
          ->excludes("--groundtruth");
  command
      .add_option_function<std::vector<std::string>>(
          "--updates",
          [&arguments](const std::vector<std::string>& paths) {
            arguments.input.inputs = paths;
            arguments.operation = WriteOperation::kUpdate;
          },
          "Instead of --upserts: ids with the attribute columns to set")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->needs(rate)
      ->excludes(upserts)
      ->excludes("--groundtruth");
  rate->check([&command](const std::string&) {
    return command.count("--upserts") + command.count("--updates") > 0
               ? ""
               : "requires --upserts or --updates";
  });
  CLI::Option* ids = command
                         .add_option("--upsert-ids", arguments.input.ids_file,
                                     "One id per row of --upserts, as .u64bin or .npy")
                         ->type_name("FILE")
                         ->needs(upserts);
  command
      .add_option(
          "--first-upsert-id", arguments.first_id,
          "Number the rows from this id (default for a file without ids: the version's row count)")
      ->needs(upserts)
      ->excludes(ids);
  command
      .add_option("--write-batch", arguments.rows_per_call,
                  "Rows per call; 0 selects those of 10 ms")
      ->check(MakeRangeValidator(0, kMaxWriteRowCount))
      ->needs(upserts);
}

absl::StatusOr<WriteLoad> CreateWriteLoad(const ClusterConnection& cluster,
                                          const UpsertArguments& arguments,
                                          const QueryArguments& query,
                                          std::span<const float> probe_vector) {
  ASSIGN_OR_RETURN(const pb::IndexSchema schema, cluster.ReadSchema(query.index, query.model_tag));
  ASSIGN_OR_RETURN(WriteInput input, OpenUpserts(cluster.config(), arguments, schema));
  const size_t rows_per_call =
      arguments.rows_per_call != 0
          ? arguments.rows_per_call
          : static_cast<size_t>(arguments.rows_per_second / kDefaultCallsPerSecond);
  WriteLoad load{.index = query.index,
                 .model_tag = query.model_tag,
                 .operation = arguments.operation,
                 .rows_per_second = arguments.rows_per_second,
                 .rows_per_call = std::clamp<size_t>(rows_per_call, 1, kMaxWriteRowCount),
                 .input = std::move(input),
                 .probe_vector = {probe_vector.begin(), probe_vector.end()}};
  ASSIGN_OR_RETURN(load.client, CreateWriteClient(cluster));
  ASSIGN_OR_RETURN(const auto addresses, cluster.ListNodeAddresses(FrontEnd::kGrpc));
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(load.node_transports.emplace_back(),
                     ConnectGrpc({address}, cluster.security()));
  }
  return load;
}

}  // namespace flashvec

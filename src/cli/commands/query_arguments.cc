#include "cli/commands/query_arguments.h"

#include <utility>

#include <absl/strings/str_format.h>

#include "cli/commands/filter_argument.h"
#include "dataset/vector_reader.h"
#include "rpc/query_vectors.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

void AddShapeOptions(CLI::App& command, RequestShape& shape) {
  command
      .add_option("--vectors-per-query", shape.vector_count,
                  "This many consecutive rows form one query; a result has its smallest distance")
      ->check(MakeRangeValidator(1, kMaxQueryVectorCount));
  command
      .add_option("--k-per-vector", shape.k_per_vector,
                  "Return only rows among this many nearest of one of the vectors")
      ->check(CLI::PositiveNumber)
      ->default_str("");
  CLI::Option* group_by =
      command.add_option("--group-by", shape.group_by, "The attribute that --max-per-group caps");
  group_by->needs(command
                      .add_option("--max-per-group", shape.max_per_group,
                                  "The most results with one value of --group-by")
                      ->check(CLI::PositiveNumber)
                      ->default_str("")
                      ->needs(group_by));
}

}  // namespace

void AddQueryOptions(CLI::App& command, QueryArguments& arguments) {
  command.add_option("INDEX", arguments.index)->required();
  command.add_option("--queries", arguments.queries_file, "A file, directory or glob of vectors")
      ->type_name("PATH")
      ->required();
  command.add_option("--embedding-column", arguments.embedding_column,
                     "Parquet and JSON Lines (default: the only list of numbers)");
  command.add_option("--limit", arguments.max_query_count, "Use only this many first rows")
      ->check(MakeRangeValidator(1, std::numeric_limits<uint32_t>::max()))
      ->default_str("");
  command.add_option("--model-tag", arguments.model_tag, "The embedding model of the queries");
  command.add_option_function<std::string>(
      "--filter",
      [&arguments](const std::string& text) {
        auto filter = ParseFilter(text);
        if (!filter.ok()) {
          throw CLI::ValidationError("--filter", std::string(filter.status().message()));
        }
        arguments.filter = *std::move(filter);
      },
      R"(Conditions on attributes, such as {"country": "us", "price": {"$lt": 50}})");
  command
      .add_option("--return-attributes", arguments.return_attributes,
                  "The comma-separated attributes whose values each answer has")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->default_str("");
  AddShapeOptions(command, arguments.shape);
  command
      .add_option("--version", arguments.version,
                  "A canary or standby version to query instead of the served one")
      ->check(CLI::PositiveNumber)
      ->default_str("");
  command
      .add_option_function<std::string>(
          "--front-end",
          [&arguments](const std::string& name) {
            arguments.front_end = name == "grpc" ? FrontEnd::kGrpc : FrontEnd::kNative;
          },
          "Default: native")
      ->check(CLI::IsMember({"native", "grpc"}));
}

absl::StatusOr<Matrix> ReadQueries(const QueryArguments& arguments) {
  ASSIGN_OR_RETURN(VectorBatch batch, ReadVectors(MakeLocalFile(arguments.queries_file),
                                                  {.embedding_column = arguments.embedding_column,
                                                   .ignores_ids = true},
                                                  arguments.max_query_count));
  return std::move(batch.vectors);
}

absl::StatusOr<MatrixView> ConcatenateRequestVectors(MatrixView queries,
                                                     const RequestShape& shape) {
  if (queries.row_count() % shape.vector_count != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--queries has %d rows, which is not a multiple of --vectors-per-query %d; see --limit",
        queries.row_count(), shape.vector_count));
  }
  return MatrixView(queries.data(), queries.row_count() / shape.vector_count,
                    queries.dimension() * shape.vector_count);
}

}  // namespace flashvec

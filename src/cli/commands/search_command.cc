// search: answers a file of queries.
#include <algorithm>
#include <deque>
#include <filesystem>
#include <future>

#include <absl/strings/str_format.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/commands/id_arguments.h"
#include "cli/commands/query_arguments.h"
#include "cli/output/result_writer.h"
#include "dataset/file_order.h"
#include "dataset/input_selection.h"
#include "dataset/vector_reader.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct SearchArguments {
  QueryArguments query;
  std::vector<std::string> query_ids;
  uint32_t k = 0;
  double timeout_ms = 5000;
  size_t concurrency = 8;
  IdArguments exclude_ids;
  std::vector<std::string> exclude_globs;
  std::string file_order;
  bool allows_incomplete_export = false;
  std::filesystem::path output;
  bool has_details = false;
  uint64_t min_revision = 0;
  bool allows_below_target = false;
};

std::future<TimedResult> StartSearch(SearchTransport& transport, const SearchQuery& query) {
  const auto promise = std::make_shared<std::promise<TimedResult>>();
  std::future<TimedResult> future = promise->get_future();
  transport.SearchAsync(query, [promise, wall_time = std::chrono::system_clock::now(),
                                start_time = Clock::now()](SearchResult result) {
    promise->set_value({std::move(result), wall_time, Clock::now() - start_time});
  });
  return future;
}

CommandResult MakeResult(const SearchArguments& arguments, size_t query_count, size_t failed_count,
                         const absl::Status& first_error) {
  const absl::Status status =
      AddContext(first_error,
                 absl::StrFormat("%d of %d queries failed; the first", failed_count, query_count));
  if (arguments.output.empty()) return {.json = nullptr, .status = status};
  return {.json = {{"answered", query_count - failed_count}, {"failed", failed_count}},
          .text = absl::StrFormat("Wrote the results of %d queries to %s.\n", query_count,
                                  arguments.output),
          .status = status};
}

// A result is identified only by the index of its query, so a missing or misplaced file would
// attribute results to other queries.
absl::StatusOr<std::vector<InputFile>> ListQueryFiles(const SearchArguments& arguments) {
  if (!arguments.query_ids.empty()) return std::vector<InputFile>();
  if (arguments.query.queries_file.empty()) {
    return absl::InvalidArgumentError("--queries or --query-id is required");
  }
  const InputFile pattern = MakeLocalFile(arguments.query.queries_file);
  ASSIGN_OR_RETURN(std::vector<InputFile> files,
                   SelectInputFiles({&pattern, 1},
                                    {.exclude_globs = arguments.exclude_globs,
                                     .allows_incomplete_export = arguments.allows_incomplete_export,
                                     .allows_table_files = true,
                                     // A query log may have an empty hour, and no row count.
                                     .has_expected_row_count = true,
                                     .sorts_numerically = arguments.file_order == "numeric"}));
  std::vector<std::string> paths(files.size());
  std::ranges::transform(files, paths.begin(), &InputFile::path);
  if (arguments.file_order.empty()) RETURN_IF_ERROR(CheckFileOrderIsUnambiguous(paths));
  return files;
}

absl::Status CheckOutputIsNotInput(const SearchArguments& arguments,
                                   std::span<const InputFile> query_files) {
  const auto check_file = [&](const std::string& path, std::string_view option) {
    if (std::error_code missing; !std::filesystem::equivalent(arguments.output, path, missing)) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        absl::StrFormat("--output would overwrite %s: %s", option, arguments.output));
  };
  for (const InputFile& file : query_files) RETURN_IF_ERROR(check_file(file.path, "--queries"));
  return check_file(arguments.exclude_ids.path, "--exclude-ids");
}

absl::StatusOr<CommandResult> RunSearch(const GlobalOptions& global,
                                        const SearchArguments& arguments) {
  const VectorReaderOptions options{.embedding_column = arguments.query.embedding_column,
                                    .ignores_ids = true,
                                    .accepts_invalid_vectors = true};
  ASSIGN_OR_RETURN(const std::vector<InputFile> query_files, ListQueryFiles(arguments));
  RETURN_IF_ERROR(CheckOutputIsNotInput(arguments, query_files));
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const auto query_ids, ParseIds(arguments.query_ids));
  VectorBatch batch;
  if (query_ids.empty()) {
    ASSIGN_OR_RETURN(batch, ReadVectorFiles(query_files, options, arguments.query.max_query_count));
  }
  ASSIGN_OR_RETURN(const MatrixView queries,
                   ConcatenateRequestVectors(batch.vectors, arguments.query.shape));
  const size_t query_count = query_ids.size() + queries.row_count();
  ASSIGN_OR_RETURN(const auto exclude_ids,
                   ReadIdArguments(arguments.exclude_ids, cluster,
                                   {.index = arguments.query.index,
                                    .version = arguments.query.version,
                                    .model_tag = arguments.query.model_tag}));
  ASSIGN_OR_RETURN(const auto transport, cluster.ConnectToNodes(arguments.query.front_end, 1));
  ASSIGN_OR_RETURN(const auto writer,
                   ResultWriter::Create(arguments.output,
                                        {.has_details = arguments.has_details,
                                         .has_below_target_flag = arguments.allows_below_target}));

  SearchQuery query{
      .index = arguments.query.index,
      .k = arguments.k,
      .timeout = std::chrono::microseconds(static_cast<int64_t>(arguments.timeout_ms * 1e3)),
      .model_tag = arguments.query.model_tag,
      .exclude_ids = exclude_ids,
      .version = arguments.query.version,
      .filter = arguments.query.filter,
      .min_revision = arguments.min_revision,
      .allow_below_target = arguments.allows_below_target};
  query.return_attributes = arguments.query.return_attributes;
  arguments.query.shape.SetFields(query);
  std::deque<std::future<TimedResult>> pending_results;
  size_t failed_count = 0;
  absl::Status first_error;
  absl::Status write_status;
  for (size_t query_index = 0; query_index < query_count; ++query_index) {
    while (pending_results.size() < arguments.concurrency &&
           query_index + pending_results.size() < query_count) {
      const size_t next_index = query_index + pending_results.size();
      if (query_ids.empty()) {
        query.vector = queries.row(next_index);
      } else {
        query.query_id = query_ids[next_index];
      }
      pending_results.push_back(StartSearch(*transport, query));
    }
    const TimedResult row = pending_results.front().get();
    const SearchResult& result = row.result;
    pending_results.pop_front();
    failed_count += !result.ok();
    first_error.Update({static_cast<absl::StatusCode>(result.code), result.error_message});
    write_status = writer->Append(query_index, row);
    if (!write_status.ok()) break;
  }
  if (write_status.ok()) write_status = writer->Finish();
  if (!absl::IsCancelled(write_status)) RETURN_IF_ERROR(write_status);
  return MakeResult(arguments, query_count, failed_count, first_error);
}

}  // namespace

void AddSearchCommand(CommandLine& command_line) {
  auto [command, arguments] = command_line.AddCommand(
      "search", "Write one result or error per query; exits with 1 if any query failed", RunSearch);
  AddQueryOptions(command, arguments.query);
  command
      .add_option(
          "--query-id", arguments.query_ids,
          "Instead of --queries: search with this row's vector, and omit the row; may be repeated")
      ->allow_extra_args(false)
      ->default_str("")
      ->excludes(command.get_option("--queries")->required(false))
      ->excludes("--vectors-per-query");
  command.add_option("-k", arguments.k, "Neighbors per query")->required()->default_str("");
  command
      .add_option("--output", arguments.output,
                  "A .jsonl or .parquet file (default: JSON Lines on stdout)")
      ->type_name("FILE");
  command.add_flag(
      "--details", arguments.has_details,
      "Add start_time_us (Unix time), latency_us, epoch, denylist_revision and revision to rows");
  command
      .add_option("--min-revision", arguments.min_revision,
                  "Every answer includes the writes up to this revision")
      ->check(CLI::NonNegativeNumber);
  command.add_flag(
      "--allow-below-target", arguments.allows_below_target,
      "Return an answer below the recall target with is_below_target, instead of an error");
  command.add_option("--timeout-ms", arguments.timeout_ms, "The deadline of each query")
      ->check(MakeRangeValidator(0.001, 3.6e6));
  AddIdFileOptions(command, "--exclude-ids", "Ids that no answer may contain",
                   arguments.exclude_ids);
  command
      .add_option("--file-order", arguments.file_order,
                  "The order of the query files: part-2 before part-10, or after it")
      ->check(CLI::IsMember({"numeric", "listed"}));
  command
      .add_option("--exclude", arguments.exclude_globs,
                  "A glob of files or directories to omit from --queries; may be repeated")
      ->type_name("GLOB")
      ->allow_extra_args(false)
      ->default_str("");
  command.add_flag("--allow-incomplete-export", arguments.allows_incomplete_export,
                   "Accept query files with temporary files or gaps in their part numbers");
  command.add_option("--concurrency", arguments.concurrency, "Queries in flight")
      ->check(CLI::Range(1, 4096));
}

}  // namespace flashvec

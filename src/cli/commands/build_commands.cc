// build, recalibrate, reshard, attach and cancel.
#include <iostream>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "catalog/build_catalog.h"
#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/commands/canary_check.h"
#include "cli/commands/change_call.h"
#include "cli/commands/query_arguments.h"
#include "cli/output/proto_json.h"
#include "cli/output/status_text.h"
#include "control/scheduling/stage_share.h"
#include "dataset/input_file.h"
#include "index/metric.h"
#include "index/recall_promise.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kPollSeconds = 0.5;
constexpr auto kProgressInterval = std::chrono::seconds(5);
// A build survives an outage of all controllers, so the command that follows it does too.
constexpr auto kControllerOutageTimeout = std::chrono::minutes(10);

struct BuildArguments {
  // The fields that need no conversion.
  v1::StartBuildRequest request;
  std::vector<std::string> inputs;
  std::string metric;
  KRange k_range;
  bool detach = false;
  std::string canary_queries_file;
};

struct VersionArguments {
  std::string index;
  uint64_t version = 0;
};

// Workers do not share this process's working directory.
std::string ResolveLocation(const std::string& location) {
  if (location.empty() || location.find("://") != std::string::npos) return location;
  return NormalizeLocalPath(location);
}

// Prints the warnings from `first_index` on, and returns their total number.
int PrintWarnings(const v1::BuildInfo& build, int first_index) {
  for (int index = first_index; index < build.warnings_size(); ++index) {
    std::cerr << "flashvec: warning: " << build.warnings(index) << '\n';
  }
  return build.warnings_size();
}

// Prints warnings and progress on stderr until the build has ended.
absl::StatusOr<v1::BuildInfo> WaitForBuild(const ClusterConnection& cluster, v1::BuildInfo build) {
  v1::GetBuildRequest request;
  request.set_index(build.index());
  request.set_version(build.version());
  request.set_wait_seconds(kPollSeconds);
  TimePoint next_print_time = Clock::now();
  int printed_warning_count = PrintWarnings(build, 0);
  while (!IsFinal(build.state())) {
    const int stage_count = build.stages_size();
    const v1::BuildState state = build.state();
    ASSIGN_OR_RETURN(build, cluster.Call(&v1::BuildService::Stub::GetBuild, request,
                                         {.retry_timeout = kControllerOutageTimeout}));
    printed_warning_count = PrintWarnings(build, printed_warning_count);
    if (build.stages_size() != stage_count || build.state() != state ||
        Clock::now() >= next_print_time) {
      std::cerr << FormatBuildProgress(build) << '\n';
      next_print_time = Clock::now() + kProgressInterval;
    }
  }
  return build;
}

absl::StatusOr<CommandResult> FollowBuild(const ClusterConnection& cluster,
                                          const v1::BuildInfo& started_build,
                                          std::string_view recovery_hint) {
  const absl::StatusOr<v1::BuildInfo> ended_build = WaitForBuild(cluster, started_build);
  // A build that etcd has lost before it registered its version publishes nothing.
  if (absl::IsNotFound(ended_build.status())) return ended_build.status();
  if (!ended_build.ok()) return CreateUnknownOutcomeError(ended_build.status(), recovery_hint);
  const v1::BuildInfo& build = *ended_build;
  CommandResult result{
      .json = ConvertToJson(build),
      .status = {static_cast<absl::StatusCode>(build.error_code()), build.error()}};
  if (!result.status.ok()) return result;
  result.text = absl::StrFormat("Index %s version %d is %s: %d vectors in %.1f s, %.1f CPU s.\n",
                                build.index(), build.version(), GetEnumName(build.state()),
                                build.vector_count(), build.elapsed_seconds(), build.cpu_seconds());
  // The version of an old build may have expired.
  if (const auto version = cluster.FindVersion({build.index(), build.version()}); version.ok()) {
    result.json["summary"] = ConvertToJson(version->summary());
    result.text += FormatRecall(version->summary().recall());
  }
  return result;
}

absl::StatusOr<CommandResult> StartAndFollowBuild(const GlobalOptions& global,
                                                  v1::StartBuildRequest request, bool detach) {
  request.set_queries_file(ResolveLocation(request.queries_file()));
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::BuildInfo build,
                   SendChange(cluster, &v1::BuildService::Stub::StartBuild, request));
  const std::string notice = absl::StrFormat(
      "Building %1$s version %2$d in the cluster; see `flashvec attach|cancel %1$s %2$d`.\n",
      build.index(), build.version());
  if (detach) return CommandResult{.json = ConvertToJson(build), .text = notice};
  std::cerr << notice;
  return FollowBuild(cluster, build, FormatRetryHint(request.request_id()));
}

absl::StatusOr<CommandResult> BuildAndCheckCanary(const GlobalOptions& global,
                                                  const v1::StartBuildRequest& request,
                                                  const std::string& queries_file) {
  // An invalid file must not be found only after the build.
  ASSIGN_OR_RETURN(const Matrix queries, ReadQueries({.queries_file = queries_file}));
  if (queries.row_count() == 0) return absl::InvalidArgumentError(queries_file + " has no rows");
  v1::StartBuildRequest stored_request = request;
  stored_request.set_no_publish(true);
  ASSIGN_OR_RETURN(CommandResult result,
                   StartAndFollowBuild(global, std::move(stored_request), /*detach=*/false));
  if (!result.status.ok()) return result;
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  result.status = CheckAndPublishCanary(cluster, request, result.json["version"].get<uint64_t>(),
                                        queries, result);
  return result;
}

absl::StatusOr<CommandResult> RunBuild(const GlobalOptions& global,
                                       const BuildArguments& arguments) {
  v1::StartBuildRequest request = arguments.request;
  for (const std::string& input : arguments.inputs) request.add_inputs(ResolveLocation(input));
  request.set_ids_file(ResolveLocation(request.ids_file()));
  if (!arguments.metric.empty()) {
    ASSIGN_OR_RETURN(const Metric metric, ParseMetric(arguments.metric));
    request.set_metric(metric);
  }
  request.set_min_k(arguments.k_range.min);
  request.set_max_k(arguments.k_range.max);
  if (!arguments.canary_queries_file.empty()) {
    return BuildAndCheckCanary(global, request, arguments.canary_queries_file);
  }
  return StartAndFollowBuild(global, std::move(request), arguments.detach);
}

absl::StatusOr<CommandResult> RunRecalibrate(const GlobalOptions& global,
                                             const BuildArguments& arguments) {
  v1::StartBuildRequest request = arguments.request;
  request.set_recalibrate(!request.rebuild());
  return StartAndFollowBuild(global, std::move(request), arguments.detach);
}

absl::StatusOr<CommandResult> RunAttach(const GlobalOptions& global,
                                        const VersionArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  v1::GetBuildRequest request;
  request.set_index(arguments.index);
  request.set_version(arguments.version);
  ASSIGN_OR_RETURN(const v1::BuildInfo build,
                   cluster.Call(&v1::BuildService::Stub::GetBuild, request));
  return FollowBuild(cluster, build, "repeat the command");
}

absl::StatusOr<CommandResult> RunCancel(const GlobalOptions& global,
                                        const VersionArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  v1::CancelBuildRequest request;
  request.set_index(arguments.index);
  request.set_version(arguments.version);
  ASSIGN_OR_RETURN(const v1::BuildInfo build,
                   SendChange(cluster, &v1::BuildService::Stub::CancelBuild, request));
  return CommandResult{
      .json = ConvertToJson(build),
      .text = absl::StrCat("Cancelled ", build.index(), " version ", build.version(), ".\n")};
}

// Adds an option that calls a setter of `request`. The request treats 0 as "default", so the
// ranges of these options exclude it.
template <typename Value>
CLI::Option* AddField(CLI::App& command, const std::string& name, v1::StartBuildRequest& request,
                      void (v1::StartBuildRequest::*setter)(Value),
                      const std::string& description) {
  return command.add_option_function<Value>(
      name, [&request, setter](const Value& value) { (request.*setter)(value); }, description);
}

void AddInputOptions(CLI::App& command, BuildArguments& arguments) {
  v1::StartBuildRequest& request = arguments.request;
  command.add_option("INDEX", *request.mutable_index())->required();
  command.add_option("--input", arguments.inputs, "Files, directories, globs or s3:// URIs")
      ->type_name("PATH")
      ->required()
      ->default_str("");
  command.add_option("--metric", arguments.metric,
                     "l2, ip or cosine; required for the first version of a model tag");
  command
      .add_option("--ids", *request.mutable_ids_file(),
                  "One id per row, as .u64bin or .npy (default: the id column or row index)")
      ->type_name("FILE");
  command
      .add_option("--queries", *request.mutable_queries_file(),
                  "A sample of the query log, on which recall is calibrated and checked")
      ->type_name("PATH");
  command.add_option("--embedding-column", *request.mutable_embedding_column(),
                     "Parquet and JSON Lines (default: the only list of numbers)");
  command.add_option("--id-column", *request.mutable_id_column(),
                     "Parquet and JSON Lines (default: id)");
  command
      .add_option_function<std::vector<std::string>>(
          "--attribute-columns",
          [&request](const std::vector<std::string>& names) {
            v1::InputOptions& options = *request.mutable_input_options();
            for (const std::string& name : names) {
              if (!name.empty()) options.add_attribute_columns(name);
            }
            options.set_no_attribute_columns(options.attribute_columns().empty());
          },
          "Parquet and JSON Lines: the comma-separated columns that filters may name, or \"\"")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option_function<std::vector<std::string>>(
          "--attribute-types",
          [&request](const std::vector<std::string>& types) {
            request.mutable_input_options()->mutable_attribute_types()->Add(types.begin(),
                                                                            types.end());
          },
          "Converts attributes, as in day=date,created=timestamp,price=float")
      ->delimiter(',')
      ->allow_extra_args(false);
  // A value with 1% of the rows then costs about as much as no filter. Its lists take flash from
  // the copies if none is spare, and ranges cost more, so set it if filters on single values are
  // common; see journal/attribute-filters.md.
  command.add_option_function<std::string>(
      "--selective-attribute",
      [&request](const std::string& name) {
        request.mutable_input_options()->set_selective_attribute(name);
      },
      "One of --attribute-columns, whose values also get lists of their own, or \"\"");
  AddField(command, "--as-of-revision", request, &v1::StartBuildRequest::set_as_of_revision,
           "The input has every write up to this revision (default: replay all writes)")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--model-tag", *request.mutable_model_tag(), "Names the embedding model");
}

void AddInputOverrides(CLI::App& command, v1::InputOptions& options) {
  command
      .add_option_function<std::string>(
          "--file-order",
          [&options](const std::string& name) {
            options.set_file_order(name == "numeric" ? v1::FILE_ORDER_NUMERIC
                                                     : v1::FILE_ORDER_LISTED);
          },
          "The order that --ids or row indices follow: part-2 before part-10, or after it")
      ->check(CLI::IsMember({"numeric", "listed"}));
  command
      .add_option_function<std::vector<std::string>>(
          "--exclude",
          [&options](const std::vector<std::string>& globs) {
            options.mutable_exclude_globs()->Assign(globs.begin(), globs.end());
          },
          "A glob of files or directories to omit from --input, such as '*.csv'; may be repeated")
      ->type_name("GLOB")
      ->allow_extra_args(false);
  command
      .add_option_function<uint64_t>(
          "--expected-rows", [&options](uint64_t count) { options.set_expected_row_count(count); },
          "Fail unless the input has exactly this many rows")
      ->check(MakeRangeValidator(1, 1e15));
  command.add_flag_callback(
      "--row-index-ids", [&options] { options.set_use_row_index_ids(true); },
      "Use row indices as ids, whatever columns the input has");
  command.add_flag_callback(
      "--allow-incomplete-export", [&options] { options.set_allow_incomplete_export(true); },
      "Accept an export that is uncommitted or lacks a part");
  command.add_flag_callback(
      "--allow-table-files", [&options] { options.set_allow_table_files(true); },
      "Read the files of a Delta Lake, Iceberg or Hudi table, including any deleted rows");
}

void AddIndexOptions(CLI::App& command, BuildArguments& arguments) {
  using Request = v1::StartBuildRequest;
  Request& request = arguments.request;
  AddField(command, "--recall-target", request, &Request::set_recall_target,
           "The promised mean recall (default 0.9)")
      ->check(MakeRangeValidator(0.5, 0.99));
  AddField(command, "--recall-quantile", request, &Request::set_recall_quantile,
           "The share of queries that must reach the target individually (default 0)")
      ->check(MakeRangeValidator(0, 0.99));
  AddKRangeOption(command, "--k-range", arguments.k_range,
                  "The values of k that the recall target covers (default 1:10000)");
  AddField(command, "--max-excluded-ids", request, &Request::set_max_excluded_ids,
           "The most ids that one request may exclude; fewer need fewer bits (default 100000)")
      ->check(MakeRangeValidator(0, kMaxExcludeIdCount));
  command
      .add_option_function<std::string>(
          "--encoding",
          [&request](const std::string& name) { request.set_use_raw_encoding(name == "raw"); },
          "raw stores the original values, for exact distances (default residual)")
      ->check(CLI::IsMember({"residual", "raw"}));
  const CLI::Validator is_positive = MakeRangeValidator(1, 1e9);
  AddField(command, "--copies", request, &Request::set_copies,
           "The mean number of lists that hold one vector (default: up to 8, as space allows)")
      ->check(is_positive);
  AddField(command, "--list-bytes", request, &Request::set_list_bytes,
           "A multiple of 4096 (default: chosen on a sample)")
      ->check(is_positive);
  AddField(command, "--bits-per-dimension", request, &Request::set_bits_per_dimension,
           "Default: chosen on a sample")
      ->check(MakeRangeValidator(0.01, 32));
  command.add_flag_callback(
      "--no-precise-lists", [&request] { request.set_omit_precise_lists(true); },
      "Save their drive space; queries that need them are refused");
  AddField(command, "--partition-vectors", request, &Request::set_partition_vector_count,
           "The mean number of vectors in a partition")
      ->check(is_positive);
}

void AddShardOptions(CLI::App& command, v1::StartBuildRequest& request) {
  using Request = v1::StartBuildRequest;
  AddField(command, "--shards", request, &Request::set_shard_count,
           "Default: chosen from the number of nodes")
      ->check(MakeRangeValidator(1, 1e9));
  AddField(command, "--shard-overlap", request, &Request::set_shard_overlap,
           "The copies of the index on all nodes, divided by controller.replicas (default: as "
           "space allows)")
      ->check(MakeRangeValidator(1, 64));
  AddField(command, "--skipped-share", request, &Request::set_home_skipped_share,
           "More trades reads for fewer nodes per query (default: from the recall target)")
      ->check(MakeRangeValidator(0, 0.5));
}

void AddCommonOptions(CLI::App& command, BuildArguments& arguments) {
  v1::StartBuildRequest& request = arguments.request;
  command.add_flag_callback(
      "--allow-unrelated-queries", [&request] { request.set_allow_unrelated_queries(true); },
      "Accept --queries that appear to be from another embedding space");
  command.add_option("--request-id", *request.mutable_request_id(),
                     "Repeating the command with this id follows the same build, unless it failed");
  command
      .add_option_function<uint32_t>(
          "--priority", [&request](uint32_t priority) { request.set_priority(priority); },
          "Concurrent builds get worker threads in proportion to this (default 10)")
      ->check(MakeRangeValidator(1, kMaxBuildPriority));
  command.add_flag("--detach", arguments.detach, "Return once the build has started");
}

void AddRecalibrationOptions(CLI::App& command, BuildArguments& arguments) {
  v1::StartBuildRequest& request = arguments.request;
  command.add_option("INDEX", *request.mutable_index())->required();
  command.add_option("--queries", *request.mutable_queries_file(), "A sample of the query log")
      ->type_name("PATH");
  command.add_option("--model-tag", *request.mutable_model_tag());
  AddCommonOptions(command, arguments);
}

void AddExecutionOptions(CLI::App& command, BuildArguments& arguments) {
  v1::StartBuildRequest& request = arguments.request;
  command
      .add_option_function<uint64_t>(
          "--worker-memory-mb",
          [&request](uint64_t size_mb) { request.set_worker_memory_bytes(size_mb << 20); },
          "The memory of one worker thread (default 2048)")
      ->check(MakeRangeValidator(1, 1e9));
  command.add_flag_callback(
      "--no-publish", [&request] { request.set_no_publish(true); },
      "Store the version without serving it");
  command.add_flag_callback(
      "--allow-shrink", [&request] { request.set_allow_shrink(true); },
      "Accept over 5% fewer vectors than the served version has");
  command.add_flag_callback(
      "--allow-space-change", [&request] { request.set_allow_space_change(true); },
      "Accept another embedding space than the served version has");
  AddAllowSchemaChangeFlag(command, request);
  AddAllowMissingUpsertsFlag(command, request);
  AddAllowStaleExportFlag(command, request);
  AddCommonOptions(command, arguments);
}

}  // namespace

void AddBuildCommands(CommandLine& command_line) {
  auto [build, build_arguments] =
      command_line.AddCommand("build", "Build a version of an index and publish it", RunBuild);
  build.footer(
      "If the model tag has a served version, these options default to its values: --metric,\n"
      "--recall-target, --recall-quantile, --k-range, --max-excluded-ids, --encoding,\n"
      "--id-column, --embedding-column, --attribute-columns and --selective-attribute.");
  AddInputOptions(build, build_arguments);
  AddInputOverrides(build, *build_arguments.request.mutable_input_options());
  AddIndexOptions(build, build_arguments);
  AddShardOptions(build, build_arguments.request);
  AddExecutionOptions(build, build_arguments);
  build
      .add_option("--canary-queries", build_arguments.canary_queries_file,
                  "Publish only if the loaded version answers this local file of queries well")
      ->type_name("PATH")
      ->excludes("--detach");

  auto [recalibrate, recalibrate_arguments] = command_line.AddCommand(
      "recalibrate", "Publish the served lists again with a new probe model", RunRecalibrate);
  AddRecalibrationOptions(recalibrate, recalibrate_arguments);

  auto [reshard, reshard_arguments] = command_line.AddCommand(
      "reshard", "Publish the served lists again in shards for the present nodes and queries",
      RunRecalibrate);
  reshard_arguments.request.set_reshard(true);
  AddRecalibrationOptions(reshard, reshard_arguments);
  AddShardOptions(reshard, reshard_arguments.request);

  auto [rebuild, rebuild_arguments] = command_line.AddCommand(
      "rebuild", "Build the served rows again, with all writes so far", RunRecalibrate);
  rebuild_arguments.request.set_rebuild(true);
  AddRecalibrationOptions(rebuild, rebuild_arguments);
  rebuild.add_flag_callback(
      "--retrain", [&request = rebuild_arguments.request] { request.set_retrain(true); },
      "Train the lists for the present queries, instead of only merging writes into them");

  auto [attach, attach_arguments] =
      command_line.AddCommand("attach", "Follow a build until it ends", RunAttach);
  attach.add_option("INDEX", attach_arguments.index)->required();
  attach.add_option("VERSION", attach_arguments.version, "0 selects the newest build");

  auto [cancel, cancel_arguments] = command_line.AddCommand("cancel", "Cancel a build", RunCancel);
  cancel.add_option("INDEX", cancel_arguments.index)->required();
  cancel.add_option("VERSION", cancel_arguments.version)->required()->default_str("");
}

}  // namespace flashvec

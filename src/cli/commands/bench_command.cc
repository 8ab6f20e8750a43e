// bench and bench-merge: load, latency, recall and cost per query.
#include <algorithm>
#include <iostream>

#include <absl/strings/str_format.h>

#include "bench/goodput_search.h"
#include "bench/trace.h"
#include "cli/command.h"
#include "cli/commands/bench_session.h"
#include "cli/commands/id_arguments.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kDefaultRunDuration = std::chrono::seconds(10);
constexpr Duration kSaturationProbeDuration = std::chrono::seconds(3);

struct BenchArguments {
  BenchOptions options;
  KRange k_range{WorkloadOptions().min_k, WorkloadOptions().max_k};
  std::optional<Duration> duration;
  // Exactly one of these four selects the mode.
  double rate_qps = 0;
  bool find_goodput = false;
  bool saturate = false;
  std::filesystem::path trace_file;

  IdArguments exclude_ids;
  size_t concurrency = 0;
  double trace_speed = 1;
};

absl::StatusOr<CommandResult> SearchGoodput(BenchSession& session,
                                            const BenchArguments& arguments) {
  GoodputSearchOptions options;
  options.duration = arguments.duration.value_or(options.duration);
  ASSIGN_OR_RETURN(BenchReport report,
                   session.RunSaturation(arguments.concurrency,
                                         std::min(options.duration, kSaturationProbeDuration)));
  options.saturation_qps = report.GetAnsweredRate();
  std::cerr << absl::StreamFormat("Saturation: %.0f queries/s\n", options.saturation_qps);

  Json trials = Json::array();
  const auto run_trial = [&](double rate_qps, Duration duration) -> absl::StatusOr<bool> {
    ASSIGN_OR_RETURN(report, session.RunPoisson(rate_qps, duration));
    const LatencySummary& latency = report.latency;
    const uint64_t miss_count =
        latency.answered_count - latency.on_time_count + latency.refused_count;
    std::cerr << absl::StreamFormat(
        "%.0f queries/s for %g s: mean %.2f ms, p99.9 %.2f ms, %d late or refused: %s\n", rate_qps,
        ToSeconds(duration), latency.mean_ms, latency.p999_ms, miss_count,
        latency.meets_service_level ? "held" : "missed");
    trials.push_back({{"rate_qps", rate_qps},
                      {"duration_s", ToSeconds(duration)},
                      {"latency_mean_ms", latency.mean_ms},
                      {"latency_p999_ms", latency.p999_ms},
                      {"late_or_refused", miss_count},
                      {"held", latency.meets_service_level}});
    // Recall does not depend on the rate, so it is judged once, on the last run.
    return latency.meets_service_level;
  };
  ASSIGN_OR_RETURN(const double rate_qps, FindGoodput(options, run_trial));
  report.goodput_qps = rate_qps > 0 && report.MeetsServiceLevel() ? report.GetAnsweredRate() : 0;
  CommandResult result = FormatBenchReport(report);
  result.json["saturation_qps"] = options.saturation_qps;
  result.json["trials"] = trials;
  return result;
}

// Also narrows `workload` to the trace's range of k.
absl::StatusOr<std::vector<BenchRequest>> LoadTrace(const BenchArguments& arguments,
                                                    size_t query_count, WorkloadOptions& workload) {
  ASSIGN_OR_RETURN(auto trace, ReadTrace(arguments.trace_file, arguments.trace_speed, query_count));
  if (arguments.duration) {
    const Duration end = std::max(*arguments.duration, trace.front().offset);
    std::erase_if(trace, [end](const BenchRequest& request) { return request.offset > end; });
  }
  const auto [smallest, largest] = std::ranges::minmax(trace, {}, &BenchRequest::k);
  workload.min_k = smallest.k;
  workload.max_k = largest.k;
  return trace;
}

absl::StatusOr<CommandResult> RunBench(const GlobalOptions& global,
                                       const BenchArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  BenchOptions options = arguments.options;
  options.workload.min_k = arguments.k_range.min;
  options.workload.max_k = arguments.k_range.max;
  ASSIGN_OR_RETURN(options.exclude_ids, ReadIdArguments(arguments.exclude_ids, cluster,
                                                        {.index = options.query.index,
                                                         .model_tag = options.query.model_tag}));
  ASSIGN_OR_RETURN(const Matrix vectors, ReadQueries(options.query));
  ASSIGN_OR_RETURN(const MatrixView queries,
                   ConcatenateRequestVectors(vectors, options.query.shape));
  if (queries.row_count() == 0) {
    return absl::InvalidArgumentError(options.query.queries_file + " has no rows");
  }
  std::vector<BenchRequest> trace;
  if (!arguments.trace_file.empty()) {
    ASSIGN_OR_RETURN(trace, LoadTrace(arguments, queries.row_count(), options.workload));
  }
  ASSIGN_OR_RETURN(BenchSession session, BenchSession::Create(cluster, queries, options));
  if (arguments.find_goodput) return SearchGoodput(session, arguments);

  const Duration duration = arguments.duration.value_or(kDefaultRunDuration);
  std::cerr << "Sending load\n";
  ASSIGN_OR_RETURN(const BenchReport report,
                   !trace.empty()       ? session.RunTrace(trace)
                   : arguments.saturate ? session.RunSaturation(arguments.concurrency, duration)
                                        : session.RunPoisson(arguments.rate_qps, duration));
  return FormatBenchReport(report);
}

struct MergeArguments {
  std::vector<std::filesystem::path> run_files;
  ReportOptions report;
};

absl::StatusOr<CommandResult> RunBenchMerge(const GlobalOptions&, const MergeArguments& arguments) {
  std::vector<RecordedRun> runs;
  for (const std::filesystem::path& path : arguments.run_files) {
    ASSIGN_OR_RETURN(runs.emplace_back(), ReadRecordedRun(path));
  }
  ASSIGN_OR_RETURN(const RecordedRun merged, MergeRuns(std::move(runs)));
  ASSIGN_OR_RETURN(const BenchReport report, CreateBenchReport(merged, arguments.report));
  return FormatBenchReport(report);
}

// `name` ends in -s or -ms, which is the unit. `Field` is a Duration, or an optional one.
template <typename Field>
void AddDurationOption(CLI::App& command, const std::string& name, Field& field,
                       const std::string& description, double min_value = 0.001) {
  const double unit_seconds = name.ends_with("-ms") ? 1e-3 : 1;
  CLI::Option* option = command.add_option_function<double>(
      name, [&field, unit_seconds](double value) { field = FromSeconds(value * unit_seconds); },
      description);
  option->check(MakeRangeValidator(min_value, 1e6));
  if constexpr (std::is_same_v<Field, Duration>) {
    option->default_str(absl::StrCat(ToSeconds(field) / unit_seconds));
  }
}

void AddModeOptions(CLI::App& command, BenchArguments& arguments) {
  CLI::App& modes = *command.add_option_group("Mode");
  modes.require_option(1);
  modes.add_option("--rate", arguments.rate_qps, "Poisson arrivals per second")
      ->check(MakeRangeValidator(0.001, 1e8))
      ->default_str("");
  modes.add_flag("--find-goodput", arguments.find_goodput,
                 "Search for the highest rate that holds the service level");
  modes.add_flag("--saturate", arguments.saturate, "Closed loop: as fast as the cluster answers");
  modes.add_option("--trace", arguments.trace_file, "Replay a CSV file: offset_us,query_index,k")
      ->check(CLI::ExistingFile);
  AddDurationOption(command, "--duration-s", arguments.duration,
                    "Default: 10, or 60 for --find-goodput, or the whole trace");
  AddDurationOption(command, "--warmup-s", arguments.options.warmup_duration,
                    "Unmeasured load before each run at a Poisson rate", 0);
  command.add_option("--trace-speed", arguments.trace_speed)->check(MakeRangeValidator(1e-3, 1e6));
  command
      .add_option("--concurrency", arguments.concurrency,
                  "Requests in flight in a closed loop; 0 is 8 per serving thread")
      ->check(CLI::Range(0, 65536));
  command
      .add_option("--threads", arguments.options.thread_count,
                  "Load generator threads; 0 selects enough to reach every serving thread")
      ->check(CLI::Range(0, 1024));
}

void AddWorkloadOptions(CLI::App& command, BenchArguments& arguments) {
  WorkloadOptions& workload = arguments.options.workload;
  AddKRangeOption(command, "-k", arguments.k_range, "Uniform in this range (default 1000:3000)");
  AddDurationOption(command, "--timeout-ms", arguments.options.timeout,
                    "The deadline of each query (default: --slo-tail-ms; 5000 in a closed loop)");
  command.add_option("--zipf", workload.zipf_exponent, "Skew of query popularity; 0 is uniform")
      ->check(MakeRangeValidator(0, 10));
  AddIdFileOptions(command, "--exclude-ids", "Ids that every request excludes",
                   arguments.exclude_ids);
  command.add_option("--seed", workload.seed);
  command.add_flag("--control", arguments.options.is_control,
                   "Nodes send replies of the same size without searching, which measures the "
                   "network and the machines");

  HotSpotOptions& hot_spot = workload.hot_spot;
  command.add_option("--hot-items", hot_spot.item_count,
                     "Concentrate traffic on distinct vectors near this many queries");
  command.add_option("--hot-share", hot_spot.traffic_share)->check(MakeRangeValidator(0, 1));
  command
      .add_option("--hot-spread", hot_spot.spread, "Distance from the item, relative to its norm")
      ->check(MakeRangeValidator(0, 10));
  AddDurationOption(command, "--hot-start-s", hot_spot.start, "When the first items become hot", 0);
  AddDurationOption(command, "--hot-ramp-s", hot_spot.ramp, "Length of a move; 0 jumps", 0);
  AddDurationOption(command, "--hot-period-s", hot_spot.period, "Interval between moves");
}

void AddMultiMachineOptions(CLI::App& command, BenchOptions& options) {
  command.add_option("--generator-index", options.workload.generator_index,
                     "On several machines: a different number on each, and the same seed");
  command.add_option_function<int64_t>(
      "--start-time",
      [&options](int64_t seconds) { options.start_time = absl::FromUnixSeconds(seconds); },
      "Start sending at this Unix time, in seconds");
  command.add_option("--save-run", options.run_file, "Write the measurements for bench-merge")
      ->type_name("FILE");
}

void AddScoringOptions(CLI::App& command, BenchOptions& options) {
  command
      .add_option("--groundtruth", options.ground_truth_file,
                  "Exact neighbors of the first queries (default: search the stored vectors)")
      ->type_name("FILE")
      ->excludes("--exclude-ids", "--vectors-per-query", "--k-per-vector", "--group-by");
  command.add_option("--recall-queries", options.scored_query_count,
                     "Score only this many first queries; 0 disables scoring (default: all of "
                     "--groundtruth, or those of 1000 vectors)");
}

void AddReportOptions(CLI::App& command, ReportOptions& options) {
  AddDurationOption(command, "--slo-mean-ms", options.service_level.mean_latency,
                    "Service level: the mean latency");
  AddDurationOption(command, "--slo-tail-ms", options.service_level.tail_latency,
                    "Service level: the time within which 99.9% of requests are answered");
  command.add_option("--timeline", options.timeline_file, "Write a CSV row per interval")
      ->type_name("FILE");
  AddDurationOption(command, "--timeline-interval-ms", options.timeline_interval, "", 1);
  command.add_option("--request-log", options.request_log_file, "Write a CSV row per request")
      ->type_name("FILE");
}

}  // namespace

void AddBenchCommands(CommandLine& command_line) {
  auto [command, arguments] = command_line.AddCommand(
      "bench", "Send load, and measure latency, recall and cost per query", RunBench);
  AddQueryOptions(command, arguments.options.query);
  AddModeOptions(command, arguments);
  AddWorkloadOptions(command, arguments);
  AddMultiMachineOptions(command, arguments.options);
  AddScoringOptions(command, arguments.options);
  AddUpsertOptions(command, arguments.options.upserts);
  AddReportOptions(command, arguments.options.report);

  auto [merge_command, merge_arguments] = command_line.AddCommand(
      "bench-merge", "Report on the simultaneous runs of several load generators", RunBenchMerge);
  merge_command.add_option("FILE", merge_arguments.run_files, "Outputs of bench --save-run")
      ->type_name("FILE")
      ->required()
      ->default_str("");
  AddReportOptions(merge_command, merge_arguments.report);
}

}  // namespace flashvec

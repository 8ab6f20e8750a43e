#include "cli/output/bench_report.h"

#include <set>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using absl::StrFormat;

// Refused queries also cost something, which is charged to the answered ones.
double DivideByAnswers(double total, const BenchReport& report) {
  return report.latency.answered_count == 0 ? 0 : total / report.latency.answered_count;
}

double ComputeOfferedRate(const BenchReport& report) {
  return (report.latency.answered_count + report.latency.refused_count) / report.duration_seconds;
}

Json ConvertVersion(const v1::VersionInfo& version) {
  std::set<std::string> nodes;
  uint64_t replicated_bytes = 0;
  for (const v1::ShardInfo& shard : version.shards()) {
    nodes.insert(shard.assigned_nodes().begin(), shard.assigned_nodes().end());
    replicated_bytes += shard.list_bytes() * shard.assigned_nodes_size();
  }
  return {{"version", version.version()},
          {"vector_count", version.summary().vector_count()},
          {"dimension", version.summary().dimension()},
          {"shard_count", version.shards_size()},
          {"list_bytes", version.summary().list_bytes()},
          {"replicated_list_bytes", replicated_bytes},
          {"node_count", nodes.size()}};
}

Json ConvertNodes(const ClusterUsage& usage) {
  Json nodes = Json::array();
  for (const NodeUsage& node : usage.nodes) {
    nodes.push_back({{"id", node.node_id},
                     {"cpu_seconds", node.cpu_seconds},
                     {"cpu_cores", node.cpu_cores},
                     {"bytes_read", node.bytes_read},
                     {"read_count", node.read_count},
                     {"resident_bytes", node.resident_bytes},
                     {"drive_utilizations", node.drive_utilizations}});
  }
  return nodes;
}

Json ConvertWrites(const WriteSummary& writes) {
  Json json = {{"written_rows", writes.written_row_count},
               {"rows_per_s", writes.rows_per_second},
               {"failed_rows_by_code", writes.failed_row_counts},
               {"first_error", writes.first_error},
               {"last_revision", writes.last_revision}};
  for (const auto& [name, delay] : {std::pair("acknowledgement", writes.acknowledgement),
                                    std::pair("visibility", writes.visibility)}) {
    json[absl::StrCat(name, "_p50_ms")] = delay.p50_ms;
    json[absl::StrCat(name, "_p99_ms")] = delay.p99_ms;
    json[absl::StrCat(name, "_p999_ms")] = delay.p999_ms;
    json[absl::StrCat(name, "_max_ms")] = delay.max_ms;
  }
  return json;
}

std::string FormatDelay(const DelaySummary& delay) {
  return StrFormat("p50 %.1f ms, p99 %.1f, p99.9 %.1f, max %.1f", delay.p50_ms, delay.p99_ms,
                   delay.p999_ms, delay.max_ms);
}

std::string FormatErrors(const std::map<std::string, uint64_t>& counts,
                         const std::string& first_error) {
  return absl::StrCat(absl::StrJoin(counts, ", ", absl::PairFormatter(" ")),
                      "; the first: ", first_error);
}

void AppendWriteRows(const WriteSummary& writes, std::vector<std::vector<std::string>>& rows) {
  rows.push_back(
      {"Writes", StrFormat("%d rows (%.0f/s)", writes.written_row_count, writes.rows_per_second)});
  rows.push_back({"Acknowledged", FormatDelay(writes.acknowledgement)});
  rows.push_back({"Then visible", FormatDelay(writes.visibility)});
  if (writes.failed_row_counts.empty()) return;
  rows.push_back({"Failed rows", FormatErrors(writes.failed_row_counts, writes.first_error)});
}

Json ConvertReport(const BenchReport& report) {
  const LatencySummary& latency = report.latency;
  const ClusterUsage& usage = report.usage;
  return {{"answered", latency.answered_count},
          {"refused", latency.refused_count},
          {"refused_by_code", latency.refused_counts},
          {"first_error", report.first_error},
          {"duration_s", report.duration_seconds},
          {"offered_qps", ComputeOfferedRate(report)},
          {"answered_qps", report.GetAnsweredRate()},
          {"goodput_qps", report.goodput_qps},
          {"meets_service_level", report.MeetsServiceLevel()},
          {"late", latency.answered_count - latency.on_time_count},
          {"latency_mean_ms", latency.mean_ms},
          {"latency_p50_ms", latency.p50_ms},
          {"latency_p99_ms", latency.p99_ms},
          {"latency_p999_ms", latency.p999_ms},
          {"latency_max_ms", latency.max_ms},
          {"send_delay_p999_ms", latency.send_delay_p999_ms},
          {"recall_mean", report.recall ? Json(report.recall->mean) : Json()},
          {"recall_p01", report.recall ? Json(report.recall->p01) : Json()},
          {"recall_query_count", report.recall ? report.recall->query_count : 0},
          {"written_recall", report.written_recall ? Json(*report.written_recall) : Json()},
          {"written_neighbor_count", report.written_neighbor_count},
          {"writes", report.writes ? ConvertWrites(*report.writes) : Json()},
          {"bytes_read_per_query", DivideByAnswers(usage.bytes_read, report)},
          {"reads_per_query", DivideByAnswers(usage.read_count, report)},
          {"cpu_ms_per_query", DivideByAnswers(usage.cpu_seconds * 1e3, report)},
          {"lists_per_query", latency.lists_per_query},
          {"nodes_per_query", latency.nodes_per_query},
          {"single_node_share", latency.single_node_share},
          {"attempts_per_query", latency.attempts_per_query},
          {"drive_utilization_mean", usage.drive_utilization_mean},
          {"drive_utilization_max", usage.drive_utilization_max},
          {"event_counts", usage.event_counts},
          {"k_mean", latency.k_mean},
          {"index", ConvertVersion(report.version)},
          {"nodes", ConvertNodes(usage)},
          {"unmeasured_nodes", usage.unmeasured_nodes}};
}

std::string FormatText(const BenchReport& report) {
  const LatencySummary& latency = report.latency;
  const ClusterUsage& usage = report.usage;
  std::vector<std::vector<std::string>> rows = {
      {"Requests",
       StrFormat("%d answered, %d refused in %.1f s (%.0f/s offered)", latency.answered_count,
                 latency.refused_count, report.duration_seconds, ComputeOfferedRate(report))},
      {"Goodput", StrFormat("%.0f queries/s; service level %s", report.goodput_qps,
                            report.MeetsServiceLevel() ? "held" : "missed")},
      {"Latency",
       StrFormat("mean %.2f ms, p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f", latency.mean_ms,
                 latency.p50_ms, latency.p99_ms, latency.p999_ms, latency.max_ms)},
      {"Recall",
       report.recall
           ? StrFormat("mean %.3f, 1st percentile %.3f over %d distinct queries",
                       report.recall->mean, report.recall->p01, report.recall->query_count)
           : "not scored"},
      {"Per query", StrFormat("%.2f MB in %.0f reads, %.2f ms of CPU, %.2f nodes (%.0f%% use one)",
                              DivideByAnswers(usage.bytes_read / 1e6, report),
                              DivideByAnswers(usage.read_count, report),
                              DivideByAnswers(usage.cpu_seconds * 1e3, report),
                              latency.nodes_per_query, 100 * latency.single_node_share)},
      {"Drives", StrFormat("%.0f%% busy on average, %.0f%% at most",
                           100 * usage.drive_utilization_mean, 100 * usage.drive_utilization_max)}};
  if (latency.refused_count > 0) {
    rows.push_back({"Refusals", FormatErrors(latency.refused_counts, report.first_error)});
  }
  if (report.writes) AppendWriteRows(*report.writes, rows);
  if (report.written_recall) {
    rows.push_back(
        {"Written rows", StrFormat("recall %.3f over %d exact neighbors", *report.written_recall,
                                   report.written_neighbor_count)});
  }
  if (!usage.unmeasured_nodes.empty()) {
    rows.push_back({"Costs omit", absl::StrJoin(usage.unmeasured_nodes, ", ")});
  }
  return FormatTable(rows);
}

}  // namespace

absl::StatusOr<BenchReport> CreateBenchReport(const RecordedRun& run,
                                              const ReportOptions& options) {
  BenchReport report{.version = run.version,
                     .duration_seconds = ToSeconds(run.load.duration),
                     .latency = SummarizeLatency(run.load.outcomes, options.service_level),
                     .usage = ComputeUsage(run.stats_before, run.stats_after),
                     .first_error = run.load.first_error};
  report.goodput_qps = report.latency.on_time_count / report.duration_seconds;
  if (!run.recalls.empty()) {
    const v1::RecallSummary& promise = run.version.summary().recall();
    report.recall = SummarizeRecall(run.recalls, promise.target(), promise.quantile());
  }
  if (!options.timeline_file.empty()) {
    RETURN_IF_ERROR(WriteTimeline(options.timeline_file, run.load, options.timeline_interval,
                                  options.service_level));
  }
  if (!options.request_log_file.empty()) {
    RETURN_IF_ERROR(WriteRequestLog(options.request_log_file, run.load));
  }
  return report;
}

CommandResult FormatBenchReport(const BenchReport& report) {
  return {.json = ConvertReport(report), .text = FormatText(report)};
}

}  // namespace flashvec

// The result of one `bench` run; docs/reference/cli.md describes the fields.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>

#include "bench/cluster_usage.h"
#include "bench/load_summary.h"
#include "bench/recorded_run.h"
#include "bench/write_load.h"
#include "cli/command.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

struct ReportOptions {
  ServiceLevel service_level;
  // Each report replaces these files, unless their paths are empty.
  std::filesystem::path timeline_file;
  Duration timeline_interval = std::chrono::seconds(1);
  std::filesystem::path request_log_file;
};

struct BenchReport {
  // The version that was served when the command began.
  v1::VersionInfo version;
  double duration_seconds = 0;
  LatencySummary latency;
  // Absent if the run was not scored.
  std::optional<RecallSummary> recall;
  ClusterUsage usage;
  std::string first_error;
  // Of one run: the rate of answers within the tail latency of the service level.
  double goodput_qps = 0;
  // Of a run with upserts.
  std::optional<WriteSummary> writes;
  // The exact neighbors of the scored queries that are written rows, and the share that was found.
  uint64_t written_neighbor_count = 0;
  std::optional<double> written_recall;

  double GetAnsweredRate() const { return latency.answered_count / duration_seconds; }
  bool MeetsServiceLevel() const {
    return latency.meets_service_level && (!recall || recall->meets_promise) &&
           written_recall.value_or(1) >= version.summary().recall().target() &&
           (!writes || writes->failed_row_counts.empty());
  }
};

// Summarizes `run`, and writes the files that `options` names.
absl::StatusOr<BenchReport> CreateBenchReport(const RecordedRun& run, const ReportOptions& options);

CommandResult FormatBenchReport(const BenchReport& report);

}  // namespace flashvec

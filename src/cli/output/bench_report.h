// The result of one `bench` run; docs/cli.md describes the fields.
#pragma once

#include <optional>
#include <string>

#include "bench/cluster_usage.h"
#include "bench/load_summary.h"
#include "cli/command.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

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

  double GetAnsweredRate() const { return latency.answered_count / duration_seconds; }
  bool MeetsServiceLevel() const {
    return latency.meets_service_level && (!recall || recall->meets_promise);
  }
};

CommandResult FormatBenchReport(const BenchReport& report);

}  // namespace flashvec

#include "cli/commands/canary_check.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include <absl/strings/str_format.h>

#include "cli/commands/bench_session.h"
#include "cli/commands/change_call.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMaxQueryCount = 1000;
constexpr Duration kQueryInterval = std::chrono::milliseconds(20);
constexpr int kMaxAttemptCount = 6;
constexpr Duration kQueryTimeout = std::chrono::seconds(30);
// The build has verified the target. This allows for the error of a small sample.
constexpr double kMaxRecallShortfall = 0.05;
// Publish answers only when the nodes have loaded the version.
constexpr auto kPublishTimeout = std::chrono::hours(24);

// Returns the latest compaction of `version`, or `version` itself. If both have expired, returns
// any version with its rows.
absl::StatusOr<v1::VersionInfo> FindBuiltVersion(const ClusterConnection& cluster,
                                                 const std::string& index, uint64_t version) {
  ASSIGN_OR_RETURN(const v1::IndexInfo info, cluster.GetIndex(index));
  const auto get_rank = [&](const v1::VersionInfo& other) {
    return std::tuple(std::ranges::count(other.replaced_versions(), version),
                      other.version() == version, other.summary().input_version() == version);
  };
  const auto found = std::ranges::max_element(info.versions(), {}, get_rank);
  if (found != info.versions().end() && found->summary().input_version() == version) return *found;
  return absl::NotFoundError(absl::StrFormat("index %s has no version %d", index, version));
}

// Recalibrations and rebuilds keep the `input_version`.
absl::StatusOr<bool> IsBuildServed(const ClusterConnection& cluster, const std::string& index,
                                   uint64_t version) {
  ASSIGN_OR_RETURN(const v1::IndexInfo info, cluster.GetIndex(index));
  return std::ranges::any_of(info.versions(), [&](const v1::VersionInfo& other) {
    return other.state() == v1::VERSION_STATE_SERVING && other.summary().input_version() == version;
  });
}

absl::Status SendPublish(const ClusterConnection& cluster, const v1::StartBuildRequest& build,
                         uint64_t version, v1::PublishMode mode) {
  v1::PublishRequest request;
  request.set_index(build.index());
  request.set_version(version);
  request.set_mode(mode);
  request.set_is_automatic(true);
  request.set_allow_shrink(build.allow_shrink());
  request.set_allow_space_change(build.allow_space_change());
  request.set_allow_schema_change(build.allow_schema_change());
  request.set_allow_missing_upserts(build.allow_missing_upserts());
  request.set_allow_stale_export(build.allow_stale_export());
  return SendChange(cluster, &v1::AdminService::Stub::Publish, request,
                    {.request_timeout = kPublishTimeout})
      .status();
}

// Sends each query once, with values of k that cover the version's range.
absl::StatusOr<BenchReport> MeasureCanary(const ClusterConnection& cluster,
                                          const std::string& index, const v1::VersionInfo& version,
                                          MatrixView queries, Duration query_interval) {
  const v1::VersionSummary& summary = version.summary();
  std::vector<BenchRequest> schedule(std::min(queries.row_count(), kMaxQueryCount));
  for (uint32_t row = 0; row < schedule.size(); ++row) {
    const size_t k = summary.max_k() - (summary.max_k() - summary.min_k()) * row / schedule.size();
    schedule[row] = {row * query_interval, row, static_cast<uint32_t>(k)};
  }
  const BenchOptions options{
      .query = {.index = index, .model_tag = summary.model_tag(), .version = version.version()},
      .workload = {.min_k = summary.min_k(), .max_k = summary.max_k()},
      .timeout = kQueryTimeout,
      .thread_count = 1};
  ASSIGN_OR_RETURN(BenchSession session, BenchSession::Create(cluster, queries, options));
  return session.RunTrace(schedule);
}

// A compaction of the canary fails the queries that name it. Each further attempt is shorter, so
// that it fits between two compactions.
absl::StatusOr<BenchReport> MeasureLatestCanary(const ClusterConnection& cluster,
                                                const std::string& index, uint64_t version,
                                                MatrixView queries) {
  ASSIGN_OR_RETURN(v1::VersionInfo canary, FindBuiltVersion(cluster, index, version));
  for (int attempt = 0;; ++attempt) {
    auto report = MeasureCanary(cluster, index, canary, queries, kQueryInterval / (1 << attempt));
    if ((report.ok() && report->latency.refused_count == 0) || attempt + 1 == kMaxAttemptCount) {
      return report;
    }
    const uint64_t measured_version = canary.version();
    ASSIGN_OR_RETURN(canary, FindBuiltVersion(cluster, index, version));
    if (canary.version() == measured_version) return report;
  }
}

absl::Status CheckReport(const BenchReport& report) {
  const double target = report.version.summary().recall().target();
  const double recall = report.recall ? report.recall->mean : 0;
  std::string failure;
  if (report.latency.refused_count > 0) {
    failure = absl::StrFormat("%d queries failed, the first with %s", report.latency.refused_count,
                              report.first_error);
  } else if (recall < target - kMaxRecallShortfall) {
    failure = absl::StrFormat("its recall is %.3f, and the target is %g", recall, target);
  } else {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("version %d stays a canary: %s", report.version.version(), failure));
}

}  // namespace

absl::Status CheckAndPublishCanary(const ClusterConnection& cluster,
                                   const v1::StartBuildRequest& request, uint64_t version,
                                   MatrixView queries, CommandResult& result) {
  const std::string& index = request.index();
  ASSIGN_OR_RETURN(const bool is_served, IsBuildServed(cluster, index, version));
  if (!is_served) {
    RETURN_IF_ERROR(SendPublish(cluster, request, version, v1::PUBLISH_MODE_LOAD));
    ASSIGN_OR_RETURN(const BenchReport report,
                     MeasureLatestCanary(cluster, index, version, queries));
    result.json["canary"] = FormatBenchReport(report).json;
    RETURN_IF_ERROR(CheckReport(report));
    absl::StrAppendFormat(&result.text, "The canary answered %d queries, with a recall of %.3f.\n",
                          report.latency.answered_count, report.recall->mean);
    if (request.no_publish()) return absl::OkStatus();
    RETURN_IF_ERROR(SendPublish(cluster, request, version, v1::PUBLISH_MODE_SERVE));
  }
  result.json["state"] = "published";
  absl::StrAppendFormat(&result.text, "Version %d is published.\n", version);
  return absl::OkStatus();
}

}  // namespace flashvec

// The runs of one `bench` command against one index.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <absl/time/time.h>

#include "bench/live_ground_truth.h"
#include "bench/load_generator.h"
#include "catalog/denylist.h"
#include "cli/cluster_connection.h"
#include "cli/commands/bench_upserts.h"
#include "cli/commands/query_arguments.h"
#include "cli/output/bench_report.h"

namespace flashvec {

struct BenchOptions {
  QueryArguments query;
  WorkloadOptions workload;
  ReportOptions report;
  UpsertArguments upserts;
  // Those of every request.
  std::vector<uint64_t> exclude_ids;
  // Default: the tail latency of the service level, or 5 s in a closed loop.
  std::optional<Duration> timeout;
  // Sending threads, and as many client threads. 0 selects enough for the serving threads.
  size_t thread_count = 0;
  // Without it, the first `scored_query_count` queries are searched exactly in the stored vectors.
  std::string ground_truth_file;
  // 0 disables scoring.
  std::optional<size_t> scored_query_count;
  // The first run waits until this time, so that generators on several machines start together.
  std::optional<absl::Time> start_time;
  // Each Poisson run follows this much load at the same rate, which is not measured.
  Duration warmup_duration{0};
  // The nodes reply without searching, and recall is not scored.
  bool is_control = false;
  // Each run replaces this file, unless the path is empty.
  std::filesystem::path run_file;
};

class BenchSession {
 public:
  // Checks `queries` and the range of k against the served version, and obtains the ground truth.
  // `queries` is a result of ConcatenateRequestVectors. It and `cluster` must outlive the result.
  static absl::StatusOr<BenchSession> Create(const ClusterConnection& cluster, MatrixView queries,
                                             BenchOptions options);

  // Each Poisson run draws its own requests.
  absl::StatusOr<BenchReport> RunPoisson(double rate_qps, Duration duration);
  absl::StatusOr<BenchReport> RunTrace(std::span<const BenchRequest> schedule);
  // `concurrency` 0 selects enough to saturate every serving thread.
  absl::StatusOr<BenchReport> RunSaturation(size_t concurrency, Duration duration);

 private:
  BenchSession(const ClusterConnection& cluster, MatrixView queries, BenchOptions options,
               NodeStatsCollector collector);

  absl::Status CountThreads();
  absl::Status LoadDenylist();
  absl::Status LoadGroundTruth();
  absl::Status SearchStoredRows(MatrixView queries);
  absl::Status AppendRecalls(std::span<const KeptAnswer> answers,
                             std::vector<QueryRecall>& recalls) const;
  // Loads the ground truth again if the denylist has changed.
  absl::StatusOr<std::vector<QueryRecall>> ScoreRun(std::vector<KeptAnswer> answers);
  absl::StatusOr<LiveRecalls> ScoreLiveRows(std::vector<KeptAnswer> answers);
  LoadOptions GetLoadOptions(Duration default_timeout) const;
  absl::Status WaitForStartTime();
  // Also sends any upserts, and follows the write log.
  absl::StatusOr<std::optional<WriteSummary>> SendWithWrites(
      absl::FunctionRef<void()> send_queries);
  absl::StatusOr<BenchReport> Measure(absl::FunctionRef<LoadRecord()> send_load);

  const ClusterConnection* cluster_;
  MatrixView queries_;
  BenchOptions options_;
  NodeStatsCollector collector_;
  std::unique_ptr<SearchTransport> transport_;
  std::optional<WriteLoad> write_load_;
  size_t scored_query_count_ = 0;
  GroundTruth ground_truth_;
  // Replaces `ground_truth_` for an index with writes, several vectors or a cap.
  std::unique_ptr<LiveGroundTruth> live_ground_truth_;
  // The ids that the ground truth omits.
  Denylist denylist_;
  uint64_t denylist_revision_ = 0;
  v1::VersionInfo version_;
  size_t serving_thread_count_ = 0;
};

}  // namespace flashvec

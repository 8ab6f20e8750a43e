// Latency, refusals and recall of a recorded run, and the service level that they must hold.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "bench/load_generator.h"
#include "index/kernels/exact_neighbor.h"

namespace flashvec {

struct ServiceLevel {
  Duration mean_latency = std::chrono::milliseconds(8);
  // At least `on_time_share` of the requests are answered within `tail_latency`.
  Duration tail_latency = std::chrono::milliseconds(20);
  double on_time_share = 0.999;
};

// Latencies and means are over the answered requests, and 0 if there is none.
struct LatencySummary {
  uint64_t answered_count = 0;
  uint64_t refused_count = 0;
  // Answered within ServiceLevel::tail_latency.
  uint64_t on_time_count = 0;
  // Keyed by status code name.
  std::map<std::string, uint64_t> refused_counts;
  double mean_ms = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
  // How late the generator sent. It is part of the latency.
  double send_delay_p999_ms = 0;
  double k_mean = 0;
  double lists_per_query = 0;
  double nodes_per_query = 0;
  // The share of the answers that involved one node.
  double single_node_share = 0;
  double attempts_per_query = 0;
  // A refusal counts as a late answer.
  bool meets_service_level = false;
};

LatencySummary SummarizeLatency(std::span<const RequestOutcome> outcomes,
                                const ServiceLevel& service_level);

struct QueryRecall {
  uint32_t query_index = 0;
  uint32_t k = 0;
  double recall = 0;
};

// Omits the queries that were not answered. `ground_truth` has a row for each of `answers`.
std::vector<QueryRecall> ScoreAnswers(std::span<const KeptAnswer> answers,
                                      const GroundTruth& ground_truth);

// Each distinct query counts once, however often it was sent.
struct RecallSummary {
  size_t query_count = 0;
  double mean = 0;
  double p01 = 0;
  // The mean reaches the target, and the sample is consistent, at 95% confidence, with at most 1%
  // of the queries with k >= 1,000 falling more than 0.10 below it, and with the share
  // `recall_quantile` reaching it. False for an empty sample.
  bool meets_promise = false;
};

RecallSummary SummarizeRecall(std::span<const QueryRecall> query_recalls, double recall_target,
                              double recall_quantile = 0);

// Writes a CSV file with one row for each `interval` of scheduled send time.
absl::Status WriteTimeline(const std::filesystem::path& path, const LoadRecord& record,
                           Duration interval, const ServiceLevel& service_level);

// Writes a CSV file with one row for each request.
absl::Status WriteRequestLog(const std::filesystem::path& path, const LoadRecord& record);

}  // namespace flashvec

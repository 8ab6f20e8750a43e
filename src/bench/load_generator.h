// Sends a workload and records the outcome of every request.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bench/request_shape.h"
#include "bench/search_transport.h"
#include "bench/workload.h"
#include "util/clock.h"

namespace flashvec {

struct LoadOptions {
  std::string index;
  std::string model_tag;
  uint64_t version = 0;
  bool skip_search = false;
  std::vector<FilterCondition> filter;
  std::vector<std::string> return_attributes;
  // Each query of the workload holds all vectors of a request.
  RequestShape shape;
  std::span<const uint64_t> exclude_ids;
  Duration timeout = std::chrono::milliseconds(20);
  // Threads that send an open-loop schedule.
  size_t thread_count = 1;
  // An answer is kept for each query with a lower index, for scoring after the run.
  size_t scored_query_count = 0;
  // Unless 0, answers of other versions are not kept.
  uint64_t scored_version = 0;
  // The kept answers are from evenly spaced times of the run, instead of the first of each query.
  bool spreads_kept_answers = false;
};

struct RequestOutcome {
  BenchRequest request;
  // Both count from the scheduled send time, so that a slow generator cannot hide queueing.
  Duration send_delay{0};
  Duration latency{0};
  ErrorCode code = ErrorCode::kOk;
  uint32_t version = 0;
  uint32_t lists_scanned = 0;
  uint16_t node_count = 0;
  uint16_t attempt_count = 0;
  std::vector<uint32_t> phase_times_us;
  std::string error_message;
};

struct KeptAnswer {
  // 0 if the query was not answered.
  uint32_t k = 0;
  std::vector<uint64_t> ids;
  uint64_t denylist_revision = 0;
  uint64_t revision = 0;
};

struct LoadRecord {
  // The period in which requests were sent.
  Duration duration{0};
  // In order of scheduled time.
  std::vector<RequestOutcome> outcomes;
  // One answer to each scored query, by query index.
  std::vector<KeptAnswer> answers;
  // The message of the first refusal.
  std::string first_error;
};

// Sends each request at its scheduled time, however many are outstanding, and returns when all
// have finished.
LoadRecord RunOpenLoop(SearchTransport& transport, const Workload& workload,
                       std::span<const BenchRequest> schedule, Duration duration,
                       const LoadOptions& options);

// Keeps `concurrency` requests outstanding for `duration`, which measures the saturation rate.
LoadRecord RunClosedLoop(SearchTransport& transport, const Workload& workload, size_t concurrency,
                         Duration duration, const LoadOptions& options);

}  // namespace flashvec

// Samples the queries that a node answers, and estimates their recall in the background by
// repeating a few of them with deep probes. See docs/recall.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/audit_service.pb.h"
#include "flashvec/internal/manifest.pb.h"
#include "serve/audit/query_reservoir.h"
#include "serve/coordinator/search.h"
#include "util/clock.h"

namespace flashvec {

struct RecallAuditOptions {
  // For each index and model tag. A build uses at most 6,000.
  size_t max_sample_query_count = 6000;
  // Besides the audited queries, the node samples at most one in this time, which bounds the cost
  // on the query path.
  Duration sample_interval = std::chrono::milliseconds(5);
  // An audit reads about four times as much as its query, so it adds about 1% to the reads. 0 turns
  // audits off; the sample is still kept.
  uint32_t queries_per_audit = 400;
  // The exported estimate covers this many of the latest audits of a version.
  size_t window_audit_count = 256;
};

// Thread-safe.
class RecallAuditor {
 public:
  // `drive_bytes_per_second` is the bandwidth of all drives of the node, of which audits use at
  // most 1%. `search` is called from the auditor's thread, and its callbacks may outlive the
  // auditor.
  RecallAuditor(const RecallAuditOptions& options, double drive_bytes_per_second,
                SearchFunction search);

  // Ends the audits. ObserveQuery may still be called.
  void Stop();

  // For every answered query, with its canonical vector. Nearly always returns after reading the
  // clock, and never waits for a lock.
  void ObserveQuery(const pb::VersionManifest& manifest, const v1::SearchRequest& request);

  // One for each index and model tag whose latest queried version has been audited.
  std::vector<v1::RecallAudit> GetAudits() const;

  pb::LiveQueries GetLiveQueries(const pb::GetLiveQueriesRequest& request) const;

 private:
  using StreamKey = std::pair<std::string, std::string>;  // Index and model tag.

  struct Estimate {
    uint64_t query_hash = 0;
    double recall = 0;
  };

  // The traffic of one index and model tag.
  struct Stream {
    QueryReservoir reservoir;
    TimePoint last_query_time;
    uint64_t version = 0;
    std::deque<Estimate> estimates;  // Of `version`, oldest first.
  };

  struct Audit {
    v1::SearchRequest request;
    uint64_t query_hash = 0;
    uint64_t version = 0;
    pb::ProbeModel model;
    pb::RecallReport report;
  };

  void SampleQuery(const pb::VersionManifest& manifest, const v1::SearchRequest& request,
                   bool is_audit_due, TimePoint now);
  void RunAudits(const std::stop_token& stop_token);
  std::optional<Audit> WaitForAudit(const std::stop_token& stop_token);
  // Both add the bytes that they read to `byte_count`.
  absl::StatusOr<double> EstimateQueryRecall(const Audit& audit, uint64_t& byte_count) const;
  absl::StatusOr<v1::SearchResponse> SearchWithModel(const Audit& audit, const ProbeModel& model,
                                                     uint64_t& byte_count) const;
  void RecordEstimate(const Audit& audit, double recall);

  const RecallAuditOptions options_;
  const double max_bytes_per_second_;
  const SearchFunction search_;

  std::atomic<TimePoint> next_sample_time_{};
  std::atomic<uint64_t> query_count_ = 0;

  mutable std::mutex mutex_;
  std::map<StreamKey, Stream> streams_;
  std::optional<Audit> pending_audit_;
  std::condition_variable_any audit_is_pending_;
  std::jthread thread_;
};

}  // namespace flashvec

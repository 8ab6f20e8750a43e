// Samples the traffic of each index and model tag: queries for builds to calibrate on, and answers
// for the controller to audit. See docs/internals/calibration.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "flashvec/internal/audit_service.pb.h"
#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/search.pb.h"
#include "util/random.h"

namespace flashvec {

struct TrafficSamplerOptions {
  // At most one answer in this many is audited. 0 turns audits off; queries are still sampled.
  uint32_t queries_per_audit = 1;
};

// Thread-safe.
class TrafficSampler {
  class Stream;

 public:
  // The input of one serving thread. Not thread-safe.
  class Recorder {
   public:
    // `sampler` must outlive the recorder.
    explicit Recorder(TrafficSampler& sampler) : sampler_(&sampler) {}

    // For every answered query, with its canonical vector. About 1,000 calls a second for each
    // index and model tag write to shared memory. Only the first call for each may wait for a lock.
    void RecordAnswer(const pb::VersionManifest& manifest, const v1::SearchRequest& request,
                      const v1::SearchResponse& response, bool is_near_denied_ids = false);

    // The same for an answer whose messages are created only if it is sampled. `merged` may be
    // null.
    using AnswerConsumer =
        absl::FunctionRef<void(const v1::SearchRequest&, const v1::SearchResponse&,
                               bool is_near_denied_ids, const pb::MergedAnswer* merged)>;
    void RecordAnswer(const pb::VersionManifest& manifest,
                      absl::FunctionRef<void(AnswerConsumer, Random&)> provide_answer);

   private:
    TrafficSampler* sampler_;
    absl::flat_hash_map<uint64_t, Stream*> stream_by_key_hash_;
    Random random_{0};
  };

  explicit TrafficSampler(const TrafficSamplerOptions& options);
  ~TrafficSampler();

  // The methods of AuditService.
  pb::ReportAuditsResponse ReportAudits(const pb::ReportAuditsRequest& request);
  pb::AnswerSample TakeAnswers(const pb::TakeAnswersRequest& request);
  pb::LiveQueries GetLiveQueries(const pb::GetLiveQueriesRequest& request);

  pb::ReportAuditsRequest GetLastReport() const;

 private:
  Stream& GetStream(const std::string& index, const std::string& model_tag);

  const TrafficSamplerOptions options_;
  mutable std::mutex mutex_;
  // By index and model tag. An unused stream is emptied, but never erased.
  std::map<std::pair<std::string, std::string>, std::unique_ptr<Stream>> streams_;
  pb::ReportAuditsRequest last_report_;
};

}  // namespace flashvec

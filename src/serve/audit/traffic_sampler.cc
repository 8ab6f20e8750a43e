#include "serve/audit/traffic_sampler.h"

#include <algorithm>
#include <atomic>
#include <chrono>

#include <absl/hash/hash.h>

#include "serve/audit/answer_reservoir.h"
#include "serve/audit/query_reservoir.h"
#include "util/clock.h"
#include "util/random_id.h"

namespace flashvec {
namespace {

// Bounds the cost on the query path.
constexpr uint32_t kMaxSamplesPerSecond = 1000;

// The daily cycle of traffic is still visible, and a burst of a minute is 0.2% of the sample.
constexpr Duration kHalfLife = std::chrono::hours(6);
constexpr size_t kMaxQueryCount = 6000;
// For the correction of drift.
constexpr Duration kRecentHalfLife = std::chrono::seconds(10);
constexpr size_t kMaxRecentQueryCount = 3000;

// Frees the sample of a dropped index or a retired model tag. Longer than a day, so that a daily
// build finds the sample of an index that is queried once a day.
constexpr Duration kStreamRetention = std::chrono::hours(48);

// A `page_bytes` of 0 is unlimited.
pb::AnswerSample RemoveFirstPage(pb::AnswerSample& sample, size_t page_bytes) {
  auto& answers = *sample.mutable_answers();
  auto page_end = answers.begin();
  for (size_t byte_count = 0; page_end != answers.end() && byte_count < page_bytes; ++page_end) {
    byte_count += page_end->ByteSizeLong();
  }
  sample.clear_next_page_token();
  if (page_bytes == 0 || page_end == answers.end()) return std::exchange(sample, {});

  sample.set_next_page_token(GenerateRandomId() | 1);
  pb::AnswerSample page;
  page.set_population_size(sample.population_size());
  page.set_next_page_token(sample.next_page_token());
  std::move(answers.begin(), page_end, RepeatedPtrFieldBackInserter(page.mutable_answers()));
  answers.erase(answers.begin(), page_end);
  return page;
}

}  // namespace

// The traffic of one index and model tag. Thread-safe.
class TrafficSampler::Stream {
 public:
  // Requests are chosen at random, not by count or by time: a count can be in step with a client's
  // pattern, and the first answer after some instant is more often that of a slow, hard query.
  uint32_t GetRequestsPerSample() const {
    return requests_per_sample_.load(std::memory_order_relaxed);
  }

  // Does nothing if another thread uses the stream.
  void AddSample(const pb::VersionManifest& manifest, const v1::SearchRequest& request,
                 const v1::SearchResponse& response, bool is_near_denied_ids,
                 const pb::MergedAnswer* merged, uint32_t request_count,
                 uint32_t queries_per_audit) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock.owns_lock()) return;
    const TimePoint now = Clock::now();
    UpdateSamplingRate(now);
    if (std::exchange(space_version_, manifest.space_version()) != manifest.space_version()) {
      ClearSamples();
    }
    queries_.AddQuery(request.query(), request_count, now, random_);
    recent_queries_.AddQuery(request.query(), request_count, now, random_);
    if (queries_per_audit > 0 && random_.NextBelow(queries_per_audit) < request_count) {
      answers_.AddAnswer(request, response, is_near_denied_ids,
                         std::max(request_count, queries_per_audit), random_, merged);
    }
  }

  // Also clears an unused stream.
  bool PollForAnswers() {
    const std::lock_guard lock(mutex_);
    if (Clock::now() - period_start_time_ > kStreamRetention) ClearSamples();
    return !answers_.empty();
  }

  pb::AnswerSample TakeAnswers(const pb::TakeAnswersRequest& request) {
    const std::lock_guard lock(mutex_);
    if (request.page_token() == 0) {
      unsent_sample_ = answers_.TakeAnswers(request);
    } else if (request.page_token() != unsent_sample_.next_page_token()) {
      return {};
    }
    return RemoveFirstPage(unsent_sample_, request.page_bytes());
  }

  pb::LiveQueries GetQueries(const pb::GetLiveQueriesRequest& request) {
    const std::lock_guard lock(mutex_);
    const QueryReservoir& reservoir = request.is_recent() ? recent_queries_ : queries_;
    pb::LiveQueries queries = reservoir.GetQueries(request.max_query_count(), Clock::now());
    queries.set_space_version(space_version_);
    return queries;
  }

 private:
  // A period ends after a second or after a second's worth of samples.
  void UpdateSamplingRate(TimePoint now) {
    const double seconds = ToSeconds(now - period_start_time_);
    if (++period_sample_count_ < kMaxSamplesPerSecond && seconds < 1) return;
    const double request_rate = period_sample_count_ / seconds * GetRequestsPerSample();
    requests_per_sample_.store(1 + static_cast<uint32_t>(request_rate / kMaxSamplesPerSecond),
                               std::memory_order_relaxed);
    period_start_time_ = now;
    period_sample_count_ = 0;
  }

  void ClearSamples() {
    queries_.Clear();
    recent_queries_.Clear();
    answers_ = {};
    unsent_sample_ = {};
  }

  // Every request reads it, so it has its own cache line.
  std::atomic<uint32_t> requests_per_sample_ = 1;
  alignas(64) std::mutex mutex_;
  TimePoint period_start_time_ = Clock::now();
  uint32_t period_sample_count_ = 0;
  uint64_t space_version_ = 0;
  Random random_{GenerateRandomId()};
  QueryReservoir queries_{kMaxQueryCount, kHalfLife};
  QueryReservoir recent_queries_{kMaxRecentQueryCount, kRecentHalfLife};
  AnswerReservoir answers_;
  // The remaining pages of the last TakeAnswers.
  pb::AnswerSample unsent_sample_;
};

void TrafficSampler::Recorder::RecordAnswer(const pb::VersionManifest& manifest,
                                            const v1::SearchRequest& request,
                                            const v1::SearchResponse& response,
                                            bool is_near_denied_ids) {
  RecordAnswer(manifest, [&](AnswerConsumer consume_answer, Random& /*random*/) {
    consume_answer(request, response, is_near_denied_ids, /*merged=*/nullptr);
  });
}

void TrafficSampler::Recorder::RecordAnswer(
    const pb::VersionManifest& manifest,
    absl::FunctionRef<void(AnswerConsumer, Random&)> provide_answer) {
  Stream*& stream = stream_by_key_hash_[absl::HashOf(manifest.index(), manifest.model_tag())];
  if (stream == nullptr) stream = &sampler_->GetStream(manifest.index(), manifest.model_tag());
  const uint32_t request_count = stream->GetRequestsPerSample();
  if (random_.NextBelow(request_count) != 0) return;
  const auto add_sample = [&](const v1::SearchRequest& request, const v1::SearchResponse& response,
                              bool is_near_denied_ids, const pb::MergedAnswer* merged) {
    stream->AddSample(manifest, request, response, is_near_denied_ids, merged, request_count,
                      sampler_->options_.queries_per_audit);
  };
  provide_answer(add_sample, random_);
}

TrafficSampler::TrafficSampler(const TrafficSamplerOptions& options) : options_(options) {}

TrafficSampler::~TrafficSampler() = default;

TrafficSampler::Stream& TrafficSampler::GetStream(const std::string& index,
                                                  const std::string& model_tag) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<Stream>& stream = streams_[{index, model_tag}];
  if (stream == nullptr) stream = std::make_unique<Stream>();
  return *stream;
}

pb::ReportAuditsResponse TrafficSampler::ReportAudits(const pb::ReportAuditsRequest& request) {
  const std::lock_guard lock(mutex_);
  last_report_ = request;
  pb::ReportAuditsResponse response;
  for (const auto& [key, stream] : streams_) {
    if (!stream->PollForAnswers()) continue;
    pb::ReportAuditsResponse::Stream& pending = *response.add_pending_streams();
    pending.set_index(key.first);
    pending.set_model_tag(key.second);
  }
  return response;
}

pb::AnswerSample TrafficSampler::TakeAnswers(const pb::TakeAnswersRequest& request) {
  return GetStream(request.index(), request.model_tag()).TakeAnswers(request);
}

pb::LiveQueries TrafficSampler::GetLiveQueries(const pb::GetLiveQueriesRequest& request) {
  return GetStream(request.index(), request.model_tag()).GetQueries(request);
}

pb::ReportAuditsRequest TrafficSampler::GetLastReport() const {
  const std::lock_guard lock(mutex_);
  return last_report_;
}

}  // namespace flashvec

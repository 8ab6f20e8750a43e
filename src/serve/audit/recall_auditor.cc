#include "serve/audit/recall_auditor.h"

#include <algorithm>
#include <future>

#include <spdlog/spdlog.h>

#include "index/query/deep_probe.h"
#include "util/periodic_thread.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kDriveBudgetShare = 0.01;
constexpr Duration kAuditSearchTimeout = std::chrono::seconds(2);

// Frees the sample of a dropped index or a retired model tag. Longer than a day, so that a daily
// build finds the sample of an index that is queried once a day.
constexpr Duration kStreamRetention = std::chrono::hours(48);

}  // namespace

RecallAuditor::RecallAuditor(const RecallAuditOptions& options, double drive_bytes_per_second,
                             SearchFunction search)
    : options_(options),
      max_bytes_per_second_(kDriveBudgetShare * drive_bytes_per_second),
      search_(std::move(search)),
      thread_([this](const std::stop_token& stop_token) { RunAudits(stop_token); }) {}

void RecallAuditor::Stop() { thread_ = {}; }

void RecallAuditor::ObserveQuery(const pb::VersionManifest& manifest,
                                 const v1::SearchRequest& request) {
  // Audits are chosen by count. The first answer after some time is more often that of a slow, hard
  // query, which would bias the estimate; see journal/recall-drift.md.
  const uint64_t query_count = query_count_.fetch_add(1, std::memory_order_relaxed) + 1;
  const bool is_audit_due =
      options_.queries_per_audit > 0 && query_count % options_.queries_per_audit == 0;
  const TimePoint now = Clock::now();
  if (!is_audit_due && now < next_sample_time_.load(std::memory_order_relaxed)) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock.owns_lock()) SampleQuery(manifest, request, is_audit_due, now);
}

void RecallAuditor::SampleQuery(const pb::VersionManifest& manifest,
                                const v1::SearchRequest& request, bool is_audit_due,
                                TimePoint now) {
  next_sample_time_.store(now + options_.sample_interval, std::memory_order_relaxed);
  StreamKey key(manifest.index(), manifest.model_tag());
  auto position = streams_.find(key);
  if (position == streams_.end()) {
    std::erase_if(streams_, [now](const auto& entry) {
      return now - entry.second.last_query_time > kStreamRetention;
    });
    position =
        streams_.emplace(std::move(key), Stream{QueryReservoir(options_.max_sample_query_count)})
            .first;
  }
  Stream& stream = position->second;
  stream.last_query_time = now;
  if (std::exchange(stream.version, manifest.version()) != manifest.version()) {
    stream.estimates.clear();
  }

  const uint64_t query_hash = stream.reservoir.AddQuery(request.query(), now);
  // The promise is about distinct queries, so a popular query must not fill the window.
  if (!is_audit_due || pending_audit_.has_value() ||
      std::ranges::count(stream.estimates, query_hash, &Estimate::query_hash) > 0) {
    return;
  }
  pending_audit_ = Audit{.query_hash = query_hash,
                         .version = manifest.version(),
                         .model = manifest.probe_model(),
                         .report = manifest.recall_report()};
  pending_audit_->request.set_index(manifest.index());
  pending_audit_->request.set_model_tag(manifest.model_tag());
  pending_audit_->request.set_k(request.k());
  *pending_audit_->request.mutable_query() = request.query();
  audit_is_pending_.notify_one();
}

void RecallAuditor::RunAudits(const std::stop_token& stop_token) {
  while (const std::optional<Audit> audit = WaitForAudit(stop_token)) {
    uint64_t byte_count = 0;
    const absl::StatusOr<double> recall = EstimateQueryRecall(*audit, byte_count);
    if (recall.ok()) {
      RecordEstimate(*audit, *recall);
    } else {
      spdlog::debug("skipped a recall audit: {}", recall.status().ToString());
    }
    SleepUnlessStopped(FromSeconds(static_cast<double>(byte_count) / max_bytes_per_second_),
                       stop_token);
  }
}

std::optional<RecallAuditor::Audit> RecallAuditor::WaitForAudit(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  audit_is_pending_.wait(lock, stop_token, [this] { return pending_audit_.has_value(); });
  if (stop_token.stop_requested()) return std::nullopt;
  return std::exchange(pending_audit_, std::nullopt);
}

absl::StatusOr<double> RecallAuditor::EstimateQueryRecall(const Audit& audit,
                                                          uint64_t& byte_count) const {
  const size_t k = audit.request.k();
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(audit.model));
  ASSIGN_OR_RETURN(const v1::SearchResponse answer, SearchWithModel(audit, model, byte_count));
  const ProbeModel deep_model = CreateDeepProbeModel(model, k, answer.cost().lists_scanned());
  ASSIGN_OR_RETURN(const v1::SearchResponse deep_answer,
                   SearchWithModel(audit, deep_model, byte_count));
  return EstimateRecall(audit.report, k, ComputeOverlap(answer.ids(), deep_answer.ids()));
}

absl::StatusOr<v1::SearchResponse> RecallAuditor::SearchWithModel(const Audit& audit,
                                                                  const ProbeModel& model,
                                                                  uint64_t& byte_count) const {
  std::promise<absl::StatusOr<v1::SearchResponse>> promise;
  auto future = promise.get_future();
  search_(
      audit.request,
      {.deadline = Clock::now() + kAuditSearchTimeout,
       .audit_model = std::make_shared<const ProbeModel>(model)},
      [promise = std::move(promise)](const absl::StatusOr<v1::SearchResponse*>& answer) mutable {
        promise.set_value(answer.ok() ? absl::StatusOr<v1::SearchResponse>(std::move(**answer))
                                      : answer.status());
      });
  ASSIGN_OR_RETURN(v1::SearchResponse response, future.get());
  byte_count += response.cost().drive_bytes_read();
  if (response.version() != audit.version) return absl::AbortedError("the version has changed");
  return response;
}

void RecallAuditor::RecordEstimate(const Audit& audit, double recall) {
  const std::lock_guard lock(mutex_);
  const auto position = streams_.find({audit.request.index(), audit.request.model_tag()});
  if (position == streams_.end() || position->second.version != audit.version) return;
  std::deque<Estimate>& estimates = position->second.estimates;
  estimates.push_back({audit.query_hash, recall});
  if (estimates.size() > options_.window_audit_count) estimates.pop_front();
}

std::vector<v1::RecallAudit> RecallAuditor::GetAudits() const {
  const std::lock_guard lock(mutex_);
  std::vector<v1::RecallAudit> audits;
  for (const auto& [key, stream] : streams_) {
    if (stream.estimates.empty()) continue;
    SampleMoments recalls;
    for (const Estimate& estimate : stream.estimates) recalls.AddValue(estimate.recall);
    v1::RecallAudit& audit = audits.emplace_back();
    audit.set_index(key.first);
    audit.set_model_tag(key.second);
    audit.set_version(stream.version);
    audit.set_query_count(recalls.count());
    audit.set_recall_mean(std::clamp(recalls.GetMean(), 0.0, 1.0));
    audit.set_recall_variance(recalls.GetVariance());
  }
  return audits;
}

pb::LiveQueries RecallAuditor::GetLiveQueries(const pb::GetLiveQueriesRequest& request) const {
  const std::lock_guard lock(mutex_);
  const auto position = streams_.find({request.index(), request.model_tag()});
  if (position == streams_.end()) return {};
  const TimePoint min_time = request.has_max_age_seconds()
                                 ? Clock::now() - FromSeconds(request.max_age_seconds())
                                 : TimePoint::min();
  return position->second.reservoir.GetNewestQueries(request.max_query_count(), min_time);
}

}  // namespace flashvec

#include "control/drift/version_auditor.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "build/audit/answer_scoring.h"
#include "catalog/denylist.h"
#include "catalog/records.h"
#include "storage/objects/version_files.h"
#include "util/random.h"
#include "util/random_id.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

constexpr std::string_view kAuditPrefix = "audits";

// The exact search then takes about 1 µs for each row.
constexpr size_t kMaxBatchSize = 2000;
// A kind with 2% of the traffic has 80 answers.
constexpr size_t kMaxWindowSize = 4000;
constexpr uint64_t kLargeDenylistChange = 1000;

// How often an audit reads the stored rows.
constexpr double kRowPassCount = 2;

uint64_t GetVectorBytes(const v1::VersionSummary& summary) {
  return summary.vector_count() * summary.dimension() * sizeof(float);
}

// UNAVAILABLE if there is none. Assumes that all workers have the threads of the largest.
absl::StatusOr<size_t> CountWorkerThreads(TaskDispatcher& dispatcher) {
  const size_t worker_count =
      std::ranges::count_if(dispatcher.ListWorkers(), [](const v1::WorkerInfo& worker) {
        return worker.state() != v1::WORKER_STATE_DOWN &&
               worker.state() != v1::WORKER_STATE_QUARANTINED;
      });
  if (worker_count == 0) {
    return absl::UnavailableError(
        "no worker is running, or all are quarantined; see `flashvec status`");
  }
  return worker_count * dispatcher.GetMaxThreadCount();
}

// An answer from before a denial, less the denied ids, is an answer for a smaller k. `answer` is
// a pb::SampledAnswer or a pb::MergedAnswer.
void RemoveDeniedIds(const Denylist& denylist, auto& answer) {
  auto& ids = *answer.mutable_ids();
  const auto removed =
      std::ranges::remove_if(ids, [&](uint64_t id) { return denylist.Contains(id); });
  answer.set_k(answer.k() - removed.size());
  ids.erase(removed.begin(), removed.end());
}

// An answer from before an `allow` could not have those ids, so they must not count as misses.
void ExcludeAllowedIds(const DenylistHistory& history, pb::SampledAnswer& answer) {
  const auto first_entry = history.allowed_ids.upper_bound(answer.denylist_revision());
  if (first_entry == history.allowed_ids.end()) return;
  absl::flat_hash_set<uint64_t> result_ids(answer.ids().begin(), answer.ids().end());
  result_ids.insert(answer.merged().ids().begin(), answer.merged().ids().end());
  for (auto entry = first_entry; entry != history.allowed_ids.end(); ++entry) {
    for (const uint64_t id : entry->second) {
      // A result was denied only after the answer.
      if (!result_ids.contains(id)) answer.add_exclude_ids(id);
    }
  }
}

}  // namespace

VersionAuditor::VersionAuditor(const DriftOptions& options, const BuildContext& context,
                               LiveTraffic& traffic, const v1::IndexInfo& index,
                               const v1::VersionInfo& version)
    : options_(options),
      context_(context),
      traffic_(traffic),
      summary_(version.summary()),
      window_denied_id_count_(index.denied_id_count()) {
  report_.set_index(index.name());
  report_.set_model_tag(summary_.model_tag());
  report_.set_version(version.version());
}

void VersionAuditor::FollowCompaction(const v1::VersionInfo& version) {
  if (version.version() == report_.version()) return;
  summary_ = version.summary();
  report_.set_version(version.version());
  // Those written rows are now in the lists, and the gate has measured them there.
  for (AuditedAnswer& answer : window_) {
    answer.written_neighbor_count = answer.written_hit_count = 0;
  }
  report_.clear_written_row_recall();
  if (violation_ && violation_->concerns_written_rows) {
    violation_ = FindRecallViolation(window_, summary_);
  }
}

void VersionAuditor::TrackDenylistSize(uint64_t denied_id_count) {
  const auto [min_count, max_count] = std::minmax(denied_id_count, window_denied_id_count_);
  if (max_count - min_count < kLargeDenylistChange) return;
  window_denied_id_count_ = denied_id_count;
  answer_count_since_change_ = 0;
  // The nodes first need answers from the new revision.
  if (!std::exchange(may_start_early_, true)) {
    early_due_time_ = std::max(early_due_time_, Clock::now() + options_.min_audit_interval / 2);
  }
}

bool VersionAuditor::IsAuditDue() const {
  // Such a version has no lists to calibrate.
  if (summary_.vector_count() == 0) return false;
  return Clock::now() >= (may_start_early_ ? early_due_time_ : due_time_);
}

void VersionAuditor::RunAudit(const std::stop_token& stop_token,
                              absl::FunctionRef<void()> on_progress) {
  const TimePoint start_time = Clock::now();
  attempt_seconds_ = 0;
  cpu_seconds_ = 0;
  const absl::StatusOr<size_t> thread_count = CountWorkerThreads(context_.dispatcher);
  auto batch = thread_count.ok() ? ScoreBatch(stop_token, on_progress) : thread_count.status();
  if (stop_token.stop_requested() || (batch.ok() && batch->empty())) return;

  const AuditCost cost = {
      .worker_seconds = cost_estimator_.ChargeAudit(attempt_seconds_, cpu_seconds_, batch.ok()),
      .read_bytes = batch.ok() ? kRowPassCount * static_cast<double>(GetVectorBytes(summary_)) : 0};
  may_start_early_ = false;
  early_due_time_ = std::max(due_time_, start_time);
  due_time_ = early_due_time_ +
              ComputeAuditInterval(options_, cost, static_cast<double>(thread_count.value_or(1)));
  if (!batch.ok() && report_.error().empty()) {
    spdlog::warn("cannot audit version {} of index {}: {}", report_.version(), report_.index(),
                 batch.status().message());
  }
  report_.set_error(SanitizeMessage(batch.status().message()));
  if (!batch.ok()) return;
  spdlog::debug("audited {} answers of index {} in {:.2f} s of worker time", batch->size(),
                report_.index(), attempt_seconds_);
  EvaluateBatch(*std::move(batch));
}

absl::StatusOr<std::vector<AuditedAnswer>> VersionAuditor::ScoreBatch(
    const std::stop_token& stop_token, absl::FunctionRef<void()> on_progress) {
  ASSIGN_OR_RETURN(const DenylistRevision denylist, context_.fleet.GetDenylist(report_.index()));
  pb::TakeAnswersRequest request;
  request.set_index(report_.index());
  request.set_model_tag(report_.model_tag());
  request.set_version(report_.version());
  request.set_denylist_revision(denylist.revision);
  request.set_earlier_revision_count(denylist.revision - denylist.history.first_revision);
  request.set_max_answer_count(kMaxBatchSize);
  ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, context_.fleet.GetClusterStatus());
  pb::AnswerSample sample = traffic_.TakeAnswers(cluster, request);
  std::vector<AuditedAnswer> batch;
  if (sample.answers().empty()) return batch;

  // This also deletes what late attempts and earlier leaders have left, as will the next audit.
  const absl::Cleanup delete_objects = [this] {
    context_.store.DeleteAll(kAuditPrefix).IgnoreError();
  };
  const std::string prefix = absl::StrCat(kAuditPrefix, "/", absl::Hex(GenerateRandomId()));
  ASSIGN_OR_RETURN(const pb::ObjectRef denylist_copy,
                   CopyDenylist(context_.store, denylist.ref, denylist.recent_ids, prefix));
  pb::AnswerSample scored_sample;
  ASSIGN_OR_RETURN(const Denylist denied_ids, Denylist::Read(context_.store, denylist_copy));
  ASSIGN_OR_RETURN(const pb::IndexRecord index, context_.fleet.ReadIndexRecord(report_.index()));
  for (pb::SampledAnswer& answer : *sample.mutable_answers()) {
    // After the restore of a backup, an index without a log has a revision too.
    if (!index.has_writes()) answer.clear_revision();
    const uint32_t requested_k = answer.k();
    const auto excluded_id_count = static_cast<uint32_t>(answer.exclude_ids().size());
    if (answer.denylist_revision() < denylist.revision) {
      RemoveDeniedIds(denied_ids, answer);
      if (answer.has_merged()) RemoveDeniedIds(denied_ids, *answer.mutable_merged());
      ExcludeAllowedIds(denylist.history, answer);
    }
    // The score would mostly consist of assumed hits.
    if (2 * answer.k() < requested_k) continue;
    batch.push_back({.query = {answer.query().begin(), answer.query().end()},
                     .k = requested_k,
                     .excluded_id_count = excluded_id_count,
                     .list_count = answer.list_count(),
                     .is_near_denied_ids = answer.is_near_denied_ids(),
                     .is_flagged = answer.is_below_target()});
    *scored_sample.add_answers() = std::move(answer);
  }
  if (batch.empty()) return batch;

  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(context_.store, GetManifestRef(summary_)));
  const auto run_stage = [&](StagePlan plan) {
    return RunStage(std::move(plan), prefix, stop_token, on_progress);
  };
  ASSIGN_OR_RETURN(
      const std::vector<AnswerScore> scores,
      ScoreAnswers(manifest, denylist_copy, scored_sample, context_.store, prefix, run_stage));
  std::vector<AuditedAnswer> complete_answers;
  for (int i = 0; i < scored_sample.answers_size(); ++i) {
    const pb::SampledAnswer& answer = scored_sample.answers(i);
    const AnswerScore& score = scores[i];
    // Results that were denied later count as hits, so a denial never lowers an earlier score.
    const double assumed_hit_share = 1 - static_cast<double>(answer.k()) / batch[i].k;
    const std::optional<double> recall =
        answer.merged().has_needed_depth() ? score.merged_recall
                                           : score.recall + (1 - score.recall) * assumed_hit_share;
    if (!recall) continue;
    AuditedAnswer& audited = complete_answers.emplace_back(std::move(batch[i]));
    audited.recall = *recall;
    audited.written_neighbor_count = score.written_neighbor_count;
    audited.written_hit_count = score.written_hit_count;
    client_recalls_.push_back(score.merged_recall.value_or(*recall));
    if (client_recalls_.size() > kMaxWindowSize) client_recalls_.pop_front();
  }
  return complete_answers;
}

absl::StatusOr<StageResults> VersionAuditor::RunStage(StagePlan plan,
                                                      const std::string& object_prefix,
                                                      const std::stop_token& stop_token,
                                                      absl::FunctionRef<void()> on_progress) {
  v1::BuildStage statistics;
  statistics.set_name(plan.name);
  statistics.set_attempt_seconds(attempt_seconds_);
  statistics.set_cpu_seconds(cpu_seconds_);
  StageSchedule schedule(context_.options, absl::StrCat(object_prefix, "/attempts/", plan.name),
                         std::move(plan.tasks), statistics,
                         {.vector_bytes = GetVectorBytes(summary_)});
  StageResults results;
  RETURN_IF_ERROR(
      context_.dispatcher.RunStage(std::move(schedule), stop_token, [&](StageUpdate update) {
        on_progress();
        std::ranges::move(update.results, std::back_inserter(results));
        attempt_seconds_ = update.statistics.attempt_seconds();
        cpu_seconds_ = update.statistics.cpu_seconds();
        if (!update.damage_errors.empty()) return update.damage_errors.front();
        if (update.statistics.running_attempt_count() > 0) return absl::OkStatus();
        return CountWorkerThreads(context_.dispatcher).status();
      }));
  return results;
}

void VersionAuditor::EvaluateBatch(std::vector<AuditedAnswer> batch) {
  // It is in the order of the nodes.
  Random(window_.size()).Shuffle(batch);
  // The window would dilute a sudden change, and one batch may be too small to show a slight one.
  violation_ = FindRecallViolation(batch, summary_);
  answer_count_since_change_ += batch.size();
  std::ranges::move(batch, std::back_inserter(window_));
  if (window_.size() > kMaxWindowSize) {
    window_.erase(window_.begin(), window_.end() - kMaxWindowSize);
  }
  if (!violation_ && answer_count_since_change_ < window_.size()) {
    violation_ = FindRecallViolation(std::span(window_).last(answer_count_since_change_), summary_);
  }
  if (!violation_) violation_ = FindRecallViolation(window_, summary_);

  SampleMoments recalls;
  for (const double recall : client_recalls_) recalls.AddValue(recall);
  report_.set_query_count(recalls.count());
  report_.set_recall_mean(recalls.GetMean());
  report_.set_recall_variance(recalls.GetVariance());
  report_.clear_written_row_recall();
  if (const auto recall = ComputeWrittenRowRecall(window_)) report_.set_written_row_recall(*recall);
}

}  // namespace flashvec

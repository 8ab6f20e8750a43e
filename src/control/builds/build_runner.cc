#include "control/builds/build_runner.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "control/builds/build_kind.h"
#include "control/builds/build_spec.h"
#include "control/builds/stage_runner.h"
#include "control/fleet/build_log.h"
#include "storage/objects/version_files.h"
#include "util/release.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kRetryDelay(500);
constexpr uint32_t kLargeStageTaskCount = 50;

// Repeats `operation` while it returns UNAVAILABLE, until `stop_token` is triggered.
absl::Status RetryWhileUnavailable(const std::stop_token& stop_token,
                                   absl::FunctionRef<absl::Status()> operation) {
  absl::Status logged_status;
  while (true) {
    absl::Status status = operation();
    if (!absl::IsUnavailable(status) || !SleepUnlessStopped(kRetryDelay, stop_token)) return status;
    if (std::exchange(logged_status, status) == status) continue;
    spdlog::warn("retrying a step of a build: {}", status.message());
  }
}

// An error in the input may concern a column that the request does not name.
absl::Status AddInheritedOptions(const pb::BuildRecord& record, const absl::Status& error) {
  if (!absl::IsInvalidArgument(error) || !record.inherits_attribute_columns()) return error;
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s (the build has the attributes of the served version; to change them, pass "
      "--attribute-columns, which may be \"\", and --allow-schema-change)",
      error.message()));
}

// Whether `record` is a compaction of a version that has been deleted. The compactor cancels such a
// build, unless the build notices first.
bool IsObsoleteCompaction(const BuildContext& context, const pb::BuildRecord& record) {
  if (GetBuildKind(record) != BuildKind::kCompaction) return false;
  const auto index = context.fleet.ReadIndexRecord(record.info().index());
  return index.ok() && !index->versions().contains(record.compacted_version());
}

}  // namespace

BuildRunner::BuildRunner(const BuildContext& context, StoredBuild build,
                         std::optional<v1::StartBuildRequest> request,
                         std::vector<std::weak_ptr<const BuildRunner>> predecessors)
    : context_(context),
      initial_record_(build.record),
      request_(std::move(request)),
      predecessors_(std::move(predecessors)),
      build_(context.catalog, std::move(build), term_stop_.get_token()),
      thread_([this] { RunBuild(); }) {}

void BuildRunner::RequestStop() {
  term_stop_.request_stop();
  work_stop_.request_stop();
}

void BuildRunner::RunBuild() {
  const absl::Status status = AdvanceToFinalState();
  if (status.ok() || term_stop_.stop_requested() || build_.has_lost_ownership()) return;
  const bool is_cancelled =
      status == CreateBuildCancelledError() || IsObsoleteCompaction(context_, initial_record_) ||
      (work_stop_.stop_requested() && build_.info().state() != v1::BUILD_STATE_PUBLISHING);
  RetryWhileUnavailable(term_stop_.get_token(), [&] {
    return context_.fleet.RecordBuildFailure(build_.info().index(), build_.info().version(),
                                             is_cancelled);
  }).IgnoreError();
  if (term_stop_.stop_requested()) return;
  if (is_cancelled) {
    SaveState(v1::BUILD_STATE_CANCELLED, CreateBuildCancelledError()).IgnoreError();
  } else {
    SaveState(v1::BUILD_STATE_FAILED, AddInheritedOptions(initial_record_, status)).IgnoreError();
  }
}

absl::Status BuildRunner::AdvanceToFinalState() {
  if (request_) {
    RETURN_IF_ERROR(build_.SaveChanges({.request = &*request_}));
  } else {
    std::optional<pb::ObjectRef> registered_manifest;
    bool was_published = false;
    RETURN_IF_ERROR(RetryWhileUnavailable(term_stop_.get_token(), [&]() -> absl::Status {
      ASSIGN_OR_RETURN(request_, context_.catalog.ReadRequest(initial_record_.object_prefix()));
      ASSIGN_OR_RETURN(registered_manifest, context_.fleet.CheckBuildMayResume(
                                                build_.info().index(), build_.info().version()));
      if (registered_manifest) return absl::OkStatus();
      // The version may have expired, since a compaction has taken its place.
      ASSIGN_OR_RETURN(const auto index, context_.fleet.ReadIndexRecord(build_.info().index()));
      const pb::BuildLogEntry* entry = FindBuildLogEntry(index, build_.info().version());
      was_published = entry != nullptr && entry->state() == pb::BuildLogEntry::STATE_PUBLISHED &&
                      !request_->no_publish();
      const absl::Status status =
          was_published ? context_.fleet.AcknowledgeChanges() : absl::OkStatus();
      return status.ok() ? status : absl::UnavailableError(status.message());
    }));
    if (was_published) return SaveState(v1::BUILD_STATE_PUBLISHED);
    // A record from an old etcd snapshot is behind the index, which may be serving the version.
    if (registered_manifest) {
      // The publication may be in progress, so a store error must not fail the build.
      RecordManifest(*registered_manifest, term_stop_.get_token()).IgnoreError();
      RETURN_IF_ERROR(SaveState(v1::BUILD_STATE_PUBLISHING));
      return PublishVersion(Clock::now());
    }
  }
  if (build_.info().state() == v1::BUILD_STATE_RUNNING) {
    if (!build_.record().has_manifest()) RETURN_IF_ERROR(ProduceVersion());
    RETURN_IF_ERROR(DiscardLargeStages());
    RETURN_IF_ERROR(SaveState(v1::BUILD_STATE_WAITING));
  }
  const bool is_waiting = build_.info().state() == v1::BUILD_STATE_WAITING;
  if (is_waiting) RETURN_IF_ERROR(WaitForPredecessors());
  // `unload` needs a registered version, so the build waits for the store while `cancel` applies.
  pb::VersionManifest manifest;
  const std::stop_token stop_token = (is_waiting ? work_stop_ : term_stop_).get_token();
  RETURN_IF_ERROR(RetryWhileUnavailable(stop_token, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(manifest, ReadManifest(context_.store, build_.record().manifest()));
    return absl::OkStatus();
  }));
  if (stop_token.stop_requested()) return absl::CancelledError("the build was stopped");
  if (is_waiting) RETURN_IF_ERROR(SaveState(v1::BUILD_STATE_PUBLISHING));
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(RetryWhileUnavailable(term_stop_.get_token(), [&] {
    return context_.fleet.RegisterVersion(
        manifest, build_.record().manifest(),
        {.recalibrated_version = initial_record_.base_version(),
         .rebuilt_version = initial_record_.rebuilt_version(),
         .rebuilt_shard_id = initial_record_.rebuilt_shard_id(),
         .compacted_version = initial_record_.compacted_version(),
         .original_version = initial_record_.original_version(),
         .base_build_version = initial_record_.base_build_version(),
         .is_catch_up = initial_record_.is_catch_up()});
  }));
  return PublishVersion(start_time);
}

absl::Status BuildRunner::ProduceVersion() {
  if (initial_record_.release() != GetRelease()) {
    return absl::FailedPreconditionError(
        "the build was started by release " + initial_record_.release() +
        ", whose task outputs this controller cannot use; repeat the build");
  }
  const std::stop_token stop_token = work_stop_.get_token();
  ASSIGN_OR_RETURN(const pb::BuildSpec spec, CreateBuildSpec(*request_, build_.record()));
  std::vector<pb::TaskResult> results;
  RETURN_IF_ERROR(RetryWhileUnavailable(stop_token, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(results, context_.catalog.ListResults(spec.object_prefix()));
    // A build with results has passed the check, and its record has protected the objects since.
    return results.empty() ? CheckBaseIsRetained() : absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(const pb::ObjectRef manifest_ref,
                   RunStages(context_, spec, results, build_, stop_token));
  return RecordManifest(manifest_ref, stop_token);
}

absl::Status BuildRunner::RecordManifest(const pb::ObjectRef& manifest_ref,
                                         const std::stop_token& stop_token) {
  RETURN_IF_ERROR(RetryWhileUnavailable(stop_token, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const auto manifest, ReadManifest(context_.store, manifest_ref));
    build_.info().set_vector_count(manifest.vector_count());
    return absl::OkStatus();
  }));
  *build_.record().mutable_manifest() = manifest_ref;
  build_.info().set_progress(1);
  return absl::OkStatus();
}

// Leaving RUNNING deletes all results in one transaction, during which etcd applies no other.
absl::Status BuildRunner::DiscardLargeStages() {
  for (int stage = 0; stage < build_.info().stages_size(); ++stage) {
    if (build_.info().stages(stage).task_count() < kLargeStageTaskCount) continue;
    RETURN_IF_ERROR(build_.SaveChanges({.discarded_stage = stage}));
  }
  return absl::OkStatus();
}

// The saved record protects the base version's objects, unless that version expired first.
absl::Status BuildRunner::CheckBaseIsRetained() {
  if (!initial_record_.has_base_manifest()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto manifests, context_.fleet.ListRetainedManifests());
  if (std::ranges::count(manifests, initial_record_.base_manifest().key(), &pb::ObjectRef::key)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("version %d, whose objects this build uses, has expired",
                      std::max(initial_record_.base_version(), initial_record_.rebuilt_version())));
}

absl::Status BuildRunner::WaitForPredecessors() {
  for (const std::weak_ptr<const BuildRunner>& weak_predecessor : predecessors_) {
    const std::shared_ptr<const BuildRunner> predecessor = weak_predecessor.lock();
    while (predecessor != nullptr && !work_stop_.stop_requested()) {
      const auto info =
          predecessor->build().WaitUntilFinal(std::chrono::seconds(1), work_stop_.get_token());
      if (info && IsFinal(info->state())) break;
      build_.ShareChanges();
    }
  }
  if (work_stop_.stop_requested()) return absl::CancelledError("the build was stopped");
  return absl::OkStatus();
}

absl::Status BuildRunner::PublishVersion(TimePoint start_time) {
  const std::stop_token stop_token = term_stop_.get_token();
  if (request_->no_publish()) return SaveState(v1::BUILD_STATE_STORED);

  v1::PublishRequest request;
  request.set_index(request_->index());
  request.set_version(build_.info().version());
  request.set_allow_shrink(request_->allow_shrink());
  request.set_allow_space_change(request_->allow_space_change());
  request.set_allow_schema_change(request_->allow_schema_change());
  request.set_allow_missing_upserts(request_->allow_missing_upserts());
  request.set_allow_stale_export(request_->allow_stale_export());
  const absl::Status status = RetryWhileUnavailable(stop_token, [&] {
    absl::Status result;
    if (GetBuildKind(initial_record_) != BuildKind::kCompaction) {
      result = context_.catch_up_version(request, stop_token);
    }
    if (result.ok()) result = context_.fleet.PublishAutomatically(request, stop_token);
    // An unacknowledged switch is neither PUBLISHED nor STORED.
    return absl::IsUnknown(result) ? absl::UnavailableError(result.message()) : result;
  });
  if (stop_token.stop_requested()) return absl::CancelledError("the term has ended");
  build_.info().set_publication_seconds(ToSeconds(Clock::now() - start_time));
  return SaveState(status.ok() ? v1::BUILD_STATE_PUBLISHED : v1::BUILD_STATE_STORED, status);
}

absl::Status BuildRunner::SaveState(v1::BuildState state, const absl::Status& error) {
  build_.info().set_state(state);
  build_.info().set_error_code(error.raw_code());
  build_.info().set_error(SanitizeMessage(error.message()));
  RETURN_IF_ERROR(build_.SaveChanges());
  spdlog::info("{}: {} {}", initial_record_.object_prefix(), v1::BuildState_Name(state),
               error.message());
  context_.request_garbage_collection();
  return absl::OkStatus();
}

}  // namespace flashvec

#include "control/builds/build_manager.h"

#include <algorithm>
#include <ctime>
#include <ranges>
#include <utility>

#include <absl/strings/str_format.h>

#include "build/stages/check_schema.h"
#include "catalog/denylist.h"
#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "catalog/version_schema.h"
#include "control/builds/build_kind.h"
#include "control/builds/build_revisions.h"
#include "control/builds/build_spec.h"
#include "control/builds/catch_up.h"
#include "control/builds/omitted_options.h"
#include "control/builds/repeated_request.h"
#include "control/builds/sample_merging.h"
#include "control/fleet/publication.h"
#include "control/fleet/request_log.h"
#include "control/scheduling/stage_share.h"
#include "storage/objects/version_files.h"
#include "util/name.h"
#include "util/periodic_thread.h"
#include "util/random_id.h"
#include "util/release.h"
#include "util/status_macros.h"
#include "writelog/pending_schemas.h"

namespace flashvec {
namespace {

// etcd refuses transactions above 1.5 MiB.
constexpr size_t kMaxRequestBytes = 1 << 20;
// Each has a thread.
constexpr size_t kMaxUnfinishedBuilds = 256;
// Of the builds that the controller starts, since writes or recall wait for them. The default
// is 10.
constexpr uint32_t kAutomaticBuildPriority = 30;
constexpr double kMaxWaitSeconds = 10;
constexpr std::chrono::seconds kSaveTimeout(10);

// No query waits for the compaction of a previous version. If the workers cannot keep up with both,
// that one therefore takes longer, and merges more writes at a time.
uint32_t ChooseAutomaticPriority(const pb::IndexRecord& index, const pb::BuildRecord& record) {
  const bool is_previous = std::ranges::any_of(index.tags(), [&](const auto& entry) {
    return entry.second.previous_version() == record.compacted_version();
  });
  return is_previous && !record.has_correction() ? kDefaultBuildPriority : kAutomaticBuildPriority;
}

absl::Status ValidateRequest(const v1::StartBuildRequest& request) {
  RETURN_IF_ERROR(ValidateName("index", request.index()));
  RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
  RETURN_IF_ERROR(ValidateRequestId(request.request_id()));
  if (request.ByteSizeLong() > kMaxRequestBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the request has %d bytes and the limit is %d; give the inputs as directories or globs",
        request.ByteSizeLong(), kMaxRequestBytes));
  }
  return absl::OkStatus();
}

void SetVersion(uint64_t version, uint64_t prefix_id, pb::BuildRecord& record) {
  record.mutable_info()->set_version(version);
  record.set_object_prefix(FormatObjectPrefix(record.info().index(), version, prefix_id));
}

pb::BuildLogEntry CreateBuildLogEntry(const pb::BuildRecord& record) {
  pb::BuildLogEntry entry;
  if (!record.request_id().empty()) {
    entry.set_id_hash(HashBytes(record.request_id()));
    entry.set_request_hash(record.request_hash());
  }
  entry.set_should_publish(record.should_publish());
  entry.set_object_prefix_id(GenerateRandomId());
  if (GetBuildKind(record) == BuildKind::kCompaction) {
    entry.set_original_version(record.original_version());
  }
  return entry;
}

absl::StatusOr<v1::BuildInfo> RequireSaved(std::optional<v1::BuildInfo> info) {
  if (!info) return absl::UnavailableError("the build has not been written to etcd yet");
  return *std::move(info);
}

bool HasEnded(const BuildRunner& runner) {
  const std::optional<v1::BuildInfo> info = runner.build().WaitUntilSaved({});
  return info && IsFinal(info->state());
}

// Lets the first stages refuse what the publication would. They compare the input with the version
// that it replaces or, for a new tag, with the newest serving version.
void SelectComparedVersion(const v1::StartBuildRequest& request, const pb::IndexRecord& index,
                           pb::BuildRecord& record) {
  const uint64_t replaced_version = FindReplacedVersion(index, request.model_tag());
  const uint64_t version =
      replaced_version != 0 ? replaced_version : FindNewestServedVersion(index);
  if (version == 0) return;
  const v1::VersionSummary& summary = index.versions().at(version).summary();
  *record.mutable_served_manifest() = GetManifestRef(summary);
  record.set_prefers_signed_ids(summary.has_signed_ids());
  if (request.no_publish()) return;
  if (!request.allow_shrink() && FindCurrentVersion(index, summary.model_tag()) == version) {
    record.set_min_vector_count(ComputeMinVectorCount(summary.vector_count()));
  }
  record.set_requires_served_space(replaced_version != 0 && !request.allow_space_change());
  record.set_requires_served_schema(replaced_version != 0 && !request.allow_schema_change());
}

}  // namespace

absl::StatusOr<std::shared_ptr<BuildManager>> BuildManager::Start(
    const BuildControlOptions& options, EtcdClient& etcd, const LeaderFence& fence,
    ObjectStore& store, std::shared_ptr<FleetManager> fleet, std::shared_ptr<LiveTraffic> traffic,
    std::shared_ptr<WriteLogs> logs) {
  std::shared_ptr<BuildManager> manager(new BuildManager(
      options, etcd, fence, store, std::move(fleet), std::move(traffic), std::move(logs)));
  ASSIGN_OR_RETURN(std::vector<StoredBuild> builds, manager->catalog_.ListBuilds());
  // Two builds that were started together may have been written in the other order.
  std::ranges::stable_sort(builds, {},
                           [](const StoredBuild& build) { return build.record.info().version(); });
  // A resumed build must find the compaction that it has started.
  const std::lock_guard lock(manager->start_mutex_);
  for (StoredBuild& build : builds) {
    if (IsFinal(build.record.info().state())) continue;
    RETURN_IF_ERROR(manager->AddRunner(std::move(build), std::nullopt).status());
  }
  return manager;
}

BuildManager::BuildManager(const BuildControlOptions& options, EtcdClient& etcd,
                           const LeaderFence& fence, ObjectStore& store,
                           std::shared_ptr<FleetManager> fleet,
                           std::shared_ptr<LiveTraffic> traffic, std::shared_ptr<WriteLogs> logs)
    : fleet_(std::move(fleet)),
      traffic_(std::move(traffic)),
      logs_(std::move(logs)),
      catalog_(etcd, fence),
      dispatcher_(options),
      garbage_collector_(options.garbage_collection_interval, catalog_, store, *fleet_),
      context_{options,
               catalog_,
               store,
               *fleet_,
               dispatcher_,
               [this] { garbage_collector_.RequestCollection(); },
               [this](const v1::PublishRequest& request, const std::stop_token& stop_token) {
                 return CatchUpVersion(*this, *traffic_, request, PublicationSource::kBuild,
                                       stop_token);
               }} {}

void BuildManager::Stop() {
  term_stop_.request_stop();
  dispatcher_.Stop();
  // A runner that waits for a compaction needs the mutex.
  std::unique_lock lock(runners_mutex_);
  const std::vector<RunnerPointer> runners = std::exchange(runners_, {});
  lock.unlock();
  for (const RunnerPointer& runner : runners) runner->RequestStop();
  for (const RunnerPointer& runner : runners) runner->JoinThread();
  garbage_collector_.Stop();
}

absl::StatusOr<v1::BuildInfo> BuildManager::StartBuild(const v1::StartBuildRequest& request) {
  pb::LiveQueries live_queries;
  if (request.queries_file().empty()) {
    ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet_->ReadIndexRecord(request.index()));
    const std::string model_tag = ResolveModelTag(index, request.model_tag());
    ASSIGN_OR_RETURN(live_queries, traffic_->FetchQueries(request.index(), model_tag));
  }
  return StartBuildWithQueries(request, live_queries, /*correction=*/std::nullopt);
}

absl::StatusOr<v1::BuildInfo> BuildManager::StartBuildWithQueries(
    const v1::StartBuildRequest& request, const pb::LiveQueries& live_queries,
    const std::optional<pb::DriftCorrection>& correction) {
  RETURN_IF_ERROR(ValidateRequest(request));
  std::unique_lock lock(start_mutex_);
  ASSIGN_OR_RETURN(const uint64_t earlier_version, FindEarlierBuild(request));
  if (earlier_version != 0) {
    lock.unlock();
    v1::GetBuildRequest get_request;
    get_request.set_index(request.index());
    get_request.set_version(earlier_version);
    return GetBuild(get_request);
  }
  ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet_->ReadIndexRecord(request.index()));
  pb::BuildRecord record;
  if (correction) *record.mutable_correction() = *correction;
  ASSIGN_OR_RETURN(const RunnerPointer runner, CreateBuild(request, index, live_queries, record));
  lock.unlock();
  return RequireSaved(runner->build().WaitUntilSaved(kSaveTimeout));
}

absl::StatusOr<v1::BuildInfo> BuildManager::StartCompaction(const pb::IndexRecord& index,
                                                            uint64_t version) {
  const std::string& model_tag = index.versions().at(version).summary().model_tag();
  ASSIGN_OR_RETURN(auto live_queries, traffic_->FetchQueries(index.name(), model_tag));
  std::unique_lock lock(start_mutex_);
  ASSIGN_OR_RETURN(const pb::IndexRecord current_index, fleet_->ReadIndexRecord(index.name()));
  if (std::ranges::count(ListLoadedVersions(current_index), version) == 0) {
    return absl::NotFoundError(absl::StrFormat("version %d is not loaded", version));
  }
  // Another version may be in another embedding space than the live queries.
  if (FindCurrentVersion(index, model_tag) != version ||
      FindCurrentVersion(current_index, model_tag) != version) {
    live_queries.Clear();
  }
  for (const pb::BuildRecord& build : ListUnfinishedBuilds(index.name())) {
    if (build.info().version() == version ||
        MergesWritesOfVersion(build, index.versions().at(version))) {
      return absl::AbortedError(absl::StrFormat("build %d is unfinished", build.info().version()));
    }
  }
  ASSIGN_OR_RETURN(const RunnerPointer runner,
                   CreateCompaction(current_index, version, live_queries, /*is_catch_up=*/false));
  lock.unlock();
  return RequireSaved(runner->build().WaitUntilSaved(kSaveTimeout));
}

absl::StatusOr<v1::BuildInfo> BuildManager::StartCatchUpCompaction(const std::string& index_name,
                                                                   uint64_t version) {
  std::unique_lock lock(start_mutex_);
  RunnerPointer runner = FindRunner([&](const pb::BuildRecord& record) {
    return record.info().index() == index_name && record.compacted_version() == version &&
           record.is_catch_up();
  });
  if (runner == nullptr || HasEnded(*runner)) {
    ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet_->ReadIndexRecord(index_name));
    if (!index.versions().contains(version) || index.versions().at(version).was_compacted()) {
      return absl::UnavailableError(absl::StrFormat("version %d has been replaced", version));
    }
    ASSIGN_OR_RETURN(runner, CreateCompaction(index, version, {}, /*is_catch_up=*/true));
  }
  lock.unlock();
  return RequireSaved(runner->build().WaitUntilSaved(kSaveTimeout));
}

absl::StatusOr<BuildManager::RunnerPointer> BuildManager::CreateCompaction(
    const pb::IndexRecord& index, uint64_t version, const pb::LiveQueries& live_queries,
    bool is_catch_up) {
  v1::StartBuildRequest request;
  request.set_index(index.name());
  request.set_model_tag(index.versions().at(version).summary().model_tag());
  request.set_rebuild(true);
  request.set_no_publish(is_catch_up);
  pb::BuildRecord record;
  record.set_compacted_version(version);
  record.set_is_catch_up(is_catch_up);
  return CreateBuild(std::move(request), index, live_queries, std::move(record));
}

absl::StatusOr<v1::IndexInfo> BuildManager::Publish(const v1::PublishRequest& request,
                                                    const std::stop_token& stop_token) {
  if (request.mode() != v1::PUBLISH_MODE_UNLOAD) {
    RETURN_IF_ERROR(
        CatchUpVersion(*this, *traffic_, request, PublicationSource::kCommand, stop_token));
    return fleet_->Publish(request, stop_token);
  }
  ASSIGN_OR_RETURN(v1::IndexInfo info, fleet_->Publish(request, stop_token));
  for (const v1::VersionInfo& version : info.versions()) {
    if (version.state() == v1::VERSION_STATE_STORED &&
        (version.version() == request.version() ||
         std::ranges::count(version.replaced_versions(), request.version()) != 0)) {
      CancelCompactions(request.index(), version.version(), /*includes_catch_up=*/true);
    }
  }
  return info;
}

std::vector<pb::BuildRecord> BuildManager::ListUnfinishedBuilds(const std::string& index) {
  const std::lock_guard lock(runners_mutex_);
  std::vector<pb::BuildRecord> records;
  for (const RunnerPointer& runner : runners_) {
    if (runner->initial_record().info().index() != index) continue;
    pb::BuildRecord record = runner->initial_record();
    if (const auto info = runner->build().WaitUntilSaved({})) *record.mutable_info() = *info;
    if (!IsFinal(record.info().state())) records.push_back(std::move(record));
  }
  return records;
}

void BuildManager::CancelCompactions(const std::string& index, uint64_t version,
                                     bool includes_catch_up) {
  const std::lock_guard lock(runners_mutex_);
  for (const RunnerPointer& runner : runners_) {
    const pb::BuildRecord& record = runner->initial_record();
    if (record.info().index() == index && record.compacted_version() == version &&
        (includes_catch_up || !record.is_catch_up())) {
      runner->RequestCancellation();
    }
  }
}

absl::Status BuildManager::TrimWriteLog(const pb::IndexRecord& index) {
  if (IsDropped(index)) {
    RETURN_IF_ERROR(logs_->DiscardWritesIfDropped(index.name()));
    return logs_->TrimLog(index.name(), /*revision=*/0);
  }
  ASSIGN_OR_RETURN(const LogRange log, logs_->GetRange(index.name()));
  // A later build finds the new trimmed revision in the index record.
  std::unique_lock lock(start_mutex_);
  const int64_t unix_seconds = std::time(nullptr);
  if (unix_seconds < last_unix_seconds_) wall_clock_step_time_ = Clock::now();
  last_unix_seconds_ = unix_seconds;
  LogUsage usage = {.head_revision = log.head_revision,
                    .unix_seconds = unix_seconds,
                    .start_revision = log.start_revision,
                    .wall_clock_age = Clock::now() - wall_clock_step_time_};
  for (const pb::BuildRecord& build : ListUnfinishedBuilds(index.name())) {
    usage.min_build_revision = std::min(usage.min_build_revision, build.input_revision());
  }
  ASSIGN_OR_RETURN(const uint64_t revision,
                   fleet_->ReleaseWrites(index.name(), index.last_dropped_version(), usage));
  lock.unlock();
  // This also deletes the segments that a drop or an interrupted call has left.
  return logs_->TrimLog(index.name(), revision);
}

absl::StatusOr<uint64_t> BuildManager::FindEarlierBuild(const v1::StartBuildRequest& request) {
  if (request.request_id().empty()) return 0;
  ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet_->ReadIndexRecord(request.index()));
  const RunnerPointer runner = FindRunner([&](const pb::BuildRecord& record) {
    return record.request_id() == request.request_id() && record.info().index() == request.index();
  });
  if (runner != nullptr) RETURN_IF_ERROR(RequireSaved(runner->build().WaitUntilSaved({})).status());
  ASSIGN_OR_RETURN(const std::vector<StoredBuild> builds, catalog_.ListBuilds(request.index()));
  return FindBuildOfRequest(request, builds, index);
}

absl::StatusOr<BuildManager::RunnerPointer> BuildManager::CreateBuild(
    v1::StartBuildRequest request, const pb::IndexRecord& index,
    const pb::LiveQueries& live_queries, pb::BuildRecord record) {
  record.set_request_id(request.request_id());
  record.set_request_hash(HashRequest(request));
  if (record.has_correction() || record.compacted_version() != 0) {
    request.set_priority(ChooseAutomaticPriority(index, record));
  } else {
    request.set_model_tag(ResolveModelTag(index, request.model_tag()));
  }
  record.set_release(GetRelease());
  record.set_should_publish(!request.no_publish());
  v1::BuildInfo& info = *record.mutable_info();
  info.set_index(request.index());
  info.set_model_tag(request.model_tag());
  if (request.priority() > kMaxBuildPriority) {
    return absl::InvalidArgumentError(absl::StrFormat("priority is %d; it must be at most %d",
                                                      request.priority(), kMaxBuildPriority));
  }
  info.set_priority(request.priority());
  info.set_compacted_version(record.compacted_version());
  info.set_state(v1::BUILD_STATE_RUNNING);
  info.set_start_unix_seconds(std::time(nullptr));
  const uint64_t replaced_version = FindReplacedVersion(index, request.model_tag());
  v1::VersionSummary replaced_schema;
  if (request.recalibrate() || request.rebuild()) {
    RETURN_IF_ERROR(SelectBaseVersion(index, request, record));
  } else {
    // The metrics identify a build of stored vectors by its lack of an input.
    info.set_input(DescribeInputs(request.inputs()));
    SelectComparedVersion(request, index, record);
    if (replaced_version != 0) {
      const v1::StartBuildRequest sent_request = request;
      ASSIGN_OR_RETURN(
          replaced_schema,
          FillOmittedOptions(context_.store, index.versions().at(replaced_version), request));
      record.set_inherits_embedding_column(sent_request.embedding_column() !=
                                           request.embedding_column());
      record.set_inherits_id_column(sent_request.id_column() != request.id_column());
      record.set_inherits_attribute_columns(sent_request.input_options().attribute_columns_size() !=
                                            request.input_options().attribute_columns_size());
    }
  }
  RETURN_IF_ERROR(logs_->DiscardWritesIfDropped(request.index()));
  LogRange log = {index.min_revision(), index.min_revision()};
  if (index.has_writes()) {
    ASSIGN_OR_RETURN(log, logs_->GetRange(request.index()));
  }
  RETURN_IF_ERROR(ChooseRevisions(request, index, log, record));
  ASSIGN_OR_RETURN(const ShardSizes sizes,
                   fleet_->ChooseShardSizes(request.index(), request.model_tag()));
  record.set_shard_count(request.shard_count() != 0 ? request.shard_count() : sizes.shard_count);
  record.set_node_count(request.shard_count() != 0 ? 0 : sizes.node_count);
  record.set_replica_count(sizes.replica_count);
  record.set_max_overlapping_bytes(sizes.max_overlapping_bytes);
  record.set_max_extra_thread_count(dispatcher_.GetMaxThreadCount() - 1);

  pb::BuildLogEntry log_entry = CreateBuildLogEntry(record);
  AssumedSpace space;
  if (!record.has_base_manifest()) {
    log_entry.set_model_tag(request.model_tag());
    log_entry.set_metric(request.metric());
    space = ChooseAssumedSpace(index, request.model_tag(), replaced_version);
    log_entry.set_space_id(space.joinable_spaces.has_provisional_id() ? kNewSpaceId
                                                                      : space.space_id);
    if (!space.joinable_spaces.unverified_ids().empty()) {
      std::set<uint64_t> running_builds;
      for (const pb::BuildRecord& build : ListUnfinishedBuilds(request.index())) {
        running_builds.insert(build.info().version());
      }
      ASSIGN_OR_RETURN(const pb::IndexRecord latest, fleet_->ReadIndexRecord(request.index()));
      EraseOpenSpaces(latest, request.model_tag(), running_builds, space.joinable_spaces);
    }
    *record.mutable_joinable_spaces() = space.joinable_spaces;
    if (space.version != 0) {
      *record.mutable_space_manifest() = GetManifestRef(index.versions().at(space.version));
    }
    for (const std::string& name : request.input_options().attribute_columns()) {
      if (std::ranges::count(replaced_schema.attributes(), name, &v1::AttributeSchema::name) == 0) {
        log_entry.add_added_attributes(name);
      }
    }
  }
  // Validation uses a placeholder version, since an invalid request must not create the index.
  SetVersion(1, log_entry.object_prefix_id(), record);
  ASSIGN_OR_RETURN(const pb::BuildSpec spec, CreateBuildSpec(request, record));
  if (spec.requires_served_schema()) {
    RETURN_IF_ERROR(
        CheckSchemaCompatibility(replaced_version, replaced_schema, DescribeRequestedSchema(spec)));
  }
  ASSIGN_OR_RETURN(const uint64_t version,
                   fleet_->ReserveVersion(request.index(), record.shard_count(), log_entry,
                                          index.last_dropped_version()));
  SetVersion(version, log_entry.object_prefix_id(), record);
  record.set_assumed_space_id(space.space_id == kNewSpaceId ? version : space.space_id);
  if (CountLiveQueries(live_queries) > 0) {
    ASSIGN_OR_RETURN(*record.mutable_live_queries(),
                     WriteObject(context_.store, record.object_prefix() + "/live-queries",
                                 live_queries.SerializeAsString()));
  }
  ASSIGN_OR_RETURN(const DenylistRevision denylist, fleet_->GetDenylist(request.index()));
  ASSIGN_OR_RETURN(
      *record.mutable_denylist(),
      CopyDenylist(context_.store, denylist.ref, denylist.recent_ids, record.object_prefix()));
  record.set_only_merges_writes(GetBuildKind(record) == BuildKind::kRebuild &&
                                spec.is_compaction());
  if (record.only_merges_writes() && record.should_publish()) {
    CancelCompactions(request.index(), replaced_version, /*includes_catch_up=*/false);
  }
  return AddRunner({std::move(record)}, std::move(request));
}

absl::Status BuildManager::SelectBaseVersion(const pb::IndexRecord& index,
                                             v1::StartBuildRequest& request,
                                             pb::BuildRecord& record) {
  const uint64_t served_version = record.compacted_version() != 0
                                      ? record.compacted_version()
                                      : FindCurrentVersion(index, request.model_tag());
  if (served_version == 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "index %s serves no version with model_tag '%s'", request.index(), request.model_tag()));
  }
  const pb::VersionRecord& served = index.versions().at(served_version);
  const pb::ObjectRef base_ref = GetManifestRef(served);
  ASSIGN_OR_RETURN(const pb::VersionManifest base, ReadManifest(context_.store, base_ref));
  // A correction of drift passes the settings of the original build, which a reshard may have
  // changed.
  if (!record.has_correction()) RETURN_IF_ERROR(CheckInheritedSettings(base, request));
  InheritSettings(base, request);
  *record.mutable_base_manifest() = base_ref;
  record.set_input_revision(base.base_revision());
  record.set_original_version(GetOriginalVersion(index, served_version));
  if (request.recalibrate()) {
    record.set_base_version(base.version());
    record.set_base_build_version(served.summary().build_version());
    return absl::OkStatus();
  }
  record.set_rebuilt_version(served.summary().build_version());
  record.set_rebuilt_shard_id(served.shards(0).id());
  return absl::OkStatus();
}

absl::StatusOr<BuildManager::RunnerPointer> BuildManager::AddRunner(
    StoredBuild build, std::optional<v1::StartBuildRequest> request) {
  const std::lock_guard lock(runners_mutex_);
  if (term_stop_.stop_requested()) return absl::UnavailableError("the leader's term has ended");
  std::erase_if(runners_, [](const RunnerPointer& runner) {
    if (!HasEnded(*runner)) return false;
    runner->JoinThread();
    return true;
  });
  if (request && runners_.size() >= kMaxUnfinishedBuilds) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("%d builds are unfinished, which is the limit", runners_.size()));
  }
  std::vector<std::weak_ptr<const BuildRunner>> predecessors;
  for (const RunnerPointer& runner : runners_) {
    if (MustPublishBefore(runner->initial_record(), build.record)) predecessors.push_back(runner);
  }
  return runners_.emplace_back(std::make_shared<BuildRunner>(
      context_, std::move(build), std::move(request), std::move(predecessors)));
}

BuildManager::RunnerPointer BuildManager::FindRunner(
    absl::FunctionRef<bool(const pb::BuildRecord&)> matches) {
  const std::lock_guard lock(runners_mutex_);
  for (const RunnerPointer& runner : std::views::reverse(runners_)) {
    if (matches(runner->initial_record())) return runner;
  }
  return nullptr;
}

BuildManager::RunnerPointer BuildManager::FindRunner(const std::string& index, uint64_t version) {
  return FindRunner([&](const pb::BuildRecord& record) {
    return record.info().index() == index && record.info().version() == version;
  });
}

absl::StatusOr<pb::BuildRecord> BuildManager::FindRecord(const std::string& index,
                                                         uint64_t version) {
  RETURN_IF_ERROR(ValidateName("index", index));
  ASSIGN_OR_RETURN(std::vector<StoredBuild> builds, catalog_.ListBuilds(index));
  for (StoredBuild& build : std::views::reverse(builds)) {
    const v1::BuildInfo& info = build.record.info();
    if (version == 0 ? info.compacted_version() == 0 : info.version() == version) {
      return std::move(build.record);
    }
  }
  return absl::NotFoundError(version == 0
                                 ? absl::StrFormat("index %s has no build", index)
                                 : absl::StrFormat("index %s has no build %d", index, version));
}

absl::StatusOr<v1::BuildInfo> BuildManager::GetBuild(const v1::GetBuildRequest& request) {
  if (!(request.wait_seconds() >= 0 && request.wait_seconds() <= kMaxWaitSeconds)) {
    return absl::InvalidArgumentError(absl::StrFormat("wait_seconds is %g; it must be in [0, %g]",
                                                      request.wait_seconds(), kMaxWaitSeconds));
  }
  RunnerPointer runner = FindRunner(request.index(), request.version());
  if (runner == nullptr) {
    const absl::StatusOr<pb::BuildRecord> record = FindRecord(request.index(), request.version());
    if (absl::IsNotFound(record.status())) {
      ASSIGN_OR_RETURN(std::optional<v1::BuildInfo> build, FindLostBuild(request));
      if (build) return *std::move(build);
    }
    RETURN_IF_ERROR(record.status());
    runner = FindRunner(request.index(), record->info().version());
    if (runner == nullptr) return record->info();
  }
  return RequireSaved(
      runner->build().WaitUntilFinal(FromSeconds(request.wait_seconds()), term_stop_.get_token()));
}

absl::StatusOr<std::optional<v1::BuildInfo>> BuildManager::FindLostBuild(
    const v1::GetBuildRequest& request) {
  ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet_->ReadIndexRecord(request.index()));
  const bool selects_newest = request.version() == 0 && !index.build_log().empty();
  std::optional<v1::BuildInfo> build = DescribeLostBuild(
      index, selects_newest ? index.build_log().rbegin()->version() : request.version());
  if (build && build->state() == v1::BUILD_STATE_PUBLISHED) {
    RETURN_IF_ERROR(fleet_->AcknowledgeChanges());
  } else if (build && !IsFinal(build->state())) {
    SleepUnlessStopped(FromSeconds(request.wait_seconds()), term_stop_.get_token());
  }
  return build;
}

absl::StatusOr<v1::StartBuildRequest> BuildManager::GetBuildSettings(
    const v1::GetBuildRequest& request) {
  ASSIGN_OR_RETURN(const pb::BuildRecord record, FindRecord(request.index(), request.version()));
  return catalog_.ReadRequest(record.object_prefix());
}

absl::StatusOr<v1::ListBuildsResponse> BuildManager::ListBuilds(
    const v1::ListBuildsRequest& request) {
  if (!request.index().empty()) RETURN_IF_ERROR(ValidateName("index", request.index()));
  ASSIGN_OR_RETURN(const std::vector<StoredBuild> builds, catalog_.ListBuilds(request.index()));
  v1::ListBuildsResponse response;
  for (const StoredBuild& build : builds) {
    const RunnerPointer runner = FindRunner([&](const pb::BuildRecord& record) {
      return record.object_prefix() == build.record.object_prefix();
    });
    const auto live_info = runner ? runner->build().WaitUntilSaved({}) : std::nullopt;
    *response.add_builds() = live_info.value_or(build.record.info());
  }
  return response;
}

absl::StatusOr<v1::BuildInfo> BuildManager::CancelBuild(const v1::CancelBuildRequest& request) {
  if (request.version() == 0) return absl::InvalidArgumentError("version is required");
  if (const RunnerPointer runner = FindRunner(request.index(), request.version())) {
    runner->RequestCancellation();
  }
  v1::GetBuildRequest get_request;
  get_request.set_index(request.index());
  get_request.set_version(request.version());
  get_request.set_wait_seconds(1);
  ASSIGN_OR_RETURN(v1::BuildInfo info, GetBuild(get_request));
  if (info.state() == v1::BUILD_STATE_CANCELLED) {
    RETURN_IF_ERROR(fleet_->InvalidateSnapshots(request.index()));
    return info;
  }
  if (info.state() < v1::BUILD_STATE_PUBLISHING) {
    return absl::UnavailableError("the cancellation has not taken effect yet");
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("build %d of index %s is in state %s and cannot be cancelled%s",
                      request.version(), request.index(), v1::BuildState_Name(info.state()),
                      IsFinal(info.state()) ? "" : "; `flashvec unload` stops its publication"));
}

absl::StatusOr<v1::ListWorkersResponse> BuildManager::ListWorkers(
    const v1::ListWorkersRequest& /*request*/) {
  v1::ListWorkersResponse response;
  for (v1::WorkerInfo& worker : dispatcher_.ListWorkers()) {
    *response.add_workers() = std::move(worker);
  }
  return response;
}

}  // namespace flashvec

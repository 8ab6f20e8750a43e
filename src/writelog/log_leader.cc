#include "writelog/log_leader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "flashvec/internal/log_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "rpc/outcome.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);
// For how long a new leader opens no log while a node has not reported its revisions.
constexpr Duration kReportTimeout = std::chrono::seconds(2);
// Of logs that are written at once.
constexpr size_t kMaxThreadCount = 128;
// Of all logs.
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;
// A segment ends with the call that reaches one of these.
constexpr size_t kSegmentRowCount = 20'000;
constexpr size_t kSegmentBytes = size_t{16} << 20;

absl::Status CreateStoppedError() { return absl::UnavailableError("the leader's term has ended"); }

bool DoesIndexExist(const pb::IndexRecord& record) {
  return !record.name().empty() && !IsDropped(record);
}

// Whether no served version needs the objects that the log has lost.
bool MayContinueLog(const pb::IndexRecord& index, const LogEnd& end) {
  const auto has_lost_writes = [&](const auto& tag) {
    const uint64_t version = tag.second.current_version();
    return version == 0 ||
           index.versions().at(version).summary().base_revision() >= end.range.head_revision;
  };
  return end.has_newest_segment ||
         (end.is_exact && ServesAnyTag(index) &&
          std::all_of(index.tags().begin(), index.tags().end(), has_lost_writes));
}

// The revision up to which builds from files have given every served version its writes.
uint64_t FindReplacedRevision(const pb::IndexRecord& index) {
  std::optional<uint64_t> revision;
  for (const auto& [model_tag, tag] : index.tags()) {
    auto version = index.versions().find(tag.current_version());
    if (version == index.versions().end()) continue;
    const auto input = index.versions().find(version->second.summary().input_version());
    if (input != index.versions().end()) version = input;
    revision = std::min(revision.value_or(UINT64_MAX), version->second.summary().base_revision());
  }
  return revision.value_or(0);
}

// The lowest revision after which a version or a build may read the log.
uint64_t FindFirstNeededRevision(const pb::IndexRecord& index, uint64_t start_revision) {
  uint64_t revision = start_revision;
  for (const auto& [number, version] : index.versions()) {
    revision = std::min(revision, version.summary().base_revision());
  }
  return std::max(revision, index.trimmed_revision());
}

class LogService final : public pb::LogService::CallbackService {
 public:
  LogService(const LeaderScoped<LogLeader>& leader, const Security& security)
      : leader_(leader), security_(security) {}

  grpc::ServerUnaryReactor* Append(grpc::CallbackServerContext* context,
                                   const pb::AppendRequest* request,
                                   pb::AppendResponse* response) override {
    return StartCall(*context, [&](LogLeader& leader, grpc::ServerUnaryReactor* reactor) {
      if (const absl::Status status = leader.AuthorizeAppend(*request, security_); !status.ok()) {
        return reactor->Finish(ToGrpcStatus(status));
      }
      leader.StartAppend(*request, [reactor, response](const absl::StatusOr<uint64_t>& revision) {
        response->set_revision(revision.value_or(0));
        reactor->Finish(ToGrpcStatus(revision.status()));
      });
    });
  }

  grpc::ServerUnaryReactor* PollLogs(grpc::CallbackServerContext* context,
                                     const pb::PollLogsRequest* request,
                                     pb::PollLogsResponse* response) override {
    return StartCall(*context, [&](LogLeader& leader, grpc::ServerUnaryReactor* reactor) {
      leader.StartPoll(*request, *response, [reactor](const absl::Status& status) {
        reactor->Finish(ToGrpcStatus(status));
      });
    });
  }

  grpc::ServerUnaryReactor* ReportLoad(grpc::CallbackServerContext* context,
                                       const pb::FollowerLoad* request,
                                       pb::ReportLoadResponse* response) override {
    return StartCall(*context, [&](LogLeader& leader, grpc::ServerUnaryReactor* reactor) {
      *response = leader.AcceptLoadReport(*request);
      reactor->Finish(grpc::Status::OK);
    });
  }

 private:
  grpc::ServerUnaryReactor* StartCall(
      grpc::CallbackServerContext& context,
      absl::FunctionRef<void(LogLeader&, grpc::ServerUnaryReactor*)> start) const {
    const absl::Status status = AuthorizeCall(security_, context, Role::kCluster);
    const absl::StatusOr<std::shared_ptr<LogLeader>> leader = status.ok() ? leader_.Get() : status;
    if (!leader.ok()) return FinishCall(context, leader.status());
    grpc::ServerUnaryReactor* reactor = context.DefaultReactor();
    start(**leader, reactor);
    return reactor;
  }

  const LeaderScoped<LogLeader>& leader_;
  const Security& security_;
};

}  // namespace

LogLeader::LogLeader(ObjectStore& store, std::shared_ptr<LogCatalog> catalog,
                     std::shared_ptr<CommitMutexes> commit_mutexes)
    : store_(store),
      catalog_(std::move(catalog)),
      commit_mutexes_(std::move(commit_mutexes)),
      heads_([this] { return catalog_->ReadHeads(); },
             [this](const pb::LogHeads& heads) { return catalog_->WriteHeads(heads); }),
      pool_(kMaxThreadCount),
      confirmation_thread_(kMaintenanceInterval,
                           [this] {
                             if (catalog_->ListIndexesWithWrites().empty()) return;
                             if (ConfirmLeadership().ok()) heads_.StoreHeadsIfDue().IgnoreError();
                           }),
      maintenance_thread_(kMaintenanceInterval, [this] { MaintainLogs(); }) {}

LogLeader::~LogLeader() {
  Stop();
  WaitUntilStopped();
}

void LogLeader::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  feed_.Stop(CreateStoppedError());
  FailQueuedCalls(TimePoint::max(), CreateStoppedError());
}

void LogLeader::WaitUntilStopped() { pool_.WaitUntilIdle(); }

LogLeader::Log& LogLeader::GetLog(const std::string& index) {
  return logs_.try_emplace(index, store_, index).first->second;
}

absl::Status LogLeader::AuthorizeAppend(const pb::AppendRequest& request,
                                        const Security& security) const {
  const absl::StatusOr<RoleSet> roles = security.Authenticate(request.write_token());
  if (roles.ok() && roles->Contains(Role::kWrite)) return absl::OkStatus();
  absl::Status status = catalog_->AuthorizeAppendWithoutToken();
  if (!absl::IsPermissionDenied(status)) return status;
  return absl::PermissionDeniedError(
      "the method requires the write token; nodes and controllers need the same "
      "security.write_token");
}

void LogLeader::StartAppend(pb::AppendRequest request, const AppendCallback& on_done) {
  const absl::Status status = [&]() -> absl::Status {
    RETURN_IF_ERROR(CheckRecord(request.record()));
    const size_t byte_count = request.SpaceUsedLong();
    const TimePoint deadline = Clock::now() + std::chrono::microseconds(request.timeout_us());
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return CreateStoppedError();
    Log& log = GetLog(request.index());
    // Only the indexes with more than an equal share of the limit are turned away.
    if (queued_bytes_ >= kMaxQueuedBytes && log.queued_bytes >= kMaxQueuedBytes / logs_.size()) {
      return absl::UnavailableError(absl::StrCat(log.queued_bytes, " bytes of writes to index ",
                                                 request.index(), " are already waiting"));
    }
    CountQueuedBytes(log, static_cast<int64_t>(byte_count));
    log.calls.push_back({std::move(request), byte_count, deadline, on_done});
    ScheduleLog(log);
    return absl::OkStatus();
  }();
  if (!status.ok()) on_done(status);
}

void LogLeader::StartPoll(const pb::PollLogsRequest& request, pb::PollLogsResponse& response,
                          LogFeed::PollCallback on_done) {
  feed_.StartPoll(request, response, std::move(on_done));
  const std::lock_guard lock(mutex_);
  ScheduleDelayedLogs();
}

pb::ReportLoadResponse LogLeader::AcceptLoadReport(const pb::FollowerLoad& load) {
  pb::ReportLoadResponse response;
  const std::lock_guard lock(mutex_);
  account_.AddReport(load, Clock::now());
  ScheduleDelayedLogs();
  if (compaction_state_) *response.mutable_compactions() = compaction_state_->running_compactions;
  return response;
}

void LogLeader::SetCompactionState(CompactionState state) {
  const std::lock_guard lock(mutex_);
  compaction_state_ = std::move(state);
}

void LogLeader::CountQueuedBytes(Log& log, int64_t change) {
  log.queued_bytes += change;
  queued_bytes_ += change;
}

void LogLeader::ScheduleDelayedLogs() {
  for (Log* log : std::exchange(delayed_logs_, {})) {
    log->is_delayed = false;
    ScheduleLog(*log);
  }
}

void LogLeader::ScheduleLog(Log& log) {
  if (is_stopped_ || log.is_scheduled) return;
  Batch batch = TakeBatch(log);
  if (batch.calls.empty() && !log.calls.empty() && !std::exchange(log.is_delayed, true)) {
    delayed_logs_.push_back(&log);
  }
  if (batch.calls.empty() && !log.needs_refresh) return;
  log.is_scheduled = true;
  pool_.PostTask(
      [this, &log, batch = std::move(batch)]() mutable { ProcessLog(log, std::move(batch)); });
}

absl::Status LogLeader::GetMemoryRefusal(const std::string& index) const {
  const std::string refusal = feed_.GetReport(index).refusal();
  return refusal.empty() ? absl::OkStatus() : absl::ResourceExhaustedError(refusal);
}

absl::Status LogLeader::CheckUpsertLimit(const pb::AppendRequest& request) const {
  if (!compaction_state_ || request.record().kind() != pb::WRITE_KIND_UPSERT) {
    return absl::OkStatus();
  }
  const auto& refusals = compaction_state_->upsert_refusals;
  const auto refusal = refusals.find({request.index(), request.record().model_tag()});
  return refusal == refusals.end() ? absl::OkStatus()
                                   : absl::ResourceExhaustedError(refusal->second);
}

LogLeader::Batch LogLeader::TakeBatch(Log& log) {
  if (log.calls.empty()) return {};
  const std::string& index = log.stored.index();
  const std::shared_ptr<const pb::IndexRecord> record = catalog_->GetIndexRecord(index);
  Batch batch = {.is_probe = !log.refresh_status.ok() || !DoesIndexExist(*record)};
  const absl::Status memory_refusal = GetMemoryRefusal(index);
  const TimePoint now = Clock::now();
  // No node follows a log before its first write.
  const bool may_admit = !feed_.GetReport(index).is_behind() &&
                         (!record->has_writes() || account_.HasReport(index, now) ||
                          feed_.HasFollowerWithoutLoadReports());
  size_t row_count = 0;
  size_t byte_count = 0;
  while (!log.calls.empty() && row_count < kSegmentRowCount && byte_count < kSegmentBytes) {
    const pb::AppendRequest& request = log.calls.front().request;
    const absl::Status refusal = memory_refusal.ok() ? CheckUpsertLimit(request) : memory_refusal;
    if (batch.calls.empty()) batch.refusal = refusal;
    if (refusal != batch.refusal) break;
    const bool needs_admission = !batch.is_probe && refusal.ok() && !request.is_lookup();
    if (needs_admission &&
        !(may_admit && account_.TryAdmit(index, EstimateWriteCost(request.record()), now))) {
      break;
    }
    row_count += request.record().ids_size();
    byte_count += batch.calls.emplace_back(std::move(log.calls.front())).byte_count;
    log.calls.pop_front();
  }
  CountQueuedBytes(log, -static_cast<int64_t>(byte_count));
  return batch;
}

void LogLeader::ProcessLog(Log& log, Batch batch) {
  std::unique_lock writer_lock(log.writer_mutex);
  std::unique_lock lock(mutex_);
  const bool needs_refresh = std::exchange(log.needs_refresh, false) && !is_stopped_;
  lock.unlock();

  if (needs_refresh) RefreshLog(log).IgnoreError();
  const absl::Status status = batch.calls.empty() ? absl::OkStatus() : PrepareAppend(log);
  std::vector<QueuedCall> returned_calls;
  if (batch.is_probe && status.ok()) returned_calls.swap(batch.calls);
  std::vector<absl::StatusOr<uint64_t>> results(batch.calls.size());
  if (!status.ok()) std::ranges::fill(results, status);
  if (status.ok() && !batch.calls.empty()) results = AppendBatch(log, batch);
  lock.lock();
  account_.FinishCommit(log.stored.index(), log.writer ? log.writer->head_revision() : 0,
                        Clock::now());
  lock.unlock();
  PublishHead(log);
  writer_lock.unlock();

  const bool has_lease = GetLeaseTime() - kLeaseDuration < feed_.GetConfirmationTime();
  const absl::Status leadership =
      batch.calls.empty() || has_lease ? absl::OkStatus() : ConfirmLeadership();
  // The calls are committed, so an error does not fail them. Their nodes record the head too.
  if (leadership.ok() && !batch.calls.empty()) heads_.WaitUntilStored();
  for (size_t i = 0; i < batch.calls.size(); ++i) {
    batch.calls[i].on_done(leadership.ok() ? results[i] : MarkOutcomeUnknown(leadership));
  }
  lock.lock();
  for (QueuedCall& call : std::views::reverse(returned_calls)) {
    CountQueuedBytes(log, static_cast<int64_t>(call.byte_count));
    log.calls.push_front(std::move(call));
  }
  log.is_scheduled = false;
  ScheduleLog(log);
  if (!is_stopped_) return;
  lock.unlock();
  FailQueuedCalls(TimePoint::max(), CreateStoppedError());
}

absl::Status LogLeader::OpenWriter(Log& log) {
  if (log.writer != nullptr) return absl::OkStatus();
  ASSIGN_OR_RETURN(const uint64_t term, catalog_->GetTerm());
  log.writer = std::make_unique<LogWriter>(log.stored, term);
  return absl::OkStatus();
}

absl::StatusOr<LogEnd> LogLeader::FindEnd(const Log& log, const pb::IndexRecord& record) {
  const std::string& index = log.stored.index();
  if (!record.has_writes()) return FindLogEnd(log.stored, {});
  feed_.WaitForReports(catalog_->CountRunningNodes(), start_time_ + kReportTimeout);
  ASSIGN_OR_RETURN(const std::optional<uint64_t> recorded_revision, heads_.FindHead(index));
  uint64_t base_revision = 0;
  for (const auto& [number, version] : record.versions()) {
    base_revision = std::max(base_revision, version.summary().base_revision());
  }
  // A recorded head below a base revision is outdated, as in an old etcd snapshot.
  const LogEvidence evidence = {
      .known_revision =
          std::max({recorded_revision.value_or(0), base_revision, log.head_revision.load(),
                    feed_.GetReport(index).known_revision()}),
      .is_head = recorded_revision >= base_revision,
      .trimmed_revision = record.trimmed_revision()};
  if (evidence.is_head) heads_.RaiseHead(index, evidence.known_revision);
  return FindLogEnd(log.stored, evidence);
}

absl::Status LogLeader::OpenLog(Log& log, bool accepts_loss) {
  const bool is_verifying = GetLeaseTime() >= verification_time_;
  const std::string& index = log.stored.index();
  ASSIGN_OR_RETURN(const uint64_t term, catalog_->GetTerm());
  const std::shared_ptr<const pb::IndexRecord> record = catalog_->GetIndexRecord(index);
  ASSIGN_OR_RETURN(const LogEnd end, FindEnd(log, *record));
  log.head_revision = std::max(log.head_revision.load(), end.range.head_revision);
  if (is_verifying && end.is_exact) log.is_verified = true;
  if (!accepts_loss) RETURN_IF_ERROR(catalog_->CheckStoreIsCurrent(index));
  if (!end.loss.ok()) {
    if (!accepts_loss && !MayContinueLog(*record, end)) {
      return AddContext(end.loss,
                        absl::StrCat("the last known revision is ", end.range.head_revision));
    }
    RETURN_IF_ERROR(ContinueLog(log.stored, end, term));
    spdlog::warn("continuing the write log of index {} after its lost revision {}", index,
                 end.range.head_revision);
  }
  if (accepts_loss || !end.loss.ok()) log.writer = nullptr;
  RETURN_IF_ERROR(OpenWriter(log));
  RETURN_IF_ERROR(log.writer->RefreshHead());
  return log.writer->AdvanceRevision(record->min_revision());
}

absl::Status LogLeader::RefreshLog(Log& log, bool accepts_loss) {
  absl::Status status = OpenLog(log, accepts_loss);
  // The next write must still find a store that has not been adopted yet.
  log.may_be_outdated = !status.ok() || accepts_loss;
  PublishHead(log);
  const std::lock_guard lock(mutex_);
  if (std::exchange(log.refresh_status, status).code() != status.code() && !status.ok()) {
    spdlog::warn("cannot open the write log of index {}: {}", log.stored.index(), status.message());
  }
  return status;
}

absl::StatusOr<LogLeader::Log*> LogLeader::LockAndGetLog(const std::string& index) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return CreateStoppedError();
  return &GetLog(index);
}

absl::StatusOr<LogRange> LogLeader::ReadRange(const std::string& index) {
  ASSIGN_OR_RETURN(Log* const log, LockAndGetLog(index));
  const absl::Status store_status = catalog_->CheckStoreIsCurrent(index);
  if (absl::IsFailedPrecondition(store_status)) log->may_be_outdated = true;
  RETURN_IF_ERROR(store_status);
  ASSIGN_OR_RETURN(const LogEnd end, FindEnd(*log, *catalog_->GetIndexRecord(index)));
  if (!end.loss.ok()) log->may_be_outdated = true;
  if (!end.is_exact) return end.loss;
  heads_.RaiseHead(index, end.range.head_revision);
  return end.range;
}

absl::StatusOr<v1::RepairLogResponse> LogLeader::RepairLog(const std::string& index,
                                                           const pb::IndexRecord* backup,
                                                           bool may_have_successor) {
  ASSIGN_OR_RETURN(const uint64_t term, catalog_->GetTerm());
  v1::RepairLogResponse response;
  response.set_revision(catalog_->GetIndexRecord(index)->min_revision());
  if (!catalog_->GetIndexRecord(index)->has_writes()) return response;
  ASSIGN_OR_RETURN(Log* const log, LockAndGetLog(index));
  if (backup == nullptr) RETURN_IF_ERROR(catalog_->CheckStoreIsCurrent(index));
  std::unique_lock writer_lock(log->writer_mutex);
  RETURN_IF_ERROR(RefreshLog(*log, /*accepts_loss=*/true));
  if (backup != nullptr) {
    // A later start marker hides the segments of a backup that was copied over the store, and may
    // be the only object with the head.
    ASSIGN_OR_RETURN(const uint64_t marker_revision, log->stored.FindStartRevision());
    const uint64_t needed_revision = FindFirstNeededRevision(*backup, marker_revision);
    // The drop of an index without a log leaves no start marker, and no segment is that index's.
    const bool discards_all = may_have_successor && !backup->has_writes();
    if (needed_revision < marker_revision || discards_all) {
      RETURN_IF_ERROR(log->writer->AdvanceRevision(log->writer->head_revision() + 1));
      PublishHead(*log);
      if (may_have_successor) {
        RETURN_IF_ERROR(discards_all ? DiscardSegmentsAfter(log->stored, 0)
                                     : DiscardSegmentsAfterDrop(log->stored, needed_revision));
      }
    }
  }
  writer_lock.unlock();

  // The record is read later, so trimming cannot have passed its trimmed revision.
  ASSIGN_OR_RETURN(const uint64_t start_revision, log->stored.FindStartRevision());
  uint64_t first_revision =
      FindFirstNeededRevision(*catalog_->GetIndexRecord(index), start_revision);
  if (backup != nullptr) {
    first_revision = std::min(first_revision, FindFirstNeededRevision(*backup, start_revision));
  }
  ASSIGN_OR_RETURN(const FilledGaps gaps, FillGaps(log->stored, first_revision, term));

  writer_lock.lock();
  if (!gaps.unannounced.empty()) {
    spdlog::warn("giving up lost writes of index {} up to revision {}", index,
                 gaps.unannounced.rbegin()->first);
    log->writer = nullptr;
    log->may_be_outdated = true;
    RETURN_IF_ERROR(AnnounceLostWrites(log->stored, gaps, term));
    RETURN_IF_ERROR(RefreshLog(*log, /*accepts_loss=*/true));
  }
  response.mutable_lost_ranges()->Add(gaps.ranges.begin(), gaps.ranges.end());
  response.set_revision(log->head_revision);
  return response;
}

std::vector<std::string> LogLeader::ListLossErrors() {
  std::vector<std::string> errors;
  const std::lock_guard lock(mutex_);
  for (const auto& [index, log] : logs_) {
    if (absl::IsDataLoss(log.refresh_status) && !IsDropped(*catalog_->GetIndexRecord(index))) {
      errors.emplace_back(log.refresh_status.message());
    }
  }
  return errors;
}

absl::Status LogLeader::PrepareAppend(Log& log) {
  RETURN_IF_ERROR(OpenWriter(log));
  const std::string& index = log.stored.index();
  const std::shared_ptr<const pb::IndexRecord> record = catalog_->GetIndexRecord(index);
  if (!DoesIndexExist(*record)) {
    return absl::NotFoundError(absl::StrCat("index ", index, " does not exist"));
  }
  if (!record->has_writes()) {
    RETURN_IF_ERROR(log.stored.CheckConditionalWrites());
    RETURN_IF_ERROR(log.stored.CreateLog());
  }
  if (NeedsRefresh(log)) RETURN_IF_ERROR(RefreshLog(log));
  // An earlier attempt may have set the flag without its acknowledgement.
  if (record->has_writes() && log.writer->head_revision() > record->min_revision()) {
    return absl::OkStatus();
  }
  return catalog_->EnableWrites(index);
}

std::vector<absl::StatusOr<uint64_t>> LogLeader::AppendBatch(Log& log, Batch& batch) {
  const std::string& index = log.stored.index();
  std::vector<absl::StatusOr<uint64_t>> results(
      batch.calls.size(), absl::NotFoundError(absl::StrCat("index ", index, " was dropped")));
  const std::lock_guard commit_lock(commit_mutexes_->GetMutex(index));
  const std::shared_ptr<const pb::IndexRecord> record = catalog_->GetIndexRecord(index);
  const uint64_t dropped_version = record->last_dropped_version();
  log.writer->SetReplacedRevision(FindReplacedRevision(*record));
  std::vector<pb::AppendRequest> requests;
  std::vector<size_t> positions;
  std::vector<absl::Status> guard_refusals;
  for (size_t i = 0; i < batch.calls.size(); ++i) {
    pb::AppendRequest& request = batch.calls[i].request;
    if (!request.is_lookup() && request.version() <= dropped_version) continue;
    guard_refusals.push_back(CheckWriteGuards(*record, request));
    // An earlier attempt may have committed the call.
    if (!guard_refusals.back().ok()) request.set_is_lookup(true);
    requests.push_back(std::move(request));
    positions.push_back(i);
  }
  // A new leader has meanwhile waited for the reports of further nodes.
  batch.refusal.Update(GetMemoryRefusal(index));
  const auto revisions = log.writer->AppendCalls(requests, batch.refusal);
  for (size_t i = 0; i < positions.size(); ++i) {
    const bool is_refused = !guard_refusals[i].ok() && absl::IsNotFound(revisions[i].status());
    results[positions[i]] = is_refused ? guard_refusals[i] : revisions[i];
    if (IsOutcomeUnknown(revisions[i].status())) log.may_be_outdated = true;
  }
  return results;
}

void LogLeader::PublishHead(Log& log) {
  if (log.writer == nullptr && log.head_revision == 0) return;
  pb::LogUpdate update;
  if (log.writer != nullptr && log.writer->head_revision() > 0) {
    heads_.RaiseHead(log.stored.index(), log.writer->head_revision());
    log.head_revision = std::max(log.head_revision.load(), log.writer->head_revision());
    update.set_segment(log.writer->TakeNewestSegment());
  }
  {
    const std::lock_guard lock(mutex_);
    account_.ObserveHead(log.stored.index(), log.head_revision);
  }
  update.set_index(log.stored.index());
  update.set_head_revision(log.head_revision);
  update.set_is_verified(log.is_verified);
  feed_.PublishUpdate(std::move(update));
}

absl::Status LogLeader::DiscardRecordsIfDropped(const std::string& index,
                                                std::optional<uint64_t> discarded_version) {
  const uint64_t restart_revision = absl::ToUnixMicros(absl::Now());
  const auto find_dropped_version = [&]() -> std::optional<uint64_t> {
    const std::shared_ptr<const pb::IndexRecord> record = catalog_->GetIndexRecord(index);
    if (!record->has_writes() || !IsDropped(*record)) return std::nullopt;
    return record->last_dropped_version();
  };
  RETURN_IF_ERROR(catalog_->GetTerm().status());
  if (!find_dropped_version()) return absl::OkStatus();
  ASSIGN_OR_RETURN(Log* const log, LockAndGetLog(index));

  const std::lock_guard writer_lock(log->writer_mutex);
  // The index may have been created and written while this thread waited.
  const std::optional<uint64_t> dropped_version = find_dropped_version();
  if (!dropped_version) return absl::OkStatus();
  ASSIGN_OR_RETURN(const LogEnd end, FindEnd(*log, *catalog_->GetIndexRecord(index)));
  const bool is_discarded =
      dropped_version == discarded_version || dropped_version == log->discarded_version;
  if (is_discarded && end.loss.ok()) return absl::OkStatus();
  RETURN_IF_ERROR(catalog_->CheckStoreIsCurrent(index));
  RETURN_IF_ERROR(RefreshLog(*log, /*accepts_loss=*/true));
  RETURN_IF_ERROR(log->writer->DiscardRecords(restart_revision));
  log->discarded_version = dropped_version;
  PublishHead(*log);
  return absl::OkStatus();
}

void LogLeader::FailQueuedCalls(TimePoint max_deadline, const absl::Status& error) {
  std::vector<QueuedCall> failed_calls;
  std::unique_lock lock(mutex_);
  for (auto& [index, log] : logs_) {
    if (log.calls.empty()) continue;
    for (QueuedCall& call : std::exchange(log.calls, {})) {
      if (call.deadline > max_deadline) {
        log.calls.push_back(std::move(call));
      } else {
        CountQueuedBytes(log, -static_cast<int64_t>(call.byte_count));
        failed_calls.push_back(std::move(call));
      }
    }
  }
  lock.unlock();
  for (const QueuedCall& call : failed_calls) call.on_done(error);
}

absl::Status LogLeader::ConfirmLeadership() {
  const LeaseTime start_time = GetLeaseTime();
  RETURN_IF_ERROR(catalog_->ConfirmLeadership());
  feed_.SetConfirmationTime(start_time);
  return absl::OkStatus();
}

bool LogLeader::NeedsRefresh(const Log& log) const {
  return log.may_be_outdated || (!log.is_verified && GetLeaseTime() >= verification_time_) ||
         std::max(feed_.GetReport(log.stored.index()).known_revision(),
                  catalog_->GetIndexRecord(log.stored.index())->min_revision()) > log.head_revision;
}

void LogLeader::MaintainLogs() {
  feed_.SendHeartbeats();
  FailQueuedCalls(Clock::now(), absl::DeadlineExceededError(
                                    "the write has waited for the object store, or for "
                                    "nodes to apply earlier writes and report their RAM"));
  const std::vector<std::string> indexes = catalog_->ListIndexesWithWrites();
  if (!indexes.empty()) feed_.SetNodeIds(catalog_->ListNodeIds());
  const std::lock_guard lock(mutex_);
  for (const std::string& index : indexes) {
    Log& log = GetLog(index);
    log.needs_refresh = NeedsRefresh(log);
    ScheduleLog(log);
  }
}

std::unique_ptr<grpc::Service> CreateLogService(const LeaderScoped<LogLeader>& leader,
                                                const Security& security) {
  return std::make_unique<LogService>(leader, security);
}

}  // namespace flashvec

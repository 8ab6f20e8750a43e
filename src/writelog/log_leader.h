// The leading controller's part of the write path: it commits the calls that have queued for each
// index as one segment, and sends that to the nodes. See docs/guides/writing.md.
//
// The store alone orders the segments. Leadership matters only for the nodes' freshness: a leader
// acknowledges writes for kLeaseDuration after etcd has last confirmed it, so a successor that
// reads a log kFencingDelay into its term knows every acknowledged write from then on, even without
// the store. Until then, it relays the revisions that the nodes have acknowledged.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <grpcpp/impl/service_type.h>

#include "flashvec/internal/catalog.pb.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/security.h"
#include "util/periodic_thread.h"
#include "writelog/compaction_state.h"
#include "writelog/head_record.h"
#include "writelog/log_feed.h"
#include "writelog/log_repair.h"
#include "writelog/log_writer.h"
#include "writelog/write_account.h"
#include "writelog/write_guard.h"

namespace flashvec {

// The catalog of one term. Thread-safe.
class LogCatalog {
 public:
  virtual ~LogCatalog() = default;

  // Waits briefly for the recovery of the catalog, before which the other methods may lack records.
  virtual absl::StatusOr<uint64_t> GetTerm() = 0;
  // Succeeds only if no later term had begun when it was called.
  virtual absl::Status ConfirmLeadership() = 0;
  // These two do no I/O. The record of an unknown index is empty.
  virtual std::shared_ptr<const pb::IndexRecord> GetIndexRecord(const std::string& index) = 0;
  virtual std::vector<std::string> ListIndexesWithWrites() = 0;
  // Returns OK once every node that serves knows IndexRecord.has_writes.
  virtual absl::Status EnableWrites(const std::string& index) = 0;
  // These two do no I/O. The list also has the nodes that are down.
  virtual size_t CountRunningNodes() = 0;
  virtual std::set<std::string> ListNodeIds() = 0;
  // Nodes of release 0.5.0 send no write token. Returns OK while one runs, UNAVAILABLE while one
  // may run, and otherwise PERMISSION_DENIED. Does no I/O.
  virtual absl::Status AuthorizeAppendWithoutToken() = 0;
  // See head_record.h.
  virtual absl::StatusOr<pb::LogHeads> ReadHeads() = 0;
  virtual absl::Status WriteHeads(const pb::LogHeads& heads) = 0;
  // Returns FAILED_PRECONDITION while the store is a backup of `index` that has not been adopted.
  virtual absl::Status CheckStoreIsCurrent(const std::string& index) = 0;
};

// Exists for one term. Thread-safe.
class LogLeader {
 public:
  using AppendCallback = std::function<void(const absl::StatusOr<uint64_t>& revision)>;

  // Does no I/O. `store` must outlive the object.
  LogLeader(ObjectStore& store, std::shared_ptr<LogCatalog> catalog,
            std::shared_ptr<CommitMutexes> commit_mutexes = std::make_shared<CommitMutexes>());
  ~LogLeader();

  // Fails the queued calls and all later ones with UNAVAILABLE. Does not block.
  void Stop();
  // Waits for the requests to the store that were running at Stop.
  void WaitUntilStopped();

  absl::Status AuthorizeAppend(const pb::AppendRequest& request, const Security& security) const;
  void StartAppend(pb::AppendRequest request, const AppendCallback& on_done);
  void StartPoll(const pb::PollLogsRequest& request, pb::PollLogsResponse& response,
                 LogFeed::PollCallback on_done);
  pb::ReportLoadResponse AcceptLoadReport(const pb::FollowerLoad& load);
  // Replaces the earlier one.
  void SetCompactionState(CompactionState state);

  // Makes the log empty if `index` has one and is dropped, unless an earlier leader has done so
  // when IndexRecord.last_dropped_version was `discarded_version`. Blocks.
  absl::Status DiscardRecordsIfDropped(const std::string& index,
                                       std::optional<uint64_t> discarded_version = std::nullopt);

  // Like ReadLogRange, but includes a lost end if its extent is known, and notes the head, which
  // may become a base revision. `index` has writes. Blocks.
  absl::StatusOr<LogRange> ReadRange(const std::string& index);
  // See AdminService. Unless it is null, `backup` is the record in a store that is being adopted,
  // whose versions also need their writes. With `may_have_successor`, the log may also have the
  // writes of a later index with the same name. Blocks.
  absl::StatusOr<v1::RepairLogResponse> RepairLog(const std::string& index,
                                                  const pb::IndexRecord* backup,
                                                  bool may_have_successor = false);
  // One message for each log that refuses writes because it has lost objects.
  std::vector<std::string> ListLossErrors();
  // Writes the heads to etcd at once, for the next leader. Blocks.
  absl::Status StoreHeads() { return heads_.StoreHeads(); }

 private:
  struct QueuedCall {
    pb::AppendRequest request;
    size_t byte_count = 0;
    TimePoint deadline;
    AppendCallback on_done;
  };

  struct Batch {
    std::vector<QueuedCall> calls;
    // For those that do not repeat a committed call.
    absl::Status refusal;
    // The log is expected to fail them. If it opens, they return to the queue for their admission.
    bool is_probe = false;
  };

  struct Log {
    Log(ObjectStore& store, const std::string& index) : stored(store, index) {}

    const StoredLog stored;

    // These require LogLeader::mutex_.
    std::deque<QueuedCall> calls;
    size_t queued_bytes = 0;
    bool needs_refresh = false;
    bool is_scheduled = false;
    bool is_delayed = false;
    // Of the last refresh.
    absl::Status refresh_status;

    // Held during requests to the store, and for the members below.
    std::mutex writer_mutex;
    std::unique_ptr<LogWriter> writer;
    // IndexRecord.last_dropped_version when the records were last discarded.
    std::optional<uint64_t> discarded_version;
    // These may be read without the mutex. The head may be lost.
    std::atomic<uint64_t> head_revision = 0;
    std::atomic<bool> is_verified = false;
    // Until the first refresh, and after a commit with an unknown outcome.
    std::atomic<bool> may_be_outdated = true;
  };

  // These require `mutex_`.
  Log& GetLog(const std::string& index);
  void ScheduleLog(Log& log);
  void ScheduleDelayedLogs();
  // Returns no calls if the first must wait.
  Batch TakeBatch(Log& log);
  absl::Status CheckUpsertLimit(const pb::AppendRequest& request) const;
  void CountQueuedBytes(Log& log, int64_t change);

  absl::StatusOr<Log*> LockAndGetLog(const std::string& index);
  bool NeedsRefresh(const Log& log) const;
  absl::StatusOr<LogEnd> FindEnd(const Log& log, const pb::IndexRecord& record);
  absl::Status GetMemoryRefusal(const std::string& index) const;
  void ProcessLog(Log& log, Batch batch);
  void FailQueuedCalls(TimePoint max_deadline, const absl::Status& error);
  absl::Status ConfirmLeadership();
  void MaintainLogs();

  // These require `log.writer_mutex`.
  absl::Status OpenWriter(Log& log);
  absl::Status RefreshLog(Log& log, bool accepts_loss = false);
  absl::Status OpenLog(Log& log, bool accepts_loss);
  absl::Status PrepareAppend(Log& log);
  std::vector<absl::StatusOr<uint64_t>> AppendBatch(Log& log, Batch& batch);
  void PublishHead(Log& log);

  ObjectStore& store_;
  const std::shared_ptr<LogCatalog> catalog_;
  const std::shared_ptr<CommitMutexes> commit_mutexes_;
  const LeaseTime verification_time_ = GetLeaseTime() + kFencingDelay;
  const TimePoint start_time_ = Clock::now();
  LogFeed feed_;
  HeadRecord heads_;

  std::mutex mutex_;
  bool is_stopped_ = false;
  std::map<std::string, Log> logs_;
  size_t queued_bytes_ = 0;
  // Those whose calls wait for their admission, longest first.
  std::vector<Log*> delayed_logs_;
  WriteAccount account_;
  std::optional<CompactionState> compaction_state_;

  ThreadPool pool_;
  // Separate threads, so that a stalled etcd delays no heartbeat.
  PeriodicThread confirmation_thread_;
  PeriodicThread maintenance_thread_;
};

// pb::LogService. The references must outlive the result.
std::unique_ptr<grpc::Service> CreateLogService(const LeaderScoped<LogLeader>& leader,
                                                const Security& security);

}  // namespace flashvec

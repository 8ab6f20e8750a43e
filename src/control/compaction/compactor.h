// Bounds the RAM and the log space of writes: starts compactions, trims the logs, and reports both
// in the cluster's status. See docs/internals/compaction.md.
#pragma once

#include <map>
#include <string>

#include <absl/status/status.h>

#include "control/builds/build_manager.h"
#include "control/compaction/compaction_policy.h"
#include "control/compaction/write_progress.h"
#include "util/periodic_thread.h"

namespace flashvec {

// Works on its own threads from construction to destruction, within one term of leadership. A
// compaction is a build, which the next leader resumes. Without writes, it makes no call.
class Compactor {
 public:
  // The other arguments must outlive the compactor.
  Compactor(const CompactionOptions& options, BuildManager& builds, LiveTraffic& traffic,
            WriteLogs& logs);

 private:
  // The compactions of one loaded version.
  struct Attempts {
    void RecordFailure(std::string message, Duration attempt_duration);

    // Of the unfinished one, or 0.
    uint64_t build_version = 0;
    std::string error;
    // The last one failed, as opposed to being superseded or cancelled.
    bool has_failed = false;
    bool lacks_space = false;
    // A version was unloaded during the unfinished one.
    bool precedes_unload = false;
    Duration backoff{};
    TimePoint retry_time;
  };

  absl::Status PollWrites();
  // Updates `attempts_` for the loaded versions of `index`, and adds them to `report` and, if they
  // lack a write, to `candidates`.
  void TrackCompactions(const pb::IndexRecord& index, IndexWriteReport& report,
                        std::map<VersionKey, CompactionCandidate>& candidates);
  void RecordResult(const std::string& index, Attempts& attempts);
  void StartCompaction(const pb::IndexRecord& index, uint64_t version);
  void UnloadVersion(const VersionKey& key);
  void TrimLogs();

  const CompactionOptions options_;
  BuildManager& builds_;
  FleetManager& fleet_;
  LiveTraffic& traffic_;
  WriteLogs& logs_;
  // Used only by `poll_thread_`.
  std::map<std::string, WriteProgress> progress_;
  std::map<VersionKey, Attempts> attempts_;
  absl::Status poll_status_;
  PeriodicThread poll_thread_;
  PeriodicThread trim_thread_;
};

}  // namespace flashvec

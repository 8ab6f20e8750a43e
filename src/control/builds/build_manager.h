// The leading controller's authority over builds.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "control/builds/build_context.h"
#include "control/builds/build_runner.h"
#include "control/builds/garbage_collector.h"
#include "control/builds/live_traffic.h"
#include "control/writes/write_logs.h"

namespace flashvec {

// Exists for one term of leadership. Thread-safe. A method returns UNAVAILABLE if etcd is
// unreachable or the term has ended, and may then be repeated, also on the next leader.
class BuildManager {
 public:
  // Resumes every unfinished build. `etcd` and `store` must outlive the result.
  static absl::StatusOr<std::shared_ptr<BuildManager>> Start(
      const BuildControlOptions& options, EtcdClient& etcd, const LeaderFence& fence,
      ObjectStore& store, std::shared_ptr<FleetManager> fleet, std::shared_ptr<LiveTraffic> traffic,
      std::shared_ptr<WriteLogs> logs);

  // Ends all background work and leaves the builds to the next leader. It must be called before
  // destruction.
  void Stop();

  TaskDispatcher& dispatcher() { return dispatcher_; }
  const BuildContext& context() const { return context_; }

  // Starts a build that, without `request.queries_file`, calibrates on `live_queries`.
  absl::StatusOr<v1::BuildInfo> StartBuildWithQueries(
      const v1::StartBuildRequest& request, const pb::LiveQueries& live_queries,
      const std::optional<pb::DriftCorrection>& correction);

  // Starts a rebuild of the loaded `version` that then takes over its role. ABORTED if an
  // unfinished build produces `version` or merges its writes, and NOT_FOUND if it is not loaded.
  absl::StatusOr<v1::BuildInfo> StartCompaction(const pb::IndexRecord& index, uint64_t version);

  // Starts a compaction of the stored `version`, or returns the running one. Its result is stored,
  // and commands that name `version` then act on it.
  absl::StatusOr<v1::BuildInfo> StartCatchUpCompaction(const std::string& index_name,
                                                       uint64_t version);

  // Cancels the compactions of `version` whose publication has not begun.
  void CancelCompactions(const std::string& index, uint64_t version, bool includes_catch_up);

  // FleetManager::Publish after CatchUpVersion. Unloading a version also ends its compaction.
  absl::StatusOr<v1::IndexInfo> Publish(const v1::PublishRequest& request,
                                        const std::stop_token& stop_token);

  // The records of the unfinished builds of `index` as of their start, with their present states.
  std::vector<pb::BuildRecord> ListUnfinishedBuilds(const std::string& index);

  // Deletes the writes that no version and no unfinished or future build needs.
  absl::Status TrimWriteLog(const pb::IndexRecord& index);

  // The methods of BuildService; see proto/flashvec/v1/build_service.proto.
  absl::StatusOr<v1::BuildInfo> StartBuild(const v1::StartBuildRequest& request);
  absl::StatusOr<v1::BuildInfo> GetBuild(const v1::GetBuildRequest& request);
  absl::StatusOr<v1::StartBuildRequest> GetBuildSettings(const v1::GetBuildRequest& request);
  absl::StatusOr<v1::ListBuildsResponse> ListBuilds(const v1::ListBuildsRequest& request);
  absl::StatusOr<v1::BuildInfo> CancelBuild(const v1::CancelBuildRequest& request);
  absl::StatusOr<v1::ListWorkersResponse> ListWorkers(const v1::ListWorkersRequest& request);

 private:
  using RunnerPointer = std::shared_ptr<BuildRunner>;

  BuildManager(const BuildControlOptions& options, EtcdClient& etcd, const LeaderFence& fence,
               ObjectStore& store, std::shared_ptr<FleetManager> fleet,
               std::shared_ptr<LiveTraffic> traffic, std::shared_ptr<WriteLogs> logs);

  // See FindBuildOfRequest.
  absl::StatusOr<uint64_t> FindEarlierBuild(const v1::StartBuildRequest& request);
  // GetBuild for a build without a record in etcd; see DescribeLostBuild.
  absl::StatusOr<std::optional<v1::BuildInfo>> FindLostBuild(const v1::GetBuildRequest& request);
  // `record` has only its `correction`, or its `compacted_version` and `is_catch_up`.
  absl::StatusOr<RunnerPointer> CreateBuild(v1::StartBuildRequest request,
                                            const pb::IndexRecord& index,
                                            const pb::LiveQueries& live_queries,
                                            pb::BuildRecord record);
  absl::StatusOr<RunnerPointer> CreateCompaction(const pb::IndexRecord& index, uint64_t version,
                                                 const pb::LiveQueries& live_queries,
                                                 bool is_catch_up);
  absl::Status SelectBaseVersion(const pb::IndexRecord& index, v1::StartBuildRequest& request,
                                 pb::BuildRecord& record);
  absl::StatusOr<RunnerPointer> AddRunner(StoredBuild build,
                                          std::optional<v1::StartBuildRequest> request);
  // Returns null if no runner's initial record matches.
  RunnerPointer FindRunner(absl::FunctionRef<bool(const pb::BuildRecord&)> matches);
  RunnerPointer FindRunner(const std::string& index, uint64_t version);
  // `version` 0 selects the newest build.
  absl::StatusOr<pb::BuildRecord> FindRecord(const std::string& index, uint64_t version);

  const std::shared_ptr<FleetManager> fleet_;
  const std::shared_ptr<LiveTraffic> traffic_;
  const std::shared_ptr<WriteLogs> logs_;
  const BuildCatalog catalog_;
  TaskDispatcher dispatcher_;
  GarbageCollector garbage_collector_;
  const BuildContext context_;
  std::stop_source term_stop_;

  // Held while a build is created, so that `runners_` is in version order.
  std::mutex start_mutex_;
  // Guarded by `start_mutex_`; see LogUsage::wall_clock_age.
  int64_t last_unix_seconds_ = 0;
  TimePoint wall_clock_step_time_ = Clock::now();
  std::mutex runners_mutex_;
  // All unfinished builds, and those that have ended since the last one was started.
  std::vector<RunnerPointer> runners_;
};

}  // namespace flashvec

// The LogFollower of a node. One long poll brings the new segments of all logs. What it lacks is
// read from the store, which also proves freshness while no leader does.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "util/cpu_usage_meter.h"
#include "util/periodic_thread.h"
#include "util/random_id.h"
#include "util/steady_condition_variable.h"
#include "util/thread_pool.h"
#include "writelog/load_reporter.h"
#include "writelog/log_client.h"
#include "writelog/log_follower.h"
#include "writelog/stored_log.h"

namespace flashvec {

class PollingFollower final : public LogFollower {
 public:
  // Returns a committed revision of the index that the store may have lost, or 0. May block.
  using RecordedHeadReader = std::function<uint64_t(const std::string& index)>;

  // Sends nothing until the first subscription. The references must outlive the object. Writes give
  // way to the threads whose CPU clocks are `query_clocks`.
  PollingFollower(ObjectStore& store, LogClient& client, std::string node_id = "",
                  RecordedHeadReader read_recorded_head = nullptr,
                  std::vector<clockid_t> query_clocks = {});
  ~PollingFollower() override;

  std::unique_ptr<LogSubscription> Subscribe(SubscriptionOptions options) override;
  void SetWriteRefusal(const std::string& index, std::string reason) override;
  void SetMemoryBudget(WriteMemoryBudget* budget) override { reporter_.SetMemoryBudget(budget); }
  bool ShouldApplyAtLowPriority() const override { return should_apply_at_low_priority_; }

  // Reads the head from the store, and makes sure that all nodes learn of it. Blocks.
  absl::StatusOr<uint64_t> ReadHeadRevision(const std::string& index);

 private:
  class SubscriptionHandle;
  struct Subscription;

  struct ReceivedSegment {
    std::shared_ptr<const Segment> segment;
    size_t byte_count = 0;
    // Log::received_row_count before this segment.
    uint64_t first_row = 0;
  };

  struct Log {
    Log(ObjectStore& store, const std::string& index) : stored(store, index) {}

    // Returns the segment with the record after `revision`, or `segments.end()`.
    std::map<uint64_t, ReceivedSegment>::const_iterator FindSegment(uint64_t revision) const;

    const StoredLog stored;
    std::vector<std::shared_ptr<Subscription>> subscriptions;
    // The highest that any source has shown.
    uint64_t head_revision = 0;
    // The highest that this node has returned to a writer. Its segment usually follows at once, so
    // it causes no read of the store.
    uint64_t acknowledged_revision = 0;
    // From the present leader.
    uint64_t leader_revision = 0;
    bool is_verified = false;
    // Of the latest observation of the head.
    LeaseTime observation_time = LeaseTime::min();
    // When the store last showed a revision that no leader had sent.
    LeaseTime growth_time = LeaseTime::min();
    // While this is above `head_revision`, the head is read at `request_read_time`.
    uint64_t requested_revision = 0;
    LeaseTime request_read_time = LeaseTime::min();
    bool is_reading_head = false;
    absl::Status head_error;
    // From the leader and not yet applied by every subscription, by last revision.
    std::map<uint64_t, ReceivedSegment> segments;
    size_t segment_bytes = 0;
    uint64_t received_row_count = 0;
    std::string refusal;
  };

  void PollUntilStopped(const std::stop_token& stop_token);
  void AcceptResponse(const pb::PollLogsResponse& response, bool is_new_leader);
  void ReadAndApply(Subscription& subscription, uint64_t head_revision);
  void ApplySegments(Subscription& subscription,
                     std::span<const std::shared_ptr<const Segment>> segments, absl::Status status);
  void RecordDisconnection();
  void MaintainLogs();
  pb::FollowerLoad MeasureLoad();

  // These require `mutex_`.
  Log& GetLog(const std::string& index);
  void AddReports(bool may_have_new_leader, pb::PollLogsRequest& request);
  void ObserveHead(Log& log, uint64_t head_revision, LeaseTime time);
  void SetHeadError(Log& log, const absl::Status& error);
  void StartHeadReadIfStale(Log& log);
  void StartRequestedHeadRead(Log& log);
  void StartHeadRead(Log& log);
  // Called after any change of `log` or of its subscriptions.
  void UpdateLog(Log& log);
  void StartDelivery(const std::shared_ptr<Subscription>& subscription);
  void NotifyStateChange(const std::shared_ptr<Subscription>& subscription);

  ObjectStore& store_;
  LogClient& client_;
  const std::string node_id_;
  const RecordedHeadReader read_recorded_head_;
  const uint64_t follower_id_ = GenerateRandomId();
  // Half of the CPUs are left to the queries.
  const uint32_t reported_thread_count_;

  std::mutex mutex_;
  SteadyConditionVariable log_added_;
  std::map<std::string, Log> logs_;
  // The sum of their `segment_bytes`.
  size_t received_bytes_ = 0;
  // Those that may have something to report.
  std::set<Log*> changed_logs_;
  // Every verified `leader_revision` has the writes that were acknowledged before this time.
  LeaseTime leader_time_ = LeaseTime::min();
  // The same for the others.
  LeaseTime report_time_ = LeaseTime::min();
  // Of `logs_` without an observation. An earlier process of this node may have acknowledged writes
  // to them.
  size_t unobserved_log_count_ = 0;
  // Since when polls have failed.
  std::optional<LeaseTime> disconnection_time_;
  // Ends the running poll, so that the next one brings a changed report.
  std::stop_source poll_cancellation_;

  // Used only by MeasureLoad.
  CpuUsageMeter query_usage_;
  std::atomic<bool> should_apply_at_low_priority_ = false;

  LoadReporter reporter_;
  // Separate pools, so that a stalled store delays no segment from the leader.
  ThreadPool apply_pool_;
  ThreadPool store_pool_;
  PeriodicThread maintenance_thread_;
  std::jthread poll_thread_;
};

}  // namespace flashvec

// The leader's side of LogService.PollLogs: one sequence of the updates of all logs, so that an
// idle log causes no traffic, and what the followers have reported.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "catalog/replication/lease_clock.h"
#include "flashvec/internal/log_service.pb.h"
#include "util/random_id.h"
#include "util/steady_condition_variable.h"
#include "util/thread_pool.h"

namespace flashvec {

// Thread-safe.
class LogFeed {
 public:
  using PollCallback = std::function<void(const absl::Status&)>;

  // Every response that is started later includes `update`, or has no `age_us`.
  void PublishUpdate(pb::LogUpdate update);

  // No later leader existed at `time`.
  void SetConfirmationTime(LeaseTime time);
  LeaseTime GetConfirmationTime() const;

  // The nodes that can have acknowledged a write. While all of them poll, their reports prove the
  // heads that are not verified.
  void SetNodeIds(const std::set<std::string>& node_ids);

  // Fills `response` and calls `on_done` on another thread.
  void StartPoll(const pb::PollLogsRequest& request, pb::PollLogsResponse& response,
                 PollCallback on_done);
  // Answers the waiting polls, and frees old updates.
  void SendHeartbeats();
  // Fails the waiting polls and all later ones with `error`.
  void Stop(const absl::Status& error);

  // The combination of the recent reports about `index`.
  pb::LogReport GetReport(const std::string& index) const;
  // Whether a node of release 0.5.0, which reports its load only that way, has polled recently.
  bool HasFollowerWithoutLoadReports() const;
  // Returns once `follower_count` followers have reported to this feed, at `deadline` or at Stop.
  void WaitForReports(size_t follower_count, TimePoint deadline);

 private:
  struct Poll {
    pb::FeedCursor cursor;
    size_t max_segment_bytes;
    LeaseTime arrival_time;
    pb::PollLogsResponse* response;
    PollCallback on_done;
  };
  struct TimedUpdate {
    LeaseTime time;
    std::shared_ptr<const pb::LogUpdate> update;
  };
  struct FollowerReports {
    LeaseTime time;
    google::protobuf::Map<std::string, pb::LogReport> reports;
  };

  // These require `mutex_`.
  void AddUpdate(pb::LogUpdate update);
  void AcceptRevisions(const pb::PollLogsRequest& request);
  LeaseTime GetOldestReportTime() const;
  bool IsRetained(const pb::FeedCursor& cursor) const;
  void ReleaseWaitingPolls();
  void EvictUpdates();

  absl::Status FillResponse(const Poll& poll) const;

  const uint64_t feed_id_ = GenerateRandomId();
  mutable std::mutex mutex_;
  absl::Status stop_error_;
  LeaseTime confirmation_time_ = LeaseTime::min();
  uint64_t update_count_ = 0;
  // The latest of those updates, and the size of their segments.
  std::deque<TimedUpdate> updates_;
  size_t segment_bytes_ = 0;
  // By index, without segments.
  std::map<std::string, pb::LogUpdate> heads_;
  std::vector<Poll> waiting_polls_;
  // By follower id; none is empty.
  std::map<uint64_t, FollowerReports> followers_;
  // Those that have polled after their first response, and so know that the leader is new.
  std::set<uint64_t> reporting_followers_;
  SteadyConditionVariable follower_added_;
  // By index, the highest of all reports.
  std::map<std::string, uint64_t> known_revisions_;
  // For each of SetNodeIds, a time before its last report.
  std::map<std::string, LeaseTime> report_times_;
  LeaseTime last_poll_without_load_reports_ = LeaseTime::min();
  // Copying a segment for every node must not delay the next commit.
  ThreadPool response_pool_{4};
};

}  // namespace flashvec

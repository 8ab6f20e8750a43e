// The leader's account of the writes that it has admitted and that a node has not yet applied. It
// admits a write only while those fit each node's free RAM and take the node little time, summed
// over all indexes, and at a rate that falls with the node's queries. See
// docs/internals/write-log.md.
//
// The account only delays writes. Its costs are estimates, so a refusal is left to the node, which
// measures its RAM once it has applied them.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>

#include "flashvec/internal/log_service.pb.h"
#include "util/clock.h"
#include "writelog/write_cost.h"

namespace flashvec {

// Does no I/O. Not thread-safe.
class WriteAccount {
 public:
  // A follower that is silent for longer delays no write.
  static constexpr Duration kReportLifetime = std::chrono::seconds(3);
  // The limits of the unapplied writes of one index, which one call may exceed. The bytes bound the
  // effect of a wrong speed, and stay below what a follower keeps of the received segments.
  static constexpr double kMaxBacklogSeconds = 0.2;
  static constexpr double kMaxBacklogBytes = 32 << 20;
  // While a subscription catches up, new writes take at most this share of its time.
  static constexpr double kCatchUpWriteShare = 0.25;
  // Writes keep this share of a follower's threads, however many queries it has.
  static constexpr double kMinWriteShare = 0.2;
  // No write waits longer for queries, however large or slow the previous one was.
  static constexpr double kMaxPauseSeconds = 2;

  void AddReport(const pb::FollowerLoad& load, TimePoint now);
  // Whether a follower that has caught up with `index` has reported recently. Without one, nothing
  // bounds the RAM that its log needs.
  bool HasReport(const std::string& index, TimePoint now) const;

  // Adds `cost` to the next commit of `index`, or returns false if the write must wait.
  bool TryAdmit(const std::string& index, const WriteCost& cost, TimePoint now);
  // Ends the commit of the admitted writes of `index`. `head_revision` is unchanged if it failed.
  void FinishCommit(const std::string& index, uint64_t head_revision, TimePoint now);
  // If `head_revision` is higher than that of the last commit, the writes up to it have an unknown
  // cost, and later ones wait until the followers have applied them.
  void ObserveHead(const std::string& index, uint64_t head_revision);

 private:
  struct Commit {
    uint64_t revision = 0;
    // Of all commits up to this one.
    WriteCost total_cost;
  };

  struct Log {
    // Ascending and never empty. The costs up to the first are unknown.
    std::deque<Commit> commits = {Commit()};
    WriteCost admitted_cost;
  };

  // Unapplied writes on one follower.
  struct Backlog {
    void AddCost(const WriteCost& cost, const pb::IndexLoad& load, double subscription_count);

    double byte_count = 0;
    double seconds = 0;
    double memory_bytes = 0;
  };

  struct FollowedIndex {
    pb::IndexLoad load;
    Backlog backlog;
    // When the writes that were admitted during the catch-up have had their share of the time.
    TimePoint pacing_time;
    // That of the follower, or the earlier time for an equal share of its threads.
    TimePoint query_pacing_time;
  };

  struct Follower {
    bool IsReporting(TimePoint now) const { return now - report_time < kReportLifetime; }
    bool HasRoom(const FollowedIndex& index, const WriteCost& cost) const;
    void AddCost(const WriteCost& cost, FollowedIndex& index);
    // The time that the queries get for a write, before the next one is admitted.
    Duration GetQueryPause(const WriteCost& cost, const FollowedIndex& index) const;

    TimePoint report_time;
    double thread_count = 1;
    double query_cpu_share = 0;
    // When the pauses for the admitted writes of all indexes end.
    TimePoint query_pacing_time;
    std::map<std::string, FollowedIndex> indexes;
    // Of all `indexes`.
    Backlog backlog;
  };

  std::map<std::string, Log> logs_;
  std::map<uint64_t, Follower> followers_;
};

}  // namespace flashvec

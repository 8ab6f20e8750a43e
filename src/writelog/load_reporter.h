// Sends a follower's load to the leader; see write_account.h. It has its own calls, so that neither
// a waiting poll nor a large response delays a report.
#pragma once

#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "util/steady_condition_variable.h"
#include "writelog/log_client.h"
#include "writelog/log_follower.h"

namespace flashvec {

// Thread-safe.
class LoadReporter {
 public:
  // `measure_load` runs on the reporter's thread. A load without indexes is not sent. `client` must
  // outlive the object.
  LoadReporter(LogClient& client, std::function<pb::FollowerLoad()> measure_load);

  // See LogFollower.
  void SetMemoryBudget(WriteMemoryBudget* budget);
  // Sends the next report early. Does not block.
  void NotifyProgress();

 private:
  void ReportUntilStopped(const std::stop_token& stop_token);
  // Returns whether the load needs no early repetition.
  bool SendReport(const std::stop_token& stop_token);

  LogClient& client_;
  const std::function<pb::FollowerLoad()> measure_load_;

  // Held during the calls of `budget_`.
  std::mutex budget_mutex_;
  WriteMemoryBudget* budget_ = nullptr;

  std::mutex mutex_;
  SteadyConditionVariable progress_made_;
  bool has_progress_ = false;
  std::jthread thread_;
};

}  // namespace flashvec

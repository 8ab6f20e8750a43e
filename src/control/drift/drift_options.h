#pragma once

#include <chrono>

#include "util/clock.h"

namespace flashvec {

// How the controller audits recall and corrects it; journal/exact-audit.md explains the defaults.
struct DriftOptions {
  // The share of all worker threads' time that the audits of one served version may use.
  double audit_worker_share = 0.1;
  // The mean rate at which those audits may read the store. It spaces the audits of 200 billion
  // vectors two days apart, so that each daily version gets one.
  double audit_read_mb_per_s = 1000;
  // The least time from one audit of a version to the next. A correction also waits this long
  // after the detection, so that the nodes' sample of recent queries reflects the change.
  Duration min_audit_interval = std::chrono::seconds(10);
  // The least time from one recalibration to the next. It doubles, up to six hours, while they do
  // not help, because each one reads all stored rows.
  Duration min_recalibration_interval = std::chrono::seconds(30);
  // Whether to build the served version's rows again, with codes chosen for the live queries, when
  // its codes are too coarse for any list count to reach the target.
  bool rebuild_if_out_of_reach = true;
};

}  // namespace flashvec

#pragma once

#include <optional>
#include <vector>

#include "flashvec/internal/audit_service.pb.h"
#include "util/clock.h"

namespace flashvec {

// Spaces the corrections of drift. A correction has not helped if its queries miss the target
// again, and only then does the interval double. `affected_queries` are those of a RecallViolation.
// Not thread-safe.
class CorrectionBackoff {
 public:
  explicit CorrectionBackoff(Duration min_interval) : min_interval_(min_interval) {}

  bool IsCorrectionDue(const pb::LiveQueries& affected_queries, TimePoint now) const;

  // True before the first correction, and once no other has been needed for hours.
  bool HasExpired(TimePoint now) const;

  // Whether the last correction was not the first for these queries.
  bool HasRepeatedCorrection(const pb::LiveQueries& affected_queries) const;

  void RecordCorrection(const pb::LiveQueries& affected_queries, TimePoint now);

  // An outage has prevented the last recorded correction, so it may be repeated after
  // `min_interval`, and that does not double the interval.
  void RecordOutage();

  // The interval after the next correction is `min_interval`.
  void ResetInterval() { interval_ = Duration::zero(); }

  void ClearCorrections() { *this = CorrectionBackoff(min_interval_); }

 private:
  // The mean of some queries, which is empty for the traffic as a whole, and their mean squared
  // distance from it.
  struct QueryRegion {
    std::vector<float> center;
    double variance = 0;
  };

  static QueryRegion ComputeRegion(const pb::LiveQueries& queries);
  bool WasCorrected(const QueryRegion& region) const;

  Duration min_interval_;
  Duration interval_{0};
  TimePoint last_start_time_;
  // For the queries of `corrected_regions_`.
  std::optional<TimePoint> earliest_start_time_;
  std::vector<QueryRegion> corrected_regions_;
};

}  // namespace flashvec

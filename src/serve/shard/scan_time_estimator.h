#pragma once

#include <cstddef>
#include <optional>

#include "dispatch/admission_queue.h"

namespace flashvec {

// The time per byte of one thread's filtered scans of one list layout. The estimate of the
// AdmissionQueue covers all indexes and includes the fixed latency of small queries, so it can be
// many times too high for a large scan. Not thread-safe.
class ScanTimeEstimator {
 public:
  Duration EstimateTime(size_t byte_count) const {
    return FromSeconds(static_cast<double>(byte_count) * window_seconds_ / window_bytes_);
  }

  void AddSample(const ServiceTimeSample& sample);

  // A refused query yields no sample. During continued refusals, this periodically returns true.
  // The caller should then time a scan, whose sample replaces the estimate.
  bool RecordRefusal(TimePoint now);

 private:
  static constexpr double kInitialWindowBytes = 1e5;

  // A sliding window, which starts at 1 GB/s.
  double window_bytes_ = kInitialWindowBytes;
  double window_seconds_ = kInitialWindowBytes / 1e9;
  // Unset until a refusal follows the latest sample.
  std::optional<TimePoint> next_sample_time_;
};

}  // namespace flashvec

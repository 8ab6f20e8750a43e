#include "serve/shard/scan_time_estimator.h"

#include <chrono>

namespace flashvec {
namespace {

// A few large scans.
constexpr double kMaxWindowBytes = 32e6;
// Negligible beside one sample.
constexpr double kExpiredWindowBytes = 1e4;
constexpr Duration kMaxSampleAge = std::chrono::milliseconds(500);

}  // namespace

void ScanTimeEstimator::AddSample(const ServiceTimeSample& sample) {
  if (sample.byte_count == 0) return;
  next_sample_time_.reset();
  window_bytes_ += static_cast<double>(sample.byte_count);
  window_seconds_ += ToSeconds(sample.duration);
  if (window_bytes_ > kMaxWindowBytes) {
    window_seconds_ *= kMaxWindowBytes / window_bytes_;
    window_bytes_ = kMaxWindowBytes;
  }
}

bool ScanTimeEstimator::RecordRefusal(TimePoint now) {
  if (!next_sample_time_) next_sample_time_ = now + kMaxSampleAge;
  if (now < *next_sample_time_) return false;
  window_seconds_ *= kExpiredWindowBytes / window_bytes_;
  window_bytes_ = kExpiredWindowBytes;
  next_sample_time_ = now + kMaxSampleAge;
  return true;
}

}  // namespace flashvec

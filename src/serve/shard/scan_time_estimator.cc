#include "serve/shard/scan_time_estimator.h"

#include <chrono>

namespace flashvec {
namespace {

// A few large scans.
constexpr double kMaxWindowBytes = 32e6;
// At most one query per interval is accepted although the samples say that it cannot finish.
constexpr Duration kDecayInterval = std::chrono::milliseconds(500);

}  // namespace

void ScanTimeEstimator::AddSample(const ServiceTimeSample& sample) {
  if (sample.byte_count == 0) return;
  next_decay_time_.reset();
  window_bytes_ += static_cast<double>(sample.byte_count);
  window_seconds_ += ToSeconds(sample.duration);
  if (window_bytes_ > kMaxWindowBytes) {
    window_seconds_ *= kMaxWindowBytes / window_bytes_;
    window_bytes_ = kMaxWindowBytes;
  }
}

void ScanTimeEstimator::RecordRefusal(TimePoint now) {
  if (next_decay_time_) {
    if (now < *next_decay_time_) return;
    window_seconds_ *= kInitialWindowBytes / window_bytes_ / 2;
    window_bytes_ = kInitialWindowBytes;
  }
  next_decay_time_ = now + kDecayInterval;
}

}  // namespace flashvec

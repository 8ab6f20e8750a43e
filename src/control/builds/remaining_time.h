#pragma once

#include <algorithm>
#include <vector>

namespace flashvec {

// Estimates how long a build will take from the history of its progress. The shares of the stages
// are guesses, so the mean rate alone would promise a few seconds throughout a slow last stage.
class RemainingTimeEstimator {
 public:
  // The remaining work takes at least as long as the most recent work of the same amount has.
  // Neither argument may decrease between calls, and `progress` must be positive.
  double EstimateSeconds(double progress, double elapsed_seconds) {
    if (samples_.empty() || progress >= samples_.back().progress + kMinProgressStep) {
      samples_.push_back({progress, elapsed_seconds});
    }
    const double remaining_share = 1 - progress;
    auto start =
        std::ranges::lower_bound(samples_, progress - remaining_share, {}, &Sample::progress);
    if (start == samples_.end()) --start;
    return std::max(elapsed_seconds * remaining_share / progress,
                    remaining_share > 0 ? elapsed_seconds - start->elapsed_seconds : 0);
  }

 private:
  static constexpr double kMinProgressStep = 0.001;

  struct Sample {
    double progress = 0;
    double elapsed_seconds = 0;
  };

  std::vector<Sample> samples_;
};

}  // namespace flashvec

// Summaries of independent samples. Results are the same on every CPU model.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <vector>

namespace flashvec {

// Mean and variance of values of moderate magnitude. The getters need at least one value.
class SampleMoments {
 public:
  void AddValue(double value) {
    ++count_;
    sum_ += value;
    squared_sum_ += value * value;
  }

  size_t count() const { return count_; }
  double GetMean() const { return sum_ / static_cast<double>(count_); }
  double GetVariance() const {
    return std::max(0.0, squared_sum_ - sum_ * GetMean()) /
           static_cast<double>(std::max<size_t>(count_, 2) - 1);
  }
  // The standard error of the mean.
  double GetStandardError() const { return std::sqrt(GetVariance() / static_cast<double>(count_)); }

 private:
  size_t count_ = 0;
  double sum_ = 0;
  double squared_sum_ = 0;
};

// The smallest of `values` that more than the share `quantile` of them do not exceed; the largest
// for a quantile of 1. `values` must not be empty.
double GetQuantile(std::vector<double> values, double quantile);

// The probability of at least `event_count` events in `trial_count` trials, each of which has an
// event with `probability`, strictly between 0 and 1.
double GetBinomialTailProbability(size_t event_count, size_t trial_count, double probability);

}  // namespace flashvec

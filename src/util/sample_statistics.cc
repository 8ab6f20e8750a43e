#include "util/sample_statistics.h"

#include "util/portable_math.h"

namespace flashvec {

double GetQuantile(std::vector<double> values, double quantile) {
  const size_t rank = std::min(static_cast<size_t>(quantile * static_cast<double>(values.size())),
                               values.size() - 1);
  std::ranges::nth_element(values, values.begin() + rank);
  return values[rank];
}

double GetBinomialTailProbability(size_t event_count, size_t trial_count, double probability) {
  const double odds = probability / (1 - probability);
  // The logarithm of the probability of exactly `count` events, which may underflow otherwise.
  double log_term = static_cast<double>(trial_count) * PortableLog2(1 - probability);
  double sum = 0;
  for (size_t count = 0; count <= trial_count; ++count) {
    if (count > 0) {
      log_term += PortableLog2(odds * static_cast<double>(trial_count - count + 1) /
                               static_cast<double>(count));
    }
    if (count >= event_count) sum += PortableExp2(log_term);
  }
  return std::min(sum, 1.0);
}

}  // namespace flashvec

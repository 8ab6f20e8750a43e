#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "flashvec/internal/calibration.pb.h"
#include "util/portable_math.h"

namespace flashvec {

// A recall curve, linear in the logarithm of the list count between its points. That is below a
// real curve, as are the proportional start and the flat end.
class InterpolatedCurve {
 public:
  // `curve` must not be empty, and must outlive this object. With `is_stepwise`, a count between
  // two points has the lower of their recalls, for a query whose error no others would cancel.
  explicit InterpolatedCurve(const pb::RecallCurve& curve, bool is_stepwise = false)
      : curve_(&curve), is_stepwise_(is_stepwise) {
    for (const uint32_t count : curve.list_counts()) log_counts_.push_back(PortableLog2(count));
  }

  double GetRecall(double list_count) const {
    const auto& counts = curve_->list_counts();
    const auto& recalls = curve_->recalls();
    const auto upper = std::ranges::lower_bound(counts, list_count, std::less<>()) - counts.begin();
    if (upper == counts.size()) return recalls[upper - 1];
    if (upper == 0) return recalls[0] * list_count / counts[0];
    if (is_stepwise_ && list_count < counts[upper]) {
      return std::min(recalls[upper - 1], recalls[upper]);
    }
    const double lower_weight = (log_counts_[upper] - PortableLog2(list_count)) /
                                (log_counts_[upper] - log_counts_[upper - 1]);
    return recalls[upper] + lower_weight * (recalls[upper - 1] - recalls[upper]);
  }

 private:
  const pb::RecallCurve* curve_;
  bool is_stepwise_;
  std::vector<double> log_counts_;
};

}  // namespace flashvec

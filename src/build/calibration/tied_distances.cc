#include "build/calibration/tied_distances.h"

#include <algorithm>

namespace flashvec {

std::vector<uint32_t> ChooseMeasuredKs(std::span<const uint32_t> knot_ks,
                                       const RecallScorer& scorer) {
  std::vector<uint32_t> measured_ks(knot_ks.begin(), knot_ks.end());
  if (knot_ks.size() == 1) return measured_ks;
  for (size_t i = 0; i < knot_ks.size(); ++i) {
    const RecallScorer::TieGroup ties = scorer.FindTieGroup(knot_ks[i]);
    const uint32_t next_k = i + 1 < knot_ks.size() ? knot_ks[i + 1] : 0;
    if (ties.end < std::max(next_k, knot_ks[i] + knot_ks[i] / 4 + 1)) {
      measured_ks[i] = std::max(measured_ks[i], ties.end);
    } else if (i > 0) {
      // This knot needs few lists, so the previous one must cover every earlier group.
      measured_ks[i - 1] = std::max(measured_ks[i - 1], ties.begin);
    }
  }
  return measured_ks;
}

}  // namespace flashvec

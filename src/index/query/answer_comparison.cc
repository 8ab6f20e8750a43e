#include "index/query/answer_comparison.h"

#include <absl/container/flat_hash_set.h>

namespace flashvec {

bool ReachesTarget(const pb::RecallPromise& promise, const MergedResult& answer,
                   const MergedResult& reference) {
  if (answer.ids.empty() || answer.ids.size() != reference.ids.size()) return false;
  const absl::flat_hash_set<uint64_t> reference_ids(reference.ids.begin(), reference.ids.end());
  // Below the range of k, the codes were not sized to rank `reference` any better than `answer`.
  constexpr float kStandardErrorCount = 3;
  const bool tolerates_errors = answer.ids.size() < promise.min_k() && !reference.errors.empty();
  const float last_distance = reference.distances.back();
  const auto is_tie = [&](float distance) {
    return tolerates_errors
               ? distance <= last_distance + kStandardErrorCount * reference.errors.back()
               : distance == last_distance;
  };
  double hit_count = 0;
  for (size_t i = 0; i < answer.ids.size(); ++i) {
    if (reference_ids.contains(answer.ids[i]) || is_tie(answer.distances[i])) {
      ++hit_count;
    }
  }
  return hit_count / static_cast<double>(answer.ids.size()) >= promise.target();
}

}  // namespace flashvec

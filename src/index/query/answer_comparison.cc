#include "index/query/answer_comparison.h"

#include <absl/container/flat_hash_set.h>

namespace flashvec {

bool ReachesTarget(const pb::RecallPromise& promise, const MergedResult& answer,
                   const MergedResult& reference) {
  if (answer.ids.empty() || answer.ids.size() != reference.ids.size()) return false;
  const absl::flat_hash_set<uint64_t> reference_ids(reference.ids.begin(), reference.ids.end());
  double hit_count = 0;
  for (size_t i = 0; i < answer.ids.size(); ++i) {
    if (reference_ids.contains(answer.ids[i]) ||
        answer.distances[i] == reference.distances.back()) {
      ++hit_count;
    }
  }
  return hit_count / static_cast<double>(answer.ids.size()) >= promise.target();
}

}  // namespace flashvec

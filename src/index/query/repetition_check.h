// Decides whether a query that calibration does not cover has read enough lists.
//
// Such a query is repeated with twice the lists and groups. The ids that only the repetition finds
// predict how many are still missing. Unlike a ConvergenceCheck, this also detects too few groups
// and skipped ones. See journal/bug-successive-pages.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include <absl/container/flat_hash_set.h>

#include "flashvec/internal/probe_model.pb.h"
#include "index/query/shard_task.h"

namespace flashvec {

// A query outside the sample with a smaller k reads the lists of this one.
size_t GetMinCheckedK(const pb::RecallPromise& promise);

// Not thread-safe.
class RepetitionCheck {
 public:
  struct Inputs {
    const pb::RecallPromise& promise;
    // The finished scans, and their first max(k, GetMinSampleSize) results.
    std::span<const ShardTask> scans;
    const MergedResult& nearest;
    size_t k;
    // If set, the answer must also be final for every k from this one on, so that a larger k never
    // stops earlier. At least GetMinSampleSize.
    std::optional<size_t> min_k;
    size_t probe_k;
    const absl::flat_hash_set<uint64_t>& exclude_ids;
    // The result of EstimateCodeMissRate.
    double code_miss_rate;
  };

  bool has_scans() const { return has_scans_; }

  // Returns whether the answer is final, which it never is in the first call. The scans of each
  // further call must have twice the lists.
  bool AddScans(const Inputs& inputs);

 private:
  bool has_scans_ = false;
  absl::flat_hash_set<uint64_t> found_ids_;
  // The limits of the previous scans may have cut off the results beyond this many.
  size_t comparable_count_ = 0;
  double expected_miss_count_ = 0;
};

}  // namespace flashvec

// Decides from the scans of a filtered query whether they have probably found its neighbors.
//
// The *late share* of a query is the share of its results that only the second half of its lists
// has. The lists that it did not read hold about half as many, whatever the filter and the data.
// See journal/bug-filter-excludes-near-values.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "flashvec/internal/probe_model.pb.h"
#include "index/query/filtered_ranking.h"
#include "index/query/shard_task.h"

namespace flashvec {

// The share of its neighbors that a query which checks its own scans may miss.
double GetMissRate(const pb::RecallPromise& promise);

// The fewest results, and the fewest lists, whose late share is precise enough for `promise`.
size_t GetMinSampleSize(const pb::RecallPromise& promise);

// Not thread-safe.
class ConvergenceCheck {
 public:
  struct Inputs {
    const pb::RecallPromise& promise;
    const FilteredRanking& ranking;
    // The finished scans of the added lists, and their first max(k, GetMinSampleSize) results.
    std::span<const ShardTask> scans;
    const MergedResult& nearest;
    size_t k;
    const absl::flat_hash_set<uint64_t>& exclude_ids;
    // The mean of the sample does not cover the query; see GetSampleCoverage and IsFrequentQuery.
    bool is_outside_sample;
  };

  void Clear();
  // Keeps the stricter limit after a failed check.
  void ClearLists() { lists_.clear(); }

  // Appends the chosen lists of `ranking` that it does not have yet.
  void AddLists(const FilteredRanking& ranking);

  // Returns the number of lists that the query should read in all, or 0 if its answer is final.
  size_t ChooseListCount(const Inputs& inputs);

  // Whether a check has failed, or the first lists of `scans` have clearly fewer matches than the
  // `row_share` of the filter.
  bool HasDistantResults(std::span<const ShardTask> scans, double row_share) const;

 private:
  struct AddedList {
    uint32_t position = 0;  // In the order of addition.
    float estimated_share = 0;
  };
  // The ids that only the second half of the lists has.
  struct LateCounts {
    double result_count = 0;
    double excluded_count = 0;
  };

  // The part of the lists' estimated mass that each of them really has.
  double ComputeConfirmedShare(std::span<const ShardTask> scans) const;
  LateCounts CountLateIds(const Inputs& inputs) const;

  absl::flat_hash_map<ListId, AddedList> lists_;
  bool has_failed_ = false;
};

}  // namespace flashvec

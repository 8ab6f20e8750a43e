// Estimates from a query's own scans how many of its neighbors they have missed. A row is missed
// because its lists were not read, or because its code was misranked. Neither estimate depends on
// why rows were removed. See journal/plan-scan-estimate.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/container/flat_hash_set.h>

#include "flashvec/internal/probe_model.pb.h"
#include "index/query/shard_task.h"

namespace flashvec {

// The share of its neighbors that a query which checks its own scans may miss.
double GetAllowedMissRate(const pb::RecallPromise& promise);

// The fewest results, and the fewest lists, from which the estimate is precise enough.
size_t GetMinSampleSize(const pb::RecallPromise& promise);

// The results on each side of the k-th that determine the density of distances there.
size_t GetWindowRadius(size_t k);

// The results that the estimate uses: the first k, and those that show the density after them.
size_t GetSampleSize(const pb::RecallPromise& promise, size_t k);

struct MissEstimateInputs {
  const pb::RecallPromise& promise;
  // The finished scans, and their first GetSampleSize eligible results; at least k.
  std::span<const ShardTask> scans;
  const MergedResult& sample;
  const absl::flat_hash_set<uint64_t>& exclude_ids;
  size_t k;
  // Each rate is the largest for the answers of `min_k` to k results.
  size_t min_k = k;
  // The unread lists as a multiple of the read ones, if that is known to be less.
  double unread_list_ratio = 1;
  // Lowers the rate of unread lists by this many of its standard errors.
  double standard_error_count = 0;
  // The same for the rate of misranked codes.
  double code_error_count = 0;
  // False if calibration covers the misses of the codes, which then count as 0.
  bool checks_codes = true;
  bool uses_precise_lists = false;
  // The misses of the codes that only the whole request shows.
  double added_miss_rate = 0;
  // Multiplies both rates, where audits have shown that they are too low.
  double miss_factor = 1;
};

// Expected shares of the k nearest eligible rows.
struct MissRates {
  double GetTotal() const { return unread_lists + misranked_codes; }

  double unread_lists = 0;
  // 0 if the sample has no errors.
  double misranked_codes = 0;
};

MissRates EstimateMissRates(const MissEstimateInputs& inputs);

// MissRates::misranked_codes for one k. Only the distances and errors of `sample` count.
double EstimateCodeMissRate(const MergedResult& sample, size_t k);

// The probability that a normal error with the standard deviation `error` > 0 moves a distance
// across a cutoff that is `gap` before or after it.
double EstimateCrossingProbability(double gap, double error);

// The factor for the list count that lowers MissRates::unread_lists from `rate` to `target_rate`.
double EstimateListGrowth(double rate, double target_rate);

}  // namespace flashvec

#include "index/query/convergence_check.h"

#include <algorithm>
#include <cmath>

#include "index/recall_promise.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// A sample is large enough if an answer at the recall target misses this many of its results.
constexpr double kMinExpectedMissCount = 4;

// Is assumed for far fewer results: that of lists in random order.
constexpr double kUnknownLateShare = 0.5;

// The prediction of the budget relies on the estimated shares. Below this, they were wrong.
constexpr double kMinConfirmedShare = 0.65;
// The fewest lists that any query reads.
constexpr size_t kNearestListCount = 8;

// Calibration has shown that queries like this one keep the promise, so it reads more only if its
// late share exceeds this multiple of the limit by this many standard errors.
constexpr double kCalibratedLimitRatio = 1.8;
constexpr double kCalibratedStandardErrorCount = 2;
// Calibration measures filters without excluded or denied ids. The probe k allows for a few.
constexpr size_t kResultsPerToleratedExclusion = 4;

// The limit after a failed check, and the late share that further lists are chosen for, as
// multiples of the first limit. Such results lie deep, where the codes misrank more of them.
constexpr double kRepeatedLimitRatio = 0.7;
constexpr double kTargetLimitRatio = 0.5;

// The late share of the first result, relative to that of a sample, whose other results lie
// deeper. They hardly do if the filter excludes the query's neighborhood.
constexpr double kMinAnswerLateRatio = 0.65;

// Twice the lists lower a large late share, or the base-2 logarithm of a small one, by about this
// much.
constexpr double kLateSharePerDoubling = 0.125;
constexpr double kLogLateSharePerDoubling = 1.5;
constexpr double kMinGrowth = 1.5;
constexpr double kMaxGrowth = 8;

// Leaves part of the miss rate to the errors of the codes. A late share approaches 0.5, not 1, as
// the recall approaches 0.
double GetLateShareLimit(const pb::RecallPromise& promise) {
  return std::min(1.6 * GetMissRate(promise), 0.12 + 0.4 * GetMissRate(promise));
}

}  // namespace

double GetMissRate(const pb::RecallPromise& promise) {
  // With a quantile, single queries must reach the target, and not only their mean.
  return (1 - promise.target()) * (promise.quantile() > 0 ? kRepeatedLimitRatio : 1);
}

size_t GetMinSampleSize(const pb::RecallPromise& promise) {
  return std::llround(kMinExpectedMissCount / std::clamp(1 - promise.target(), 0.01, 0.1));
}

void ConvergenceCheck::Clear() {
  lists_.clear();
  has_failed_ = false;
}

void ConvergenceCheck::AddLists(const FilteredRanking& ranking) {
  for (size_t index = 0; const ScoredList& list : ranking.GetLists(ranking.budget())) {
    lists_.try_emplace(list.id, AddedList{static_cast<uint32_t>(lists_.size()),
                                          ranking.eligible_lists()[index++].share});
  }
}

size_t ConvergenceCheck::ChooseListCount(const Inputs& inputs) {
  const auto& [promise, ranking, scans, nearest, k, exclude_ids, is_outside_sample] = inputs;
  if (nearest.ids.empty()) return 0;
  const auto list_count = static_cast<double>(lists_.size());
  const auto result_count = static_cast<double>(nearest.ids.size());
  const size_t sample_size = GetMinSampleSize(promise);
  const LateCounts late = CountLateIds(inputs);
  double result_share = result_count * kMinExpectedMissCount >= sample_size
                            ? late.result_count / result_count
                            : kUnknownLateShare;
  if (!ranking.MayExcludeNeighborhood()) {
    result_share *= std::lerp(kMinAnswerLateRatio, 1.0, std::min(1.0, k / result_count));
  }
  // Excluded ids are usually earlier pages, and the rows that those missed now count among k.
  double late_share = result_share + late.excluded_count / k;
  if (ranking.is_complete()) {
    // Few lists may be left.
    late_share *= std::min(1.0, ranking.eligible_lists().size() / list_count - 1);
  }

  const double limit = GetLateShareLimit(promise);
  // Calibration averages the queries outside a range with those inside, which have a higher recall,
  // and a caller may send only the former.
  if (!has_failed_ && nearest.excluded_count * kResultsPerToleratedExclusion <= result_count &&
      !is_outside_sample && ranking.IsCalibrated() && !ranking.AvoidsNearestLists() &&
      ComputeConfirmedShare(scans) >= kMinConfirmedShare) {
    // The recall of value lists has a long tail, of which calibration sees only a few queries.
    const bool has_uncertain_tail = k >= kTailRuleMinK && ranking.uses_value_lists();
    const double calibrated_limit = (has_uncertain_tail ? 1 : kCalibratedLimitRatio) * limit;
    const double standard_error =
        std::sqrt(calibrated_limit * (1 - calibrated_limit) / result_count);
    if (late_share <= calibrated_limit + kCalibratedStandardErrorCount * standard_error) return 0;
  } else if (late_share <= (has_failed_ ? kRepeatedLimitRatio * limit : limit)) {
    return lists_.size() < sample_size ? sample_size : 0;
  }
  has_failed_ = true;
  const double target_share = kTargetLimitRatio * limit;
  const double doubling_count =
      std::max((std::min(result_share, late_share) - target_share) / kLateSharePerDoubling,
               PortableLog2(late_share / target_share) / kLogLateSharePerDoubling);
  const double growth = std::clamp<double>(PortableExp2(doubling_count), kMinGrowth, kMaxGrowth);
  return std::max(sample_size, static_cast<size_t>(std::ceil(growth * list_count)));
}

bool ConvergenceCheck::HasDistantResults(std::span<const ShardTask> scans, double row_share) const {
  const size_t list_count = std::min(kNearestListCount, lists_.size());
  double mass = 0;
  for (const ShardTask& scan : scans) {
    for (size_t i = 0; i < scan.lists.size(); ++i) {
      if (lists_.at(scan.lists[i]).position < list_count) {
        mass += scan.statistics.measured_shares[i];
      }
    }
  }
  return has_failed_ || mass < kMinConfirmedShare * row_share * static_cast<double>(list_count);
}

double ConvergenceCheck::ComputeConfirmedShare(std::span<const ShardTask> scans) const {
  double estimated_mass = 0;
  double confirmed_mass = 0;
  for (const ShardTask& scan : scans) {
    for (size_t i = 0; i < scan.lists.size(); ++i) {
      const float estimated_share = lists_.at(scan.lists[i]).estimated_share;
      estimated_mass += estimated_share;
      confirmed_mass += std::min(estimated_share, scan.statistics.measured_shares[i]);
    }
  }
  return confirmed_mass / estimated_mass;
}

ConvergenceCheck::LateCounts ConvergenceCheck::CountLateIds(const Inputs& inputs) const {
  const std::span<const ShardTask> scans = inputs.scans;
  const MergedResult& nearest = inputs.nearest;
  absl::flat_hash_set<uint64_t> early_ids(nearest.ids.size());
  for (const ShardTask& scan : scans) {
    // The lists of a scan are in the order of addition.
    const auto late_list = std::ranges::partition_point(
        scan.lists, [&](ListId id) { return size_t{2} * lists_.at(id).position < lists_.size(); });
    const auto early_list_count = static_cast<size_t>(late_list - scan.lists.begin());
    for (size_t i = 0; i < scan.result.ids.size(); ++i) {
      if (scan.statistics.first_list_indices[i] < early_list_count) {
        early_ids.insert(scan.result.ids[i]);
      }
    }
  }
  LateCounts counts;
  // Results at the last distance are interchangeable, and duplicate rows can fill many lists.
  for (size_t i = 0; nearest.distances[i] < nearest.distances.back(); ++i) {
    counts.result_count += early_ids.contains(nearest.ids[i]) ? 0 : 1;
  }
  for (const ShardTask& scan : scans) {
    for (size_t i = 0; i < scan.result.ids.size(); ++i) {
      const uint64_t id = scan.result.ids[i];
      if (scan.result.distances[i] >= nearest.distances.back()) continue;
      if (inputs.exclude_ids.contains(id) && early_ids.insert(id).second) ++counts.excluded_count;
    }
  }
  return counts;
}

}  // namespace flashvec

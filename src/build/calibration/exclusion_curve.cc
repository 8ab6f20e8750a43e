#include "build/calibration/exclusion_curve.h"

#include <algorithm>
#include <map>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "build/calibration/recall_curve.h"
#include "index/recall_promise.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint32_t kExcludedCountStep = 4;
// A curve ends at this multiple of its first list count, but not below kMinListLimit.
constexpr size_t kMaxListRatio = 16;
constexpr size_t kMinListLimit = 512;
// The ends of a curve of the precise lists, whose recall grows until all are read.
constexpr size_t kMinPreciseListCount = 8;
constexpr size_t kMaxPreciseListCount = 65'536;

// Scores the answers of requests that exclude the same ids.
class ExclusionScorer {
 public:
  ExclusionScorer(const QueryEvaluator& evaluator, std::span<const uint64_t> excluded_ids,
                  size_t max_k)
      : excluded_ids_(excluded_ids.begin(), excluded_ids.end()),
        scorer_(evaluator.CreateScorer(max_k, excluded_ids_)) {}

  // `ranking` is an answer without exclusions.
  double ComputeRecall(std::span<const uint64_t> ranking, size_t k) {
    for (; answer_.size() < k && ranking_index_ < ranking.size(); ++ranking_index_) {
      if (!excluded_ids_.contains(ranking[ranking_index_])) {
        answer_.push_back(ranking[ranking_index_]);
      }
    }
    return scorer_.ComputeRecall(answer_, k);
  }

  // Must be called before ComputeRecall gets another ranking.
  void ResetAnswer() {
    answer_.clear();
    ranking_index_ = 0;
  }

 private:
  const absl::flat_hash_set<uint64_t> excluded_ids_;
  const RecallScorer scorer_;
  std::vector<uint64_t> answer_;
  size_t ranking_index_ = 0;
};

// The recall of the page of `ranking` that follows its first `excluded_count` ids.
double ComputePageRecall(const QueryEvaluator& evaluator, std::span<const uint64_t> ranking,
                         const ExclusionCase& exclusion) {
  const auto excluded_ids =
      ranking.first(std::min<size_t>(exclusion.excluded_count, ranking.size()));
  return ExclusionScorer(evaluator, excluded_ids, exclusion.k).ComputeRecall(ranking, exclusion.k);
}

struct OpenCurve {
  ExclusionCase exclusion;
  ExclusionScorer* scorer = nullptr;  // Null for kSuccessivePages.
  pb::RecallCurve* curve = nullptr;
  std::vector<size_t> list_counts;  // For each point.

  bool IsComplete(double target, bool is_extended) const {
    if (list_counts.empty()) return false;
    const size_t last = list_counts.size() - 1;
    const double miss_rate = 1 - target;
    if (!IsRecallBelow(curve->recalls(last), 1 - miss_rate / 3)) return true;
    if (exclusion.tier == ListTier::kPrecise) return list_counts[last] >= kMaxPreciseListCount;
    const size_t list_limit = std::max(kMinListLimit, kMaxListRatio * list_counts[0]);
    if (is_extended) return list_counts[last] >= kCurveExtensionFactor * list_limit;
    if (list_counts[last] >= list_limit) return true;
    // Quantization keeps some neighbors out of reach.
    const auto half =
        std::ranges::upper_bound(list_counts, list_counts[last] / 2) - list_counts.begin();
    return exclusion.k >= kMinSmoothK && half > 0 && curve->recalls(last) > target / 2 &&
           curve->recalls(last) - curve->recalls(half - 1) < miss_rate / 20;
  }
};

absl::StatusOr<std::vector<uint64_t>> ListExcludedIds(const ProbeModel& model,
                                                      const ExclusionCase& exclusion,
                                                      QueryEvaluator& evaluator) {
  if (exclusion.excluded_set == ExcludedSet::kNearestRows) {
    return evaluator.ListNearestIds(exclusion.excluded_count);
  }
  // The precise lists have no counts yet, and the codes miss more than they will.
  const size_t k = exclusion.excluded_count;
  ASSIGN_OR_RETURN(LocalAnswer answer, k < model.proto().tier_limits().min_compact_k()
                                           ? evaluator.SearchWithProbeK(k, k, model)
                                           : evaluator.SearchWithModel(k, model));
  return std::move(answer.ids);
}

void AppendCases(int knot_index, uint32_t k, uint32_t count, ListTier tier,
                 std::vector<ExclusionCase>& cases) {
  const bool has_pages = count > k && count <= kMaxPageCount * k;
  // Without the errors of codes, earlier answers are costlier than as many of the nearest rows.
  const bool needs_all_sets = tier == ListTier::kCompact || count > kMaxPageCount * k;
  if (needs_all_sets || count == 0) {
    cases.push_back({knot_index, k, count, ExcludedSet::kNearestRows, tier});
  }
  if (needs_all_sets || (count > 0 && !has_pages)) {
    cases.push_back({knot_index, k, count, ExcludedSet::kPreviousAnswer, tier});
  }
  if (has_pages) cases.push_back({knot_index, k, count, ExcludedSet::kSuccessivePages, tier});
}

// The precise points are at both ends of the knots, and at the powers of 10.
bool NeedsPrecisePoints(const pb::ProbeModel& model, int knot_index) {
  uint32_t k = model.knots(knot_index).k();
  while (k % 10 == 0) k /= 10;
  return k == 1 || knot_index == 0 || knot_index == model.knots_size() - 1;
}

// Returns the next value of RecallCurve.list_counts after `position`.
size_t GetNextPosition(const ProbeModel& model, ListTier tier, size_t position) {
  // The list count grows more slowly than k within the knots, and in proportion beyond them.
  return tier == ListTier::kCompact && position >= model.GetMaxKnotK() ? position * 3 / 2 + 1
                                                                       : position * 2;
}

// MeasureExclusionCurves for the `cases` of one tier.
absl::Status MeasureTier(double target, bool is_extended, const ProbeModel& model,
                         std::span<const ExclusionCase> cases, QueryEvaluator& evaluator,
                         pb::QuerySample& sample) {
  std::map<std::pair<uint32_t, ExcludedSet>, ExclusionScorer> scorers;
  std::vector<OpenCurve> open_curves;
  for (const ExclusionCase& exclusion : cases) {
    if (exclusion.is_skipped) {
      sample.add_curves();
      continue;
    }
    const std::pair key(exclusion.excluded_count, exclusion.excluded_set);
    // The first case of each key has its largest k.
    if (exclusion.excluded_set == ExcludedSet::kSuccessivePages) {
      open_curves.push_back({.exclusion = exclusion, .curve = sample.add_curves()});
      continue;
    }
    if (!scorers.contains(key)) {
      ASSIGN_OR_RETURN(const auto ids, ListExcludedIds(model, exclusion, evaluator));
      scorers.try_emplace(key, evaluator, ids, exclusion.k);
    }
    open_curves.push_back({exclusion, &scorers.at(key), sample.add_curves()});
  }

  // Exclusions are applied after the scan, so one ranking for each position serves all cases.
  const ListTier tier = cases.front().tier;
  const auto get_first_position = [&](const OpenCurve& open) {
    const size_t count = open.exclusion.GetResultCount();
    if (tier == ListTier::kCompact) return count;
    return std::max(kMinPreciseListCount,
                    count / evaluator.codec().GetPreciseListCodec()->list_capacity());
  };
  std::ranges::sort(open_curves, {},
                    [](const OpenCurve& open) { return open.exclusion.GetResultCount(); });
  size_t previous_list_count = 0;
  for (size_t position = 0; !open_curves.empty();) {
    // From here on, every step adds lists while there are any.
    const bool is_extrapolated =
        position >= (tier == ListTier::kCompact ? model.GetMaxKnotK() : 4 * kMinPreciseListCount);
    position =
        std::max(GetNextPosition(model, tier, position), get_first_position(open_curves.front()));
    const std::span measured(open_curves.begin(), std::ranges::upper_bound(open_curves, position,
                                                                           {}, get_first_position));
    ASSIGN_OR_RETURN(
        const LocalAnswer ranking,
        tier == ListTier::kCompact
            ? evaluator.SearchWithProbeK(
                  model.GetMinResultCount(position, cases.back().excluded_count), position, model)
            : evaluator.SearchPreciseLists(measured.back().exclusion.GetResultCount(), position,
                                           model));
    for (auto& [key, scorer] : scorers) scorer.ResetAnswer();
    for (OpenCurve& open : measured) {
      if (open.list_counts.empty()) open.curve->set_first_list_count(ranking.scanned_list_count);
      open.curve->add_list_counts(position);
      open.curve->add_recalls(static_cast<float>(
          open.scorer != nullptr ? open.scorer->ComputeRecall(ranking.ids, open.exclusion.k)
                                 : ComputePageRecall(evaluator, ranking.ids, open.exclusion)));
      open.list_counts.push_back(std::max(ranking.scanned_list_count, previous_list_count));
    }
    const bool has_read_all_lists =
        is_extrapolated && ranking.scanned_list_count == previous_list_count;
    previous_list_count = ranking.scanned_list_count;
    std::erase_if(open_curves, [&](const OpenCurve& open) {
      return open.IsComplete(target, is_extended) ||
             (has_read_all_lists && !open.list_counts.empty());
    });
  }
  return absl::OkStatus();
}

}  // namespace

uint32_t GetMaxExcludedCount(const pb::RecallPromise& promise, uint64_t vector_count) {
  return std::min<uint64_t>({promise.max_excluded_ids(), kMaxCalibratedExcludeIdCount,
                             std::max<uint64_t>(vector_count, 1) - 1});
}

std::vector<ExclusionCase> ListExclusionCases(const pb::ProbeModel& model,
                                              uint32_t max_excluded_count) {
  const ListTier last_tier = model.has_tier_limits() ? ListTier::kPrecise : ListTier::kCompact;
  std::vector<ExclusionCase> cases;
  for (int i = model.knots_size() - 1; i >= 0; --i) {
    const uint32_t k = model.knots(i).k();
    if (model.has_tier_limits()) {
      if (k >= model.tier_limits().min_compact_k() && max_excluded_count > 0) {
        AppendCases(i, k, std::min(k, max_excluded_count), ListTier::kCompact, cases);
      }
      if (!NeedsPrecisePoints(model, i)) continue;
      AppendCases(i, k, 0, ListTier::kPrecise, cases);
    }
    for (uint32_t count = max_excluded_count; count > 0; count /= kExcludedCountStep) {
      // Well below k, the probe k is linear in the count.
      if (count < max_excluded_count && count * kExcludedCountStep <= k) break;
      AppendCases(i, k, count, last_tier, cases);
    }
  }
  std::ranges::stable_sort(cases, {}, [](const ExclusionCase& exclusion) {
    return std::pair(exclusion.tier, exclusion.excluded_count);
  });
  return cases;
}

absl::Status MeasureExclusionCurves(double target, bool is_extended, const ProbeModel& model,
                                    std::span<const ExclusionCase> cases, QueryEvaluator& evaluator,
                                    pb::QuerySample& sample) {
  for (const ListTier tier : {ListTier::kCompact, ListTier::kPrecise}) {
    const auto tier_cases = std::ranges::equal_range(cases, tier, {}, &ExclusionCase::tier);
    if (tier_cases.empty()) continue;
    RETURN_IF_ERROR(MeasureTier(target, is_extended, model, tier_cases, evaluator, sample));
  }
  return absl::OkStatus();
}

}  // namespace flashvec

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
  ASSIGN_OR_RETURN(LocalAnswer answer, evaluator.SearchWithModel(exclusion.excluded_count, model));
  return std::move(answer.ids);
}

}  // namespace

uint32_t GetMaxExcludedCount(const pb::RecallPromise& promise, uint64_t vector_count) {
  return std::min<uint64_t>(promise.max_excluded_ids(), std::max<uint64_t>(vector_count, 1) - 1);
}

std::vector<ExclusionCase> ListExclusionCases(const pb::ProbeModel& model,
                                              uint32_t max_excluded_count) {
  std::vector<ExclusionCase> cases;
  for (uint32_t count = max_excluded_count; count > 0; count /= kExcludedCountStep) {
    for (int i = 0; i < model.knots_size(); ++i) {
      const uint32_t k = model.knots(i).k();
      // Well below k, the probe k is linear in the count.
      if (count < max_excluded_count && count * kExcludedCountStep <= k) break;
      cases.push_back({i, k, count, ExcludedSet::kNearestRows});
      cases.push_back({i, k, count, ExcludedSet::kPreviousAnswer});
      if (count > k && count <= kMaxPageCount * k) {
        cases.push_back({i, k, count, ExcludedSet::kSuccessivePages});
      }
    }
  }
  std::ranges::reverse(cases);
  return cases;
}

absl::Status MeasureExclusionCurves(double target, bool is_extended, const ProbeModel& model,
                                    std::span<const ExclusionCase> cases, QueryEvaluator& evaluator,
                                    pb::QuerySample& sample) {
  std::map<std::pair<uint32_t, ExcludedSet>, ExclusionScorer> scorers;
  std::vector<OpenCurve> open_curves;
  for (const ExclusionCase& exclusion : cases) {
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

  // Exclusions are applied after the scan, so one ranking for each probe k serves all cases.
  const auto get_result_count = [](const OpenCurve& open) {
    return open.exclusion.GetResultCount();
  };
  std::ranges::sort(open_curves, {}, get_result_count);
  size_t previous_list_count = 0;
  for (size_t probe_k = 0; !open_curves.empty();) {
    const bool is_extrapolated = probe_k >= model.GetMaxKnotK();
    // The list count grows more slowly than k within the knots, and in proportion beyond them.
    probe_k = std::max(is_extrapolated ? probe_k * 3 / 2 + 1 : probe_k * 2,
                       get_result_count(open_curves.front()));
    const std::span measured(open_curves.begin(),
                             std::ranges::upper_bound(open_curves, probe_k, {}, get_result_count));
    const size_t result_count = model.GetMinResultCount(probe_k, cases.back().excluded_count);
    ASSIGN_OR_RETURN(const LocalAnswer ranking,
                     evaluator.SearchWithProbeK(result_count, probe_k, model));
    for (auto& [key, scorer] : scorers) scorer.ResetAnswer();
    for (OpenCurve& open : measured) {
      if (open.list_counts.empty()) open.curve->set_first_list_count(ranking.scanned_list_count);
      open.curve->add_list_counts(probe_k);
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

}  // namespace flashvec

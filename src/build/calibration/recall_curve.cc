#include "build/calibration/recall_curve.h"

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "build/calibration/tied_distances.h"
#include "index/query/probe_features.h"
#include "index/recall_promise.h"
#include "index/routing/centroid_block.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Adds points to the curve of one query at one k.
class CurveBuilder {
 public:
  // `candidates` must not be empty.
  CurveBuilder(QueryEvaluator& evaluator, uint32_t k, size_t feature_list_count,
               std::span<const ScoredList> candidates)
      : evaluator_(evaluator),
        k_(k),
        feature_list_count_(feature_list_count),
        candidates_(candidates) {}

  absl::Status AddPoint(size_t list_count) {
    list_count = std::clamp<size_t>(list_count, 1, candidates_.size());
    ASSIGN_OR_RETURN(const SearchOutcome outcome,
                     evaluator_.EvaluateLists(k_, candidates_.first(list_count)));
    recall_by_list_count_[list_count] = outcome.recall;
    return absl::OkStatus();
  }

  // Each step adds 1 / `step_divisor` to the count, until `is_done(highest point)`.
  template <typename Predicate>
  absl::Status ExtendUpward(size_t step_divisor, Predicate is_done) {
    while (true) {
      const auto [list_count, recall] = *recall_by_list_count_.rbegin();
      if (list_count == candidates_.size() || is_done(list_count, recall)) return absl::OkStatus();
      RETURN_IF_ERROR(AddPoint(list_count + std::max<size_t>(1, list_count / step_divisor)));
    }
  }

  // The inverse steps of ExtendUpward, until `is_done(lowest point)`.
  template <typename Predicate>
  absl::Status ExtendDownward(size_t step_divisor, Predicate is_done) {
    while (true) {
      const auto [list_count, recall] = *recall_by_list_count_.begin();
      if (list_count == 1 || is_done(list_count, recall)) return absl::OkStatus();
      RETURN_IF_ERROR(AddPoint(list_count - std::max<size_t>(1, list_count / (step_divisor + 1))));
    }
  }

  // Narrows the interval in which the curve reaches `target`, if it does so in a jump. Similar
  // queries jump at the same count, so their errors of interpolation would not cancel.
  absl::Status LocateJump(double target) {
    constexpr float kMinJump = 0.09F;
    while (true) {
      const auto upper = std::ranges::find_if(recall_by_list_count_, [&](const auto& point) {
        return !IsRecallBelow(point.second, target);
      });
      if (upper == recall_by_list_count_.begin() || upper == recall_by_list_count_.end()) break;
      const auto [lower_count, lower_recall] = *std::prev(upper);
      if (upper->second - lower_recall < kMinJump ||
          upper->first <= lower_count + 1 + lower_count / 32) {
        break;
      }
      RETURN_IF_ERROR(AddPoint((lower_count + upper->first) / 2));
    }
    return absl::OkStatus();
  }

  // Whether the second half of the lists of the highest point added a negligible recall.
  bool HasStoppedGrowing(double target) const {
    const auto [list_count, recall] = *recall_by_list_count_.rbegin();
    const auto next = recall_by_list_count_.upper_bound(list_count / 2);
    return next != recall_by_list_count_.begin() &&
           recall - std::prev(next)->second < (1 - target) / 20;
  }

  pb::RecallCurve ToProto() const {
    pb::RecallCurve curve;
    const ProbeFeatures features =
        ComputeProbeFeatures(candidates_.first(std::min(candidates_.size(), feature_list_count_)));
    curve.mutable_features()->Assign(features.begin(), features.end());
    curve.set_best_list_score(candidates_[0].score);
    const ProbeFeatures best_features = ComputeBestListFeatures(candidates_);
    curve.mutable_best_list_features()->Assign(best_features.begin(), best_features.end());
    for (const auto& [list_count, recall] : recall_by_list_count_) {
      curve.add_list_counts(list_count);
      curve.add_recalls(recall);
    }
    return curve;
  }

 private:
  QueryEvaluator& evaluator_;
  const uint32_t k_;
  const size_t feature_list_count_;
  const std::span<const ScoredList> candidates_;
  std::map<size_t, float> recall_by_list_count_;
};

// `previous_list_count` is the highest count of the curve at the next larger k, or 0.
absl::StatusOr<pb::RecallCurve> MeasurePilotCurve(const pb::RecallPromise& promise,
                                                  const pb::ProbeKnot& knot, uint32_t measured_k,
                                                  std::span<const ScoredList> candidates,
                                                  size_t previous_list_count,
                                                  QueryEvaluator& evaluator) {
  CurveBuilder builder(evaluator, measured_k, knot.feature_list_count(), candidates);
  RETURN_IF_ERROR(builder.AddPoint(knot.k() / 128));
  // Quantization keeps some neighbors out of reach, so the first condition may never hold.
  const double sufficient_recall = (1 + promise.target()) / 2;
  const size_t min_plateau_list_count =
      knot.k() >= kMinSmoothK ? 16 : std::clamp<size_t>(previous_list_count, 256, 1024);
  RETURN_IF_ERROR(builder.ExtendUpward(2, [&](size_t list_count, float recall) {
    return recall >= sufficient_recall ||
           (list_count >= min_plateau_list_count && builder.HasStoppedGrowing(promise.target()));
  }));
  return builder.ToProto();
}

// The first point that reaches `target`, or else the last. Ways of routing are compared there.
int FindTargetPoint(double target, const pb::RecallCurve& curve) {
  int point = 0;
  while (point + 1 < curve.recalls_size() && IsRecallBelow(curve.recalls(point), target)) ++point;
  return point;
}

absl::Status MeasurePenaltyGain(double target, const ProbeModel& model, QueryEvaluator& evaluator,
                                pb::RecallCurve& curve) {
  pb::ProbeModel proto = model.proto();
  proto.set_redundancy_penalty(kRedundancyPenalty);
  ASSIGN_OR_RETURN(const ProbeModel penalized_model, ProbeModel::FromProto(proto));
  const int point = FindTargetPoint(target, curve);
  ASSIGN_OR_RETURN(const std::vector<ScoredList> lists,
                   evaluator.FindCandidates(penalized_model, kPilotGroupCounts.back(),
                                            curve.list_counts(point)));
  ASSIGN_OR_RETURN(const SearchOutcome outcome,
                   evaluator.EvaluateLists(model.GetMaxKnotK(), lists));
  curve.set_penalty_gain((outcome.recall - curve.recalls(point)) * lists.size());
  return absl::OkStatus();
}

absl::Status MeasureRoutingLosses(double target, uint32_t k,
                                  std::span<const std::vector<ScoredList>> candidates_by_budget,
                                  QueryEvaluator& evaluator, pb::RecallCurve& curve) {
  const int point = FindTargetPoint(target, curve);
  const auto get_prefix = [&](std::span<const ScoredList> candidates) {
    return candidates.first(std::min<size_t>(candidates.size(), curve.list_counts(point)));
  };
  for (const std::vector<ScoredList>& candidates : candidates_by_budget) {
    SearchOutcome outcome{.recall = curve.recalls(point)};
    if (!std::ranges::equal(get_prefix(candidates), get_prefix(candidates_by_budget.back()))) {
      ASSIGN_OR_RETURN(outcome, evaluator.EvaluateLists(k, get_prefix(candidates)));
    }
    curve.add_routing_losses(curve.recalls(point) - outcome.recall);
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<uint32_t> ListKnotKs(const pb::ProbeModel& model) {
  std::vector<uint32_t> ks(model.knots_size());
  std::ranges::transform(model.knots(), ks.begin(), &pb::ProbeKnot::k);
  return ks;
}

absl::Status MeasurePilotCurves(const pb::RecallPromise& promise, const ProbeModel& model,
                                QueryEvaluator& evaluator, pb::QuerySample& sample) {
  std::vector<std::vector<ScoredList>> candidates_by_budget;
  std::vector<uint64_t> routing_bytes;
  for (const uint32_t group_count : kPilotGroupCounts) {
    const uint64_t start_bytes = GetThreadScannedCentroidBytes();
    ASSIGN_OR_RETURN(candidates_by_budget.emplace_back(),
                     evaluator.FindCandidates(model, group_count, GetListLimit(promise.max_k())));
    routing_bytes.push_back(GetThreadScannedCentroidBytes() - start_bytes);
  }
  const ProbeFeatures group_features = ComputeGroupFeatures(evaluator.nearest_groups());
  const auto& knots = model.proto().knots();
  std::vector<pb::RecallCurve> curves(knots.size());
  const auto measured_ks = ChooseMeasuredKs(ListKnotKs(model.proto()), evaluator.scorer());
  size_t previous_list_count = 0;
  for (int i = knots.size() - 1; i >= 0; --i) {
    ASSIGN_OR_RETURN(
        curves[i], MeasurePilotCurve(promise, knots[i], measured_ks[i], candidates_by_budget.back(),
                                     previous_list_count, evaluator));
    RETURN_IF_ERROR(MeasureRoutingLosses(promise.target(), measured_ks[i], candidates_by_budget,
                                         evaluator, curves[i]));
    curves[i].mutable_routing_bytes()->Assign(routing_bytes.begin(), routing_bytes.end());
    curves[i].mutable_group_features()->Assign(group_features.begin(), group_features.end());
    previous_list_count = *curves[i].list_counts().rbegin();
  }
  RETURN_IF_ERROR(MeasurePenaltyGain(promise.target(), model, evaluator, curves.back()));
  sample.mutable_curves()->Add(curves.begin(), curves.end());
  return absl::OkStatus();
}

uint32_t GetFinalFeatureListCount(const pb::ProbeKnot& pilot_knot) {
  return std::clamp<size_t>(pilot_knot.max_list_count(), 64, GetListLimit(pilot_knot.k()));
}

absl::StatusOr<pb::RecallCurve> MeasureFitCurve(const pb::RecallPromise& promise,
                                                const ProbeModel& model, const pb::ProbeKnot& knot,
                                                uint32_t measured_k, bool is_extended,
                                                QueryEvaluator& evaluator) {
  const uint32_t k = knot.k();
  const size_t max_list_ratio = is_extended ? 8 * kCurveExtensionFactor : 8;
  const size_t limit = std::min(GetListLimit(k), max_list_ratio * model.GetCandidateLimit(k));
  ASSIGN_OR_RETURN(const std::vector<ScoredList> candidates,
                   evaluator.FindCandidates(model, knot.group_count(), limit));
  const size_t pilot_count = model.CountLists(k, candidates);

  // Near the pilot's count, steps of a quarter keep the error of interpolation, which is
  // conservative, at about 0.0005. Elsewhere, and at a small k, the sampling error is far larger.
  const bool is_smooth = k >= kMinSmoothK;
  const size_t step_divisor = is_smooth ? 4 : 2;
  CurveBuilder builder(evaluator, measured_k, GetFinalFeatureListCount(knot), candidates);
  // A step upward scans only the additional lists, and a step downward all of them.
  const size_t first_count = pilot_count * 2 / 3;
  RETURN_IF_ERROR(builder.AddPoint(first_count));
  // The few queries in the tail decide the count of many, and their curves often stay flat and then
  // jump, so they get small steps throughout.
  const double tail_level = k >= kTailRuleMinK ? promise.target() - kTailRecallGap : 0;
  const size_t max_list_count = max_list_ratio * pilot_count;
  RETURN_IF_ERROR(builder.ExtendUpward(step_divisor, [&](size_t list_count, float recall) {
    return recall == 1 || list_count >= max_list_count ||
           (list_count >= pilot_count * 3 / 2 && !IsRecallBelow(recall, tail_level));
  }));
  // The margins of a quantile and of the hardest queries need single queries above the target.
  const double sufficient_recall = (2 + promise.target()) / 3;
  RETURN_IF_ERROR(builder.ExtendUpward(1, [&](size_t list_count, float recall) {
    return recall == 1 || list_count >= max_list_count ||
           (is_smooth && (!IsRecallBelow(recall, sufficient_recall) ||
                          (!is_extended && builder.HasStoppedGrowing(promise.target()))));
  }));
  RETURN_IF_ERROR(builder.ExtendDownward(step_divisor, [&](size_t /*list_count*/, float recall) {
    return IsRecallBelow(recall, promise.target());
  }));
  RETURN_IF_ERROR(builder.LocateJump(promise.target()));
  return builder.ToProto();
}

}  // namespace flashvec

#include "index/query/probe_model.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "index/query/changed_regions.h"
#include "index/query/filter_model.h"
#include "index/query/probe_features.h"
#include "index/query/query_anchors.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

constexpr uint32_t kMaxCount = std::numeric_limits<uint32_t>::max();
constexpr double kMaxLogDifficulty = 2;
constexpr double kMaxOutlierFactor = 3;
// An outlier gets no lists beyond about this many, which would cost it its deadline.
constexpr double kMaxOutlierListCount = 640;
// Calibration measures no smaller group count, so no query's count is scaled below it.
constexpr size_t kMinScaledGroupCount = 8;
// Beyond the last exclusion point. The answer consists of the farthest results of the scan, which
// it misses more often than the average result, so each excluded id counts several times.
constexpr double kProbeKPerExcludedId = 3;
// No knot has a smaller `feature_list_count`, so these features hardly depend on k.
constexpr size_t kBestListCount = 64;

// Evaluates a per-knot quantity at any k, as a power law between the two nearest knots.
class KnotInterpolator {
 public:
  KnotInterpolator(const pb::ProbeModel& model, size_t k) : model_(model) {
    const auto& knots = model.knots();
    const auto upper = std::ranges::find_if(knots, [k](const auto& knot) { return knot.k() >= k; });
    upper_ = upper == knots.end() ? &*knots.rbegin() : &*upper;
    if (upper == knots.end()) {
      log_scale_ = PortableLog2(static_cast<double>(k) / upper_->k());
    } else if (upper != knots.begin() && upper->k() > k) {
      lower_ = &*std::prev(upper);
      lower_weight_ = PortableLog2(upper_->k() / static_cast<double>(k)) /
                      PortableLog2(static_cast<double>(upper_->k()) / lower_->k());
    }
  }

  // `get_log_count` maps a knot to the base-2 logarithm of a count. With `is_monotonic`, a knot has
  // at least the counts of the lower ones.
  template <typename Function>
  size_t InterpolateCount(Function get_log_count, bool is_monotonic = true) const {
    is_monotonic &= !UsesFormat2Rules(model_);
    double lower_log_count = 0;
    for (const pb::ProbeKnot& knot : model_.knots()) {
      if (&knot == upper_) break;
      if (is_monotonic || &knot == lower_) {
        lower_log_count = std::max(lower_log_count, get_log_count(knot));
      }
    }
    double log_count = get_log_count(*upper_);
    if (is_monotonic) log_count = std::max(log_count, lower_log_count);
    log_count += lower_weight_ * (lower_log_count - log_count);
    return RoundListCount(log_count + log_scale_);
  }

  size_t GetFeatureListCount() const {
    return std::max(upper_->feature_list_count(),
                    lower_ == nullptr ? 0 : lower_->feature_list_count());
  }

 private:
  const pb::ProbeModel& model_;
  const pb::ProbeKnot* lower_ = nullptr;  // Null at a knot and outside the range of the knots.
  const pb::ProbeKnot* upper_ = nullptr;
  double lower_weight_ = 0;
  double log_scale_ = 0;
};

// Returns the base-2 logarithm of the probe k. It grows as the squared depth, since the misses
// among all rows up to the last result count among k, and by a further factor as the misses of the
// codes approach the allowed ones. That factor is interpolated geometrically.
double InterpolateLogProbeK(const pb::ProbeKnot& knot, double excluded_count) {
  const auto get_log_growth = [&](double count) { return 2 * PortableLog2(knot.k() + count); };
  double lower_count = 0;
  double lower_probe_k = knot.k();
  for (const pb::ExclusionPoint& point : knot.exclusions()) {
    if (point.excluded_count() > excluded_count) {
      const double log_factor =
          std::lerp(PortableLog2(lower_probe_k) - get_log_growth(lower_count),
                    PortableLog2(point.probe_k()) - get_log_growth(point.excluded_count()),
                    (excluded_count - lower_count) / (point.excluded_count() - lower_count));
      return std::min(log_factor + get_log_growth(excluded_count), PortableLog2(point.probe_k()));
    }
    lower_count = point.excluded_count();
    lower_probe_k = point.probe_k();
  }
  return PortableLog2(lower_probe_k + kProbeKPerExcludedId * (excluded_count - lower_count));
}

// The count is a power of the depth between two points, and proportional to it beyond the last.
double InterpolateLogPreciseCount(const pb::ProbeKnot& knot, double removed_count) {
  const auto& points = knot.precise_points();
  const auto get_log_depth = [&](double count) { return PortableLog2(knot.k() + count); };
  const auto upper = std::ranges::upper_bound(points.begin() + 1, points.end(), removed_count,
                                              std::less<>(), &pb::PrecisePoint::removed_count);
  const pb::PrecisePoint& lower = *std::prev(upper);
  const double lower_log_depth = get_log_depth(lower.removed_count());
  const double slope =
      upper == points.end()
          ? 1
          : PortableLog2(static_cast<double>(upper->list_count()) / lower.list_count()) /
                (get_log_depth(upper->removed_count()) - lower_log_depth);
  return PortableLog2(lower.list_count()) +
         slope * (get_log_depth(removed_count) - lower_log_depth);
}

bool HasAscendingPrecisePoints(const pb::ProbeKnot& knot) {
  int64_t removed_count = -1;
  uint32_t list_count = 1;
  for (const pb::PrecisePoint& point : knot.precise_points()) {
    if (point.removed_count() <= removed_count || point.list_count() < list_count) return false;
    removed_count = point.removed_count();
    list_count = point.list_count();
  }
  return true;
}

bool HasAscendingExclusions(const pb::ProbeKnot& knot) {
  uint32_t excluded_count = 0;
  uint32_t probe_k = knot.k();
  for (const pb::ExclusionPoint& point : knot.exclusions()) {
    if (point.excluded_count() <= excluded_count || point.probe_k() < probe_k) return false;
    excluded_count = point.excluded_count();
    probe_k = point.probe_k();
  }
  return true;
}

double PredictLogCount(const pb::ProbeKnot& knot, std::span<const ScoredList> candidates,
                       std::span<const float> affinities) {
  const double max_log_count = PortableLog2(knot.max_list_count());
  if (knot.regressions().empty()) return max_log_count;
  const ProbeFeatures features = ComputeProbeFeatures(
      candidates.first(std::min<size_t>(candidates.size(), knot.feature_list_count())));
  double log_count = 0;
  for (const pb::ProbeRegression& regression : knot.regressions()) {
    log_count = std::max(log_count, EvaluateRegression(regression, features, affinities));
  }
  return std::min(knot.has_link() ? ApplyLink(knot.link(), log_count) : log_count, max_log_count);
}

bool IsFinite(float value) { return std::isfinite(value); }

bool IsValidLink(const pb::ProbeLink& link) {
  const auto& predictions = link.predictions();
  return !predictions.empty() && predictions.size() == link.log_counts_size() &&
         std::ranges::all_of(predictions, IsFinite) &&
         std::ranges::all_of(link.log_counts(), IsFinite) && IsFinite(link.min_log_count()) &&
         std::ranges::adjacent_find(predictions, std::greater_equal<>()) == predictions.end();
}

bool IsValidRegression(const pb::ProbeRegression& regression, size_t anchor_count,
                       int feature_count = kProbeFeatureCount) {
  return regression.weights_size() == feature_count && IsFinite(regression.intercept()) &&
         std::ranges::all_of(regression.weights(), IsFinite) &&
         (regression.affinity_weights().empty() ||
          std::cmp_equal(regression.affinity_weights_size(), anchor_count)) &&
         std::ranges::all_of(regression.affinity_weights(), IsFinite);
}

}  // namespace

double EvaluateRegression(const pb::ProbeRegression& regression, std::span<const float> features,
                          std::span<const float> affinities) {
  double sum = regression.intercept();
  for (size_t i = 0; i < features.size(); ++i) sum += double{features[i]} * regression.weights(i);
  if (regression.affinity_weights().empty()) return sum;
  for (size_t i = 0; i < affinities.size(); ++i) {
    sum += double{affinities[i]} * regression.affinity_weights(i);
  }
  return sum;
}

double PredictLogPoolingFactor(const pb::PooledQueryModel& model,
                               std::span<const float> pooling_features,
                               std::span<const float> group_features) {
  const double log_factor = EvaluateRegression(model.log_factor(), pooling_features);
  if (!model.has_group_log_factor()) return log_factor;
  return log_factor + EvaluateRegression(model.group_log_factor(), group_features);
}

ProbeFeatures ComputeBestListFeatures(std::span<const ScoredList> candidates) {
  return ComputeProbeFeatures(candidates.first(std::min(candidates.size(), kBestListCount)));
}

double ComputeFeatureDistance(const pb::SampleBounds& bounds,
                              std::span<const float> best_list_features) {
  double distance = 0;
  for (const pb::ProbeRegression& component : bounds.whitened_features()) {
    const double value = EvaluateRegression(component, best_list_features);
    distance += value * value;
  }
  return distance;
}

double ApplyLink(const pb::ProbeLink& link, double prediction) {
  const auto& inputs = link.predictions();
  const auto& outputs = link.log_counts();
  int lower = 0;
  while (lower + 1 < inputs.size() && inputs[lower + 1] <= prediction) ++lower;
  const bool is_outside = prediction < inputs[0] || lower + 1 == inputs.size();
  const double slope = is_outside ? 1
                                  : (double{outputs[lower + 1]} - outputs[lower]) /
                                        (double{inputs[lower + 1]} - inputs[lower]);
  return std::max<double>(link.min_log_count(),
                          outputs[lower] + slope * (prediction - inputs[lower]));
}

size_t RoundListCount(double log_count) {
  const double count = std::clamp<double>(PortableExp2(log_count), 1, kMaxCount);
  return static_cast<size_t>(std::llround(count));
}

double ClampDifficulty(double log_difficulty) {
  return PortableExp2(std::clamp(log_difficulty, -kMaxLogDifficulty, kMaxLogDifficulty));
}

size_t ScaleGroupCount(size_t typical_count, double difficulty) {
  // The groups that an easy query could save cost little, and its difficulty may be mispredicted.
  const size_t count = std::llround(static_cast<double>(typical_count) *
                                    std::max(difficulty, std::sqrt(difficulty)));
  return std::max(count, std::min(typical_count, kMinScaledGroupCount));
}

absl::StatusOr<ProbeModel> ProbeModel::FromProto(const pb::ProbeModel& proto) {
  if (proto.knots().empty()) return absl::InvalidArgumentError("the probe model has no knots");
  if (proto.has_difficulty() && !IsValidRegression(proto.difficulty(), 0)) {
    return absl::InvalidArgumentError("the probe model has a malformed difficulty regression");
  }
  if (!(proto.redundancy_penalty() >= 0 && proto.redundancy_penalty() <= 1)) {
    return absl::InvalidArgumentError(absl::StrCat("the probe model has the redundancy_penalty ",
                                                   proto.redundancy_penalty(),
                                                   "; expected 0 to 1"));
  }
  const pb::QueryAnchors& anchors = proto.anchors();
  const auto is_in_range = [](float value) { return std::abs(value) <= kMaxComponentMagnitude; };
  if (anchors.count() > 0 &&
      !(anchors.bandwidth() > 0 && std::ranges::all_of(anchors.values(), is_in_range))) {
    return absl::InvalidArgumentError("the probe model has malformed anchors");
  }
  for (const pb::ProbeRegression& component : proto.sample_bounds().whitened_features()) {
    if (!IsValidRegression(component, 0)) {
      return absl::InvalidArgumentError("the probe model has malformed sample_bounds");
    }
  }
  if (const pb::PooledQueryModel& pooled = proto.pooled_queries();
      proto.has_pooled_queries() &&
      !(anchors.count() > 0 && IsValidRegression(pooled.log_factor(), 0, kPoolingFeatureCount) &&
        (!pooled.has_group_log_factor() || IsValidRegression(pooled.group_log_factor(), 0)) &&
        std::ranges::all_of(pooled.sample_mean(), is_in_range))) {
    return absl::InvalidArgumentError("the probe model has malformed pooled_queries");
  }
  const auto is_valid_regression = [&](const pb::ProbeRegression& regression) {
    return IsValidRegression(regression, anchors.count());
  };
  uint32_t previous_k = 0;
  for (const pb::ProbeKnot& knot : proto.knots()) {
    if (knot.k() <= previous_k || knot.group_count() == 0 || knot.max_list_count() == 0 ||
        knot.feature_list_count() == 0 ||
        !std::ranges::all_of(knot.regressions(), is_valid_regression) ||
        !HasAscendingExclusions(knot) || !HasAscendingPrecisePoints(knot) ||
        (knot.has_link() && !IsValidLink(knot.link()))) {
      return absl::InvalidArgumentError(
          absl::StrCat("the probe model has a malformed knot at k=", knot.k()));
    }
    previous_k = knot.k();
  }
  if (!std::ranges::all_of(proto.filter_knots(), IsValidFilterKnot)) {
    return absl::InvalidArgumentError("the probe model has a malformed filter knot");
  }
  const auto is_valid_region = [&](const pb::ChangedRegion& region) {
    return region.row_count() > 0 && std::ranges::all_of(region.sample(), is_in_range);
  };
  if (std::cmp_greater(proto.changed_regions_size(), kMaxChangedRegionCount) ||
      !std::ranges::all_of(proto.changed_regions(), is_valid_region)) {
    return absl::InvalidArgumentError("the probe model has malformed changed_regions");
  }
  return ProbeModel(proto);
}

ProbeModel ProbeModel::CreateFixed(uint32_t group_count, uint32_t list_count) {
  CHECK(group_count >= 1 && list_count >= 1);
  pb::ProbeModel proto;
  pb::ProbeKnot& knot = *proto.add_knots();
  knot.set_k(kMaxCount);
  knot.set_group_count(group_count);
  knot.set_max_list_count(list_count);
  knot.set_feature_list_count(1);
  return ProbeModel(std::move(proto));
}

ProbeModel ProbeModel::CopyWithFixedCounts(uint32_t group_count, uint32_t list_count) const {
  ProbeModel model = CreateFixed(group_count, list_count);
  model.proto_.set_uses_score_threshold(proto_.uses_score_threshold());
  model.proto_.set_redundancy_penalty(proto_.redundancy_penalty());
  if (proto_.has_difficulty()) *model.proto_.mutable_difficulty() = proto_.difficulty();
  if (!UsesFormat2Rules(proto_)) model.proto_.mutable_anchors();
  return model;
}

double ProbeModel::PredictDifficulty(std::span<const ScoredGroup> nearest_groups) const {
  if (!proto_.has_difficulty() || nearest_groups.empty()) return 1;
  return ClampDifficulty(
      EvaluateRegression(proto_.difficulty(), ComputeGroupFeatures(nearest_groups)));
}

double ProbeModel::GetOutlierFactor(size_t k, double best_list_score) const {
  const double range = double{proto_.max_outlier_score()} - proto_.min_outlier_score();
  if (!(range > 0)) return 1;
  // The argument order maps NaN to 0.
  const double excess = std::max(0.0, (best_list_score - proto_.min_outlier_score()) / range);
  if (excess == 0) return 1;
  double max_factor = std::max(1.0, kMaxOutlierListCount / GetCandidateLimit(k));
  // The candidate limit jumps above each knot, which must not lower the probe k.
  for (const pb::ProbeKnot& knot : proto_.knots()) {
    if (knot.k() >= k) break;
    const double probe_k =
        std::floor(kMaxOutlierListCount / GetCandidateLimit(knot.k()) * knot.k());
    max_factor = std::max(max_factor, (probe_k + 0.5) / static_cast<double>(k));
  }
  return std::min(std::lerp(1.0, kMaxOutlierFactor, std::min(1.0, excess)), max_factor);
}

SampleCoverage ProbeModel::GetSampleCoverage(float anchor_distance,
                                             std::span<const ScoredList> candidates) const {
  const pb::SampleBounds& bounds = proto_.sample_bounds();
  if (!bounds.has_inner_limits()) return SampleCoverage::kDense;
  const auto exceeds_limits = [&](const pb::SampleLimits& limits) {
    if (anchor_distance > limits.max_anchor_distance()) return true;
    return !candidates.empty() &&
           (candidates[0].score > limits.max_best_list_score() ||
            (limits.has_min_best_list_score() &&
             candidates[0].score < limits.min_best_list_score()) ||
            ComputeFeatureDistance(bounds, ComputeBestListFeatures(candidates)) >
                limits.max_feature_distance());
  };
  if (!exceeds_limits(bounds.inner_limits())) return SampleCoverage::kDense;
  return exceeds_limits(bounds.outer_limits()) ? SampleCoverage::kNone : SampleCoverage::kSparse;
}

double ProbeModel::GetOutlierExcess(float anchor_distance,
                                    std::span<const ScoredList> candidates) const {
  const pb::SampleBounds& bounds = proto_.sample_bounds();
  const auto get_excess = [&](double value, double (pb::SampleLimits::*get_limit)() const) {
    const double inner_limit = (bounds.inner_limits().*get_limit)();
    const double range = (bounds.outer_limits().*get_limit)() - inner_limit;
    // The argument order maps NaN to 0.
    return std::min(1.0, std::max(0.0, (value - inner_limit) / range));
  };
  return std::max({get_excess(anchor_distance, &pb::SampleLimits::max_anchor_distance),
                   get_excess(candidates[0].score, &pb::SampleLimits::max_best_list_score),
                   get_excess(ComputeFeatureDistance(bounds, ComputeBestListFeatures(candidates)),
                              &pb::SampleLimits::max_feature_distance)});
}

size_t ProbeModel::GetPooledListLimit(size_t k) const {
  if (!proto_.pooled_queries().has_group_log_factor()) return SIZE_MAX;
  return std::max(kAffordableListCount, GetCandidateLimit(k));
}

size_t ProbeModel::GetProbeK(size_t k, size_t excluded_count) const {
  if (excluded_count == 0) return k;
  const auto count = static_cast<double>(excluded_count);
  if (proto_.knots(0).exclusions().empty() && !proto_.has_tier_limits()) {
    return k + static_cast<size_t>(kProbeKPerExcludedId * count);
  }
  // With a precise tier, the points of a knot end at its k, so it gets the same share of its k. The
  // second page of a small k can need far more lists than that of a large one.
  const bool has_tiers = proto_.has_tier_limits();
  const auto get_log_probe_k = [&](const pb::ProbeKnot& knot) {
    return InterpolateLogProbeK(knot,
                                has_tiers ? count * knot.k() / static_cast<double>(k) : count);
  };
  return KnotInterpolator(proto_, k).InterpolateCount(get_log_probe_k, /*is_monotonic=*/!has_tiers);
}

size_t ProbeModel::CountPreciseLists(size_t k, size_t removed_count) const {
  double log_count = 0;
  double lower_k = 0;
  for (const pb::ProbeKnot& knot : proto_.knots()) {
    if (knot.precise_points().empty() || lower_k >= static_cast<double>(k)) continue;
    const double weight = lower_k == 0 || knot.k() <= k
                              ? 1
                              : PortableLog2(k / lower_k) / PortableLog2(knot.k() / lower_k);
    log_count += weight * (InterpolateLogPreciseCount(knot, removed_count) - log_count);
    lower_k = knot.k();
  }
  return RoundListCount(log_count + PortableLog2(std::max(1.0, k / std::max(lower_k, 1.0))));
}

size_t ProbeModel::GetMinResultCount(size_t k) const {
  uint32_t max_count = 0;
  for (const pb::ProbeKnot& knot : proto_.knots()) {
    if (knot.exclusions().empty()) continue;
    max_count = std::max(max_count, knot.exclusions().rbegin()->excluded_count());
  }
  return max_count == 0 ? 0 : GetMinResultCount(k, max_count);
}

double ProbeModel::GetSkipScale(size_t k) const {
  if (UsesFormat2Rules(proto_) || k <= GetMaxKnotK()) return 1;
  const double ratio = static_cast<double>(GetMaxKnotK()) / static_cast<double>(k);
  return ratio * ratio;
}

size_t ProbeModel::GetGroupCount(size_t k, double difficulty) const {
  const size_t typical_count = KnotInterpolator(proto_, k).InterpolateCount(
      [](const pb::ProbeKnot& knot) { return PortableLog2(knot.group_count()); });
  if (UsesFormat2Rules(proto_) && difficulty > 1) difficulty = std::sqrt(difficulty);
  return ScaleGroupCount(typical_count, difficulty);
}

size_t ProbeModel::GetCandidateLimit(size_t k) const {
  const KnotInterpolator interpolator(proto_, k);
  const size_t max_list_count = interpolator.InterpolateCount(
      [](const pb::ProbeKnot& knot) { return PortableLog2(knot.max_list_count()); });
  return std::max(max_list_count, interpolator.GetFeatureListCount());
}

size_t ProbeModel::CountLists(size_t k, std::span<const ScoredList> candidates,
                              std::span<const float> affinities) const {
  if (candidates.empty()) return 0;
  const size_t list_count = KnotInterpolator(proto_, k).InterpolateCount(
      [&](const pb::ProbeKnot& knot) { return PredictLogCount(knot, candidates, affinities); });
  return std::min(list_count, candidates.size());
}

}  // namespace flashvec

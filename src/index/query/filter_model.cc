#include "index/query/filter_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "index/attributes/code_filter.h"
#include "index/query/probe_model.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// For a kind of which calibration had too few queries. Value lists have no copies, and need more.
constexpr uint32_t kDefaultBudget = 4 * kUnitFilterBudget;
constexpr uint32_t kDefaultValueListBudget = 64 * kUnitFilterBudget;
// Calibration samples no fragmented filter. With this margin, few of them need a further scan
// unless they exclude the query's neighborhood. It also applies to a query outside its filter's
// region.
constexpr double kUncalibratedLogMargin = 0.5;

// The usual ratio between the values of k of two adjacent knots.
constexpr size_t kKnotRatio = 10;

// The indices of Prefix::GetLogDisplacement and GetLogSparsity among the features.
constexpr size_t kQuarterDisplacementIndex = 5;
constexpr size_t kWholeSparsityIndex = 9;
// That of the depth, which is the last one before format 5.
constexpr size_t kDepthIndex = 36;

// The score gaps describe about the lists that a query reads: a full one for each few results.
constexpr double kResultsPerGapList = 6;
constexpr double kMinGapMass = 32;

// Whether the filter selects a region of the space that the query is not in. Calibration averages
// such queries with those inside the region, which have a higher recall.
bool IsOutsideRegion(const FilterFeatures& features) {
  return features[kWholeSparsityIndex] < 2 && features[kQuarterDisplacementIndex] > 1;
}

float ComputeLogRatio(double numerator, double denominator) {
  // The argument order maps NaN, which equal or infinite scores cause, to the lower limit.
  return static_cast<float>(
      PortableLog2(std::min(0x1p16, std::max(0x1p-16, numerator / denominator))));
}

// The first lists of a query.
struct Prefix {
  // Both are 0 without a filter, and the second also if all lists have the same share.
  float GetLogSparsity() const { return ComputeLogRatio(list_count, share_sum); }
  float GetLogDisplacement() const { return ComputeLogRatio(2 * mean_rank, list_count); }

  double list_count = 0;
  double share_sum = 0;
  double primary_count = 0;
  double mean_rank = 0;  // Of the eligible entries.
};

Prefix SummarizePrefix(std::span<const ScoredList> candidates, std::span<const EligibleList> lists,
                       double min_share_sum) {
  Prefix prefix;
  for (const auto [rank, share] : lists) {
    ++prefix.list_count;
    prefix.share_sum += share;
    prefix.primary_count += candidates[rank].primary_count + 1;
    prefix.mean_rank += share * (rank + 0.5);
    if (prefix.share_sum >= min_share_sum) break;
  }
  prefix.mean_rank /= prefix.share_sum;
  return prefix;
}

// The number of lists that the results effectively spread over, if `get_weight` is proportional to
// those of a list.
template <typename Function>
double ComputeEffectiveCount(std::span<const EligibleList> lists, Function get_weight) {
  double sum = 0;
  double squared_sum = 0;
  for (const EligibleList& list : lists) {
    const double weight = get_weight(list);
    sum += weight;
    squared_sum += weight * weight;
  }
  return sum * sum / squared_sum;
}

// The score of the candidate with which the eligible shares, best first, reach `mass`.
double FindScoreAtMass(const FilterFeatureInputs& inputs, double mass) {
  size_t rank = 0;
  while (rank + 1 < inputs.shares.size() && (mass -= inputs.shares[rank]) > 0) ++rank;
  return inputs.candidates[rank].score;
}

// The closer the scores of the lists are, relative to the spread of the rows in a list, the more of
// them have results. That spread varies little within a version, so the absolute gaps predict the
// lists of a filter far better than the unfiltered count does; see journal/attribute-filters.md.
void ComputeGapFeatures(const FilterFeatureInputs& inputs, std::span<float, 7> features) {
  const double full_mass = kMinGapMass + static_cast<double>(inputs.k) / kResultsPerGapList;
  const double total_mass = std::accumulate(inputs.shares.begin(), inputs.shares.end(), 0.0);
  const double mass = std::min(full_mass, total_mass);
  const double min_gap = (FindScoreAtMass(inputs, mass) - inputs.candidates[0].score) / 256;
  const auto get_log_gap = [&](double first_mass, double last_mass) {
    const double gap = FindScoreAtMass(inputs, last_mass) - FindScoreAtMass(inputs, first_mass);
    return static_cast<float>(PortableLog2(std::min(0x1p100, std::max({0x1p-100, min_gap, gap}))));
  };
  const float log_gap = get_log_gap(mass / 16, mass / 2);
  // Near 1 if a query reads most eligible entries, whatever their scores.
  const auto saturation = static_cast<float>(mass / total_mass * (1 - mass / full_mass / 2));
  features[0] = log_gap;
  features[1] = get_log_gap(mass / 128, mass / 16) - log_gap;
  features[2] = get_log_gap(mass / 32, mass / 4) - log_gap;
  features[3] = get_log_gap(mass / 8, mass) - log_gap;
  features[4] = ComputeLogRatio(mass, full_mass);
  features[5] = saturation * log_gap;
  features[6] = 16 * saturation;
}

// Extrapolation beyond the calibrated features can raise the budget but not lower it.
double PredictLogBudget(const pb::FilterKnot& knot, const FilterFeatures& features) {
  double sum = 0;
  double clamped_sum = 0;
  for (int i = 0; i < knot.weights_size(); ++i) {
    const double weight = knot.weights(i);
    sum += weight * features[i];
    clamped_sum +=
        weight * std::min(std::max(features[i], knot.min_features(i)), knot.max_features(i));
  }
  return knot.intercept() + std::max(sum, clamped_sum);
}

std::optional<double> InterpolateLogBudget(const pb::ProbeModel& model, uint32_t kind,
                                           bool uses_value_lists, size_t k,
                                           const FilterFeatures& features) {
  std::optional<double> lower_log_budget;
  double lower_k = 0;
  for (const pb::FilterKnot& knot : model.filter_knots()) {
    if (knot.kind() != kind || knot.uses_value_lists() != uses_value_lists) continue;
    const double log_budget = PredictLogBudget(knot, features);
    if (knot.k() >= k) {
      if (!lower_log_budget) return log_budget;
      const double weight = PortableLog2(k / lower_k) / PortableLog2(knot.k() / lower_k);
      return *lower_log_budget + weight * (log_budget - *lower_log_budget);
    }
    lower_log_budget = log_budget;
    lower_k = knot.k();
  }
  return lower_log_budget;
}

// The part of the variance of the filter's outcome that condition `index` causes, up to a factor.
double ComputeConditionWeight(const CodeFilter& filter, size_t index) {
  const auto compute_share = [&](double outcome) {
    return filter.root().ComputeProbability(
        [&](size_t i) { return i == index ? outcome : filter.conditions()[i].row_share; });
  };
  const double share = filter.conditions()[index].row_share;
  return (compute_share(1) - compute_share(0)) * share * (1 - share);
}

}  // namespace

FilterFeatures ComputeFilterFeatures(const FilterFeatureInputs& inputs) {
  const auto& [k, candidates, shares, lists, unfiltered_list_count, local_share, mass_per_group] =
      inputs;
  const auto get_score = [&](double rank) -> double {
    return candidates[std::min(static_cast<size_t>(rank), candidates.size() - 1)].score;
  };
  const auto get_score_gap = [&](double rank) {
    return get_score(2 * rank + 4) - get_score(rank / 4);
  };
  const Prefix quarter = SummarizePrefix(candidates, lists, unfiltered_list_count / 4);
  const Prefix whole = SummarizePrefix(candidates, lists, unfiltered_list_count);

  FilterFeatures features;
  auto* feature = features.begin();
  *feature++ = ComputeLogRatio(unfiltered_list_count, 1);
  *feature++ = ComputeLogRatio(SummarizePrefix(candidates, lists, HUGE_VAL).share_sum,
                               unfiltered_list_count);
  *feature++ = ComputeLogRatio(local_share + 0x1p-10, 1);
  *feature++ = ComputeLogRatio(mass_per_group, 1);
  for (const Prefix& prefix : {quarter, whole}) {
    *feature++ = prefix.GetLogSparsity();
    *feature++ = prefix.GetLogDisplacement();
    *feature++ = std::min(prefix.GetLogDisplacement(), 1.0F);
    *feature++ = ComputeLogRatio(prefix.primary_count, prefix.list_count);
    *feature++ =
        ComputeLogRatio(get_score_gap(prefix.mean_rank), get_score_gap(unfiltered_list_count / 2));
  }
  for (const bool is_steep : {false, true}) {
    const auto get_weight = [&](const EligibleList& list) {
      const double position = list.rank + 1 + quarter.mean_rank / 4;
      return list.share / (is_steep ? position * position : position);
    };
    const auto get_root_weight = [&](const EligibleList& list) {
      return std::sqrt(get_weight(list));
    };
    *feature++ = ComputeLogRatio(ComputeEffectiveCount(lists, get_weight), whole.list_count);
    *feature++ = ComputeLogRatio(ComputeEffectiveCount(lists, get_root_weight), whole.list_count);
  }
  // The deeper the results lie, the less the unfiltered count says, and the more the rest does.
  const float log_depth = std::max(0.0F, whole.GetLogSparsity() + whole.GetLogDisplacement());
  const float depth = log_depth / (log_depth + 3) - 0.5F;
  for (const float value : std::span(features.begin(), feature)) *feature++ = depth * value;
  // Scaled up, so that the penalty of the regression does not restrain its weight.
  features[kDepthIndex] = 16 * depth;
  ComputeGapFeatures(inputs, std::span(features).subspan<kDepthIndex + 1>());
  return features;
}

bool IsValidFilterKnot(const pb::FilterKnot& knot) {
  const int feature_count =
      knot.weights_size() == kDepthIndex + 1 ? kDepthIndex + 1 : kFilterFeatureCount;
  const auto is_valid_array = [&](const google::protobuf::RepeatedField<float>& values) {
    return values.size() == feature_count &&
           std::ranges::all_of(values, [](float value) { return std::isfinite(value); });
  };
  return knot.k() > 0 && std::isfinite(knot.intercept()) && is_valid_array(knot.weights()) &&
         is_valid_array(knot.min_features()) && is_valid_array(knot.max_features());
}

uint32_t PredictFilterBudget(const pb::ProbeModel& model, const CodeFilter& filter,
                             bool uses_value_lists, size_t k, const FilterFeatures& features,
                             bool avoids_nearest_lists) {
  const auto predict = [&](uint32_t kind) {
    return InterpolateLogBudget(model, kind, uses_value_lists, k, features);
  };
  std::optional<double> log_budget;
  if (filter.conditions().size() > 1) log_budget = predict(kConjunctionKind);
  double weighted_sum = 0;
  double total_weight = 0;
  for (size_t i = 0; i < filter.conditions().size(); ++i) {
    const std::optional<double> column_log_budget = predict(filter.conditions()[i].column_index);
    if (!column_log_budget) continue;
    log_budget = std::max(log_budget, column_log_budget);
    const double weight = ComputeConditionWeight(filter, i);
    weighted_sum += weight * *column_log_budget;
    total_weight += weight;
  }
  if (filter.IsFragmented() && !avoids_nearest_lists && total_weight > 0) {
    log_budget = weighted_sum / total_weight;
  }
  const bool adds_margin =
      filter.IsFragmented() || (!uses_value_lists && IsOutsideRegion(features));
  if (log_budget) return RoundListCount(*log_budget + (adds_margin ? kUncalibratedLogMargin : 0));
  return uses_value_lists ? kDefaultValueListBudget : kDefaultBudget;
}

bool IsWithinCalibration(const pb::ProbeModel& model, const CodeFilter& filter,
                         bool uses_value_lists, size_t k, const FilterFeatures& features) {
  const uint32_t kind =
      filter.conditions().size() != 1 ? kConjunctionKind : filter.conditions().front().column_index;
  bool is_within_lower_knot = false;
  for (const pb::FilterKnot& knot : model.filter_knots()) {
    if (knot.kind() != kind || knot.uses_value_lists() != uses_value_lists) continue;
    const bool is_within = features[kDepthIndex] <= knot.max_features(kDepthIndex);
    if (knot.k() >= k) return is_within || (knot.k() > k && is_within_lower_knot);
    is_within_lower_knot = is_within;
  }
  return false;
}

bool HasCoarseCodes(const pb::ProbeModel& model, const CodeFilter& filter, size_t k) {
  return std::ranges::any_of(model.filter_knots(), [&](const pb::FilterKnot& knot) {
    if (!knot.has_coarse_codes() || k >= kKnotRatio * knot.k()) return false;
    return knot.kind() == kConjunctionKind ? filter.conditions().size() > 1
                                           : std::ranges::count(filter.conditions(), knot.kind(),
                                                                &ColumnFilter::column_index) > 0;
  });
}

}  // namespace flashvec

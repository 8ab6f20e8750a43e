#include "index/query/filter_model.h"

#include <algorithm>
#include <cmath>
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

// The indices of Prefix::GetLogDisplacement and GetLogSparsity among the features.
constexpr size_t kQuarterDisplacementIndex = 5;
constexpr size_t kWholeSparsityIndex = 9;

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

}  // namespace

FilterFeatures ComputeFilterFeatures(const FilterFeatureInputs& inputs) {
  const auto& [candidates, lists, unfiltered_list_count, local_share, mass_per_group] = inputs;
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
  *feature = 16 * depth;
  return features;
}

bool IsValidFilterKnot(const pb::FilterKnot& knot) {
  const auto is_valid_array = [](const google::protobuf::RepeatedField<float>& values) {
    return values.size() == kFilterFeatureCount &&
           std::ranges::all_of(values, [](float value) { return std::isfinite(value); });
  };
  return knot.k() > 0 && std::isfinite(knot.intercept()) && is_valid_array(knot.weights()) &&
         is_valid_array(knot.min_features()) && is_valid_array(knot.max_features());
}

uint32_t PredictFilterBudget(const pb::ProbeModel& model, const CodeFilter& filter,
                             bool uses_value_lists, size_t k, const FilterFeatures& features) {
  std::optional<double> log_budget;
  const auto add_kind = [&](uint32_t kind) {
    log_budget =
        std::max(log_budget, InterpolateLogBudget(model, kind, uses_value_lists, k, features));
  };
  for (const ColumnFilter& column : filter.conditions()) add_kind(column.column_index);
  if (filter.conditions().size() > 1) add_kind(kConjunctionKind);
  const bool adds_margin =
      filter.IsFragmented() || (!uses_value_lists && IsOutsideRegion(features));
  if (log_budget) return RoundListCount(*log_budget + (adds_margin ? kUncalibratedLogMargin : 0));
  return uses_value_lists ? kDefaultValueListBudget : kDefaultBudget;
}

bool IsWithinCalibration(const pb::ProbeModel& model, const CodeFilter& filter,
                         bool uses_value_lists, size_t k, const FilterFeatures& features) {
  const uint32_t kind =
      filter.conditions().size() != 1 ? kConjunctionKind : filter.conditions().front().column_index;
  for (const pb::FilterKnot& knot : model.filter_knots()) {
    if (knot.kind() != kind || knot.uses_value_lists() != uses_value_lists || knot.k() < k) {
      continue;
    }
    return features.back() <= *knot.max_features().rbegin();
  }
  return false;
}

}  // namespace flashvec

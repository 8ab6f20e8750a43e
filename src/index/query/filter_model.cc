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
constexpr uint32_t kDefaultValueListBudget = 16 * kUnitFilterBudget;

// Beyond its calibrated range, a feature can raise the budget but not lower it.
double PredictLogBudget(const pb::FilterKnot& knot, const FilterFeatures& features) {
  double sum = knot.intercept();
  for (int i = 0; i < knot.weights_size(); ++i) {
    const double weight = knot.weights(i);
    const float clamped =
        std::min(std::max(features[i], knot.min_features(i)), knot.max_features(i));
    sum += std::max(weight * features[i], weight * clamped);
  }
  return sum;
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
  for (const ColumnFilter& column : filter.columns()) add_kind(column.column_index);
  if (filter.columns().size() > 1) add_kind(kConjunctionKind);
  if (log_budget) return RoundListCount(*log_budget);
  return uses_value_lists ? kDefaultValueListBudget : kDefaultBudget;
}

}  // namespace flashvec

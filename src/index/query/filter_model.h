// Predicts the budget of a filtered query: the eligible entries that it reads, relative to all
// entries that it would read without the filter. See journal/attribute-filters.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "flashvec/internal/probe_model.pb.h"
#include "index/attributes/attribute_tuple.h"
#include "index/routing/group_block.h"

namespace flashvec {

class CodeFilter;

// The budget that stands for as many entries as the unfiltered query reads.
inline constexpr uint32_t kUnitFilterBudget = 4096;
inline constexpr uint32_t kUnlimitedFilterBudget = UINT32_MAX;

// The kind of a filter on one attribute is the index of its column, and this that of all others.
inline constexpr uint32_t kConjunctionKind = kMaxAttributeColumnCount;

// A knot from before format 5 has weights for only the first 37.
inline constexpr size_t kFilterFeatureCount = 44;
using FilterFeatures = std::array<float, kFilterFeatureCount>;

struct EligibleList {
  uint32_t rank = 0;  // Its index among the candidates.
  float share = 0;    // Positive; see EstimateEligibleShares.
};

struct FilterFeatureInputs {
  size_t k = 0;
  std::span<const ScoredList> candidates;
  // The eligible share of each of them.
  std::span<const float> shares;
  // In the order of reading, and not empty.
  std::span<const EligibleList> lists;
  // Of the lists that the unfiltered query reads.
  double unfiltered_list_count = 0;
  double local_share = 0;
  // The sum of all eligible shares, divided by the ranked groups.
  double mass_per_group = 0;
};

// The features are finite.
FilterFeatures ComputeFilterFeatures(const FilterFeatureInputs& inputs);

bool IsValidFilterKnot(const pb::FilterKnot& knot);

// A conjunction gets the largest budget of its own kind and those of its attributes. A fragmented
// filter checks its lists, so unless it `avoids_nearest_lists`, it gets a mean of the latter.
uint32_t PredictFilterBudget(const pb::ProbeModel& model, const CodeFilter& filter,
                             bool uses_value_lists, size_t k, const FilterFeatures& features,
                             bool avoids_nearest_lists);

// Whether the filter's kind has a knot at `k` or above, and one of those that `k` lies between was
// fitted to results as deep as these.
bool IsWithinCalibration(const pb::ProbeModel& model, const CodeFilter& filter,
                         bool uses_value_lists, size_t k, const FilterFeatures& features);

// Whether a knot of the filter's kind or of one of its attributes `has_coarse_codes`, at a k that
// is not far below `k`. The codes misrank a larger share of fewer results.
bool HasCoarseCodes(const pb::ProbeModel& model, const CodeFilter& filter, size_t k);

}  // namespace flashvec

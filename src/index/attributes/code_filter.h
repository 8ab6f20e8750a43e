// A request's filter, translated to the attribute codes of one version.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "index/attributes/column_filter.h"
#include "index/attributes/column_updates.h"

namespace flashvec {

inline constexpr size_t kMaxFilterDepth = 8;
// All four include the nested filters. The first counts the conditions on attributes.
inline constexpr size_t kMaxFilterConditionCount = 64;
inline constexpr size_t kMaxLogicalOperandCount = 512;
inline constexpr size_t kMaxFilterValueCount = 4096;
inline constexpr size_t kMaxFilterBytes = size_t{128} << 10;

// Returns INVALID_ARGUMENT if `filter` exceeds one of these limits.
absl::Status CheckFilterSize(const v1::Filter& filter);

// A conjunction or a disjunction. Negations have been moved into the conditions.
struct FilterNode {
  // `is_met` maps an index into CodeFilter::conditions() to its outcome.
  template <typename Predicate>
  bool Evaluate(const Predicate& is_met) const {
    const auto decides = [&](uint32_t index) { return is_met(index) == is_disjunction; };
    const auto child_decides = [&](const FilterNode& child) {
      return child.Evaluate(is_met) == is_disjunction;
    };
    return is_disjunction == (std::ranges::any_of(condition_indices, decides) ||
                              std::ranges::any_of(children, child_decides));
  }
  // The same for the probabilities of independent conditions.
  template <typename Function>
  double ComputeProbability(const Function& get_probability) const {
    const auto invert = [this](double value) { return is_disjunction ? 1 - value : value; };
    double product = 1;
    for (const uint32_t index : condition_indices) {
      if (product > 0) product *= invert(get_probability(index));
    }
    for (const FilterNode& child : children) {
      if (product > 0) product *= invert(child.ComputeProbability(get_probability));
    }
    return invert(product);
  }

  bool is_disjunction = false;
  std::vector<uint32_t> condition_indices;
  // Of the other kind.
  std::vector<FilterNode> children;
};

// Immutable and thread-safe. The default accepts every row.
class CodeFilter {
 public:
  // Returns INVALID_ARGUMENT for a filter above a limit, an unknown attribute or operator, or a
  // value that ConvertKey refuses for its attribute.
  static absl::StatusOr<CodeFilter> Compile(const AttributeColumns& columns,
                                            const v1::Filter& filter);

  // Adds a condition that applies only to codes. `ranges` are disjoint and ascending.
  void AddCondition(const AttributeColumns& columns, int column_index,
                    std::vector<CodeRange> ranges);

  // Returns for each of conditions() the share of the `row_count` rows of the lists that it accepts
  // after `updates`, or 0 if no update meets it. `updates` has one element for each attribute.
  std::vector<float> EstimateUpdatedShares(const AttributeColumns& columns,
                                           std::span<const ColumnUpdates> updates,
                                           uint64_t row_count) const;
  // Makes the filter see the `updates` up to `revision`, which must outlive it. `updated_shares` is
  // the result of EstimateUpdatedShares at exactly that revision.
  void ApplyUpdates(const AttributeColumns& columns, std::span<const ColumnUpdates> updates,
                    uint64_t revision, std::span<const float> updated_shares);
  // Those of ApplyUpdates, or 0 and empty.
  uint64_t revision() const { return revision_; }
  std::span<const float> updated_shares() const { return updated_shares_; }

  // A conjunction.
  const FilterNode& root() const { return root_; }
  std::span<const ColumnFilter> conditions() const { return conditions_; }

  // The share of all rows that match, if the conditions are independent.
  double EstimateRowShare() const;

  // Among the groups of value lists that each partition has, the index of the one with the fewest
  // rows to read. Nothing if no group has all matching rows.
  std::optional<uint32_t> value_group() const { return value_group_; }
  // The condition that selects the lists of that group, or null.
  const ColumnFilter* GetValueCondition() const {
    return value_group_ ? &conditions_[value_condition_index_] : nullptr;
  }
  // Its share of the rows, or else 1.
  double value_group_share() const { return value_group_ ? GetValueCondition()->row_share : 1; }

  // Whether no row of the lists can match.
  bool IsUnsatisfiable() const { return is_unsatisfiable_; }

  // Whether it is unlike the conjunctions of ranges that calibration samples, so that histograms
  // may say little about which lists have eligible entries: it has a disjunction, or accepts nulls,
  // lists without some elements, or several ranges of a column with several values per bucket.
  bool IsFragmented() const {
    return !root_.children.empty() ||
           std::ranges::any_of(conditions_, &ColumnFilter::is_fragmented);
  }

  // `codes` are those of AppendAttributeCodes.
  bool MatchesRow(std::span<const uint64_t> codes) const;
  // `keys` has one element for each attribute. Ignores updates.
  bool MatchesKeys(std::span<const std::string_view> keys) const;
  // For a row that got the attributes `tuple` at `row_revision`. Sees the later updates.
  bool MatchesWrittenRow(uint64_t id, std::string_view tuple, uint64_t row_revision) const;

 private:
  // Adds `filter`, or with `is_negated` its negation, to the operands of `node`.
  absl::Status AddFilter(const AttributeColumns& columns, const v1::Filter& filter, bool is_negated,
                         FilterNode& node);
  absl::Status AddOperand(const AttributeColumns& columns, const v1::FilterCondition& condition,
                          bool is_negated, FilterNode& node);
  void ChooseAccessPath(const AttributeColumns& columns);

  std::vector<ColumnFilter> conditions_;
  FilterNode root_;
  bool is_unsatisfiable_ = false;
  std::optional<uint32_t> value_group_;
  uint32_t value_condition_index_ = 0;
  uint64_t revision_ = 0;
  std::vector<float> updated_shares_;
};

}  // namespace flashvec

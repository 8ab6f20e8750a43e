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

// Above this eligible share of the nearest lists, their copies save more reads than value lists do.
inline constexpr double kMaxShareForValueLists = 0.2;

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

  // Makes the filter see the `updates`, which have exactly the `revision` and must outlive it.
  // `updates` has one element for each attribute, and the lists have `row_count` rows.
  //
  // A row that meets a condition only by an update is in lists that the condition would skip. So
  // either the query skips none, or it looks such rows up by id. The filter chooses the latter
  // where it costs less, for at most `max_lookup_count` rows; see journal/attribute-updates.md.
  void PlanForUpdates(const AttributeColumns& columns, std::span<const ColumnUpdates> updates,
                      uint64_t revision, uint64_t row_count, uint64_t max_lookup_count);
  // Repeats that choice from its updated_shares(), with `updates` that may also have later ones.
  // The result only serves to rank and scan lists and to test written rows.
  void ApplyUpdates(const AttributeColumns& columns, std::span<const ColumnUpdates> updates,
                    uint64_t revision, std::span<const float> updated_shares);
  // Without updates, 0 and empty. A condition has its share of the rows after the updates, or 0
  // unless it has ColumnFilter::has_matching_updates.
  uint64_t revision() const { return revision_; }
  std::span<const float> updated_shares() const { return updated_shares_; }

  // Whether scans omit some matching rows. The query then has to look up ListLookupIds(), which may
  // repeat, and add the rows for which MatchesOnlyByLookup is true. `tuple` is that of the build.
  bool NeedsLookups() const { return !lookup_condition_indices_.empty(); }
  // About the size of ListLookupIds().
  uint64_t lookup_count() const { return lookup_count_; }
  std::vector<uint64_t> ListLookupIds(const AttributeColumns& columns) const;
  bool MatchesOnlyByLookup(uint64_t id, std::string_view tuple) const;

  // A conjunction.
  const FilterNode& root() const { return root_; }
  std::span<const ColumnFilter> conditions() const { return conditions_; }

  // The share of all rows that match, if the conditions are independent.
  double EstimateRowShare() const;

  // Bit i stands for the i-th group of value lists of each partition. Those groups together have
  // all matching rows, and the fewest others. 0 if no groups have them all.
  uint32_t value_group_mask() const { return value_group_mask_; }
  // Whether a list of those groups, with the codes from `min_code` to `max_code` of the attribute
  // `column_index`, is needed.
  bool NeedsValueList(int column_index, uint64_t min_code, uint64_t max_code) const;
  // The share of the rows in the needed lists, or 1 without such groups.
  double value_group_share() const { return value_cover_ ? value_cover_->row_share : 1; }

  // Whether no row of the lists can match.
  bool IsUnsatisfiable() const { return value_cover_ && value_cover_->condition_indices.empty(); }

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
  // Conditions with value lists, of which each matching entry meets at least one.
  struct ValueCover {
    std::vector<uint32_t> condition_indices;
    double row_share = 0;
  };

  // Adds `filter`, or with `is_negated` its negation, to the operands of `node`.
  absl::Status AddFilter(const AttributeColumns& columns, const v1::Filter& filter, bool is_negated,
                         FilterNode& node);
  absl::Status AddOperand(const AttributeColumns& columns, const v1::FilterCondition& condition,
                          bool is_negated, FilterNode& node);
  void ChooseAccessPath(const AttributeColumns& columns);
  std::optional<ValueCover> FindValueCover(const AttributeColumns& columns,
                                           const FilterNode& node) const;
  std::optional<ValueCover> FindValueCover(const AttributeColumns& columns,
                                           uint32_t condition_index) const;
  // Adds to `lookup_condition_indices_`, given the updates that meet each condition.
  void ChooseLookups(const AttributeColumns& columns, std::span<const uint64_t> matching_counts,
                     uint64_t max_lookup_count);

  std::vector<ColumnFilter> conditions_;
  FilterNode root_;
  std::optional<ValueCover> value_cover_;
  uint32_t value_group_mask_ = 0;
  uint64_t revision_ = 0;
  std::vector<float> updated_shares_;
  std::vector<uint32_t> lookup_condition_indices_;
  uint64_t lookup_count_ = 0;
};

}  // namespace flashvec

#include "index/attributes/code_filter.h"

#include <utility>

#include <absl/strings/str_format.h>

#include "index/attributes/value_frequencies.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct FilterSize {
  void AddFilter(const v1::Filter& filter, size_t depth) {
    for (const v1::FilterCondition& condition : filter.conditions()) {
      value_count += condition.values_size();
      operand_count += condition.filters_size();
      if (condition.filters().empty()) ++condition_count;
      for (const v1::Filter& operand : condition.filters()) AddFilter(operand, depth + 1);
    }
    max_depth = std::max(max_depth, depth);
  }

  size_t max_depth = 0;
  size_t condition_count = 0;
  size_t operand_count = 0;
  size_t value_count = 0;
};

bool IsLogicalOperator(v1::FilterOperator op) {
  return op == v1::FILTER_OPERATOR_AND || op == v1::FILTER_OPERATOR_OR ||
         op == v1::FILTER_OPERATOR_NOT;
}

absl::Status CheckOperands(const v1::FilterCondition& condition) {
  if (!IsLogicalOperator(condition.op())) {
    if (condition.filters().empty()) return absl::OkStatus();
    return absl::InvalidArgumentError("filter: only $and, $or and $not take nested filters");
  }
  if (!condition.attribute().empty() || !condition.values().empty()) {
    return absl::InvalidArgumentError("filter: $and, $or and $not take no attribute and no values");
  }
  if (condition.op() != v1::FILTER_OPERATOR_NOT || condition.filters_size() == 1) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("filter: $not has %d filters; expected 1", condition.filters_size()));
}

// Returns the node that takes the `operand_count` operands of an operand of `parent`.
FilterNode& GetOperandNode(bool is_disjunction, int operand_count, FilterNode& parent) {
  if (operand_count == 1 || parent.is_disjunction == is_disjunction) return parent;
  return parent.children.emplace_back(is_disjunction);
}

// Moves the operand of each child that has only one into `node`.
void RemoveTrivialNodes(FilterNode& node) {
  for (FilterNode& child : node.children) {
    RemoveTrivialNodes(child);
    if (child.condition_indices.size() != 1 || !child.children.empty()) continue;
    node.condition_indices.push_back(child.condition_indices[0]);
  }
  std::erase_if(node.children, [](const FilterNode& child) {
    return child.condition_indices.size() == 1 && child.children.empty();
  });
}

// A scan tests first the conditions that decide the most entries for each code that they read.
void OrderConditions(std::span<const ColumnFilter> conditions, FilterNode& node) {
  std::ranges::stable_sort(node.condition_indices, std::greater<>(), [&](uint32_t index) {
    const ColumnFilter& condition = conditions[index];
    return (node.is_disjunction ? condition.row_share : 1 - condition.row_share) /
           static_cast<double>(1 + condition.slot_count);
  });
  for (FilterNode& child : node.children) OrderConditions(conditions, child);
}

bool AcceptsFrequentValue(const pb::AttributeColumn& column, const ColumnFilter& condition) {
  return condition.row_share > kMinFrequentShare / 2 &&
         std::ranges::any_of(ValueFrequencies(column).frequent_shares, [&](const auto& entry) {
           return condition.ContainsCode(entry.first);
         });
}

}  // namespace

absl::Status CheckFilterSize(const v1::Filter& filter) {
  const auto check_limit = [](std::string_view unit, size_t count, size_t limit) {
    return count <= limit ? absl::OkStatus()
                          : absl::InvalidArgumentError(absl::StrFormat(
                                "filter has %d %s; the limit is %d", count, unit, limit));
  };
  FilterSize size;
  size.AddFilter(filter, /*depth=*/0);
  RETURN_IF_ERROR(check_limit("levels of $and, $or and $not", size.max_depth, kMaxFilterDepth));
  RETURN_IF_ERROR(check_limit("conditions", size.condition_count, kMaxFilterConditionCount));
  RETURN_IF_ERROR(check_limit("nested filters", size.operand_count, kMaxLogicalOperandCount));
  RETURN_IF_ERROR(check_limit("values", size.value_count, kMaxFilterValueCount));
  return check_limit("bytes", filter.ByteSizeLong(), kMaxFilterBytes);
}

absl::StatusOr<CodeFilter> CodeFilter::Compile(const AttributeColumns& columns,
                                               const v1::Filter& filter) {
  RETURN_IF_ERROR(CheckFilterSize(filter));
  CodeFilter result;
  RETURN_IF_ERROR(result.AddFilter(columns, filter, /*is_negated=*/false, result.root_));
  for (ColumnFilter& condition : result.conditions_) {
    condition.EncodeRanges(columns[condition.column_index]);
    condition.PrepareCodeTests(columns);
  }
  RemoveTrivialNodes(result.root_);
  OrderConditions(result.conditions_, result.root_);
  result.ChooseAccessPath(columns);
  return result;
}

absl::Status CodeFilter::AddFilter(const AttributeColumns& columns, const v1::Filter& filter,
                                   bool is_negated, FilterNode& node) {
  FilterNode& target = GetOperandNode(is_negated, filter.conditions_size(), node);
  for (const v1::FilterCondition& condition : filter.conditions()) {
    RETURN_IF_ERROR(AddOperand(columns, condition, is_negated, target));
  }
  return absl::OkStatus();
}

absl::Status CodeFilter::AddOperand(const AttributeColumns& columns,
                                    const v1::FilterCondition& condition, bool is_negated,
                                    FilterNode& node) {
  RETURN_IF_ERROR(CheckOperands(condition));
  if (IsLogicalOperator(condition.op())) {
    is_negated ^= condition.op() == v1::FILTER_OPERATOR_NOT;
    FilterNode& target = GetOperandNode((condition.op() == v1::FILTER_OPERATOR_OR) != is_negated,
                                        condition.filters_size(), node);
    for (const v1::Filter& filter : condition.filters()) {
      RETURN_IF_ERROR(AddFilter(columns, filter, is_negated, target));
    }
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(ColumnFilter filter, ColumnFilter::Compile(columns, condition));
  if (is_negated) filter.Negate();
  for (const uint32_t index : node.condition_indices) {
    if (conditions_[index].column_index != filter.column_index || filter.is_on_lists) continue;
    conditions_[index].MergeFilter(std::move(filter), node.is_disjunction);
    return absl::OkStatus();
  }
  node.condition_indices.push_back(conditions_.size());
  conditions_.push_back(std::move(filter));
  return absl::OkStatus();
}

void CodeFilter::AddCondition(const AttributeColumns& columns, int column_index,
                              std::vector<CodeRange> ranges) {
  std::erase_if(ranges, [](const CodeRange& range) { return range.lower >= range.upper; });
  root_.condition_indices.push_back(conditions_.size());
  conditions_.push_back({.column_index = column_index,
                         .is_on_lists = IsListColumn(columns[column_index]),
                         .ranges = std::move(ranges)});
  conditions_.back().PrepareCodeTests(columns);
  ChooseAccessPath(columns);
}

void CodeFilter::ChooseAccessPath(const AttributeColumns& columns) {
  const auto is_bounded_by_ranges = [&](const ColumnFilter& condition) {
    return !condition.is_negated && !condition.has_matching_updates &&
           !(condition.accepts_null && MayHaveNulls(columns[condition.column_index]));
  };
  is_unsatisfiable_ = !root_.Evaluate([&](uint32_t index) {
    return !conditions_[index].ranges.empty() || !is_bounded_by_ranges(conditions_[index]);
  });
  value_group_.reset();
  for (const uint32_t index : root_.condition_indices) {
    const ColumnFilter& condition = conditions_[index];
    if (!HasValueLists(columns[condition.column_index]) || !is_bounded_by_ranges(condition) ||
        (value_group_ && condition.row_share >= value_group_share()) ||
        AcceptsFrequentValue(columns[condition.column_index], condition)) {
      continue;
    }
    value_condition_index_ = index;
    value_group_ =
        std::count_if(columns.begin(), columns.begin() + condition.column_index, HasValueLists);
  }
}

double CodeFilter::EstimateRowShare() const {
  return root_.ComputeProbability([this](uint32_t index) { return conditions_[index].row_share; });
}

std::vector<float> CodeFilter::EstimateUpdatedShares(const AttributeColumns& columns,
                                                     std::span<const ColumnUpdates> updates,
                                                     uint64_t row_count) const {
  const auto to_share = [row_count](uint64_t count) {
    return std::min(1.0, static_cast<double>(count) / static_cast<double>(row_count));
  };
  std::vector<float> shares(conditions_.size());
  std::ranges::transform(conditions_, shares.begin(), [&](const ColumnFilter& condition) {
    const ColumnUpdates& column_updates = updates[condition.column_index];
    if (column_updates.IsEmpty()) return 0.0;
    uint64_t matching_count = condition.accepts_null ? column_updates.null_count() : 0;
    matching_count += condition.is_negated
                          ? column_updates.updated_row_count() - column_updates.null_count()
                          : column_updates.CountRowsInRanges(columns[condition.column_index],
                                                             condition.key_ranges);
    if (matching_count == 0) return 0.0;
    return to_share(std::min(matching_count, column_updates.updated_row_count())) +
           condition.row_share * (1 - to_share(column_updates.updated_row_count()));
  });
  return shares;
}

void CodeFilter::ApplyUpdates(const AttributeColumns& columns,
                              std::span<const ColumnUpdates> updates, uint64_t revision,
                              std::span<const float> updated_shares) {
  revision_ = revision;
  updated_shares_.assign(updated_shares.begin(), updated_shares.end());
  for (size_t i = 0; i < conditions_.size(); ++i) {
    ColumnFilter& condition = conditions_[i];
    if (updates[condition.column_index].IsEmpty()) continue;
    condition.updates = &updates[condition.column_index];
    condition.has_matching_updates = updated_shares[i] > 0;
    if (condition.has_matching_updates) condition.row_share = std::min(updated_shares[i], 1.0F);
  }
  ChooseAccessPath(columns);
}

bool CodeFilter::MatchesWrittenRow(uint64_t id, std::string_view tuple,
                                   uint64_t row_revision) const {
  return root_.Evaluate([&](uint32_t index) {
    const ColumnFilter& condition = conditions_[index];
    if (condition.updates != nullptr) {
      const RecordHandle update = condition.updates->latest_updates().FindValue(id);
      if (const auto key = condition.updates->FindKey(update, row_revision, revision_)) {
        return condition.MatchesKey(*key);
      }
    }
    std::string_view rest = tuple;
    for (int i = 0; i < condition.column_index; ++i) ConsumeKey(rest);
    return condition.MatchesKey(ConsumeKey(rest));
  });
}

bool CodeFilter::MatchesKeys(std::span<const std::string_view> keys) const {
  return root_.Evaluate([&](uint32_t index) {
    return conditions_[index].MatchesKey(keys[conditions_[index].column_index]);
  });
}

bool CodeFilter::MatchesRow(std::span<const uint64_t> codes) const {
  return root_.Evaluate([&](uint32_t index) {
    const uint64_t* column_codes = &codes[conditions_[index].first_code_index];
    return conditions_[index].MatchesCodes(
        *column_codes, [column_codes](size_t slot) { return column_codes[1 + slot]; });
  });
}

}  // namespace flashvec

#include "index/attributes/code_filter.h"

#include <cmath>
#include <iterator>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/attributes/value_frequencies.h"
#include "index/attributes/value_groups.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Only the first query reads a looked-up row. In RAM, this many cost about as much as the lists of
// a typical filtered query.
constexpr double kLookupsPerQuery = 20'000;
// Reading this many costs about as much.
constexpr double kMinLookupCount = 128;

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

// An upper bound of the rows of the lists whose updated key meets `condition`.
uint64_t CountMatchingUpdates(const pb::AttributeColumn& column, const ColumnUpdates& updates,
                              const ColumnFilter& condition) {
  if (updates.IsEmpty()) return 0;
  const uint64_t count = condition.is_negated
                             ? updates.updated_row_count() - updates.null_count()
                             : updates.CountRowsInRanges(column, condition.key_ranges);
  return count + (condition.accepts_null ? updates.null_count() : 0);
}

std::optional<std::string_view> FindUpdatedKey(const ColumnFilter& condition, uint64_t id,
                                               uint64_t after_revision, uint64_t revision) {
  if (condition.updates == nullptr) return std::nullopt;
  return condition.updates->FindKey(condition.updates->latest_updates().FindValue(id),
                                    after_revision, revision);
}

std::string_view GetTupleKey(std::string_view tuple, int column_index) {
  for (int i = 0; i < column_index; ++i) ConsumeKey(tuple);
  return ConsumeKey(tuple);
}

void AppendConditionIndices(const FilterNode& node, std::vector<uint32_t>& indices) {
  indices.insert(indices.end(), node.condition_indices.begin(), node.condition_indices.end());
  for (const FilterNode& child : node.children) AppendConditionIndices(child, indices);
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
  value_cover_ = FindValueCover(columns, root_);
  value_group_mask_ = 0;
  if (!value_cover_) return;
  for (const uint32_t index : value_cover_->condition_indices) {
    value_group_mask_ |= 1U << FindValueGroup(columns, conditions_[index].column_index);
  }
}

std::optional<CodeFilter::ValueCover> CodeFilter::FindValueCover(const AttributeColumns& columns,
                                                                 const FilterNode& node) const {
  std::vector<std::optional<ValueCover>> covers;
  covers.reserve(node.condition_indices.size() + node.children.size());
  for (const uint32_t index : node.condition_indices) {
    covers.push_back(FindValueCover(columns, index));
  }
  for (const FilterNode& child : node.children) covers.push_back(FindValueCover(columns, child));
  if (!node.is_disjunction) {
    const auto best = std::ranges::min_element(covers, {}, [](const auto& cover) {
      return !cover ? HUGE_VAL : cover->condition_indices.empty() ? -1 : cover->row_share;
    });
    return best != covers.end() ? *best : std::nullopt;
  }
  ValueCover result;
  for (const std::optional<ValueCover>& cover : covers) {
    if (!cover) return std::nullopt;
    std::ranges::copy(cover->condition_indices, std::back_inserter(result.condition_indices));
    result.row_share += cover->row_share;
  }
  return result.row_share < kMinFrequentShare ? std::optional(result) : std::nullopt;
}

std::optional<CodeFilter::ValueCover> CodeFilter::FindValueCover(const AttributeColumns& columns,
                                                                 uint32_t condition_index) const {
  const ColumnFilter& condition = conditions_[condition_index];
  const pb::AttributeColumn& column = columns[condition.column_index];
  if (condition.is_negated || condition.has_matching_updates ||
      (condition.accepts_null && MayHaveNulls(column))) {
    return std::nullopt;
  }
  if (condition.ranges.empty()) return ValueCover();
  if (!HasValueLists(column) || AcceptsFrequentValue(column, condition)) return std::nullopt;
  // Even one value needs about this share of the lists of a shared group.
  constexpr double kMinSharedGroupShare = 0.04;
  const double added_share = SharesValueLists(column) ? kMinSharedGroupShare : 0;
  return ValueCover{{condition_index}, condition.row_share + added_share};
}

bool CodeFilter::NeedsValueList(int column_index, uint64_t min_code, uint64_t max_code) const {
  if (!value_cover_) return false;
  return std::ranges::any_of(value_cover_->condition_indices, [&](uint32_t index) {
    const ColumnFilter& condition = conditions_[index];
    if (condition.column_index != column_index) return false;
    const auto range = std::ranges::lower_bound(condition.ranges, min_code, {}, &CodeRange::upper);
    return range != condition.ranges.end() && range->lower < max_code;
  });
}

double CodeFilter::EstimateRowShare() const {
  return root_.ComputeProbability([this](uint32_t index) { return conditions_[index].row_share; });
}

void CodeFilter::PlanForUpdates(const AttributeColumns& columns,
                                std::span<const ColumnUpdates> updates, uint64_t revision,
                                uint64_t row_count, uint64_t max_lookup_count) {
  const auto to_share = [row_count](uint64_t count) {
    return std::min(1.0, static_cast<double>(count) / static_cast<double>(row_count));
  };
  std::vector<uint64_t> matching_counts;
  std::vector<float> shares;
  for (const ColumnFilter& condition : conditions_) {
    const ColumnUpdates& column_updates = updates[condition.column_index];
    const uint64_t updated_count = column_updates.updated_row_count();
    const uint64_t count = matching_counts.emplace_back(
        CountMatchingUpdates(columns[condition.column_index], column_updates, condition));
    const double share = to_share(std::min(count, updated_count)) +
                         condition.row_share * (1 - to_share(updated_count));
    shares.push_back(count > 0 ? static_cast<float>(share) : 0);
  }
  if (std::ranges::count(shares, 0) < std::ssize(shares)) {
    CodeFilter scanning_filter = *this;
    scanning_filter.ApplyUpdates(columns, updates, revision, shares);
    scanning_filter.ChooseLookups(columns, matching_counts, max_lookup_count);
    lookup_condition_indices_ = std::move(scanning_filter.lookup_condition_indices_);
  }
  for (const uint32_t index : lookup_condition_indices_) {
    shares[index] = 0;
    lookup_count_ += matching_counts[index];
  }
  ApplyUpdates(columns, updates, revision, shares);
}

// The lists that a query reads are about inversely proportional to the matching share of their
// entries. So value lists for an operand of the root save those of several queries if its share is
// a fraction of that of the access path so far.
void CodeFilter::ChooseLookups(const AttributeColumns& columns,
                               std::span<const uint64_t> matching_counts,
                               uint64_t max_lookup_count) {
  // A filter for this share reads about as much without value lists as any other does with them.
  constexpr double kBreakEvenShare = 0.5;
  std::vector<std::pair<double, std::vector<uint32_t>>> operands;
  operands.reserve(root_.condition_indices.size() + root_.children.size());
  for (const uint32_t index : root_.condition_indices) {
    operands.push_back({conditions_[index].row_share, {index}});
  }
  for (const FilterNode& child : root_.children) {
    auto& [share, indices] = operands.emplace_back();
    share = child.ComputeProbability([this](uint32_t i) { return conditions_[i].row_share; });
    AppendConditionIndices(child, indices);
  }
  std::ranges::sort(operands);
  for (auto& [share, indices] : operands) {
    std::erase_if(indices, [&](uint32_t index) {
      return matching_counts[index] == 0 || conditions_[index].is_negated;
    });
    uint64_t count = 0;
    for (const uint32_t index : indices) count += matching_counts[index];
    if (count == 0 || count > max_lookup_count) continue;
    const double scanned_share = std::min(value_group_share(), kBreakEvenShare);
    for (const uint32_t index : indices) conditions_[index].has_matching_updates = false;
    ChooseAccessPath(columns);
    const double new_share = IsUnsatisfiable() ? share : value_group_share();
    const double saved_query_count =
        new_share < kMaxShareForValueLists ? std::max(0.0, scanned_share / new_share - 1) : 0;
    if (static_cast<double>(count) <= kMinLookupCount + kLookupsPerQuery * saved_query_count) {
      max_lookup_count -= count;
      std::ranges::copy(indices, std::back_inserter(lookup_condition_indices_));
    } else {
      for (const uint32_t index : indices) conditions_[index].has_matching_updates = true;
      ChooseAccessPath(columns);
    }
  }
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

std::vector<uint64_t> CodeFilter::ListLookupIds(const AttributeColumns& columns) const {
  std::vector<uint64_t> ids;
  for (const uint32_t index : lookup_condition_indices_) {
    const ColumnFilter& condition = conditions_[index];
    condition.updates->AppendMatchingIds(columns[condition.column_index], condition, ids);
  }
  return ids;
}

bool CodeFilter::MatchesOnlyByLookup(uint64_t id, std::string_view tuple) const {
  const auto is_met_in_scan = [&](uint32_t index) {
    const ColumnFilter& condition = conditions_[index];
    const bool matches_code = condition.MatchesKey(GetTupleKey(tuple, condition.column_index));
    if (!matches_code && !condition.has_matching_updates) return false;
    const auto key = FindUpdatedKey(condition, id, /*after_revision=*/0, revision_);
    return key ? condition.MatchesKey(*key) : matches_code;
  };
  return !root_.Evaluate(is_met_in_scan) && MatchesWrittenRow(id, tuple, /*row_revision=*/0);
}

bool CodeFilter::MatchesWrittenRow(uint64_t id, std::string_view tuple,
                                   uint64_t row_revision) const {
  return root_.Evaluate([&](uint32_t index) {
    const ColumnFilter& condition = conditions_[index];
    const auto key = FindUpdatedKey(condition, id, row_revision, revision_);
    return condition.MatchesKey(key ? *key : GetTupleKey(tuple, condition.column_index));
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

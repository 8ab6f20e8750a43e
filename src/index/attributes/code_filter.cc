#include "index/attributes/code_filter.h"

#include <string>
#include <utility>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "index/attributes/attribute_tuple.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using CodeRanges = std::vector<CodeRange>;

absl::StatusOr<int> FindColumn(const AttributeColumns& columns, std::string_view name) {
  std::vector<std::string_view> names;
  for (const pb::AttributeColumn& column : columns) {
    if (column.name() == name) return names.size();
    names.push_back(column.name());
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("filter names the attribute '%s', but the index %s", name,
                      names.empty() ? "was built without --attribute-columns"
                                    : "has only '" + absl::StrJoin(names, "', '") + "'"));
}

// The range is empty, at the value's position, if no row has the value.
absl::StatusOr<CodeRange> FindValue(const pb::AttributeColumn& column,
                                    const v1::AttributeValue& value) {
  std::string key;
  if (value.has_bool_value()) key = MakeBooleanKey(value.bool_value());
  if (value.has_int_value()) key = MakeIntegerKey(value.int_value());
  if (value.has_string_value()) key = MakeStringKey(value.string_value());
  const std::string_view type = key.empty() ? "null" : GetKeyTypeName(key);
  if (const std::string_view expected = GetKeyTypeName(column.keys(0)); type != expected) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a value has type %s; expected %s", type, expected));
  }
  return FindCodeRange(column, key, key);
}

// `ranges` are ascending and disjoint, as is the result. Both may have empty ranges.
CodeRanges ComplementRanges(const CodeRanges& ranges, uint64_t max_code) {
  CodeRanges gaps = {{0, max_code}};
  for (const CodeRange& range : ranges) {
    gaps.back().upper = range.lower;
    gaps.push_back({range.upper, max_code});
  }
  return gaps;
}

CodeRanges IntersectRanges(const CodeRanges& left, const CodeRanges& right) {
  CodeRanges result;
  for (size_t i = 0, j = 0; i < left.size() && j < right.size();) {
    const CodeRange common{std::max(left[i].lower, right[j].lower),
                           std::min(left[i].upper, right[j].upper)};
    if (common.lower < common.upper) result.push_back(common);
    ++(left[i].upper < right[j].upper ? i : j);
  }
  return result;
}

absl::StatusOr<CodeRanges> CompileCondition(const pb::AttributeColumn& column,
                                            const v1::FilterCondition& condition) {
  CodeRanges values;
  for (const v1::AttributeValue& value : condition.values()) {
    ASSIGN_OR_RETURN(values.emplace_back(), FindValue(column, value));
  }
  const auto get_bounds = [](CodeRange range) { return std::pair(range.lower, range.upper); };
  std::ranges::sort(values, {}, get_bounds);
  values.erase(std::ranges::unique(values, {}, get_bounds).begin(), values.end());

  const v1::FilterOperator op = condition.op();
  const bool takes_set = op == v1::FILTER_OPERATOR_IN || op == v1::FILTER_OPERATOR_NIN;
  if (!takes_set && condition.values_size() != 1) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the condition has %d values; expected 1", condition.values_size()));
  }
  switch (op) {
    case v1::FILTER_OPERATOR_EQ:
    case v1::FILTER_OPERATOR_IN:
      return values;
    case v1::FILTER_OPERATOR_NE:
    case v1::FILTER_OPERATOR_NIN:
      return ComplementRanges(values, column.max_code());
    case v1::FILTER_OPERATOR_LT:
      return CodeRanges{{0, values[0].lower}};
    case v1::FILTER_OPERATOR_LTE:
      return CodeRanges{{0, values[0].upper}};
    case v1::FILTER_OPERATOR_GT:
      return CodeRanges{{values[0].upper, column.max_code()}};
    case v1::FILTER_OPERATOR_GTE:
      return CodeRanges{{values[0].lower, column.max_code()}};
    default:
      return absl::InvalidArgumentError(absl::StrFormat("op %d is not a FilterOperator", op));
  }
}

}  // namespace

absl::Status CheckFilterSize(const v1::Filter& filter) {
  const auto check_limit = [](std::string_view unit, size_t count, size_t limit) {
    return count <= limit ? absl::OkStatus()
                          : absl::InvalidArgumentError(absl::StrFormat(
                                "filter has %d %s; the limit is %d", count, unit, limit));
  };
  size_t value_count = 0;
  for (const auto& condition : filter.conditions()) value_count += condition.values_size();
  RETURN_IF_ERROR(check_limit("conditions", filter.conditions_size(), kMaxFilterConditionCount));
  RETURN_IF_ERROR(check_limit("values", value_count, kMaxFilterValueCount));
  return check_limit("bytes", filter.ByteSizeLong(), kMaxFilterBytes);
}

CodeRange FindCodeRange(const pb::AttributeColumn& column, const std::string& min_key,
                        const std::string& max_key) {
  return {CountSmallerValues(column, min_key), CountSmallerValues(column, max_key + '\0')};
}

size_t GetBucketCount(const AttributeColumns& columns, const pb::AttributeColumn& column) {
  constexpr size_t kMaxTotalBucketCount = 96;
  return std::min<size_t>(
      {column.max_code(), kMaxBucketCount, kMaxTotalBucketCount / columns.size()});
}

double EstimateRowShare(const pb::AttributeColumn& column, const ColumnFilter& filter) {
  // The share of the codes counts like one more quantile, which ranks the rarest conditions.
  double count = 0;
  for (const CodeRange& range : filter.ranges) {
    count += static_cast<double>(range.upper - range.lower) / column.max_code();
  }
  for (const uint64_t code : column.quantiles()) count += filter.ContainsCode(code) ? 1 : 0;
  return count / (column.quantiles_size() + 1);
}

absl::StatusOr<CodeFilter> CodeFilter::Compile(const AttributeColumns& columns,
                                               const v1::Filter& filter) {
  RETURN_IF_ERROR(CheckFilterSize(filter));
  CodeFilter result;
  for (const v1::FilterCondition& condition : filter.conditions()) {
    ASSIGN_OR_RETURN(const int index, FindColumn(columns, condition.attribute()));
    const absl::StatusOr<CodeRanges> ranges = CompileCondition(columns[index], condition);
    if (!ranges.ok()) {
      return AddContext(ranges.status(), "filter on attribute '" + condition.attribute() + "'");
    }
    result.AddCondition(columns, index, *ranges);
  }
  return result;
}

void CodeFilter::AddCondition(const AttributeColumns& columns, int column_index,
                              const std::vector<CodeRange>& ranges) {
  auto column = std::ranges::find(columns_, column_index, &ColumnFilter::column_index);
  if (column == columns_.end()) {
    column = columns_.insert(column, {column_index, {{0, columns[column_index].max_code()}}});
  }
  column->ranges = IntersectRanges(column->ranges, ranges);
  column->is_fragmented =
      column->ranges.size() > 1 &&
      columns[column_index].max_code() > GetBucketCount(columns, columns[column_index]);
  column->row_share = EstimateRowShare(columns[column_index], *column);
  if (!HasValueLists(columns[column_index])) return;
  if (!value_group_ || column->row_share < value_group_share_) {
    value_group_share_ = column->row_share;
    value_group_ = std::count_if(columns.begin(), columns.begin() + column_index, HasValueLists);
  }
}

bool CodeFilter::IsUnsatisfiable() const {
  return std::ranges::any_of(columns_, [](const auto& column) { return column.ranges.empty(); });
}

bool CodeFilter::MatchesRow(std::span<const uint64_t> codes) const {
  return std::ranges::all_of(columns_, [codes](const ColumnFilter& column) {
    return column.ContainsCode(codes[column.column_index]);
  });
}

}  // namespace flashvec

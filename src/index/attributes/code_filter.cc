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

using KeyRanges = std::vector<KeyRange>;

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

absl::StatusOr<std::string> MakeValueKey(const pb::AttributeColumn& column,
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
  return key;
}

// `ranges` are ascending and disjoint, as is the result.
KeyRanges ComplementRanges(const KeyRanges& ranges) {
  KeyRanges gaps = {KeyRange::CreateUnbounded()};
  for (const KeyRange& range : ranges) {
    KeyBound end = std::exchange(gaps.back().upper, range.lower);
    gaps.push_back({range.upper, std::move(end)});
  }
  return gaps;
}

// The arguments may have empty ranges, but the result has none.
template <typename Range>
std::vector<Range> IntersectRanges(const std::vector<Range>& left,
                                   const std::vector<Range>& right) {
  std::vector<Range> result;
  for (size_t i = 0, j = 0; i < left.size() && j < right.size();) {
    const auto& lower = std::max(left[i].lower, right[j].lower);
    const auto& upper = std::min(left[i].upper, right[j].upper);
    if (lower < upper) result.push_back({lower, upper});
    ++(left[i].upper < right[j].upper ? i : j);
  }
  return result;
}

absl::StatusOr<KeyRanges> CompileCondition(const pb::AttributeColumn& column,
                                           const v1::FilterCondition& condition) {
  std::vector<std::string> keys;
  for (const v1::AttributeValue& value : condition.values()) {
    ASSIGN_OR_RETURN(keys.emplace_back(), MakeValueKey(column, value));
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  KeyRanges values;
  values.reserve(keys.size());
  for (const std::string& key : keys) values.push_back({{key}, {key, /*is_after=*/true}});

  const KeyRange all_keys = KeyRange::CreateUnbounded();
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
      return ComplementRanges(values);
    case v1::FILTER_OPERATOR_LT:
      return KeyRanges{{all_keys.lower, values[0].lower}};
    case v1::FILTER_OPERATOR_LTE:
      return KeyRanges{{all_keys.lower, values[0].upper}};
    case v1::FILTER_OPERATOR_GT:
      return KeyRanges{{values[0].upper, all_keys.upper}};
    case v1::FILTER_OPERATOR_GTE:
      return KeyRanges{{values[0].lower, all_keys.upper}};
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
    const absl::StatusOr<KeyRanges> ranges = CompileCondition(columns[index], condition);
    if (!ranges.ok()) {
      return AddContext(ranges.status(), "filter on attribute '" + condition.attribute() + "'");
    }
    std::vector<CodeRange> code_ranges;
    for (const auto& [lower, upper] : *ranges) {
      code_ranges.push_back(
          {CountPrecedingCodes(columns[index], lower), CountPrecedingCodes(columns[index], upper)});
    }
    result.AddCondition(columns, index, code_ranges);
    ColumnFilter& column = *std::ranges::find(result.columns_, index, &ColumnFilter::column_index);
    column.key_ranges = IntersectRanges(column.key_ranges, *ranges);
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
  ConsiderValueLists(columns, *column);
}

void CodeFilter::ConsiderValueLists(const AttributeColumns& columns, const ColumnFilter& column) {
  if (!HasValueLists(columns[column.column_index]) || column.has_matching_updates) return;
  if (!value_group_ || column.row_share < value_group_share_) {
    value_group_share_ = column.row_share;
    value_group_ =
        std::count_if(columns.begin(), columns.begin() + column.column_index, HasValueLists);
  }
}

std::vector<float> CodeFilter::EstimateUpdatedShares(const AttributeColumns& columns,
                                                     std::span<const ColumnUpdates> updates,
                                                     uint64_t row_count) const {
  const auto to_share = [row_count](uint64_t count) {
    return std::min(1.0, static_cast<double>(count) / static_cast<double>(row_count));
  };
  std::vector<float> shares(columns_.size());
  std::ranges::transform(columns_, shares.begin(), [&](const ColumnFilter& column) {
    const ColumnUpdates& column_updates = updates[column.column_index];
    if (column_updates.IsEmpty()) return 0.0;
    const uint64_t matching_count =
        column_updates.CountRowsInRanges(columns[column.column_index], column.key_ranges);
    if (matching_count == 0) return 0.0;
    return to_share(matching_count) +
           column.row_share * (1 - to_share(column_updates.updated_row_count()));
  });
  return shares;
}

void CodeFilter::ApplyUpdates(const AttributeColumns& columns,
                              std::span<const ColumnUpdates> updates, uint64_t revision,
                              std::span<const float> updated_shares) {
  revision_ = revision;
  updated_shares_.assign(updated_shares.begin(), updated_shares.end());
  value_group_.reset();
  value_group_share_ = 1;
  for (size_t i = 0; i < columns_.size(); ++i) {
    ColumnFilter& column = columns_[i];
    if (!updates[column.column_index].IsEmpty()) column.updates = &updates[column.column_index];
    column.has_matching_updates = column.updates != nullptr && updated_shares[i] > 0;
    if (column.has_matching_updates) column.row_share = updated_shares[i];
    ConsiderValueLists(columns, column);
  }
}

bool CodeFilter::IsUnsatisfiable() const {
  return std::ranges::any_of(columns_, [](const ColumnFilter& column) {
    return column.ranges.empty() && !column.has_matching_updates;
  });
}

bool CodeFilter::MatchesWrittenRow(uint64_t id, std::string_view tuple,
                                   uint64_t row_revision) const {
  return std::ranges::all_of(columns_, [&](const ColumnFilter& column) {
    if (column.updates != nullptr) {
      const RecordHandle update = column.updates->latest_updates().FindValue(id);
      if (const auto key = column.updates->FindKey(update, row_revision, revision_)) {
        return column.ContainsKey(*key);
      }
    }
    std::string_view rest = tuple;
    for (int i = 0; i < column.column_index; ++i) ConsumeKey(rest);
    return column.ContainsKey(ConsumeKey(rest));
  });
}

bool CodeFilter::MatchesRow(std::span<const uint64_t> codes) const {
  return std::ranges::all_of(columns_, [codes](const ColumnFilter& column) {
    return column.ContainsCode(codes[column.column_index]);
  });
}

}  // namespace flashvec

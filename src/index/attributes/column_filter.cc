#include "index/attributes/column_filter.h"

#include <optional>
#include <utility>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "index/attributes/attribute_values.h"
#include "index/attributes/key_conversion.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using KeyRanges = std::vector<KeyRange>;

// A bitmap of this many codes takes 32 KiB.
constexpr uint64_t kMaxBitmapCode = 1 << 18;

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

// The arguments may have empty ranges, but the result has none.
KeyRanges IntersectRanges(const KeyRanges& left, const KeyRanges& right) {
  KeyRanges result;
  for (size_t i = 0, j = 0; i < left.size() && j < right.size();) {
    const KeyBound& lower = std::max(left[i].lower, right[j].lower);
    const KeyBound& upper = std::min(left[i].upper, right[j].upper);
    if (lower < upper) result.push_back({lower, upper});
    ++(left[i].upper < right[j].upper ? i : j);
  }
  return result;
}

KeyRanges ComplementRanges(const KeyRanges& ranges) {
  KeyRanges gaps = {KeyRange::CreateUnbounded()};
  for (const KeyRange& range : ranges) {
    KeyBound end = std::exchange(gaps.back().upper, range.lower);
    gaps.push_back({range.upper, std::move(end)});
  }
  std::erase_if(gaps, [](const KeyRange& gap) { return gap.lower == gap.upper; });
  return gaps;
}

// Returns one range for each distinct value of `condition`.
absl::StatusOr<KeyRanges> CompileValues(const v1::FilterCondition& condition, KeyType type) {
  const bool takes_set =
      condition.op() == v1::FILTER_OPERATOR_IN || condition.op() == v1::FILTER_OPERATOR_NIN;
  if (!takes_set && condition.values_size() != 1) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the condition has %d values; expected 1", condition.values_size()));
  }
  std::vector<std::string> keys;
  for (const v1::AttributeValue& value : condition.values()) {
    ASSIGN_OR_RETURN(keys.emplace_back(), ConvertKey(MakeValueKey(value), type));
    if (!keys.back().empty()) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "a value has type null; expected %s, or the operator $exists", GetTypeName(type)));
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  KeyRanges values;
  values.reserve(keys.size());
  for (const std::string& key : keys) values.push_back({{key}, {key, /*is_after=*/true}});
  return values;
}

// Returns the empty range between two keys at which a time with a fraction of a microsecond lies,
// or nothing unless `condition` has such a time as the bound of a range.
std::optional<KeyRanges> CompileFractionalBound(const v1::FilterCondition& condition,
                                                KeyType type) {
  const v1::FilterOperator op = condition.op();
  if (type != KeyType::kTimestamp || condition.values_size() != 1 ||
      (op != v1::FILTER_OPERATOR_LT && op != v1::FILTER_OPERATOR_LTE &&
       op != v1::FILTER_OPERATOR_GT && op != v1::FILTER_OPERATOR_GTE)) {
    return std::nullopt;
  }
  std::string text = condition.values(0).string_value();
  const size_t point_index = text.find('.');
  if (point_index == std::string::npos) return std::nullopt;
  const size_t begin = point_index + sizeof(".123456") - 1;
  const size_t end = std::min(text.find_first_not_of("0123456789", point_index + 1), text.size());
  if (text.find_first_not_of('0', begin) >= end) return std::nullopt;
  const absl::StatusOr<std::string> key =
      ConvertKey(MakeStringKey(text.erase(begin, end - begin)), type);
  if (!key.ok()) return std::nullopt;
  const KeyBound bound = {*key, /*is_after=*/true};
  return KeyRanges{{bound, bound}};
}

absl::Status CompileOperator(const v1::FilterCondition& condition, KeyType type,
                             ColumnFilter& filter) {
  const v1::FilterOperator op = condition.op();
  const bool tests_null = op == v1::FILTER_OPERATOR_EXISTS;
  if (std::optional<KeyRanges> bound = CompileFractionalBound(condition, type)) {
    filter.key_ranges = *std::move(bound);
  } else {
    ASSIGN_OR_RETURN(filter.key_ranges,
                     CompileValues(condition, tests_null ? KeyType::kBoolean : type));
  }
  KeyRanges& ranges = filter.key_ranges;
  const KeyRange all_keys = KeyRange::CreateUnbounded();
  switch (op) {
    case v1::FILTER_OPERATOR_EQ:
    case v1::FILTER_OPERATOR_IN:
      break;
    case v1::FILTER_OPERATOR_NE:
    case v1::FILTER_OPERATOR_NIN:
      filter.Negate();
      filter.accepts_null = false;
      break;
    case v1::FILTER_OPERATOR_LT:
      ranges[0] = {all_keys.lower, ranges[0].lower};
      break;
    case v1::FILTER_OPERATOR_LTE:
      ranges[0].lower = all_keys.lower;
      break;
    case v1::FILTER_OPERATOR_GT:
      ranges[0] = {ranges[0].upper, all_keys.upper};
      break;
    case v1::FILTER_OPERATOR_GTE:
      ranges[0].upper = all_keys.upper;
      break;
    case v1::FILTER_OPERATOR_EXISTS:
      ranges.clear();
      filter.accepts_null = true;
      if (condition.values(0).bool_value()) filter.Negate();
      break;
    default:
      return absl::InvalidArgumentError(absl::StrFormat("op %d is not a FilterOperator", op));
  }
  return absl::OkStatus();
}

std::vector<uint64_t> CreateCodeBitmap(uint64_t max_code, std::span<const CodeRange> ranges) {
  std::vector<uint64_t> bitmap(max_code / 64 + 2);
  for (const auto [lower, upper] : ranges) {
    for (uint64_t code = lower + 1; code <= upper; code = (code | 63) + 1) {
      const uint64_t last_bit = std::min(upper, code | 63) % 64;
      bitmap[code / 64] |= (uint64_t{2} << last_bit) - (uint64_t{1} << code % 64);
    }
  }
  return bitmap;
}

std::vector<uint64_t> CreateLongListBitmap(const pb::ListValues& lists,
                                           std::span<const CodeRange> ranges) {
  std::vector<uint64_t> bitmap((kFirstLongListCode + lists.list_ends_size()) / 64 + 2);
  const auto count_elements_up_to = [&lists](uint64_t code) {
    const auto get_code = [&lists](int index) { return lists.elements(index); };
    return std::ranges::upper_bound(lists.sorted_elements(), code, {}, get_code) -
           lists.sorted_elements().begin();
  };
  const std::span<const uint32_t> list_indices = lists.sorted_element_lists();
  for (const auto [lower, upper] : ranges) {
    for (const uint32_t index :
         list_indices.first(count_elements_up_to(upper)).subspan(count_elements_up_to(lower))) {
      bitmap[(kFirstLongListCode + index) / 64] |= uint64_t{1} << (kFirstLongListCode + index) % 64;
    }
  }
  return bitmap;
}

double EstimateRowShare(const pb::AttributeColumn& column, const ColumnFilter& filter) {
  // The share of the codes counts like one more sample, which ranks the rarest conditions.
  double count = 0;
  for (const CodeRange& range : filter.ranges) {
    count += static_cast<double>(range.upper - range.lower) / column.max_code();
  }
  if (filter.is_negated) count = 1 - count;
  double sample_count = 1;
  for (std::span<const uint64_t> codes = column.quantiles(); codes.size() > filter.slot_count;
       codes = codes.subspan(1 + filter.slot_count)) {
    count +=
        filter.MatchesCodes(codes[0], [codes](size_t slot) { return codes[1 + slot]; }) ? 1 : 0;
    ++sample_count;
  }
  return count / sample_count;
}

}  // namespace

CodeRange FindCodeRange(const pb::AttributeColumn& column, std::string_view min_key,
                        std::string_view max_key) {
  const auto count_codes = [&column](std::string_view key, bool is_after) {
    return CountPrecedingCodes(column,
                               {ConvertKey(key, GetScalarKeyType(column)).value_or(""), is_after});
  };
  return {count_codes(min_key, /*is_after=*/false), count_codes(max_key, /*is_after=*/true)};
}

size_t GetBucketCount(const AttributeColumns& columns, const pb::AttributeColumn& column) {
  constexpr size_t kMaxTotalBucketCount = 96;
  return std::min<size_t>(
      {column.max_code(), kMaxBucketCount, kMaxTotalBucketCount / columns.size()});
}

absl::StatusOr<ColumnFilter> ColumnFilter::Compile(const AttributeColumns& columns,
                                                   const v1::FilterCondition& condition) {
  ASSIGN_OR_RETURN(const int index, FindColumn(columns, condition.attribute()));
  const KeyType type = GetScalarKeyType(columns[index]);
  ColumnFilter filter{.column_index = index,
                      .is_on_lists = IsListColumn(columns[index]),
                      .is_on_floats = type == KeyType::kFloat};
  const absl::Status status = CompileOperator(condition, type, filter);
  if (status.ok()) return filter;
  return AddContext(status, "filter on attribute '" + condition.attribute() + "'");
}

void ColumnFilter::Negate() {
  accepts_null = !accepts_null;
  if (is_on_lists) {
    is_negated = !is_negated;
  } else {
    key_ranges = ComplementRanges(key_ranges);
  }
}

void ColumnFilter::MergeFilter(ColumnFilter other, bool is_disjunction) {
  if (is_disjunction) {
    Negate();
    other.Negate();
  }
  accepts_null = accepts_null && other.accepts_null;
  key_ranges = IntersectRanges(key_ranges, other.key_ranges);
  if (is_disjunction) Negate();
}

void ColumnFilter::EncodeRanges(const pb::AttributeColumn& column) {
  for (const auto& [lower_key, upper_key] : key_ranges) {
    const uint64_t lower = CountPrecedingCodes(column, lower_key);
    const uint64_t upper = CountPrecedingCodes(column, upper_key);
    if (lower >= upper) continue;
    if (ranges.empty() || ranges.back().upper < lower) ranges.push_back({lower, upper});
    ranges.back().upper = std::max(ranges.back().upper, upper);
  }
}

void ColumnFilter::PrepareCodeTests(const AttributeColumns& columns) {
  const pb::AttributeColumn& column = columns[column_index];
  first_code_index = GetFirstCodeIndex(columns, column_index);
  slot_count = column.list_values().slot_count();
  if (column.max_code() <= kMaxBitmapCode) {
    code_bitmap = CreateCodeBitmap(column.max_code(), ranges);
  }
  if (is_on_lists) long_list_bitmap = CreateLongListBitmap(column.list_values(), ranges);
  is_fragmented = is_negated || (accepts_null && MayHaveNulls(column)) ||
                  (ranges.size() > 1 && column.max_code() > GetBucketCount(columns, column));
  row_share = EstimateRowShare(column, *this);
}

bool ColumnFilter::MatchesKey(std::string_view key) const {
  const auto contains_key = [this](std::string_view scalar_key) {
    if (key_ranges.size() == 1) {
      return key_ranges[0].lower.Precedes(scalar_key) != key_ranges[0].upper.Precedes(scalar_key);
    }
    const auto range = std::ranges::partition_point(
        key_ranges, [=](const KeyRange& other) { return other.upper.Precedes(scalar_key); });
    return range != key_ranges.end() && range->lower.Precedes(scalar_key);
  };
  if (key.empty()) return accepts_null;
  if (IsListKey(key)) return HasElement(key, contains_key) != is_negated;
  // See IsKeyLess.
  return is_on_floats && IsIntegerKey(key)
             ? contains_key(MakeFloatKey(static_cast<double>(DecodeIntegerKey(key))))
             : contains_key(key);
}

}  // namespace flashvec

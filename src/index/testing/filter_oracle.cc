#include "index/testing/filter_oracle.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include <absl/log/check.h>

#include "index/attributes/attribute_values.h"
#include "index/attributes/code_filter.h"
#include "index/attributes/entry_attributes.h"
#include "index/attributes/group_summary.h"
#include "index/delta/row_bitmap.h"
#include "index/encoding/list_format.h"
#include "index/scan/entry_filter.h"

namespace flashvec {
namespace {

using DrawFunction = absl::FunctionRef<size_t(size_t)>;
// The elements of a list, or one scalar value.
using Cell = std::optional<std::vector<v1::AttributeValue>>;
using Row = std::vector<Cell>;

constexpr KeyType kTypes[] = {KeyType::kBoolean,     KeyType::kInteger,   KeyType::kString,
                              KeyType::kFloat,       KeyType::kTimestamp, KeyType::kDate,
                              KeyType::kIntegerList, KeyType::kStringList};
constexpr int kColumnCount = 3;
constexpr uint32_t kRowCount = 12;

v1::AttributeValue DrawValue(KeyType type, DrawFunction draw) {
  constexpr int64_t kIntegers[] = {0, 3, 6, -3, 9, 12, 1, INT64_MIN + 1, INT64_MAX};
  constexpr double kFloats[] = {0.35, -0.0, 0.1, 2, -7.25, 0.36, 0.1 + 0.2, -HUGE_VAL, 1e300};
  constexpr std::string_view kStrings[] = {"", "a", "ab", "b", {"a\0", 2}, "B", "c", "é", "z"};
  // The last values are rare, so that many columns have a step or a decimal scale.
  const size_t index = draw(16) == 15 ? 6 + draw(3) : draw(6);
  v1::AttributeValue value;
  value.set_int_value(kIntegers[index]);
  if (type == KeyType::kBoolean) value.set_bool_value(index % 2 == 1);
  if (type == KeyType::kFloat) value.set_float_value(kFloats[index]);
  if (type == KeyType::kDate) value.set_date_value(kIntegers[index]);
  if (type == KeyType::kTimestamp) value.set_timestamp_value(kIntegers[index]);
  if (type == KeyType::kString || type == KeyType::kStringList) {
    value.set_string_value(kStrings[index]);
    if (index == 8) value.set_string_value(std::string(kMaxAttributeStringBytes, 'z'));
  }
  return value;
}

Cell DrawCell(KeyType type, bool may_be_null, DrawFunction draw) {
  if (may_be_null && draw(4) == 3) return std::nullopt;
  std::vector<v1::AttributeValue> values(IsListType(type) ? (1 + draw(5)) % 5 : 1);
  for (v1::AttributeValue& value : values) value = DrawValue(type, draw);
  return values;
}

v1::Filter DrawFilter(std::span<const KeyType> types, size_t depth, DrawFunction draw) {
  v1::Filter filter;
  for (size_t count = (draw(8) + 3) / 4; count > 0; --count) {
    v1::FilterCondition& condition = *filter.add_conditions();
    if (depth < kMaxFilterDepth && draw(2 + depth) == 1) {
      condition.set_op(static_cast<v1::FilterOperator>(v1::FILTER_OPERATOR_AND + draw(3)));
      for (size_t i = condition.op() == v1::FILTER_OPERATOR_NOT ? 1 : draw(4); i > 0; --i) {
        *condition.add_filters() = DrawFilter(types, depth + 1, draw);
      }
      continue;
    }
    const size_t column = draw(types.size());
    const auto op = static_cast<v1::FilterOperator>(1 + draw(v1::FILTER_OPERATOR_EXISTS));
    condition.set_attribute(std::to_string(column));
    condition.set_op(op);
    const bool takes_set = op == v1::FILTER_OPERATOR_IN || op == v1::FILTER_OPERATOR_NIN;
    for (size_t i = takes_set ? draw(4) : 1; i > 0; --i) {
      *condition.add_values() =
          DrawValue(op == v1::FILTER_OPERATOR_EXISTS ? KeyType::kBoolean : types[column], draw);
    }
  }
  return filter;
}

bool MeetsFilter(const Row& row, const v1::Filter& filter);

bool MeetsCondition(const Row& row, const v1::FilterCondition& condition) {
  const auto is_met = [&row](const v1::Filter& filter) { return MeetsFilter(row, filter); };
  const v1::FilterOperator op = condition.op();
  if (op == v1::FILTER_OPERATOR_AND) return std::ranges::all_of(condition.filters(), is_met);
  if (op == v1::FILTER_OPERATOR_OR) return std::ranges::any_of(condition.filters(), is_met);
  if (op == v1::FILTER_OPERATOR_NOT) return !is_met(condition.filters(0));
  const Cell& cell = row[std::stoi(condition.attribute())];
  if (op == v1::FILTER_OPERATOR_EXISTS) return cell.has_value() == condition.values(0).bool_value();
  if (!cell) return false;
  const auto get_fields = [](const v1::AttributeValue& value) {
    return std::tuple(value.bool_value(), value.int_value(), value.string_value(),
                      value.float_value(), value.date_value(), value.timestamp_value());
  };
  bool is_equal = false;
  bool is_less = false;
  bool is_greater = false;
  for (const v1::AttributeValue& value : *cell) {
    for (const v1::AttributeValue& operand : condition.values()) {
      is_equal |= get_fields(value) == get_fields(operand);
      is_less |= get_fields(value) < get_fields(operand);
      is_greater |= get_fields(value) > get_fields(operand);
    }
  }
  const bool results[] = {is_equal, !is_equal,           is_equal,   !is_equal,
                          is_less,  is_less || is_equal, is_greater, is_greater || is_equal};
  return results[op - v1::FILTER_OPERATOR_EQ];
}

bool MeetsFilter(const Row& row, const v1::Filter& filter) {
  return std::ranges::all_of(filter.conditions(), [&row](const v1::FilterCondition& condition) {
    return MeetsCondition(row, condition);
  });
}

std::string MakeCellKey(KeyType type, const Cell& cell) {
  if (!cell) return "";
  std::vector<std::string> keys(cell->size());
  std::ranges::transform(*cell, keys.begin(), MakeValueKey);
  return IsListType(type) ? MakeListKey(keys).value() : keys[0];
}

struct Table {
  std::string GetKey(uint32_t row, int column) const {
    return MakeCellKey(types[column], rows[row][column]);
  }
  std::vector<uint32_t> FindMatchingRows(const v1::Filter& filter) const {
    std::vector<uint32_t> indices;
    for (uint32_t row = 0; row < kRowCount; ++row) {
      if (MeetsFilter(rows[row], filter)) indices.push_back(row);
    }
    return indices;
  }

  std::vector<KeyType> types;
  AttributeColumns columns;
  std::array<Row, kRowCount> rows;
  // As built, without the updates.
  std::array<std::string, kRowCount> tuples;
};

// Returns false if the column has no value.
bool DrawColumn(DrawFunction draw, Table& table) {
  const int column = table.columns.size();
  const KeyType type = table.types.emplace_back(kTypes[draw(std::size(kTypes))]);
  DictionaryBuilder builder(std::to_string(column));
  // As if another task had exceeded the limits of the dictionaries.
  pb::AttributeColumn exported;
  exported.set_is_integer_range((IsNumericType(type) || type == KeyType::kIntegerList) &&
                                draw(2) == 1);
  if (IsListType(type)) exported.mutable_list_values()->set_slot_count(draw(5));
  CHECK_OK(builder.ImportKeys(exported));
  const bool may_be_null = draw(2) == 1;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    table.rows[row].push_back(DrawCell(type, may_be_null, draw));
    CHECK_OK(builder.AddKey(table.GetKey(row, column)));
    CHECK_OK(AppendKey(table.GetKey(row, column), table.tuples[row]));
  }
  const auto result = builder.BuildColumn();
  if (result.ok()) *table.columns.Add() = *result;
  return result.ok();
}

void CheckReturnedValues(const Table& table, const Codec& codec, const std::string& list) {
  for (int column = 0; column < kColumnCount; ++column) {
    v1::AttributeValues values = CreateAttributeValues(table.columns[column]);
    for (uint32_t row = 0; row < kRowCount; ++row) {
      AppendAttributeValue(ReadEntryKey(codec, list.data(), column, row), values);
    }
    CHECK_OK(CheckAttributeSizes(values, kRowCount));
    AttributeValueReader reader(values);
    for (uint32_t row = 0; row < kRowCount; ++row) {
      CHECK_EQ(reader.ReadNextKey().value(), table.GetKey(row, column));
    }
  }
}

void CheckEvaluations(const Table& table, const Codec& codec, const std::string& list,
                      const v1::Filter& message, const CodeFilter& filter) {
  const std::vector<uint32_t> expected_rows = table.FindMatchingRows(message);
  EntryFilter entry_filter;
  entry_filter.FindEntries(codec, filter, list.data(), kRowCount);
  std::vector<uint32_t> found_rows = entry_filter.positions();
  const std::vector<uint64_t> lookup_ids = filter.ListLookupIds(table.columns);
  for (const uint64_t row : std::set(lookup_ids.begin(), lookup_ids.end())) {
    if (filter.MatchesOnlyByLookup(row, table.tuples[row])) found_rows.push_back(row);
  }
  std::ranges::sort(found_rows);
  CHECK(found_rows == expected_rows) << message.ShortDebugString();
  for (uint32_t row = 0; row < kRowCount; ++row) {
    CHECK_EQ(filter.MatchesWrittenRow(row, table.tuples[row], /*row_revision=*/0),
             MeetsFilter(table.rows[row], message));
  }

  Cells cells(1);
  cells.Append(std::array{0.F}, /*radius=*/0, /*bias=*/0);
  GroupBlock block({}, CentroidBlock({}, cells), {kRowCount});
  block.set_attribute_summary(SummarizeAttributes(codec, list, /*value_column=*/std::nullopt));
  std::vector<ScoredList> lists(1);
  std::vector<float> shares;
  EstimateEligibleShares(codec, filter, std::array{&std::as_const(block)}, lists, shares);
  CHECK(std::isfinite(shares[0]));
  CHECK(entry_filter.positions().empty() || (shares[0] > 0 && !filter.IsUnsatisfiable()));
}

// The id of each written row is its index in `table`.
void CheckRowBitmap(const Table& table, const RowSnapshot& rows, const v1::Filter& message,
                    const CodeFilter& filter) {
  RowBitmap bitmap;
  bitmap.Reset(rows, &filter);
  bitmap.ApplyConditions(/*budget=*/SIZE_MAX);
  if (!bitmap.is_restricted()) return;
  std::vector<uint32_t> ids;
  for (const RecordHandle row : bitmap.ListRows()) ids.push_back(rows.GetRow(row).id);
  CHECK_EQ(bitmap.row_count(), ids.size());
  CHECK(std::ranges::equal(ids, table.FindMatchingRows(message))) << message.ShortDebugString();
}

}  // namespace

void CheckRandomFilter(DrawFunction draw) {
  Table table;
  while (table.columns.size() < kColumnCount) {
    if (!DrawColumn(draw, table)) return;
  }
  const v1::Filter message = DrawFilter(table.types, /*depth=*/0, draw);
  if (!CheckFilterSize(message).ok()) return;
  CodeFilter filter = CodeFilter::Compile(table.columns, message).value();

  std::vector<uint64_t> codes;
  std::vector<ListEntry> entries;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    entries.push_back({.id = row, .row = row, .is_primary = true});
    AppendAttributeCodes(table.columns, table.tuples[row], codes);
    CHECK_EQ(filter.MatchesRow(std::span(codes).last(CountCodesPerRow(table.columns))),
             MeetsFilter(table.rows[row], message));
  }
  RowIndex written_rows(PairFunction::kSquaredDistance, /*dimension=*/1, table.columns);
  for (uint32_t row = 0; row < kRowCount; ++row) {
    written_rows.InsertRow(row, std::array{0.F}, table.tuples[row], /*revision=*/1);
  }
  CheckRowBitmap(table, written_rows.TakeSnapshot(), message, filter);

  Matrix vectors(0, 1);
  for (uint32_t row = 0; row < kRowCount; ++row) vectors.AppendRow(std::array{0.F});
  const Codec codec =
      TrainCodec(vectors, {.encoding = kRawEncoding, .attributes = table.columns}).value();
  std::string list(codec.list_bytes(), '\0');
  EncodeList(codec, /*list_set_id=*/0, {}, entries, vectors, list, codes);
  CheckReturnedValues(table, codec, list);
  CheckEvaluations(table, codec, list, message, filter);

  std::vector<ColumnUpdates> updates(kColumnCount);
  uint64_t revision = 2;
  for (int column = 0; column < kColumnCount; ++column) {
    ColumnUpdateWriter writer(table.columns[column]);
    for (size_t count = draw(4); count > 0; --count) {
      const uint32_t row = draw(3);
      table.rows[row][column] = DrawCell(table.types[column], /*may_be_null=*/true, draw);
      writer.SetKey(row, table.GetKey(row, column), /*revision=*/1, /*is_hidden=*/false);
      updates[column] = writer.TakeSnapshot();
      written_rows.UpdateRow(row, column, table.GetKey(row, column), revision += draw(2));
    }
  }
  CheckRowBitmap(table, written_rows.TakeSnapshot(), message, filter);
  filter.PlanForUpdates(table.columns, updates, /*revision=*/1, kRowCount,
                        /*max_lookup_count=*/draw(8));
  CheckEvaluations(table, codec, list, message, filter);
}

}  // namespace flashvec

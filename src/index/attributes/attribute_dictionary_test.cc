#include "index/attributes/attribute_dictionary.h"

#include <functional>

#include <gmock/gmock.h>

#include "index/attributes/key_conversion.h"
#include "index/encoding/attribute_layout.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr int kRowCount = 250'000;

// Also checks that tasks with parts of the rows yield the same column.
pb::AttributeColumn BuildColumn(const std::function<std::string(int row)>& make_key) {
  DictionaryBuilder whole("a");
  std::vector<DictionaryBuilder> parts(2, whole);
  DictionaryBuilder merged = whole;
  for (int row = 0; row < kRowCount; ++row) {
    const std::string key = make_key(row);
    EXPECT_OK(whole.AddKey(key));
    EXPECT_OK(parts[row < kRowCount / 5 ? 1 : 0].AddKey(key));
  }
  for (const DictionaryBuilder& part : parts) EXPECT_OK(merged.ImportKeys(part.ExportKeys()));
  EXPECT_TRUE(merged.BuildColumn(kRowCount)->SerializeAsString() ==
              whole.BuildColumn(kRowCount)->SerializeAsString());
  return *whole.BuildColumn(kRowCount);
}

TEST(DictionaryBuilderTest, RangesAreExactAndTakeOnlyTheBitsOfTheirValues) {
  const std::pair<std::function<std::string(int)>, size_t> cases[] = {
      {[](int row) { return MakeFloatKey((row - 1000) / 100.0); }, 18},
      // As in JSON, where a whole number may lack the decimal point.
      {[](int row) { return row % 2 == 0 ? MakeIntegerKey(row / 2) : MakeFloatKey(row / 2.0); },
       21},
      {[](int row) { return MakeFloatKey(1.0F / static_cast<float>(row + 1)); }, 28},
      {[](int row) { return MakeFloatKey(1.0 / (row + 1)); }, 57},
      {[](int row) { return MakeIntegerKey(row * 1'000'000L + 7, KeyType::kTimestamp); }, 18}};
  for (const auto& [make_key, expected_bit_count] : cases) {
    AttributeColumns columns;
    *columns.Add() = BuildColumn(make_key);
    EXPECT_EQ(GetIdWidth(columns[0].max_code()), expected_bit_count);
    for (int row = 0; row < kRowCount; ++row) {
      std::string tuple;
      ASSERT_OK(AppendKey(make_key(row), tuple));
      std::vector<uint64_t> codes;
      AppendAttributeCodes(columns, tuple, codes);
      ASSERT_EQ(DecodeKey(columns[0], codes[0]),
                *ConvertKey(make_key(row), GetColumnType(columns[0])));
    }
  }
}

TEST(DictionaryBuilderTest, RareLongListsDoNotWidenTheEntries) {
  Random random(1);
  const pb::AttributeColumn column = BuildColumn([&random](int row) {
    std::vector<std::string> elements(row % 1000 == 0 ? kMaxAttributeListSize : row % 4);
    for (std::string& key : elements) {
      key = MakeIntegerKey(static_cast<int64_t>(random.NextBelow(1000)));
    }
    return *MakeListKey(elements);
  });
  EXPECT_EQ(column.list_values().slot_count(), 3);
  EXPECT_EQ(column.list_values().list_ends_size(), kRowCount / 1000);
}

TEST(DictionaryBuilderTest, LongListsExceedTheElementLimitOnlyIfThatHalvesTheCodes) {
  Random random(1);
  const auto get_slot_count = [&](size_t list_size, size_t long_list_size, int long_list_interval) {
    const pb::AttributeColumn column = BuildColumn([&](int row) {
      std::vector<std::string> elements(row % long_list_interval == 0 ? long_list_size : list_size);
      for (std::string& key : elements) {
        key = MakeIntegerKey(static_cast<int64_t>(random.NextBelow(5000)));
      }
      return *MakeListKey(elements);
    });
    return column.list_values().slot_count();
  };
  EXPECT_EQ(get_slot_count(2, kMaxAttributeListSize, /*long_list_interval=*/100), 2);
  EXPECT_EQ(get_slot_count(12, 20, /*long_list_interval=*/20), 20);
  EXPECT_EQ(get_slot_count(2, 20, /*long_list_interval=*/10), 20);
}

TEST(KeyConversionTest, OnlyExactConversionsSucceed) {
  const std::string date = MakeIntegerKey(1, KeyType::kDate);
  const std::string midnight = MakeIntegerKey(86'400'000'000, KeyType::kTimestamp);
  for (const char* text : {"1970-01-02", "1970-01-02 00:00:00", "1970-01-02T00:00:00.000Z",
                           "1970-01-02T01:30:00+01:30", "1970-01-01 19:00:00-05"}) {
    EXPECT_EQ(ConvertKey(MakeStringKey(text), KeyType::kTimestamp).value_or(text), midnight);
    EXPECT_EQ(ConvertKey(MakeStringKey(text), KeyType::kDate).value_or(text), date);
  }
  EXPECT_EQ(*ConvertKey(date, KeyType::kString), MakeStringKey("1970-01-02"));
  for (const char* text : {"1970-02-30", "01-02-1970", "infinite-future", "1970-01-02T00:00:01"}) {
    EXPECT_FALSE(ConvertKey(MakeStringKey(text), KeyType::kDate).ok()) << text;
  }
  EXPECT_EQ(*ConvertKey(MakeFloatKey(-2), KeyType::kInteger), MakeIntegerKey(-2));
  EXPECT_FALSE(ConvertKey(MakeFloatKey(2.5), KeyType::kInteger).ok());
  EXPECT_FALSE(ConvertKey(MakeFloatKey(1e18), KeyType::kInteger).ok());
  EXPECT_FALSE(ConvertKey(MakeIntegerKey((1L << 53) + 1), KeyType::kFloat).ok());
  EXPECT_FALSE(ConvertKey(MakeIntegerKey(1), KeyType::kTimestamp).ok());
}

}  // namespace
}  // namespace flashvec

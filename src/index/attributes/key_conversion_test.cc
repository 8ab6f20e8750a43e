#include "index/attributes/key_conversion.h"

#include <cmath>
#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr int64_t kLargeInteger = (int64_t{1} << 53) + 1;

absl::StatusOr<std::string> ConvertString(std::string_view text, KeyType type) {
  return ConvertKey(MakeStringKey(text), type);
}

TEST(KeyConversionTest, ParsesADecimalOnlyIfNoDigitIsLost) {
  for (const auto& [text, number] :
       {std::pair("19.9900", 19.99), std::pair("-7.00", -7.0), std::pair("0E-10", 0.0),
        std::pair("0.10000000000000001", 0.1), std::pair("1E+30", 1e30)}) {
    EXPECT_EQ(ParseDecimalKey(text).value_or(""), MakeFloatKey(number)) << text;
  }
  EXPECT_EQ(ParseDecimalKey("9007199254740993.0000").value(), MakeIntegerKey(kLargeInteger));
  EXPECT_EQ(ParseDecimalKey("1152921504606847000.0").value(), MakeIntegerKey(1152921504606847000));
  EXPECT_EQ(ParseDecimalKey("9223372036854775807.0").value(), MakeIntegerKey(INT64_MAX));
  for (const char* text : {"0.333333333333333333", "9007199254740993.5", "9223372036854775809.0",
                           "1152921504606846976.000001", "1e-999", "1e999", "4.5x", ""}) {
    EXPECT_FALSE(ParseDecimalKey(text).ok()) << text;
  }
}

TEST(KeyConversionTest, ConvertsOnlyTheStringsThatJsonNumbersCannotReplace) {
  EXPECT_EQ(ConvertString("9007199254740993", KeyType::kInteger).value(),
            MakeIntegerKey(kLargeInteger));
  EXPECT_EQ(ConvertString("-Infinity", KeyType::kFloat).value(), MakeFloatKey(-HUGE_VAL));
  EXPECT_FALSE(ConvertString("9007199254740993", KeyType::kFloat).ok());
  for (const char* text : {"7", "09007199254740993", "Infinity", "9223372036854775808"}) {
    EXPECT_FALSE(ConvertString(text, KeyType::kInteger).ok()) << text;
  }
  const std::string strings = *MakeListKey(std::vector{MakeStringKey("9007199254740993")});
  EXPECT_EQ(ConvertKey(strings, KeyType::kIntegerList),
            MakeListKey(std::vector{MakeIntegerKey(kLargeInteger)}));
  EXPECT_FALSE(
      ConvertKey(*MakeListKey(std::vector{MakeStringKey("a")}), KeyType::kIntegerList).ok());
}

TEST(KeyConversionTest, ConvertsTimesWithoutSecondsAndInTheBasicFormat) {
  for (const char* text : {"1970-01-01T00:01", "1970-01-01T00:01Z", "1970-01-01T01:01+01:00",
                           "19700101T0001", "19700101T000100Z", "19700101T010100.000+0100"}) {
    EXPECT_EQ(ConvertString(text, KeyType::kTimestamp).value_or(""),
              MakeIntegerKey(60'000'000, KeyType::kTimestamp))
        << text;
  }
  for (const char* text : {"19700101", "19700101T00", "19700101T00010", "19700101T2500"}) {
    EXPECT_FALSE(ConvertString(text, KeyType::kTimestamp).ok()) << text;
  }
}

TEST(KeyConversionTest, ConvertsTimesOfAnyYearInWholeMicroseconds) {
  EXPECT_EQ(ConvertString("1970-01-01T00:00:00.000001000Z", KeyType::kTimestamp).value(),
            MakeIntegerKey(1, KeyType::kTimestamp));
  EXPECT_EQ(ConvertString("10000-01-01", KeyType::kDate).value(),
            MakeIntegerKey(2'932'897, KeyType::kDate));
  EXPECT_EQ(ConvertString("-001-12-31", KeyType::kDate).value(),
            MakeIntegerKey(-719'529, KeyType::kDate));
  for (const char* text : {"1970-01-01T00:00:00.0000001Z", "300000-01-01", "30-01-31", "2030-1-31",
                           "infinite-future", "2030"}) {
    EXPECT_FALSE(ConvertString(text, KeyType::kTimestamp).ok()) << text;
  }
}

}  // namespace
}  // namespace flashvec

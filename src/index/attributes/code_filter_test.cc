#include "index/attributes/code_filter.h"

#include <gmock/gmock.h>

#include "index/attributes/attribute_tuple.h"
#include "index/testing/filter_oracle.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// Compares every operator with its meaning, for each of `values` and each bound.
void ExpectExactConditions(const pb::AttributeColumn& column, std::span<const int64_t> values) {
  AttributeColumns columns;
  *columns.Add() = column;
  for (const int64_t bound : {INT64_MIN, -4L, -3L, 0L, 1L, 2L, 9L, INT64_MAX}) {
    for (int op = v1::FILTER_OPERATOR_EQ; op <= v1::FILTER_OPERATOR_GTE; ++op) {
      v1::Filter message;
      v1::FilterCondition& condition = *message.add_conditions();
      condition.set_attribute(column.name());
      condition.set_op(static_cast<v1::FilterOperator>(op));
      condition.add_values()->set_int_value(bound);
      ASSERT_OK_AND_ASSIGN(const CodeFilter filter, CodeFilter::Compile(columns, message));
      EXPECT_FALSE(filter.MatchesRow(std::vector<uint64_t>{0}));
      EXPECT_FALSE(filter.conditions()[0].MatchesKey(""));
      for (const int64_t value : values) {
        std::string tuple;
        ASSERT_TRUE(AppendKey(MakeIntegerKey(value), tuple).ok());
        std::vector<uint64_t> codes;
        AppendAttributeCodes(columns, tuple, codes);
        const bool expected[] = {value == bound,  value != bound, value == bound,  value != bound,
                                 (value < bound), value <= bound, (value > bound), value >= bound};
        EXPECT_EQ(filter.MatchesRow(codes), expected[op - 1])
            << value << " op " << op << " " << bound;
        EXPECT_EQ(filter.MatchesWrittenRow(/*id=*/0, tuple, /*row_revision=*/1), expected[op - 1]);
      }
    }
  }
}

TEST(CodeFilterTest, OperatorsAreExactForDictionariesAndIntegerRanges) {
  const std::vector<int64_t> value_sets[] = {
      {0}, {0, 1, 2}, {-3, 1, 9}, {INT64_MIN, 1}, {INT64_MIN + 1, 0, INT64_MAX}};
  for (const std::vector<int64_t>& values : value_sets) {
    DictionaryBuilder builder("price");
    for (const int64_t value : values) ASSERT_TRUE(builder.AddKey(MakeIntegerKey(value)).ok());
    ExpectExactConditions(*builder.BuildColumn(), values);

    DictionaryBuilder large_builder("price");
    for (uint32_t value = 0; value <= kMaxDictionarySize; ++value) {
      ASSERT_TRUE(large_builder.AddKey(MakeIntegerKey(value)).ok());
    }
    ASSERT_TRUE(builder.ImportKeys(large_builder.ExportKeys()).ok());
    EXPECT_EQ(builder.BuildColumn()->keys_size(), 1);
    ExpectExactConditions(*builder.BuildColumn(), values);
  }
}

TEST(CodeFilterTest, RandomFiltersAgreeWithTheirMeaning) {
  Random random(1);
  for (int i = 0; i < 5000; ++i) {
    CheckRandomFilter([&random](size_t bound) { return random.NextBelow(bound); });
  }
}

TEST(CodeFilterTest, NestingIsLimited) {
  v1::Filter filter;
  v1::Filter* innermost = &filter;
  for (size_t depth = 0; depth <= kMaxFilterDepth; ++depth) {
    ASSERT_OK_AND_ASSIGN(const CodeFilter compiled, CodeFilter::Compile({}, filter));
    EXPECT_EQ(compiled.IsUnsatisfiable(), depth % 2 == 1);
    v1::FilterCondition& condition = *innermost->add_conditions();
    condition.set_op(v1::FILTER_OPERATOR_NOT);
    innermost = condition.add_filters();
  }
  EXPECT_THAT(CheckFilterSize(filter).message(), testing::HasSubstr("9 levels"));
}

}  // namespace
}  // namespace flashvec

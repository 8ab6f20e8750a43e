// libFuzzer target: a compiled filter must accept exactly the rows that meet its conditions, and
// any dictionary of a valid codec and any summary must be safe to use with a filter.
#include <algorithm>
#include <cmath>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include <absl/log/check.h>
#include <absl/strings/str_split.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/code_filter.h"
#include "index/attributes/group_summary.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

std::string MakeKey(const v1::AttributeValue& value) {
  if (value.has_bool_value()) return MakeBooleanKey(value.bool_value());
  if (value.has_int_value()) return MakeIntegerKey(value.int_value());
  return MakeStringKey(value.string_value());
}

bool MeetsCondition(const v1::AttributeValue& value, const v1::FilterCondition& condition) {
  const auto get_fields = [](const v1::AttributeValue& message) {
    return std::tuple(message.bool_value(), message.int_value(), message.string_value());
  };
  const auto has_operand = [&](std::strong_ordering order) {
    return std::ranges::any_of(condition.values(), [&](const v1::AttributeValue& operand) {
      return (get_fields(value) <=> get_fields(operand)) == order;
    });
  };
  const bool is_equal = has_operand(std::strong_ordering::equal);
  const bool is_less = has_operand(std::strong_ordering::less);
  const bool is_greater = has_operand(std::strong_ordering::greater);
  const bool results[] = {is_equal, !is_equal,   is_equal,   !is_equal,
                          is_less,  !is_greater, is_greater, !is_less};
  return results[condition.op() - v1::FILTER_OPERATOR_EQ];
}

// The first byte selects the type. Each line is an operator's byte and values separated by commas.
v1::Filter DecodeFilter(std::string_view bytes) {
  v1::Filter message;
  for (const std::string_view line : absl::StrSplit(bytes.substr(1), '\n', absl::SkipEmpty())) {
    v1::FilterCondition& condition = *message.add_conditions();
    condition.set_op(static_cast<v1::FilterOperator>(line[0] & 15));
    for (const std::string_view text : absl::StrSplit(line.substr(1), ',')) {
      int64_t number = 0;
      text.copy(reinterpret_cast<char*>(&number), sizeof(number));
      v1::AttributeValue& value = *condition.add_values();
      value.set_int_value(number);
      if (bytes[0] % 3 == 1) value.set_bool_value(number % 2 != 0);
      if (bytes[0] % 3 == 2) value.set_string_value(text);
    }
  }
  return message;
}

// The only attribute has an empty name, and its rows are the values of the last condition.
void FuzzConditions(std::string_view bytes) {
  v1::Filter message = DecodeFilter(bytes);
  if (message.conditions_size() < 2) return;
  const auto rows = message.conditions().rbegin()->values();
  message.mutable_conditions()->RemoveLast();
  DictionaryBuilder builder("");
  for (const v1::AttributeValue& row : rows) {
    if (!builder.AddKey(MakeKey(row)).ok()) return;
  }
  const auto column = builder.BuildColumn();
  if (!column.ok()) return;
  AttributeColumns columns;
  *columns.Add() = *column;
  const auto filter = CodeFilter::Compile(columns, message);
  if (!filter.ok()) return;
  for (const v1::AttributeValue& row : rows) {
    std::string tuple;
    if (!AppendKey(MakeKey(row), tuple).ok()) return;
    std::vector<uint64_t> codes;
    AppendAttributeCodes(columns, tuple, codes);
    const auto is_met = [&](const auto& condition) { return MeetsCondition(row, condition); };
    CHECK_EQ(filter->MatchesRow(codes), std::ranges::all_of(message.conditions(), is_met));
  }
}

// Has two attributes with the integers from 0.
const Codec& GetSeedCodec() {
  static const Codec codec = [] {
    CodecOptions options{.encoding = kRawEncoding};
    for (const uint64_t max_code : {3, 1000}) {
      pb::AttributeColumn& column = *options.attributes.Add();
      column.set_is_integer_range(true);
      column.set_max_code(max_code);
      column.add_keys(MakeIntegerKey(0));
    }
    return TrainCodec(MakeGaussianMatrix(10, 1, /*seed=*/1), options).value();
  }();
  return codec;
}

void FuzzDictionary(std::string_view bytes) {
  pb::Codec codec = GetSeedCodec().ToProto();
  if (!codec.mutable_attributes(0)->ParseFromString(bytes) || !Codec::FromProto(codec).ok()) return;
  v1::Filter message;
  v1::FilterCondition& condition = *message.add_conditions();
  condition.set_op(v1::FILTER_OPERATOR_GTE);
  condition.add_values()->set_int_value(1);
  CodeFilter::Compile(codec.attributes(), message).IgnoreError();
  condition.mutable_values(0)->set_string_value("a");
  CodeFilter::Compile(codec.attributes(), message).IgnoreError();
}

void FuzzSummary(std::string_view bytes) {
  Cells cells(1);
  for (const float value : {0.0F, 1.0F}) cells.Append({&value, 1}, 1, 0);
  GroupBlock block({}, CentroidBlock({}, cells), {1, 1});
  block.set_attribute_summary(bytes);
  CodeFilter filter;
  filter.AddCondition(GetSeedCodec().ToProto().attributes(), 0, {{1, 3}});
  filter.AddCondition(GetSeedCodec().ToProto().attributes(), 1, {{0, 5}, {500, 1000}});
  const GroupBlock* blocks[] = {&block};
  std::vector<ScoredList> lists;
  ScoreGroups(kL2, std::vector{1.0F}, blocks, SIZE_MAX, lists);
  std::vector<float> shares;
  EstimateEligibleShares(GetSeedCodec(), filter, blocks, lists, shares);
  CHECK_EQ(shares.size(), lists.size());
  for (const float share : shares) CHECK(std::isfinite(share) && share >= 0);
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  flashvec::FuzzConditions(bytes);
  flashvec::FuzzDictionary(bytes);
  flashvec::FuzzSummary(bytes);
  return 0;
}

// libFuzzer target: a compiled filter must accept exactly the rows that meet its conditions, and
// any dictionary of a valid codec and any summary must be safe to use with a filter.
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/code_filter.h"
#include "index/attributes/group_summary.h"
#include "index/testing/filter_oracle.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

// Each byte is one choice.
void FuzzConditions(std::string_view bytes) {
  CheckRandomFilter([&bytes](size_t bound) -> size_t {
    if (bytes.empty()) return 0;
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    return byte % bound;
  });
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

#include "index/attributes/group_summary.h"

#include <numeric>

#include <gmock/gmock.h>

#include "index/attributes/attribute_tuple.h"
#include "index/encoding/list_format.h"
#include "index/scan/entry_filter.h"
#include "util/hash.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

constexpr uint32_t kListCount = 600;
constexpr uint64_t kMaxCodes[] = {3, 10'000, UINT64_MAX - 1};

Codec CreateCodec() {
  CodecOptions options{.metric = kL2, .encoding = kRawEncoding, .max_id = 1000};
  for (const uint64_t max_code : kMaxCodes) {
    pb::AttributeColumn& column = *options.attributes.Add();
    column.add_keys(MakeIntegerKey(INT64_MIN));
    column.set_is_integer_range(true);
    column.set_max_code(max_code);
  }
  return TrainCodec(MakeGaussianMatrix(10, 2), options).value();
}

// The codes are uniform, null included.
std::string EncodeLists(const Codec& codec) {
  const Matrix vectors = MakeGaussianMatrix(codec.list_capacity(), 2);
  std::string lists(kListCount * codec.list_bytes(), '\0');
  for (uint32_t list = 0; list < kListCount; ++list) {
    std::vector<ListEntry> entries;
    std::vector<uint64_t> codes;
    for (uint32_t row = 0; row < vectors.row_count(); ++row) {
      entries.push_back({row, row});
      for (const uint64_t max_code : kMaxCodes) {
        codes.push_back(CombineHashes(list, codes.size()) % (max_code + 1));
      }
    }
    EncodeList(codec, 0, {0, list}, entries, vectors,
               {&lists[list * codec.list_bytes()], codec.list_bytes()}, codes);
  }
  return lists;
}

TEST(GroupSummaryTest, SharesEstimateTheEligibleEntriesAndExcludeNone) {
  const Codec codec = CreateCodec();
  const std::string lists = EncodeLists(codec);
  Cells cells(2);
  std::vector<ScoredList> candidates;
  for (uint32_t list = 0; list < kListCount; ++list) {
    cells.Append(std::array{0.F, 0.F}, /*radius=*/0, /*bias=*/0);
    candidates.push_back({.id = {0, list}});
  }
  GroupBlock block({0, 0}, CentroidBlock(GetPairFunction(kL2), cells),
                   std::vector<uint16_t>(kListCount));
  block.set_attribute_summary(SummarizeAttributes(codec, lists, /*value_column=*/std::nullopt));

  struct Condition {
    int column_index;
    std::vector<CodeRange> ranges;
  };
  const std::vector<Condition> filters[] = {{{0, {{0, 1}}}},
                                            {{1, {{100, 1100}}}},
                                            {{1, {{0, 313}, {9000, 10'000}}}},
                                            {{2, {{UINT64_MAX / 2, kMaxCodes[2]}}}},
                                            {{0, {{1, 3}}}, {1, {{0, 5000}}}}};
  for (const std::vector<Condition>& conditions : filters) {
    CodeFilter filter;
    for (const Condition& column : conditions) {
      filter.AddCondition(codec.ToProto().attributes(), column.column_index, column.ranges);
    }
    std::vector<float> shares;
    EstimateEligibleShares(codec, filter, std::array{&std::as_const(block)}, candidates, shares);
    double expected_sum = 0;
    for (uint32_t list = 0; list < kListCount; ++list) {
      const size_t count = EntryFilter().FindEntries(
          codec, filter, &lists[list * codec.list_bytes()], codec.list_capacity());
      EXPECT_TRUE(count == 0 || shares[list] > 0);
      expected_sum += static_cast<double>(count) / codec.list_capacity();
    }
    EXPECT_NEAR(std::reduce(shares.begin(), shares.end()) / expected_sum, 0.95, 0.12)
        << &conditions - filters;
  }
}

}  // namespace
}  // namespace flashvec

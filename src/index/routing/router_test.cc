// Tests Router and ScoreGroups together, as a query uses them.
#include "index/routing/router.h"

#include <algorithm>
#include <cmath>

#include <gmock/gmock.h>

#include "index/routing/centroid_block.h"
#include "index/testing/clustered_index.h"
#include "index/testing/list_fixtures.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr size_t kVectorCount = 4000;
constexpr size_t kDimension = 10;

class RouterTest : public ::testing::TestWithParam<Metric> {
 protected:
  size_t CountPrimaries(std::span<const ScoredGroup> groups) const {
    size_t total = 0;
    for (const auto& [score, id] : groups) {
      for (const size_t count : index_.groups[id.partition][id.index].primary_counts()) {
        total += count;
      }
    }
    return total;
  }

  const Metric metric_ = GetParam();
  const Matrix queries_ = MakeAnisotropicVectors(metric_, 5, kDimension, 2);
  const ClusteredIndex index_ =
      BuildClusteredIndex({.metric = metric_, .list_capacity = 16, .copies = 2},
                          MakeAnisotropicVectors(metric_, kVectorCount, kDimension, 1), 12);
};

TEST_P(RouterTest, ReturnsRequestedGroupsAndEnoughPrimaries) {
  std::vector<ScoredGroup> groups;
  index_.router.FindGroups(queries_.row(0), 3, 0, groups);
  EXPECT_EQ(groups.size(), 3U);
  EXPECT_TRUE(std::ranges::is_sorted(groups, {}, &ScoredGroup::score));

  index_.router.FindGroups(queries_.row(0), 1, 2000, groups);
  EXPECT_GE(CountPrimaries(groups), 2000U);
  EXPECT_LT(CountPrimaries(std::span(groups).first(groups.size() - 1)), 2000U);

  index_.router.FindGroups(queries_.row(0), SIZE_MAX, SIZE_MAX, groups);
  EXPECT_EQ(groups.size(), index_.router.group_count());
  EXPECT_EQ(CountPrimaries(groups), kVectorCount);
}

TEST_P(RouterTest, BestListsAreTheMergeOfEachShardsBestOnEveryTarget) {
  const std::vector<ScoredList> expected = index_.FindLists(queries_.row(0), 1000, 30);
  std::vector<const GroupBlock*> shards[3];
  for (size_t partition = 0; partition < index_.groups.size(); ++partition) {
    for (const GroupBlock& block : index_.groups[partition]) {
      shards[partition % 3].push_back(&block);
    }
  }
  ForEachSimdTarget([&] {
    std::vector<ScoredList> merged;
    for (const auto& blocks : shards) {
      std::vector<ScoredList> lists;
      ScoreGroups(metric_, queries_.row(0), blocks, 30, lists);
      merged.insert(merged.end(), lists.begin(), lists.end());
    }
    std::ranges::sort(merged, std::less<>());
    merged.resize(30);
    EXPECT_EQ(merged, expected);
  });
}

TEST_P(RouterTest, DamagedBytesAreRejectedOrSafeToUse) {
  const std::string router_bytes = index_.router.Serialize();
  for (size_t i = 0; i < router_bytes.size(); ++i) {
    EXPECT_THAT(Router::Parse(router_bytes.substr(0, i)), IsError(absl::StatusCode::kDataLoss, ""));
    std::string damaged = router_bytes;
    damaged[i] ^= 0x41;
    const auto router = Router::Parse(damaged);
    if (!router.ok() || router->dimension() != kDimension) continue;
    std::vector<ScoredGroup> groups;
    router->FindGroups(queries_.row(0), 1000, 0, groups);
    for (const auto& [score, id] : groups) {
      ASSERT_TRUE(std::isfinite(score) && id.index < router->GetGroupCount(id.partition));
    }
  }
  const std::string block_bytes = index_.groups[0][0].Serialize();
  for (size_t size = 0; size < block_bytes.size(); ++size) {
    EXPECT_THAT(GroupBlock::Parse(kDimension, block_bytes.substr(0, size)),
                IsError(absl::StatusCode::kDataLoss, ""));
  }
  EXPECT_THAT(GroupBlock::Parse(kDimension, block_bytes + "x"),
              IsError(absl::StatusCode::kDataLoss, "trailing"));
}

TEST_P(RouterTest, ReadsTheStoredScanRatioAndTheHeaderWithoutOne) {
  constexpr size_t kRatioOffset = 16;
  std::string bytes = index_.router.Serialize();
  bytes[kRatioOffset] = 0;
  EXPECT_THAT(Router::Parse(bytes), IsError(absl::StatusCode::kDataLoss, "scan ratio 0"));

  bytes[kRatioOffset] = 24;
  const std::string bytes_without_ratio =
      "FVR1" + bytes.substr(4, kRatioOffset - 4) + bytes.substr(kRatioOffset + 4);
  ASSERT_OK_AND_ASSIGN(const Router router, Router::Parse(bytes_without_ratio));
  EXPECT_EQ(router.Serialize(), bytes);
}

INSTANTIATE_TEST_SUITE_P(Metrics, RouterTest, ::testing::Values(kL2, kInnerProduct, kCosine));

TEST(RouterEmptyPartitionTest, SkipsPartitionsWithoutGroups) {
  Cells groups(2);
  std::vector<std::string> sections(2, EncodeRouterSection(kL2, groups, {}));
  const std::vector<float> point = {1, 2};
  std::vector<ScoredGroup> found;
  Router::Build(kL2, 2, sections)->FindGroups(point, 5, 5, found);
  EXPECT_TRUE(found.empty());

  groups.Append(point, 1, 0);
  sections.push_back(EncodeRouterSection(kL2, groups, std::vector<uint32_t>{1}));
  Router::Build(kL2, 2, sections)->FindGroups(point, 5, 5, found);
  EXPECT_THAT(found, ::testing::ElementsAre(ScoredGroup{0, {2, 0}}));
}

}  // namespace
}  // namespace flashvec

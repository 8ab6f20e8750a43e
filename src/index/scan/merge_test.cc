#include "index/scan/merge.h"

#include <algorithm>
#include <map>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "index/types.h"
#include "util/random.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

MergedResult MergeResults(
    const std::vector<ShardResult>& results, size_t k,
    absl::FunctionRef<bool(uint64_t)> is_excluded = [](uint64_t) { return false; }) {
  std::vector<ShardResultView> views(results.size());
  std::ranges::transform(results, views.begin(), ShardResultView::FromResult);
  MergedResult merged;
  MergeShardResults(views, k, is_excluded, merged);
  return merged;
}

TEST(MergeTest, SortsByDistanceThenIdAndKeepsEachIdsMinimum) {
  const MergedResult merged =
      MergeResults({{{7, UINT64_MAX, 3, 9}, {2, -1.5, 0, 8}}, {{9, 0, 4}, {-3, 2, -0.0F}}, {}}, 10);
  EXPECT_THAT(merged.ids, ElementsAre(9, UINT64_MAX, 3, 4, 0, 7));
  EXPECT_THAT(merged.distances, ElementsAre(-3, -1.5, 0, 0, 2, 2));
  EXPECT_THAT(merged.unproven_shards, IsEmpty());
}

TEST(MergeTest, MeanOfDuplicatesLeavesATruncatedResultProven) {
  const ShardResult home = {{1, 2, 3}, {1, 2, 3}, /*is_truncated=*/true};
  const ShardResult other = {{1, 2}, {4, 9}};
  const std::vector views = {ShardResultView::FromResult(home), ShardResultView::FromResult(other)};
  MergedResult merged;
  MergeShardResults(views, /*k=*/3, std::nullopt, merged, DuplicateRule::kMean);
  EXPECT_THAT(merged.ids, ElementsAre(1, 2, 3));
  EXPECT_THAT(merged.distances, ElementsAre(2.5, ::testing::FloatEq(3), 3));
  EXPECT_THAT(merged.unproven_shards, IsEmpty());
}

TEST(MergeTest, CountsTheExcludedIdsBeforeTheLastResult) {
  const MergedResult merged = MergeResults({{{1, 2, 3, 4, 5}, {1, 2, 3, 4, 5}}, {{1}, {1}}}, 2,
                                           [](uint64_t id) { return id % 2 == 1; });
  EXPECT_THAT(merged.ids, ElementsAre(2, 4));
  EXPECT_EQ(merged.excluded_count, 2);
}

TEST(MergeTest, ReportsTruncatedShardsThatEndBeforeTheLastResult) {
  const std::vector<ShardResult> results = {
      {{1}, {1}, true}, {{2}, {1}, false}, {{3}, {1}, true}, {{4}, {1}, true}};
  EXPECT_THAT(MergeResults(results, 1).unproven_shards, IsEmpty());
  EXPECT_THAT(MergeResults(results, 3).unproven_shards, ElementsAre(0));
  EXPECT_THAT(MergeResults(results, 5).unproven_shards, ElementsAre(0, 2, 3));
}

TEST(MergeTest, MergesNoResults) { EXPECT_THAT(MergeResults({}, 1).ids, IsEmpty()); }

ShardResult TruncateShard(const std::vector<Neighbor>& sorted, size_t limit) {
  ShardResult result{.is_truncated = sorted.size() > limit};
  for (size_t i = std::min(limit, sorted.size()); i-- > 0;) {
    result.ids.push_back(sorted[i].id);
    result.distances.push_back(sorted[i].distance);
  }
  return result;
}

// Few distinct distances make most comparisons ties.
TEST(MergeTest, ProvenAnswerEqualsThatOfUntruncatedShards) {
  const auto is_excluded = [](uint64_t id) { return id % 7 == 0; };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const size_t id_count = 1 + random.NextBelow(seed % 20 == 0 ? 30'000 : 300);
    const size_t distance_count = 1 + random.NextBelow(seed % 2 == 0 ? 3 : 10'000);
    std::vector<std::vector<Neighbor>> shards(1 + random.NextBelow(5));
    std::map<uint64_t, float> minimums;
    for (std::vector<Neighbor>& shard : shards) {
      for (uint64_t index = 0; index < id_count; index += 1 + random.NextBelow(4)) {
        const Neighbor entry{static_cast<float>(random.NextBelow(distance_count)) - 2,
                             MixBits(index)};
        shard.push_back(entry);
        float& minimum = minimums.emplace(entry.id, entry.distance).first->second;
        minimum = std::min(minimum, entry.distance);
      }
      std::ranges::sort(shard);
    }
    const size_t k = 1 + random.NextBelow(id_count);
    std::vector<Neighbor> expected;
    for (const auto [id, distance] : minimums) {
      if (!is_excluded(id)) expected.push_back({distance, id});
    }
    std::ranges::sort(expected);
    expected.resize(std::min(k, expected.size()));

    std::vector<ShardResult> results(shards.size(), {.is_truncated = true});
    MergedResult merged;
    while (merged = MergeResults(results, k, is_excluded), !merged.unproven_shards.empty()) {
      for (const size_t i : merged.unproven_shards) {
        results[i] = TruncateShard(shards[i], results[i].ids.size() * 5 / 4 + 1);
      }
    }
    std::vector<Neighbor> answer(merged.ids.size());
    for (size_t i = 0; i < answer.size(); ++i) answer[i] = {merged.distances[i], merged.ids[i]};
    ASSERT_EQ(answer, expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace flashvec

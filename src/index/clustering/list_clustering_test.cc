#include "index/clustering/list_clustering.h"

#include <cmath>
#include <ranges>
#include <set>

#include <gmock/gmock.h>

#include "index/kernels/exact_search.h"
#include "index/testing/clustered_index.h"
#include "index/testing/list_fixtures.h"
#include "util/random.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// Checks the invariants of the lists and returns the share of their capacity in use.
double CheckLists(const ClusteredIndex& index, size_t vector_count, size_t list_capacity) {
  std::vector<int> primary_counts(vector_count);
  size_t entry_count = 0;
  size_t list_count = 0;
  for (size_t partition = 0; partition < index.lists.size(); ++partition) {
    uint32_t next_list = 0;
    for (const GroupBlock& group : index.groups[partition]) {
      EXPECT_EQ(group.first_list().index, next_list);
      for (const uint16_t expected_primary_count : group.primary_counts()) {
        const auto& entries = index.lists[partition].at(next_list++);
        std::set<uint32_t> rows;
        for (const auto& entry : entries) {
          rows.insert(entry.row);
          primary_counts[entry.row] += entry.is_primary;
        }
        EXPECT_EQ(rows.size(), entries.size());
        EXPECT_LE(entries.size(), list_capacity);
        EXPECT_EQ(std::ranges::count(entries, true, &ClusteredIndex::Entry::is_primary),
                  expected_primary_count);
        entry_count += entries.size();
      }
    }
    EXPECT_EQ(next_list, index.lists[partition].size());
    list_count += next_list;
  }
  EXPECT_THAT(primary_counts, ::testing::Each(1));
  return static_cast<double>(entry_count) / (list_count * list_capacity);
}

void ScaleByLogNormal(Matrix& vectors, float sigma) {
  Random random(vectors.row_count());
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    const float factor = std::exp(sigma * random.NextGaussian());
    for (float& value : vectors.row(row)) value *= factor;
  }
}

TEST(ListClusteringTest, SpillingFillsListsAndRaisesRecall) {
  const Matrix vectors = MakeAnisotropicVectors(kL2, 20'000, 16, 1);
  const Matrix queries = MakeAnisotropicVectors(kL2, 100, 16, 2);
  ClusteringOptions options{.list_capacity = 100, .copies = 6};
  const ClusteredIndex spilled = BuildClusteredIndex(options, vectors, 10);
  EXPECT_GT(CheckLists(spilled, vectors.row_count(), 100), 0.93);

  options.copies = 1;
  const ClusteredIndex unspilled = BuildClusteredIndex(options, vectors, 10);
  CheckLists(unspilled, vectors.row_count(), 100);
  for (const auto& lists : unspilled.lists) {
    for (const auto& entries : lists) {
      EXPECT_TRUE(std::ranges::all_of(entries, &ClusteredIndex::Entry::is_primary));
    }
  }
  EXPECT_LT(1 - spilled.MeasureRecall(vectors, queries, 100, 20),
            0.6 * (1 - unspilled.MeasureRecall(vectors, queries, 100, 20)));
}

TEST(ListClusteringTest, DegenerateInputKeepsInvariants) {
  Matrix mixed = MakeClusteredVectors(300, 3, 2, 1, 1);
  mixed.AppendRows(MakeClusteredVectors(1500, 3, 2, 0, 1));
  const Matrix inputs[] = {Matrix(1, 1),
                           Matrix(1000, 5),
                           mixed,
                           MakeAnisotropicVectors(kL2, 9, 300, 1),
                           MakeAnisotropicVectors(kL2, 500, 1, 1),
                           MakeAnisotropicVectors(kL2, 500, 40, 1, kMaxComponentMagnitude / 10),
                           MakeAnisotropicVectors(kL2, 500, 40, 1, 1e-30F)};
  for (const Matrix& vectors : inputs) {
    for (const Metric metric : {kL2, kInnerProduct}) {
      for (const auto& [capacity, copies] : {std::pair{1U, 1U}, {3U, 8U}, {16U, 1U}, {64U, 8U}}) {
        SCOPED_TRACE(testing::Message() << vectors.row_count() << " x " << vectors.dimension()
                                        << ", capacity " << capacity << ", copies " << copies);
        const ClusteringOptions options{
            .metric = metric, .list_capacity = capacity, .copies = 1.0 * copies};
        CheckLists(BuildClusteredIndex(options, vectors, 4), vectors.row_count(), capacity);
      }
    }
  }
}

TEST(ListClusteringTest, RoutesWithinTightClustersThatAreFarApart) {
  const Matrix vectors = MakeClusteredVectors(12'000, 8, 12, 1e-4F, 1);
  const Matrix queries = MakeClusteredVectors(100, 8, 12, 1e-4F, 2);
  const ClusteredIndex index = BuildClusteredIndex({.list_capacity = 64, .copies = 4}, vectors, 3);
  // A cluster has about 60 lists.
  EXPECT_GT(index.MeasureRecall(vectors, queries, 10, 8), 0.9);
}

TEST(ListClusteringTest, RoutesInnerProductWithVaryingNorms) {
  Matrix vectors = MakeClusteredVectors(20'000, 16, 30, 0.7F, 1);
  Matrix queries = MakeAnisotropicVectors(kL2, 100, 16, 2);
  ScaleByLogNormal(vectors, 1);
  ScaleByLogNormal(queries, 3);
  const ClusteredIndex index =
      BuildClusteredIndex({.metric = kInnerProduct, .list_capacity = 100, .copies = 4}, vectors, 6);
  EXPECT_GT(index.MeasureRecall(vectors, queries, 100, 20), 0.9);  // Of 800 lists.
}

TEST(ListClusteringTest, RoutesInnerProductWithOnlyNegativeScores) {
  Matrix vectors = MakeAnisotropicVectors(kL2, 10'000, 16, 1);
  Matrix queries = MakeAnisotropicVectors(kL2, 100, 16, 2);
  for (size_t i = 0; i < vectors.row_count() * 16; ++i) vectors.data()[i] += 5;
  for (size_t i = 0; i < queries.row_count() * 16; ++i) queries.data()[i] -= 5;
  ScaleByLogNormal(vectors, 1);
  const ClusteredIndex index =
      BuildClusteredIndex({.metric = kInnerProduct, .list_capacity = 100, .copies = 4}, vectors, 4);
  EXPECT_GT(index.MeasureRecall(vectors, queries, 100, 20), 0.9);  // Of 400 lists.
}

// Rows of one topic whose norms vary, so that under inner product the longest answer all its
// queries.
Matrix MakeTopicVectors(size_t row_count, uint64_t seed) {
  Matrix vectors = MakeClusteredVectors(row_count, 16, 1, 0.5F, seed);
  ScaleByLogNormal(vectors, 0.5F);
  return vectors;
}

Matrix NegateRows(Matrix rows) {
  for (float& value : std::span(rows.data(), rows.row_count() * rows.dimension())) value = -value;
  return rows;
}

constexpr ClusteringOptions kTopicOptions = {
    .metric = kInnerProduct, .list_capacity = 50, .sample_stride = 4};

TEST(ListClusteringTest, CopiesFollowDemandAndUnneededRowsStayFindable) {
  const Matrix vectors = MakeTopicVectors(20'000, 1);
  const Matrix queries = MakeTopicVectors(100, 2);
  const ClusteredIndex index = BuildClusteredIndex(kTopicOptions, vectors, 8);
  EXPECT_GT(CheckLists(index, vectors.row_count(), 50), 0.8);

  std::vector<int> entry_counts(vectors.row_count());
  for (const auto& entry : index.lists | std::views::join | std::views::join) {
    ++entry_counts[entry.row];
  }
  EXPECT_GT(std::ranges::count(entry_counts, 1), 17'000);
  EXPECT_GT(std::ranges::max(entry_counts), 20);
  // The results alone fill 4 lists, and all rows 400.
  EXPECT_GT(index.MeasureRecall(vectors, queries, 200, 24), 0.9);
  EXPECT_GT(index.MeasureRecall(vectors, NegateRows(queries), 200, 40), 0.9);
}

// Returns the share of `results` whose primary is in a list that primaries fill by at most half.
double MeasureHotShare(const ClusteredIndex& index, const GroundTruth& results) {
  std::set<uint64_t> hot_rows;
  for (const auto& entries : index.lists | std::views::join) {
    auto primaries = entries | std::views::filter(&ClusteredIndex::Entry::is_primary);
    if (std::ranges::distance(primaries) > kTopicOptions.list_capacity / 2.0) continue;
    for (const auto& entry : primaries) hot_rows.insert(entry.row);
  }
  SampleMoments moments;
  for (const ExactNeighbor& result : results | std::views::join) {
    moments.AddValue(hot_rows.contains(result.id) ? 1 : 0);
  }
  return moments.GetMean();
}

TEST(ListClusteringTest, ShortLogMakesTheResultsOfSimilarQueriesHot) {
  const Matrix vectors = MakeTopicVectors(20'000, 1);
  const Matrix logged = NegateRows(MakeTopicVectors(2, 3));
  const GroundTruth results =
      SearchExactly(kInnerProduct, vectors, NegateRows(MakeTopicVectors(100, 2)), 200);
  EXPECT_GT(MeasureHotShare(BuildClusteredIndex(kTopicOptions, vectors, 8, logged), results), 0.9);
}

TEST(ListClusteringTest, QueryLogRaisesRecallOfQueriesUnlikeTheRows) {
  const Matrix vectors = MakeClusteredVectors(8000, 16, 1, 0.5F, 1);
  const Matrix logged = MakeAnisotropicVectors(kL2, 1000, 16, 2);
  const Matrix queries = MakeAnisotropicVectors(kL2, 100, 16, 3);
  const ClusteringOptions options{.list_capacity = 50, .sample_stride = 6};
  EXPECT_GT(
      BuildClusteredIndex(options, vectors, 4, logged).MeasureRecall(vectors, queries, 200, 20),
      BuildClusteredIndex(options, vectors, 4).MeasureRecall(vectors, queries, 200, 20) + 0.05);
}

TEST(ListClusteringTest, IsIdenticalOnEveryTarget) {
  const Matrix vectors = MakeAnisotropicVectors(kL2, 1500, 19, 1);
  for (const Metric metric : {kL2, kInnerProduct}) {
    const ClusteringOptions options{.metric = metric, .list_capacity = 48, .copies = 4};
    const ClusteredIndex expected = BuildClusteredIndex(options, vectors, 3);
    ForEachSimdTarget([&] {
      const ClusteredIndex index = BuildClusteredIndex(options, vectors, 3);
      EXPECT_EQ(index.lists, expected.lists);
      EXPECT_EQ(index.router.Serialize(), expected.router.Serialize());
    });
  }
}

}  // namespace
}  // namespace flashvec

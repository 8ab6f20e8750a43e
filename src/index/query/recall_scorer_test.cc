#include "index/query/recall_scorer.h"

#include <numeric>
#include <vector>

#include <gtest/gtest.h>

#include "index/kernels/exact_search.h"

namespace flashvec {
namespace {

using Ids = std::vector<uint64_t>;
using Neighbors = std::vector<ExactNeighbor>;

Ids MakeIdRange(uint64_t first_id, size_t count) {
  Ids ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  return ids;
}

// The ids below `tie_count` equal the query, and the next 5,000 are farther.
RecallScorer MakeScorerWithTies(size_t tie_count, size_t k) {
  Matrix vectors(tie_count + 5000, 1);
  for (size_t row = tie_count; row < vectors.row_count(); ++row) vectors.row(row)[0] = 1;
  return RecallScorer(SearchExactly(kL2, vectors, Matrix(1, 1), k, kMaxTieCount)[0]);
}

TEST(RecallScorerTest, CountsTiesWithTheKthDistanceAsHits) {
  const RecallScorer scorer(Neighbors{{1, 10}, {2, 11}, {2, 12}, {3, 13}});
  EXPECT_EQ(scorer.ComputeRecall(Ids{10, 12}, 2), 1);
  EXPECT_EQ(scorer.ComputeRecall(Ids{10, 13}, 2), 0.5);
  EXPECT_EQ(scorer.ComputeRecall(Ids{11, 10}, 1), 0);
  EXPECT_EQ(scorer.ComputeRecall(Ids{10}, 2), 0.5);
}

TEST(RecallScorerTest, RoundingOfUnitVectorsBreaksNoCosineTie) {
  constexpr size_t kRowCount = 100;
  Matrix vectors(kRowCount + 1, 3);
  for (size_t row = 0; row < kRowCount; ++row) {
    vectors.row(row)[0] = 1;
    vectors.row(row)[1] = static_cast<float>(row);
    ASSERT_TRUE(CanonicalizeVector(kCosine, vectors.row(row)).ok());
  }
  // Orthogonal to all other rows.
  vectors.row(kRowCount)[2] = 1;
  const RecallScorer scorer(SearchExactly(kCosine, vectors.view().SliceRows(0, kRowCount),
                                          vectors.view().SliceRows(kRowCount, 1), 10,
                                          kMaxTieCount)[0]);
  for (uint64_t first_id = 0; first_id < kRowCount; first_id += 10) {
    EXPECT_EQ(scorer.ComputeRecall(MakeIdRange(first_id, 10), 10), 1);
  }
}

TEST(RecallScorerTest, FartherTieReplacesOnlyANeighborThatAlsoTies) {
  const RecallScorer scorer(Neighbors{{-3, 10}, {-2, 11}, {-2 + 1e-7, 12}, {-2 + 1e-5, 13}});
  EXPECT_EQ(scorer.ComputeRecall(Ids{10, 12}, 2), 1);
  EXPECT_EQ(scorer.ComputeRecall(Ids{11, 12}, 2), 0.5);
  EXPECT_EQ(scorer.ComputeRecall(Ids{10, 13}, 2), 0.5);
}

TEST(RecallScorerTest, CountsMoreNearDuplicatesThanTheLimitAsTies) {
  Matrix vectors(2 * kMaxTieCount, 1);
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    vectors.row(row)[0] = -1e-12F * static_cast<float>(row);
  }
  Matrix query(1, 1);
  query.row(0)[0] = 1;
  const RecallScorer scorer(SearchExactly(kL2, vectors, query, 10, kMaxTieCount)[0]);
  EXPECT_EQ(scorer.ComputeRecall(MakeIdRange(vectors.row_count() - 10, 10), 10), 1);
}

TEST(RecallScorerTest, LimitsKToTheExactNeighbors) {
  EXPECT_EQ(RecallScorer(Neighbors{{1, 10}}).ComputeRecall(Ids{10}, 1000), 1);
  EXPECT_EQ(RecallScorer(Neighbors{}).ComputeRecall({}, 5), 1);
}

TEST(RecallScorerTest, RanksOnlyEligibleNeighbors) {
  const RecallScorer scorer(Neighbors{{1, 10}, {2, 11}, {3, 12}, {4, 13}},
                            [](uint64_t id) { return id != 10; });
  EXPECT_EQ(scorer.ComputeRecall(Ids{11, 12}, 2), 1);
  EXPECT_EQ(scorer.ComputeRecall(Ids{10, 11}, 2), 0.5);
  EXPECT_EQ(scorer.ComputeRecall(Ids{11, 13}, 2), 0.5);
}

TEST(RecallScorerTest, ChecksEachOfThousandsOfTies) {
  const RecallScorer scorer = MakeScorerWithTies(4000, 100);
  EXPECT_EQ(scorer.ComputeRecall(MakeIdRange(3900, 100), 100), 1);
  EXPECT_EQ(scorer.ComputeRecall(MakeIdRange(3975, 100), 100), 0.25);
}

TEST(RecallScorerTest, EstimatesTiesBeyondTheLimitFromASample) {
  const RecallScorer scorer = MakeScorerWithTies(60'000, 2000);
  EXPECT_EQ(scorer.ComputeRecall(MakeIdRange(58'000, 2000), 2000), 1);
  EXPECT_NEAR(scorer.ComputeRecall(MakeIdRange(59'500, 2000), 2000), 0.25, 0.04);
  EXPECT_EQ(scorer.ComputeRecall(MakeIdRange(60'000, 2000), 2000), 0);
}

}  // namespace
}  // namespace flashvec

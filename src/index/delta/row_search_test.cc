#include "index/delta/row_search.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <string>

#include <gmock/gmock.h>

#include "index/kernels/exact_search.h"
#include "index/testing/list_fixtures.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 27;
constexpr size_t kRowCount = 60'000;
constexpr size_t kQueryCount = 100;
constexpr double kRecallTarget = 0.9;

enum class Shape { kUnclustered, kSuccessiveTopics, kVaryingNorms, kRareLongRows, kSparse };

Matrix MakeVectors(Metric metric, Shape shape, size_t row_count, uint64_t seed) {
  const Matrix topics = MakeGaussianMatrix(/*row_count=*/20, kDimension, /*seed=*/0);
  Matrix vectors = MakeGaussianMatrix(row_count, kDimension, seed);
  Random random(seed + 100);
  for (size_t row = 0; row < row_count; ++row) {
    float scale = shape == Shape::kVaryingNorms ? std::exp(1.5F * random.NextGaussian()) : 1;
    if (shape == Shape::kRareLongRows && row + 50 > row_count) scale = 2 + row % 5;
    for (size_t i = 0; float& value : vectors.row(row)) {
      if (shape == Shape::kSuccessiveTopics) value += 2 * topics.row(20 * row / row_count)[i++];
      value = shape == Shape::kSparse ? std::max(value - 1, 0.0F) : scale * value;
    }
    vectors.row(row)[row % kDimension] += shape == Shape::kSparse ? 1 : 0;
    EXPECT_TRUE(CanonicalizeVector(metric, vectors.row(row)).ok());
  }
  return vectors;
}

void InsertRows(MatrixView vectors, uint64_t revision, RowIndex& index) {
  for (uint64_t id = 0; id < vectors.row_count(); ++id) {
    index.RemoveRow(id, revision);
    index.InsertRow(id, vectors.row(id), /*tuple=*/std::string(id % 7, 'x'), revision);
  }
}

RowSnapshot BuildSnapshot(Metric metric, MatrixView vectors) {
  RowIndex index(GetPairFunction(metric), vectors.dimension());
  InsertRows(vectors, /*revision=*/1, index);
  return index.TakeSnapshot();
}

RowQuery MakeQuery(Metric metric, std::span<const float> vector, size_t k) {
  return {metric, vector, /*revision=*/1, k, /*max_distance=*/HUGE_VALF, kRecallTarget};
}

std::vector<Neighbor> SearchRows(const RowSnapshot& snapshot, const RowQuery& query) {
  RowSearch search;
  for (search.Start(snapshot, query); !search.IsDone();) search.ScanNextCells();
  std::vector<Neighbor> results;
  search.AppendResults(results);
  std::ranges::sort(results);
  results.resize(std::min(results.size(), query.k));
  return results;
}

using RowSearchRecallTest = testing::TestWithParam<std::tuple<Metric, Shape>>;

TEST_P(RowSearchRecallTest, ReachesTheTargetWithAndWithoutAFilter) {
  const auto [metric, shape] = GetParam();
  const Matrix vectors = MakeVectors(metric, shape, kRowCount, /*seed=*/1);
  const Matrix queries = MakeVectors(metric, shape, kQueryCount, /*seed=*/2);
  const RowSnapshot snapshot = BuildSnapshot(metric, vectors);
  for (const auto& [k, id_step] : {std::pair(3U, 1U), {100, 1}, {1000, 1}, {100, 50}}) {
    std::vector<uint32_t> eligible_ids;
    for (uint32_t id = 0; id < kRowCount; id += id_step) eligible_ids.push_back(id);
    const GroundTruth truth = SearchExactly(metric, GatherRows(vectors, eligible_ids), queries, k);
    double hit_count = 0;
    for (size_t i = 0; i < kQueryCount; ++i) {
      RowQuery query = MakeQuery(metric, queries.row(i), k);
      query.is_eligible = [&](const WrittenRow& row) { return row.id % id_step == 0; };
      hit_count += std::ranges::count_if(SearchRows(snapshot, query), [&](const Neighbor& row) {
        return ComputeExactDistance(metric, query.vector, vectors.row(row.id)) <=
               truth[i].back().distance;
      });
    }
    EXPECT_GE(hit_count / (k * kQueryCount), kRecallTarget) << "k " << k << ", step " << id_step;
  }
}

INSTANTIATE_TEST_SUITE_P(
    All, RowSearchRecallTest,
    testing::Combine(testing::Values(kL2, kInnerProduct, kCosine),
                     testing::Values(Shape::kUnclustered, Shape::kSuccessiveTopics,
                                     Shape::kVaryingNorms, Shape::kRareLongRows, Shape::kSparse)));

TEST(RowSearchTest, ReturnsEveryRowForALargerKAtAnyMagnitude) {
  for (const Metric metric : {kL2, kInnerProduct}) {
    for (const float scale : {0.0F, 1e-25F, 1.0F, kMaxComponentMagnitude / 8}) {
      const Matrix vectors = MakeAnisotropicVectors(metric, 9000, kDimension, /*seed=*/1, scale);
      const RowSnapshot snapshot = BuildSnapshot(metric, vectors);
      EXPECT_EQ(SearchRows(snapshot, MakeQuery(metric, vectors.row(0), 10)).size(), 10U);
      auto results = SearchRows(snapshot, MakeQuery(metric, vectors.row(0), 10'000));
      ASSERT_EQ(results.size(), 9000U) << scale;
      std::ranges::sort(results, {}, &Neighbor::id);
      EXPECT_EQ(std::ranges::adjacent_find(results, {}, &Neighbor::id), results.end());
    }
  }
}

TEST(RowSearchTest, ReachesMatchingRowsBehindCellsWithoutMatches) {
  constexpr uint32_t kTopicSize = kRowCount / 20;
  for (const Metric metric : {kL2, kInnerProduct, kCosine}) {
    const Matrix vectors = MakeVectors(metric, Shape::kSuccessiveTopics, kRowCount, /*seed=*/1);
    const RowSnapshot snapshot = BuildSnapshot(metric, vectors);
    for (uint32_t first_id = 0; first_id + 2 * kTopicSize <= kRowCount; first_id += kTopicSize) {
      // A quarter of the rows of the query's topic and of the next topic are eligible.
      std::vector<uint32_t> ids;
      for (uint32_t id = first_id; id < first_id + 2 * kTopicSize; id += 4) ids.push_back(id);
      RowQuery query = MakeQuery(metric, vectors.row(first_id), 2 * ids.size());
      query.is_eligible = [&](const WrittenRow& row) {
        return std::ranges::binary_search(ids, row.id);
      };
      const std::vector<Neighbor> all_rows = SearchRows(snapshot, query);
      ASSERT_EQ(all_rows.size(), ids.size()) << "first_id " << first_id;

      query.k = ids.size() * 3 / 4;
      const auto hit_count = std::ranges::count_if(
          SearchRows(snapshot, query),
          [&](const Neighbor& row) { return row.distance <= all_rows[query.k - 1].distance; });
      EXPECT_GE(hit_count, kRecallTarget * query.k) << "first_id " << first_id;
    }
  }
}

TEST(RowSearchTest, FindsARowByItsOwnVector) {
  const Matrix vectors = MakeVectors(kL2, Shape::kSuccessiveTopics, kRowCount, /*seed=*/1);
  const RowSnapshot snapshot = BuildSnapshot(kL2, vectors);
  for (uint64_t id = 0; id < kRowCount; id += 100) {
    EXPECT_THAT(SearchRows(snapshot, MakeQuery(kL2, vectors.row(id), 1)),
                testing::ElementsAre(Neighbor{0, id}));
  }
}

TEST(RowSearchTest, ResultsDependNeitherOnTheCpuNorOnLaterWrites) {
  for (const Metric metric : {kL2, kInnerProduct}) {
    const Matrix vectors = MakeVectors(metric, Shape::kUnclustered, 20'000, /*seed=*/1);
    const Matrix later_vectors = MakeVectors(metric, Shape::kUnclustered, 5000, /*seed=*/2);
    std::optional<std::vector<std::vector<Neighbor>>> expected_results;
    const auto check_results = [&](const RowSnapshot& snapshot) {
      std::vector<std::vector<Neighbor>> results(20);
      for (size_t i = 0; i < results.size(); ++i) {
        results[i] = SearchRows(snapshot, MakeQuery(metric, later_vectors.row(i), 100));
      }
      EXPECT_TRUE(results == expected_results.value_or(results));
      expected_results = results;
    };
    ForEachSimdTarget([&] {
      RowIndex index(GetPairFunction(metric), kDimension);
      InsertRows(vectors, /*revision=*/1, index);
      const RowSnapshot snapshot = index.TakeSnapshot();
      check_results(snapshot);
      InsertRows(later_vectors, /*revision=*/2, index);
      check_results(snapshot);
    });
  }
}

}  // namespace
}  // namespace flashvec

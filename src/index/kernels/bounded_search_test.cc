#include "index/kernels/bounded_search.h"

#include <cmath>
#include <limits>
#include <numeric>
#include <vector>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "index/kernels/exact_search.h"
#include "index/testing/list_fixtures.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr size_t kRowCount = 1'001;
constexpr size_t kQueryCount = 13;
constexpr size_t kRank = 5;

struct Distribution {
  float scale = 1;
  float offset = 0;
  float norm_sigma = 0;
  // Makes many distances equal.
  bool is_integral = false;
};

Matrix MakeVectors(Metric metric, size_t row_count, size_t dimension, Distribution distribution,
                   Random& random) {
  Matrix vectors(row_count, dimension);
  for (size_t row = 0; row < row_count; ++row) {
    const float scale =
        distribution.scale * std::exp(distribution.norm_sigma * random.NextGaussian());
    for (float& value : vectors.row(row)) {
      value = random.NextGaussian() * scale;
      value = (distribution.is_integral ? std::round(value) : value) + distribution.offset;
    }
    EXPECT_OK(CanonicalizeVector(metric, vectors.row(row)));
  }
  return vectors;
}

// Checks that each bound, which lies exactly on a neighbor, loses nothing. Returns the number of
// candidates.
size_t CompareWithExactSearch(Metric metric, size_t dimension, Distribution distribution) {
  Random random(dimension);
  const Matrix vectors = MakeVectors(metric, kRowCount, dimension, distribution, random);
  const Matrix queries = MakeVectors(metric, kQueryCount, dimension, distribution, random);
  std::vector<uint64_t> ids(kRowCount);
  std::iota(ids.begin(), ids.end(), 0);
  const auto expected = SearchExactly(metric, vectors, queries, kRank);
  std::vector<ExactNeighbor> bounds;
  bounds.reserve(kQueryCount);
  for (const std::vector<ExactNeighbor>& neighbors : expected) bounds.push_back(neighbors.back());

  const BoundedSearch search(metric, vectors, ids);
  GroundTruth results = search.Search(queries, bounds, 100);
  for (std::vector<ExactNeighbor>& neighbors : results) std::ranges::sort(neighbors);
  EXPECT_EQ(results, expected);
  const auto candidates = search.FindCandidates(queries, bounds);
  size_t candidate_count = 0;
  for (size_t query = 0; query < kQueryCount; ++query) {
    candidate_count += candidates[query].size();
    for (const ExactNeighbor& neighbor : expected[query]) {
      EXPECT_TRUE(std::ranges::binary_search(candidates[query], neighbor.id));
    }
  }
  return candidate_count;
}

TEST(BoundedSearchTest, EqualsExactSearchOnEveryTarget) {
  ForEachSimdTarget([] {
    for (const Metric metric : {kL2, kInnerProduct, kCosine}) {
      for (const size_t dimension : {1, 3, 32, 131}) {
        for (const Distribution distribution : {Distribution{},
                                                {.scale = 1e-22F},
                                                {.scale = 1e14F},
                                                {.offset = 1e4F},
                                                {.scale = 0, .offset = 3},
                                                {.norm_sigma = 3},
                                                {.offset = 0.5F, .is_integral = true}}) {
          SCOPED_TRACE(absl::StrCat(GetMetricName(metric), ", dimension ", dimension, ", scale ",
                                    distribution.scale, ", offset ", distribution.offset));
          CompareWithExactSearch(metric, dimension, distribution);
        }
      }
    }
  });
}

TEST(BoundedSearchTest, RulesOutMostPairs) {
  for (const Metric metric : {kL2, kInnerProduct, kCosine}) {
    EXPECT_LT(CompareWithExactSearch(metric, 64, {}), 2 * kRank * kQueryCount);
  }
}

TEST(BoundedSearchTest, InfiniteBoundKeepsEveryRowAndNoPadding) {
  Random random(1);
  const Matrix vectors = MakeVectors(kL2, 3, 5, {}, random);
  const std::vector<uint64_t> ids = {0, 1, 2};
  const std::vector<ExactNeighbor> bounds = {{std::numeric_limits<float>::infinity(), 0}};
  EXPECT_EQ(BoundedSearch(kL2, vectors, ids).FindCandidates(Matrix(1, 5), bounds)[0],
            (std::vector<uint32_t>{0, 1, 2}));
}

}  // namespace
}  // namespace flashvec

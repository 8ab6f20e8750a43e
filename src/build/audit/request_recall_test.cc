#include "build/audit/request_recall.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// The group of an id is its tens digit, and ids under 10 have a null.
std::optional<double> ComputeRecall(const RequestLimits& limits, size_t k,
                                    const std::vector<VectorNeighbors>& vectors,
                                    const std::vector<uint64_t>& ids) {
  const auto get_group_key = [](uint64_t id) {
    return std::string_view("ggggggggg").substr(0, id / 10);
  };
  return ComputeRequestRecall(limits, k, vectors, get_group_key, ids);
}

TEST(RequestRecallTest, ARowHasItsSmallestDistance) {
  const std::vector<VectorNeighbors> vectors = {{{{1, 1}, {5, 2}, {6, 3}}}, {{{2, 3}, {3, 1}}}};
  EXPECT_EQ(ComputeRecall({}, 2, vectors, {1, 3}), 1);
  EXPECT_EQ(ComputeRecall({}, 2, vectors, {1, 2}), 0.5);
  EXPECT_EQ(ComputeRecall({}, 10, vectors, {1, 3, 2}), 1);
}

TEST(RequestRecallTest, KPerVectorOmitsNearerRowsOfAnotherVector) {
  const std::vector<VectorNeighbors> vectors = {{{{1, 1}, {1, 5}, {2, 2}}, 2},
                                                {{{8, 3}, {9, 4}}, 9}};
  EXPECT_EQ(ComputeRecall({.k_per_vector = 1}, 5, vectors, {1, 3}), 1);
  EXPECT_EQ(ComputeRecall({.k_per_vector = 1}, 5, vectors, {5, 3}), 1);
  EXPECT_EQ(ComputeRecall({.k_per_vector = 1}, 5, vectors, {1, 2}), 0.5);
}

TEST(RequestRecallTest, ARowOfTheUnionHasItsSmallestDistanceToAnyVector) {
  const std::vector<VectorNeighbors> vectors = {{{{1, 1}, {2, 2}}, 2, {0, 0}},
                                                {{{8, 3}, {9, 4}}, 9, {0, 6}}};
  EXPECT_EQ(ComputeRecall({.k_per_vector = 2}, 3, vectors, {1, 2, 4}), 1);
  EXPECT_EQ(ComputeRecall({.k_per_vector = 2}, 3, vectors, {1, 2, 3}), 2.0 / 3);
}

TEST(RequestRecallTest, OnlyTheNearestRowsOfAGroupAndTheirTiesAreHits) {
  const std::vector<VectorNeighbors> vectors = {
      {{{1, 10}, {1, 11}, {2, 12}, {3, 1}, {4, 2}, {5, 20}, {6, 30}}}};
  const RequestLimits limits = {.max_per_group = 1};
  EXPECT_EQ(ComputeRecall(limits, 4, vectors, {10, 1, 2, 20}), 1);
  EXPECT_EQ(ComputeRecall(limits, 4, vectors, {11, 1, 2, 20}), 1);
  EXPECT_EQ(ComputeRecall(limits, 4, vectors, {12, 1, 2, 30}), 0.5);
  EXPECT_EQ(ComputeRecall(limits, 4, vectors, {10, 11, 1, 2}), 0.75);
}

TEST(RequestRecallTest, AnAnswerBeyondTheKnownDistanceHasNoRecall) {
  const std::vector<VectorNeighbors> vectors = {{{{1, 1}, {2, 2}}, 2}, {{{3, 3}}, 3}};
  EXPECT_EQ(ComputeRecall({}, 2, vectors, {1, 2}), 1);
  EXPECT_EQ(ComputeRecall({}, 3, vectors, {1, 2, 3}), std::nullopt);
}

}  // namespace
}  // namespace flashvec

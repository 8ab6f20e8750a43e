#include "bench/exact_neighbors.h"

#include <filesystem>

#include <gmock/gmock.h>

#include "build/testing/build_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using ExactNeighborsTest = BuildFixture;

Matrix MakeColumn(const std::vector<float>& values) {
  return Matrix(MatrixView(values.data(), values.size(), 1));
}

TEST_F(ExactNeighborsTest, SearchesTheVersionWithoutItsInputFiles) {
  const std::vector<uint64_t> ids = {7, 8, 9, UINT64_MAX};
  const pb::BuildSpec spec = MakeSpec(kL2, MakeColumn({0, 10, 20, 30}), ids);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  std::filesystem::remove(spec.inputs(0));

  ASSERT_OK_AND_ASSIGN(
      const GroundTruth neighbors,
      ComputeExactNeighbors(*store_, build.manifest, MakeColumn({1, 12, 29}), 2, 2));
  EXPECT_THAT(neighbors,
              ElementsAre(ElementsAre(ExactNeighbor{1, 7}, ExactNeighbor{81, 8}),
                          ElementsAre(ExactNeighbor{4, 8}, ExactNeighbor{64, 9}),
                          ElementsAre(ExactNeighbor{1, UINT64_MAX}, ExactNeighbor{81, 9})));
}

}  // namespace
}  // namespace flashvec

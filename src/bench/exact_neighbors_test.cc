#include "bench/exact_neighbors.h"

#include <gmock/gmock.h>

#include "dataset/testing/dataset_files.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using testing::ElementsAre;

Matrix MakeColumn(const std::vector<float>& values) {
  return Matrix(MatrixView(values.data(), values.size(), 1));
}

TEST(ExactNeighborsTest, NumbersRowsAcrossFilesAndAppliesIds) {
  const TemporaryDirectory directory;
  const auto get_file = [&](const char* name) {
    return MakeLocalFile((directory.path() / name).string());
  };
  ASSERT_OK(WriteVectors(directory.path() / "b.fbin", MakeColumn({0, 10})));
  ASSERT_OK(WriteVectors(directory.path() / "a.fbin", MakeColumn({20, 30})));
  ASSERT_OK(WriteIds(directory.path() / "ids.u64bin", std::vector<uint64_t>{7, 8, 9, UINT64_MAX}));
  BaseVectors base{.patterns = {get_file("b.fbin"), get_file("a.fbin")}};
  const Matrix queries = MakeColumn({1, 12, 29});

  ASSERT_OK_AND_ASSIGN(GroundTruth neighbors, ComputeExactNeighbors(base, queries, 2, 2));
  EXPECT_THAT(neighbors, ElementsAre(ElementsAre(ExactNeighbor{1, 0}, ExactNeighbor{81, 1}),
                                     ElementsAre(ExactNeighbor{4, 1}, ExactNeighbor{64, 2}),
                                     ElementsAre(ExactNeighbor{1, 3}, ExactNeighbor{81, 2})));

  base.ids_file = get_file("ids.u64bin");
  ASSERT_OK_AND_ASSIGN(neighbors, ComputeExactNeighbors(base, queries, 2, 8));
  EXPECT_THAT(neighbors.back(), ElementsAre(ExactNeighbor{1, UINT64_MAX}, ExactNeighbor{81, 9}));
  EXPECT_THAT(ComputeExactNeighbors(base, Matrix(1, 2), 2, 1),
              IsError(absl::StatusCode::kInvalidArgument, "dimension 1"));
}

}  // namespace
}  // namespace flashvec

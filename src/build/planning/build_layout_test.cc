#include "build/planning/build_layout.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>
#include "build/calibration/calibration_rounds.h"
#include "build/planner.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

pb::BuildSpec MakeDefaultSpec() {
  pb::BuildSpec spec;
  spec.add_inputs("/input");
  spec.set_metric(v1::METRIC_L2);
  return NormalizeBuildSpec(spec).value();
}

pb::BuildLayout ChooseLayout(uint64_t vector_count, uint32_t dimension) {
  pb::Snapshot snapshot;
  snapshot.set_vector_count(vector_count);
  snapshot.set_dimension(dimension);
  return ChooseBuildLayout(MakeDefaultSpec(), snapshot);
}

uint64_t CountInputTasks(uint64_t vector_count) {
  return DivideRoundingUp(vector_count, GetInputTaskRowCount(vector_count));
}

TEST(BuildLayoutTest, TasksOccupyTheWorkersAndStayBounded) {
  EXPECT_GE(CountInputTasks(1'000'000), 32);
  EXPECT_GE(ChooseLayout(1'000'000, 128).partition_count(), 32);
  EXPECT_GE(CountInputTasks(100'000'000), 2'000);
  EXPECT_GE(ChooseLayout(100'000'000, 128).partition_count(), 2'000);
  EXPECT_LE(CountInputTasks(200'000'000'000), 65'536);
}

TEST(BuildLayoutTest, SmallInputOfManyDimensionsIsMeasuredByManyTasks) {
  const pb::BuildLayout layout = ChooseLayout(15'000, 4096);
  for (const auto round : {pb::CALIBRATION_ROUND_PILOT, pb::CALIBRATION_ROUND_FIT,
                           pb::CALIBRATION_ROUND_EXCLUSIONS, pb::CALIBRATION_ROUND_GATE}) {
    const QueryRange queries = GetRoundQueries(MakeDefaultSpec().promise(), round,
                                               layout.query_count(), layout.vector_count());
    EXPECT_GE(queries.size() / layout.queries_per_task(), 10) << round;
  }
}

TEST(BuildLayoutTest, LargestKLimitsTheExactNeighborsOfCalibration) {
  pb::RecallPromise promise = MakeDefaultSpec().promise();
  promise.set_max_k(100'000);
  for (const uint64_t vector_count : {1'000'000UL, 200'000'000'000UL}) {
    const size_t query_count = GetCalibrationQueryCount(promise, vector_count);
    uint64_t neighbor_count = 0;
    for (size_t query = 0; query < query_count; ++query) {
      neighbor_count += GetGroundTruthSpec(promise, query, query_count, vector_count).depth;
    }
    EXPECT_LE(neighbor_count, 70'000'000) << vector_count;
  }
}

TEST(BuildLayoutTest, DefaultMemorySufficesFor100MillionVectorsUpTo1024Dimensions) {
  const pb::BuildSpec spec = MakeDefaultSpec();
  for (const uint32_t dimension : {1, 64, 128, 256, 1'024}) {
    for (const uint64_t vector_count : {1, 1'000'000, 100'000'000}) {
      EXPECT_OK(CheckTaskMemory(spec, ChooseLayout(vector_count, dimension)))
          << vector_count << " vectors of dimension " << dimension;
    }
  }
}

TEST(BuildLayoutTest, TasksOf200BillionVectorsFitAWorkerWithEightThreads) {
  pb::BuildSpec spec = MakeDefaultSpec();
  const pb::BuildLayout layout = ChooseLayout(200'000'000'000, 128);
  EXPECT_EQ(CountExtraThreads(spec, layout, pb::TASK_PACK), 0);
  spec.set_max_extra_thread_count(3);
  EXPECT_THAT(CheckTaskMemory(spec, layout),
              IsError(absl::StatusCode::kResourceExhausted, "6 threads of 2048 MiB"));
  spec.set_max_extra_thread_count(7);
  EXPECT_OK(CheckTaskMemory(spec, layout));
}

TEST(BuildLayoutTest, TaskOutputsOf200BillionVectorsFitS3ObjectsAt1024DimensionsButNotAt1536) {
  const auto check_dimension = [](uint64_t dimension) {
    return CheckTaskOutputSize(MakeDefaultSpec(), 200'000'000'000, 8 + dimension * sizeof(float),
                               uint64_t{100'000} << 20);
  };
  EXPECT_OK(check_dimension(1024));
  EXPECT_THAT(check_dimension(1536), IsError(absl::StatusCode::kResourceExhausted, "100000 MiB"));
}

TEST(BuildLayoutTest, RefusesMorePartitionsThanAManifestCanList) {
  EXPECT_OK(CheckManifestSize(MakeDefaultSpec(), ChooseLayout(200'000'000'000, 256)));
  EXPECT_THAT(CheckManifestSize(MakeDefaultSpec(), ChooseLayout(200'000'000'000, 512)),
              IsError(absl::StatusCode::kResourceExhausted, "--partition-vectors"));
}

}  // namespace
}  // namespace flashvec

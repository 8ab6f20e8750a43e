// Whole builds of valid input.
#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "build/testing/build_fixture.h"
#include "build/verification/verify_version.h"
#include "dataset/testing/dataset_files.h"
#include "flashvec/internal/audit_service.pb.h"
#include "storage/objects/version_files.h"
#include "util/random.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::Contains;
using ::testing::Field;
using ::testing::Not;

auto HasStage(const std::string& name) { return Contains(Field(&LocalStageStats::name, name)); }

uint64_t CountEntries(const pb::VersionManifest& manifest) {
  uint64_t entry_count = 0;
  for (const auto& partition : manifest.partitions()) entry_count += partition.entry_count();
  return entry_count;
}

class BuildTest : public BuildFixture {
 protected:
  pb::BuildSpec MakeRecalibrationSpec(const LocalBuild& base, MatrixView queries) {
    pb::LiveQueries live_queries;
    live_queries.set_dimension(queries.dimension());
    live_queries.mutable_values()->Add(queries.data(),
                                       queries.data() + queries.row_count() * queries.dimension());
    pb::BuildSpec spec;
    spec.set_version(2);
    spec.set_object_prefix("test/2");
    spec.set_metric(base.manifest.metric());
    *spec.mutable_promise() = base.manifest.promise();
    *spec.mutable_base_manifest() = base.manifest_ref;
    *spec.mutable_live_queries() =
        WriteObject(*store_, "live-queries", live_queries.SerializeAsString()).value();
    return spec;
  }
};

TEST_F(BuildTest, VersionNeedsOnlyItsOwnKeysAndHasEachIdOnce) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(3'000, 8));
  spec.set_shard_count(3);
  double progress = 0;
  ASSERT_OK_AND_ASSIGN(const LocalBuild build,
                       Build(spec, {.on_stage_complete = [&](const StagePlan& plan, StageResults&) {
                               EXPECT_GE(plan.progress_begin, progress) << plan.name;
                               progress = plan.progress_end;
                             }}));
  const std::vector<std::string> live_keys = ListVersionKeys(build.manifest);
  const std::vector<ObjectInfo> objects = store_->List(spec.object_prefix()).value();
  for (const ObjectInfo& object : objects) {
    if (!std::ranges::binary_search(live_keys, object.key)) {
      ASSERT_OK(store_->Delete(object.key));
    }
  }

  EXPECT_EQ(build.manifest.shards().size(), 3);
  EXPECT_EQ(ReadPrimaryIds(build.manifest), MakeRowIndices(3'000));
  ASSERT_OK_AND_ASSIGN(const VerificationReport report, VerifyVersion(*store_, build.manifest, 2));
  EXPECT_EQ(report.primary_count, 3'000);
  EXPECT_EQ(report.entry_count, CountEntries(build.manifest));
  EXPECT_GT(report.entry_count, 2 * report.primary_count);
  std::vector<uint64_t> exported;
  ASSERT_OK(ExportLiveIds(*store_, build.manifest, WriteOverlay(0), 2,
                          [&](std::span<const uint64_t> ids) {
                            exported.insert(exported.end(), ids.begin(), ids.end());
                            return absl::OkStatus();
                          }));
  std::ranges::sort(exported);
  EXPECT_EQ(exported, MakeRowIndices(3'000));
}

TEST_F(BuildTest, OneCopyWritesOnlyPrimaries) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(2'000, 8));
  spec.set_copies(1);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  EXPECT_EQ(CountEntries(build.manifest), 2'000);
}

TEST_F(BuildTest, TrainingQueriesAreSentOnlyWhenTheirRoutesChange) {
  std::vector<bool> sends_queries;
  const auto record_stage = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name != "price") return;
    sends_queries.push_back(std::ranges::any_of(results, [](const pb::TaskResult& result) {
      return !result.transient_object_sizes().empty();
    }));
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeSpec(kL2, MakeGaussianMatrix(2'000, 8)),
                                                     {.on_stage_complete = record_stage}));
  EXPECT_THAT(sends_queries, ::testing::ElementsAre(true, true, false));
  EXPECT_EQ(build.restored_task_count, 0);
}

TEST_F(BuildTest, ContentsDependOnlyOnTheRowsAndTheListOptions) {
  const Matrix vectors = MakeGaussianMatrix(4'000, 8);
  pb::BuildSpec spec = MakeSpec(kInnerProduct, vectors);
  spec.set_encoding(kResidualEncoding);
  spec.set_bits_per_dimension(8);
  spec.mutable_promise()->set_max_excluded_ids(3);
  ASSERT_OK_AND_ASSIGN(const LocalBuild first, Build(spec));

  std::vector<uint64_t> order = MakeRowIndices(vectors.row_count());
  Random(1).Shuffle(order);
  const Matrix shuffled = GatherRows(vectors, order);
  ASSERT_OK(WriteVectors(GetPath("part0.fbin"), shuffled.view().SliceRows(0, 1'500)));
  ASSERT_OK(WriteVectors(GetPath("part1.fbin"), shuffled.view().SliceRows(1'500, 2'500)));
  ASSERT_OK(WriteIds(GetPath("ids.u64bin"), order));
  spec.set_inputs(0, GetPath("part*.fbin").string());
  spec.set_ids_file(GetPath("ids.u64bin").string());
  spec.set_object_prefix("other");
  spec.set_shuffle_fan_out(2);
  spec.set_worker_memory_bytes(300 << 20);
  ASSERT_OK_AND_ASSIGN(const LocalBuild second, Build(spec, {.thread_count = 1}));

  EXPECT_THAT(first.stages, Not(HasStage("shuffle")));
  EXPECT_THAT(second.stages, HasStage("shuffle"));
  EXPECT_EQ(DescribeContents(second.manifest), DescribeContents(first.manifest));
}

TEST_F(BuildTest, TrainsByCoarseClusterWhenTheSampleExceedsOneTask) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(170'000, 2));
  spec.set_partition_vector_count(260);
  spec.set_copies(1);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  EXPECT_THAT(build.stages, HasStage("train-partitions"));
  EXPECT_NEAR(build.manifest.partitions().size(), 654, 30);
  for (const pb::PartitionManifest& partition : build.manifest.partitions()) {
    EXPECT_LT(partition.primary_count(), 4 * 260);
  }
  EXPECT_EQ(ReadPrimaryIds(build.manifest), MakeRowIndices(170'000));
}

TEST_F(BuildTest, EightBitInputStaysNarrowAndEqualsItsFloatForm) {
  Matrix vectors = MakeGaussianMatrix(2'000, 32);
  std::vector<int8_t> values(vectors.row_count() * vectors.dimension());
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = static_cast<int8_t>(vectors.data()[index] * 20);
    vectors.data()[index] = values[index];
  }
  pb::BuildSpec spec = MakeSpec(kCosine, vectors);
  ASSERT_OK_AND_ASSIGN(const LocalBuild wide, Build(spec));
  spec.set_inputs(
      0, WriteInputFile(GetPath("narrow.npy"), EncodeNpy("|i1", "(2000, 32)", EncodeValues(values)))
             .path);
  ASSERT_OK_AND_ASSIGN(const LocalBuild narrow, Build(spec));

  EXPECT_EQ(DescribeContents(narrow.manifest), DescribeContents(wide.manifest));
  ASSERT_EQ(narrow.stages[1].name, "scan");
  EXPECT_LT(narrow.stages[1].bytes_written, wide.stages[1].bytes_written / 3);
}

TEST_F(BuildTest, IdsUseAll64Bits) {
  const std::vector<uint64_t> ids = {0, 1ULL << 32, (1ULL << 53) + 1, 1ULL << 63, UINT64_MAX};
  const Matrix vectors = MakeGaussianMatrix(ids.size(), 4);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeSpec(kL2, vectors, ids)));
  EXPECT_EQ(ReadPrimaryIds(build.manifest), ids);
  const std::vector<LocalAnswer> answers = Search(build.manifest, vectors, 1);
  for (size_t row = 0; row < ids.size(); ++row) EXPECT_EQ(answers[row].ids.at(0), ids[row]);
}

TEST_F(BuildTest, LargeKReturnsDistinctSortedIdsUpToTheRowCount) {
  const Matrix queries = MakeGaussianMatrix(3, 4, 2);
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(5'000, 4));
  spec.set_shard_count(2);
  spec.mutable_promise()->set_min_k(1'000);
  spec.mutable_promise()->set_max_k(6'000);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  for (const size_t k : {1'000, 2'500, 6'000}) {
    for (const LocalAnswer& answer : Search(build.manifest, queries, k)) {
      EXPECT_EQ(answer.ids.size(), std::min<size_t>(k, 5'000));
      EXPECT_EQ(std::set(answer.ids.begin(), answer.ids.end()).size(), answer.ids.size());
      EXPECT_LT(std::ranges::max(answer.ids), 5'000);
      EXPECT_TRUE(std::ranges::is_sorted(answer.distances));
    }
  }
}

TEST_F(BuildTest, SpillCopiesInSeveralShardsNeverRepeatAnId) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(20'000, 4));
  spec.set_copies(8);
  spec.set_shard_count(2);
  spec.set_partition_vector_count(2'000);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  for (const LocalAnswer& answer : Search(build.manifest, MakeGaussianMatrix(3, 4, 2), 10'000)) {
    EXPECT_EQ(answer.ids.size(), 10'000);
    EXPECT_EQ(std::set(answer.ids.begin(), answer.ids.end()).size(), 10'000);
    EXPECT_TRUE(std::ranges::is_sorted(answer.distances));
  }
}

TEST_F(BuildTest, IdenticalVectorsAreSpreadAndRetrievable) {
  Matrix vectors = MakeGaussianMatrix(10'000, 8);
  for (size_t row = 1; row < 9'000; ++row) {
    std::ranges::copy(vectors.row(0), vectors.row(row).begin());
  }
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeSpec(kL2, vectors)));
  for (const pb::PartitionManifest& partition : build.manifest.partitions()) {
    EXPECT_LT(partition.primary_count(), 4 * 500);
  }
  EXPECT_EQ(ReadPrimaryIds(build.manifest), MakeRowIndices(10'000));
  std::vector<uint64_t> ids = Search(build.manifest, vectors.view().SliceRows(0, 1), 10'000)[0].ids;
  std::ranges::sort(ids);
  EXPECT_EQ(ids, MakeRowIndices(10'000));
}

TEST_F(BuildTest, QueryFileCalibratesUnlessItHasTooFewDistinctRows) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(2'000, 8));
  spec.set_queries_file(GetPath("queries.fbin").string());
  ASSERT_OK(WriteVectors(spec.queries_file(), MakeGaussianMatrix(450, 8, 2)));
  ASSERT_OK_AND_ASSIGN(LocalBuild build, Build(spec));
  EXPECT_EQ(build.manifest.recall_report().query_source(), pb::QUERY_SOURCE_FILE);

  ASSERT_OK(WriteVectors(spec.queries_file(), Matrix(450, 8)));
  ASSERT_OK_AND_ASSIGN(build, Build(spec));
  EXPECT_EQ(build.manifest.recall_report().query_source(), pb::QUERY_SOURCE_BASE_VECTORS);
}

TEST_F(BuildTest, FixedPrecisionThatMissesTheTargetFails) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(2'000, 32));
  spec.set_encoding(kResidualEncoding);
  spec.set_bits_per_dimension(1);
  spec.mutable_promise()->set_target(0.98);
  EXPECT_THAT(Build(spec), IsError(StatusCode::kOutOfRange, "recall"));
}

TEST_F(BuildTest, UnreachableTargetIsRetriedWithLessSkippingInTheSameShards) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(2'000, 32));
  spec.set_partition_vector_count(20);
  spec.set_shard_count(16);
  spec.set_shard_overlap(1);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  EXPECT_LT(build.manifest.home_skipped_share(), 0.05);
  EXPECT_EQ(std::ranges::count(build.stages, "shard", &LocalStageStats::name), 1);
}

TEST_F(BuildTest, UnreachableTargetIsRetriedWithMorePrecision) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(1'000, 32));
  spec.set_encoding(kResidualEncoding);
  spec.set_shard_count(2);
  // The chosen codec is normally sufficient, so this replaces it by that of a 1-bit build.
  pb::BuildSpec coarse_spec = spec;
  coarse_spec.set_bits_per_dimension(1);
  pb::TaskResult coarse_codec;
  const auto keep_codec = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name == "train") coarse_codec = results[0];
  };
  ASSERT_FALSE(Build(coarse_spec, {.on_stage_complete = keep_codec}).ok());
  std::vector<std::string> warnings;
  const auto replace_codec = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name == "train") results[0] = coarse_codec;
    if (plan.name == "raise-precision") warnings = plan.warnings;
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec, {.on_stage_complete = replace_codec}));
  EXPECT_THAT(build.stages, HasStage("raise-precision"));
  EXPECT_THAT(warnings,
              testing::ElementsAre(testing::HasSubstr("more bits, because no list count")));
  EXPECT_DOUBLE_EQ(build.manifest.home_skipped_share(), 0.05);
  EXPECT_EQ(ReadPrimaryIds(build.manifest), MakeRowIndices(1'000));
}

TEST_F(BuildTest, CodesThatAreTooCoarseOnlyForExclusionsGetAPreciseTier) {
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(2'000, 32));
  spec.set_encoding(kResidualEncoding);
  spec.mutable_promise()->set_min_k(10);
  spec.mutable_promise()->set_max_excluded_ids(300);
  pb::BuildSpec coarse_spec = spec;
  coarse_spec.set_bits_per_dimension(5);
  pb::TaskResult coarse_codec;
  const auto keep_codec = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name == "train") coarse_codec = results[0];
  };
  ASSERT_THAT(Build(coarse_spec, {.on_stage_complete = keep_codec}),
              IsError(StatusCode::kOutOfRange, "excluded ids"));
  const auto replace_codec = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name == "train") results[0] = coarse_codec;
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec, {.on_stage_complete = replace_codec}));
  EXPECT_THAT(build.stages, testing::Not(HasStage("raise-precision")));
  EXPECT_TRUE(build.manifest.probe_model().has_tier_limits());
  ASSERT_OK_AND_ASSIGN(const LocalBuild recalibrated,
                       Build(MakeRecalibrationSpec(build, MakeGaussianMatrix(600, 32, 2))));
  EXPECT_TRUE(recalibrated.manifest.probe_model().has_tier_limits());
}

TEST_F(BuildTest, RecalibrationSharesTheListsOfItsBase) {
  const pb::BuildSpec base_spec = MakeSpec(kCosine, MakeGaussianMatrix(2'000, 8));
  ASSERT_OK_AND_ASSIGN(const LocalBuild base, Build(base_spec));
  EXPECT_THAT(Build(MakeRecalibrationSpec(base, MakeGaussianMatrix(299, 8, 2))),
              IsError(StatusCode::kFailedPrecondition, "299 distinct valid queries"));

  const pb::BuildSpec spec = MakeRecalibrationSpec(base, MakeGaussianMatrix(500, 8, 2));
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  EXPECT_THAT(build.stages, Not(HasStage("pack")));
  EXPECT_EQ(build.manifest.version(), 2);
  EXPECT_EQ(build.manifest.list_set_id(), base.manifest.list_set_id());
  std::vector<std::string> expected_keys = ListVersionKeys(base.manifest);
  expected_keys.push_back(build.manifest.query_sample().key());
  EXPECT_THAT(ListVersionKeys(build.manifest), testing::UnorderedElementsAreArray(expected_keys));
  EXPECT_EQ(build.manifest.recall_report().query_source(), pb::QUERY_SOURCE_LIVE_SAMPLE);
}

TEST_F(BuildTest, RecalibrationOmitsTheQueriesThatTheListsWereTrainedOn) {
  pb::BuildSpec spec = MakeSpec(kCosine, MakeGaussianMatrix(2'000, 8));
  const Matrix log = MakeGaussianMatrix(650, 8, 2);
  spec.set_queries_file(GetPath("queries.fbin").string());
  ASSERT_OK(WriteVectors(spec.queries_file(), log));
  ASSERT_OK_AND_ASSIGN(const LocalBuild base, Build(spec));
  EXPECT_THAT(Build(MakeRecalibrationSpec(base, Matrix(log.view().SliceRows(0, 330)))),
              IsError(StatusCode::kFailedPrecondition, "that the lists were not trained on"));
  EXPECT_OK(Build(MakeRecalibrationSpec(base, log)));
}

TEST_F(BuildTest, RecalibratesReshardsAndRebuildsWithoutTheInputFiles) {
  pb::BuildSpec base_spec = MakeSpec(kCosine, MakeGaussianMatrix(2'000, 8));
  ASSERT_OK_AND_ASSIGN(const LocalBuild base, Build(base_spec));
  std::filesystem::remove(base_spec.inputs(0));

  pb::BuildSpec spec = MakeRecalibrationSpec(base, MakeGaussianMatrix(500, 8, 2));
  // The rebuild would inherit them.
  spec.clear_live_queries();
  spec.set_reshard(true);
  spec.set_shard_count(2);
  ASSERT_OK_AND_ASSIGN(const LocalBuild resharded, Build(spec));
  EXPECT_EQ(ListVersionKeys(resharded.manifest), ListVersionKeys(base.manifest));

  base_spec.set_object_prefix("test/3");
  *base_spec.mutable_rebuilt_manifest() = resharded.manifest_ref;
  *base_spec.mutable_promise() = base.manifest.promise();
  ASSERT_OK_AND_ASSIGN(const LocalBuild rebuilt, Build(base_spec));
  EXPECT_EQ(DescribeContents(rebuilt.manifest), DescribeContents(base.manifest));
  ASSERT_OK(store_->DeleteAll("test/1"));
  EXPECT_OK(VerifyVersion(*store_, rebuilt.manifest, /*thread_count=*/2));
}

TEST_F(BuildTest, ReshardsAVersionOfFormat1WhichHasNoPartitionGraph) {
  pb::BuildSpec base_spec = MakeSpec(kL2, MakeGaussianMatrix(2'000, 8));
  base_spec.set_partition_vector_count(100);
  ASSERT_OK_AND_ASSIGN(LocalBuild base, Build(base_spec));
  base.manifest.set_format_version(1);
  base.manifest.clear_partition_graph();
  base.manifest.clear_stored_rows();
  ASSERT_OK_AND_ASSIGN(base.manifest_ref,
                       WriteObject(*store_, "format-1", base.manifest.SerializeAsString()));

  pb::BuildSpec spec = MakeRecalibrationSpec(base, MakeGaussianMatrix(500, 8, 2));
  spec.set_reshard(true);
  spec.set_shard_count(4);
  spec.set_shard_overlap(2);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  EXPECT_EQ(build.manifest.format_version(), kFormatVersion);
  EXPECT_EQ(build.manifest.shards_size(), 4);
  EXPECT_EQ(build.manifest.list_set_id(), base.manifest.list_set_id());
  EXPECT_OK(VerifyVersion(*store_, build.manifest, /*thread_count=*/1));

  std::filesystem::remove(base_spec.inputs(0));
  EXPECT_THAT(Build(spec), IsError(StatusCode::kFailedPrecondition, "was deleted"));
}

}  // namespace
}  // namespace flashvec

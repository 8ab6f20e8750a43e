// Compares the recall that deep probes estimate for a built version with its true recall.
#include <gtest/gtest.h>

#include "build/testing/build_fixture.h"
#include "index/query/deep_probe.h"
#include "storage/objects/store_index_source.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

using RecallEstimateTest = BuildFixture;

TEST_F(RecallEstimateTest, IncludesTheNeighborsThatTheHomeShardLacks) {
  constexpr size_t kDimension = 8;
  constexpr size_t kK = 10;
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(16'000, kDimension));
  spec.set_copies(1);
  // Enough groups that a deep probe is not exhaustive.
  spec.set_partition_vector_count(50);
  spec.set_shard_count(8);
  spec.set_shard_overlap(1);
  ASSERT_OK_AND_ASSIGN(LocalBuild build, Build(spec));
  // Like traffic that has moved away from the queries that the shards were designed for.
  pb::VersionManifest& manifest = build.manifest;
  manifest.set_home_skipped_share(kMaxSkippedShare);
  // As at a large k, the deep probe and the query judge the home by the same groups.
  manifest.set_home_group_count(4);

  ASSERT_OK_AND_ASSIGN(const auto source, StoreIndexSource::Open(*store_, manifest));
  ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(manifest.probe_model()));
  const ProbeModel exhaustive_model = ProbeModel::CreateFixed(UINT32_MAX, UINT32_MAX);
  LocalSearcher searcher = source->CreateSearcher();
  const Matrix queries = MakeGaussianMatrix(500, kDimension, /*seed=*/2);
  SampleMoments recalls;
  SampleMoments estimates;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    const auto search = [&](const ProbeModel& search_model) {
      return searcher.Search(search_model, {.vector = queries.row(row), .k = kK}).value();
    };
    const LocalAnswer answer = search(model);
    const LocalAnswer deep_answer =
        search(CreateDeepProbeModel(model, kK, answer.scanned_list_count));
    recalls.AddValue(ComputeOverlap(answer.ids, search(exhaustive_model).ids));
    estimates.AddValue(
        EstimateRecall(manifest.recall_report(), kK, ComputeOverlap(answer.ids, deep_answer.ids)));
  }
  const double target = manifest.promise().target();
  EXPECT_LT(recalls.GetMean(), target - 0.03);
  EXPECT_LT(estimates.GetMean(), target - 0.03);
}

}  // namespace
}  // namespace flashvec

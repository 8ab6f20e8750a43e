#include "build/stages/precise_lists.h"

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include "build/testing/build_fixture.h"
#include "build/verification/list_audit.h"
#include "index/encoding/list_layout.h"
#include "index/kernels/exact_search.h"
#include "storage/objects/store_index_source.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint64_t kVectorCount = 1'000'000;

class ChoosePreciseListsTest : public testing::Test {
 protected:
  ChoosePreciseListsTest() {
    spec_.set_node_count(2);
    spec_.set_replica_count(2);
  }

  // Returns the bits per dimension of the precise lists beside lists of 3 bits, or 0.
  size_t ChooseBits(uint32_t dimension, pb::RawType raw_type = pb::RAW_TYPE_FLOAT32) const {
    pb::Codec codec;
    codec.set_dimension(dimension);
    codec.set_code_words(3 * dimension / 32);
    codec.set_id_bits(20);
    codec.set_list_bytes(12'288);
    codec.set_list_capacity(12'000 / (4 * codec.code_words() + 5));
    ChoosePreciseLists(spec_, kVectorCount, raw_type, codec);
    if (!codec.has_precise_list_encoding()) return 0;
    return 8 * GetCodeBytes(MakePreciseListProto(codec)) / dimension;
  }

  pb::BuildSpec spec_;
};

TEST_F(ChoosePreciseListsTest, ChoosesTheHighestPrecisionWithinTheFlashBudget) {
  EXPECT_EQ(ChooseBits(32), 32);
  EXPECT_EQ(ChooseBits(128), 12);
  EXPECT_EQ(ChooseBits(128, pb::RAW_TYPE_UINT8), 8);
  spec_.set_node_count(3);
  EXPECT_GE(ChooseBits(128), 6);
  EXPECT_LT(ChooseBits(128), 12);
}

TEST_F(ChoosePreciseListsTest, TakesSpaceFromTheDefaultOverlapButNotFromReplicas) {
  spec_.set_node_count(40);
  EXPECT_EQ(ChooseBits(32), 32);
  EXPECT_EQ(ChooseBits(64), 12);
  spec_.set_shard_overlap(10);
  EXPECT_EQ(ChooseBits(32), 0);
  spec_.clear_shard_overlap();
  spec_.set_replica_count(20);
  EXPECT_EQ(ChooseBits(32), 0);
}

TEST_F(ChoosePreciseListsTest, ExceedsTheFlashBudgetOnlyIfNoneFitItAndTheDrivesHaveSpace) {
  spec_.set_node_count(42);
  spec_.set_replica_count(6);
  spec_.set_max_overlapping_bytes(600 * kVectorCount);
  EXPECT_EQ(ChooseBits(128), 0);
  spec_.set_max_overlapping_bytes(1200 * kVectorCount);
  EXPECT_EQ(ChooseBits(128), 12);
  EXPECT_EQ(ChooseBits(128, pb::RAW_TYPE_UINT8), 8);
  spec_.set_max_overlapping_bytes(100'000 * kVectorCount);
  EXPECT_EQ(ChooseBits(128), 32);
  spec_.set_replica_count(2);
  EXPECT_EQ(ChooseBits(64), 12);
}

TEST_F(ChoosePreciseListsTest, AddsThemOnDrivesThatHoldOnlyTheFlashBudget) {
  spec_.set_node_count(40);
  spec_.set_max_overlapping_bytes(1150 / 2 * kVectorCount);
  EXPECT_GE(ChooseBits(128), 6);
}

TEST_F(ChoosePreciseListsTest, AddsNoneOnSmallDrivesOrIfTheSpecOmitsThem) {
  spec_.set_max_overlapping_bytes(80 * kVectorCount);
  EXPECT_EQ(ChooseBits(32), 0);
  spec_.clear_max_overlapping_bytes();
  spec_.set_omit_precise_lists(true);
  EXPECT_EQ(ChooseBits(32), 0);
}

TEST_F(ChoosePreciseListsTest, FitsThemBesideExplicitCopiesAndBits) {
  spec_.set_bits_per_dimension(3);
  spec_.set_copies(8);
  EXPECT_EQ(ChooseBits(32), 32);
  spec_.set_copies(26);
  EXPECT_EQ(ChooseBits(32), 12);
}

constexpr size_t kRowCount = 6000;
constexpr size_t kK = 10;

class PreciseListsTest : public BuildFixture {
 protected:
  pb::BuildSpec MakeCoarseSpec(Metric metric, MatrixView rows) {
    pb::BuildSpec spec = MakeSpec(metric, rows);
    spec.mutable_promise()->set_min_k(kK);
    spec.mutable_promise()->set_max_k(kK);
    spec.mutable_promise()->set_max_excluded_ids(0);
    spec.set_encoding(kResidualEncoding);
    spec.set_partition_vector_count(1000);
    spec.set_shard_count(3);
    spec.set_shard_overlap(1);
    spec.set_replica_count(2);
    return spec;
  }

  // Of 20 rows as queries, each with its nearest `denied_count` rows denied.
  double MeasureRecall(const pb::VersionManifest& manifest, MatrixView rows, size_t denied_count) {
    const auto source = StoreIndexSource::Open(*store_, manifest).value();
    const ProbeModel model = ProbeModel::FromProto(manifest.probe_model()).value();
    LocalSearcher searcher = source->CreateSearcher();
    double hit_count = 0;
    double expected_count = 0;
    size_t row = 0;
    for (const auto& neighbors :
         SearchExactly(manifest.metric(), rows, rows.SliceRows(0, 20), denied_count + kK)) {
      absl::flat_hash_set<uint64_t> denied_ids;
      for (size_t i = 0; i < denied_count; ++i) denied_ids.insert(neighbors[i].id);
      const auto is_denied = [&](uint64_t id) { return denied_ids.contains(id); };
      const LocalAnswer answer = searcher
                                     .Search(model, {.vector = rows.row(row++),
                                                     .k = kK,
                                                     .denied_count = denied_count,
                                                     .is_denied = is_denied})
                                     .value();
      EXPECT_EQ(answer.ids.size(), std::min(kK, kRowCount - denied_count));
      for (size_t i = 0; i < answer.ids.size(); ++i, ++expected_count) {
        const ExactNeighbor& neighbor = neighbors[denied_count + i];
        hit_count += std::ranges::count(answer.ids, neighbor.id);
        EXPECT_NEAR(answer.distances[i], neighbor.distance, 0.1 * std::abs(neighbor.distance));
      }
    }
    return hit_count / expected_count;
  }
};

TEST_F(PreciseListsTest, ResidualListsKeepTheTargetBehindDeniedRows) {
  const Matrix rows = MakeGaussianMatrix(kRowCount, 96);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeCoarseSpec(kL2, rows)));
  ASSERT_GT(build.manifest.codec().precise_list_code_words(), 0);
  for (const size_t denied_count : {size_t{600}, kRowCount - kK / 2}) {
    EXPECT_GE(MeasureRecall(build.manifest, rows, denied_count), 0.9) << denied_count;
  }
}

TEST_F(PreciseListsTest, RawListsKeepTheInnerProductsOfRowsFarFromTheOrigin) {
  Matrix rows = MakeGaussianMatrix(kRowCount, 16);
  for (size_t row = 0; row < kRowCount; ++row) rows.row(row)[0] = 100;
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeCoarseSpec(kInnerProduct, rows)));
  ASSERT_EQ(build.manifest.codec().precise_list_encoding(), kRawEncoding);
  ASSERT_FALSE(build.manifest.codec().center().empty());
  EXPECT_GE(MeasureRecall(build.manifest, rows, kRowCount / 2), 0.9);
}

TEST_F(PreciseListsTest, VerificationRequiresEveryPrimaryInThePreciseLists) {
  pb::BuildSpec spec = MakeCoarseSpec(kL2, MakeGaussianMatrix(2000, 16));
  spec.set_omit_precise_lists(true);
  ASSERT_OK_AND_ASSIGN(LocalBuild build, Build(spec));
  build.manifest.mutable_codec()->set_precise_list_encoding(kRawEncoding);
  ASSERT_OK_AND_ASSIGN(const Codec codec, Codec::FromProto(build.manifest.codec()));
  const pb::PartitionManifest& partition = build.manifest.partitions(0);
  EXPECT_THAT(AuditPartition(*store_, codec, build.manifest.list_set_id(), /*partition=*/0,
                             partition.lists(), partition.group_blocks()),
              IsError(absl::StatusCode::kFailedPrecondition, "the 0 ids in the precise lists"));
}

}  // namespace
}  // namespace flashvec

#include "build/stages/shard.h"

#include <gtest/gtest.h>

#include "build/testing/build_fixture.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(ShardStageTest, DefaultCopiesKeepWithinTheFlashBudgetTheDrivesAndTheMemoryCap) {
  pb::VersionManifest lists;
  lists.set_dimension(64);
  lists.set_vector_count(1'000'000);
  pb::PartitionManifest& partition = *lists.add_partitions();
  partition.mutable_lists()->set_size(230'000'000);
  pb::BuildSpec spec;
  spec.set_shard_count(40);
  spec.set_node_count(40);
  spec.set_replica_count(2);
  const auto count_copies = [&] {
    const ShardScheme scheme = ResolveShardScheme(spec, lists);
    return scheme.overlap * scheme.node_count / scheme.shard_count;
  };
  EXPECT_NEAR(count_copies(), 5, 1e-3);
  partition.mutable_lists()->set_size(57'500'000);
  EXPECT_NEAR(count_copies(), 20, 1e-3);
  partition.mutable_lists()->set_size(230'000'000);
  lists.set_dimension(256);
  EXPECT_NEAR(count_copies(), 10, 1e-3);
  spec.set_max_overlapping_bytes(4 * partition.lists().size());
  EXPECT_NEAR(count_copies(), 8, 1e-3);
  // Of 32 MB, the routers take 8.
  lists.mutable_router()->set_size(200'000);
  partition.mutable_group_blocks()->set_size(6'000'000);
  EXPECT_NEAR(count_copies(), 4, 1e-3);
  spec.set_shard_overlap(3);
  EXPECT_NEAR(count_copies(), 6, 1e-3);
}

TEST(ShardStageTest, PreciseListsExceedTheFlashBudgetRatherThanRemoveAReplica) {
  pb::VersionManifest lists;
  lists.set_dimension(64);
  lists.set_vector_count(1'000'000);
  lists.add_partitions()->mutable_lists()->set_size(600'000'000);
  pb::BuildSpec spec;
  spec.set_node_count(6);
  spec.set_replica_count(2);
  EXPECT_EQ(ResolveShardScheme(spec, lists).shard_count, 6);
  // About 280 of the 600 bytes per vector.
  pb::Codec& codec = *lists.mutable_codec();
  codec.set_dimension(64);
  codec.set_id_bits(20);
  codec.set_list_bytes(12'288);
  codec.set_precise_list_encoding(kRawEncoding);
  codec.set_raw_type(pb::RAW_TYPE_FLOAT32);
  EXPECT_EQ(ResolveShardScheme(spec, lists).shard_count, 2);
  EXPECT_NEAR(ResolveShardScheme(spec, lists).overlap, 1, 1e-6);
  spec.set_node_count(10);
  EXPECT_EQ(ResolveShardScheme(spec, lists).shard_count, 3);
  spec.set_node_count(6);
  spec.set_max_overlapping_bytes(800'000'000);
  EXPECT_EQ(ResolveShardScheme(spec, lists).shard_count, 6);
}

TEST(ShardStageTest, ListCopiesLeaveEveryNodeRoomForAllHotLists) {
  pb::Codec codec;
  codec.set_dimension(64);
  codec.set_list_bytes(8000);
  codec.set_list_capacity(320);
  // With 8 copies, 35 hot and 25 cold bytes for each vector.
  pb::ListSpace space;
  space.set_row_count(1000);
  space.set_hot_entry_count(1400);
  space.set_cold_entry_count(1000);
  pb::BuildSpec spec;
  spec.set_node_count(39);
  spec.set_replica_count(2);
  const double copies = ComputeMaxListCopies(spec, 1'000'000, codec, space);
  const double bytes_per_vector = 39 * 35 * copies / 8 + 3 * 25;
  EXPECT_LT(bytes_per_vector, 1150);
  EXPECT_GT(bytes_per_vector, 1050);
  spec.set_node_count(20);
  EXPECT_NEAR(20 * (35 * ComputeMaxListCopies(spec, 1'000'000, codec, space) / 8 + 25), 1100, 50);
  spec.set_node_count(200);
  EXPECT_EQ(ComputeMaxListCopies(spec, 1'000'000, codec, space), 4);
  EXPECT_GT(ComputeMaxListCopies(spec, 1'000'000, codec, pb::ListSpace()), 8);
}

TEST(ShardStageTest, CopiesForLargeQueriesReplaceAReplicaWithinTheFlashBudget) {
  constexpr uint64_t kVectorCount = 10'000'000;
  pb::VersionManifest lists;
  lists.set_dimension(64);
  lists.set_vector_count(kVectorCount);
  pb::Codec& codec = *lists.mutable_codec();
  codec.set_dimension(64);
  codec.set_id_bits(24);
  codec.set_list_bytes(8192);
  codec.set_list_capacity(187);
  codec.set_precise_list_encoding(kResidualEncoding);
  codec.set_precise_list_code_words(24);
  pb::BuildSpec spec;
  spec.set_node_count(20);
  spec.set_replica_count(2);
  pb::ListSpace space;
  space.set_row_count(1000);
  space.set_hot_entry_count(8000);
  space.set_visited_entry_count(1e6);
  EXPECT_EQ(ComputeMaxListCopies(spec, kVectorCount, codec, space), 4);
  space.set_visited_entry_count(1e7);
  EXPECT_GT(ComputeMaxListCopies(spec, kVectorCount, codec, space), 7);
  // On the ring, a query would call 20 shards for the written rows instead of 6.
  spec.set_base_revision(1);
  EXPECT_EQ(ComputeMaxListCopies(spec, kVectorCount, codec, space), 4);

  pb::ObjectRef& list_object = *lists.add_partitions()->mutable_lists();
  list_object.set_size((4 * 44 + 110) * kVectorCount);
  EXPECT_EQ(ResolveShardScheme(spec, lists).shard_count, 6);
  list_object.set_size((7 * 44 + 110) * kVectorCount);
  const ShardScheme scheme = ResolveShardScheme(spec, lists);
  EXPECT_EQ(scheme.shard_count, 20);
  EXPECT_NEAR(2 * scheme.overlap * list_object.size() / kVectorCount, 1150, 1);
}

using SizeListsStageTest = BuildFixture;

TEST_F(SizeListsStageTest, ListsNearlyFillTheSpaceOfANode) {
  constexpr size_t kRowCount = 20'000;
  pb::BuildSpec spec = MakeSpec(kL2, MakeGaussianMatrix(kRowCount, 4));
  spec.set_partition_vector_count(5'000);
  spec.set_shard_count(10);
  spec.set_node_count(10);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  uint64_t list_bytes = 0;
  for (const pb::PartitionManifest& partition : build.manifest.partitions()) {
    list_bytes += partition.lists().size();
  }
  // Eight copies would take over 128 bytes for each row.
  EXPECT_LE(list_bytes, 115 * kRowCount);
  EXPECT_GT(list_bytes, 100 * kRowCount);
  EXPECT_EQ(build.manifest.shards_size(), 1);
}

}  // namespace
}  // namespace flashvec

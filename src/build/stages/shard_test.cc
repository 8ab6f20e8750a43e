#include "build/stages/shard.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace flashvec

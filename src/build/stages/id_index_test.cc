#include "build/stages/id_index.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// For two replicas of one shard, whose id index takes 300 bytes for each vector.
bool IsIdIndexOnDrives(uint64_t list_bytes_per_vector, uint64_t drive_bytes_per_vector) {
  constexpr uint64_t kVectorCount = 1'000'000;
  pb::BuildSpec spec;
  spec.set_replica_count(2);
  spec.set_max_overlapping_bytes(drive_bytes_per_vector * kVectorCount);
  pb::VersionManifest manifest;
  manifest.set_dimension(64);
  manifest.set_vector_count(kVectorCount);
  manifest.add_partitions()->mutable_lists()->set_size(list_bytes_per_vector * kVectorCount);
  manifest.add_shards()->add_partitions(0);
  manifest.mutable_id_index()->add_buckets()->mutable_pages()->mutable_lists()->set_size(
      300 * kVectorCount);
  ChooseIdIndexLocation(spec, manifest);
  return manifest.id_index().is_on_drives();
}

TEST(IdIndexLocationTest, DependsOnlyOnTheDriveSpace) {
  for (const uint64_t list_bytes : {270, 574, 576, 700}) {
    EXPECT_TRUE(IsIdIndexOnDrives(list_bytes, 2 * (list_bytes + 300)));
    EXPECT_FALSE(IsIdIndexOnDrives(list_bytes, 2 * (list_bytes + 300) - 1));
  }
}

}  // namespace
}  // namespace flashvec

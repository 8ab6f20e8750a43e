#include "serve/state/shard_loader.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <string>

#include <gtest/gtest.h>

#include "index/encoding/list_format.h"
#include "index/id_index/id_pages.h"
#include "serve/testing/built_version.h"
#include "storage/drives/drive.h"
#include "storage/testing/test_drives.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr uint32_t kDriveCount = 4;

class ShardLoaderTest : public ::testing::Test {
 protected:
  static uint64_t GetShardId(uint32_t shard) { return GetVersion().data->shard_ids()[shard]; }

  // The most that `shard` can need on one of `drive_count` drives.
  static size_t GetBytesPerDrive(uint32_t shard, uint32_t drive_count) {
    const pb::VersionManifest& manifest = GetVersion().data->manifest();
    const size_t row_size = drive_count * kStripeUnitBlocks;
    size_t row_count = 0;
    for (const uint32_t partition : manifest.shards(shard).partitions()) {
      const pb::PartitionManifest& contents = manifest.partitions(partition);
      const size_t group_block_count =
          1 + (contents.group_blocks().size() + 32) / manifest.codec().list_bytes();
      row_count += (contents.list_count() + group_block_count + row_size - 1) / row_size;
    }
    for (const uint32_t bucket : ListShardBuckets(manifest, shard)) {
      row_count += (GetPartitionOrBucket(manifest, bucket).list_count() + row_size - 1) / row_size;
    }
    return row_count * kStripeUnitBlocks * GetVersion().data->codec().list_bytes();
  }

  void CreateDriveForOneShard() {
    drives_.emplace(1, std::max(GetBytesPerDrive(0, 1), GetBytesPerDrive(1, 1)));
  }

  // Replaces the loader, as a restart does. By default, the drives have room for several shards.
  void StartLoader(Duration unload_grace_period = Duration::zero()) {
    if (!drives_) drives_.emplace(kDriveCount, 4 * GetBytesPerDrive(0, kDriveCount));
    loader_.emplace(ShardLoader::Options{layout_directory_.path(), unload_grace_period, 2},
                    *GetVersion().store, drives_->array(), change_signal_);
  }

  ShardStatuses AssignShard(uint32_t shard) {
    return loader_->AssignShards({{GetShardId(shard), {GetVersion().data, shard}}});
  }

  std::shared_ptr<const LocalShard> LoadShard(uint32_t shard) {
    ShardStatus status;
    EXPECT_TRUE(WaitUntil([&] {
      status = AssignShard(shard)[GetShardId(shard)];
      return status.local_shard != nullptr && !status.is_degraded;
    }));
    return status.local_shard;
  }

  static std::vector<ListId> ListListIds(const LocalShard& shard) {
    std::vector<ListId> list_ids;
    for (const auto& [partition, contents] : shard.partitions()) {
      for (const ListRun& run : contents->runs) {
        for (uint32_t i = 0; i < run.list_count; ++i) {
          list_ids.push_back({partition, run.first_list.index + i});
        }
      }
    }
    return list_ids;
  }

  size_t CountDamagedLists(const LocalShard& shard) {
    const VersionData& version = *GetVersion().data;
    std::string list(version.codec().list_bytes(), 0);
    return std::ranges::count_if(ListListIds(shard), [&](ListId list_id) {
      const DriveLocation location = *shard.FindList(list_id);
      return !drives_->array().ReadBlocks({&location, 1}, list).ok() ||
             !VerifyList(version.codec(), version.list_set_id(), list_id, list).ok();
    });
  }

  void DamageList(const LocalShard& shard, ListId list_id) {
    const DriveLocation location = *shard.FindList(list_id);
    ASSERT_OK(drives_->array().WriteBlocks({&location, 1}, std::string(kDrivePageBytes, 'x')));
  }

  uint64_t CountBytesWritten() {
    uint64_t byte_count = 0;
    for (const DriveStatistics& drive : drives_->array().GetStatistics()) {
      byte_count += drive.bytes_written;
    }
    return byte_count;
  }

  TemporaryDirectory layout_directory_;
  std::optional<TestDrives> drives_;
  WakeSignal change_signal_;
  std::optional<ShardLoader> loader_;
};

TEST_F(ShardLoaderTest, PutsNeighboringStripeUnitsOnDifferentDrives) {
  StartLoader();
  const std::shared_ptr<const LocalShard> shard = LoadShard(0);
  EXPECT_EQ(CountDamagedLists(*shard), 0);
  for (const ListId list_id : ListListIds(*shard)) {
    const auto next_index = static_cast<uint32_t>(list_id.index + kStripeUnitBlocks);
    if (const auto next = shard->FindList({list_id.partition, next_index})) {
      EXPECT_NE(shard->FindList(list_id)->drive, next->drive);
    }
  }
  const pb::VersionManifest& manifest = GetVersion().data->manifest();
  uint32_t other_partition = 0;
  while (std::ranges::count(manifest.shards(0).partitions(), other_partition) > 0) {
    ++other_partition;
  }
  ASSERT_LT(other_partition, manifest.partitions_size());
  EXPECT_EQ(shard->FindList({other_partition, 0}), std::nullopt);
  EXPECT_EQ(shard->FindGroupBlock({other_partition, 0}), nullptr);
}

TEST_F(ShardLoaderTest, ReusesExtentsOnlyAfterTheirLastReader) {
  CreateDriveForOneShard();
  StartLoader();
  std::shared_ptr<const LocalShard> reader = LoadShard(0);
  ASSERT_TRUE(WaitUntil(
      [&] { return absl::IsResourceExhausted(AssignShard(1)[GetShardId(1)].retry.error); }));
  EXPECT_EQ(CountDamagedLists(*reader), 0);
  reader.reset();
  EXPECT_EQ(CountDamagedLists(*LoadShard(1)), 0);
}

TEST_F(ShardLoaderTest, KeepsAnUnassignedShardDuringTheGracePeriod) {
  StartLoader(std::chrono::hours(1));
  const std::shared_ptr<const LocalShard> shard = LoadShard(0);
  LoadShard(1);
  EXPECT_EQ(AssignShard(1)[GetShardId(0)].local_shard, shard);
}

TEST_F(ShardLoaderTest, RewritesOnlyAReportedList) {
  StartLoader();
  const std::shared_ptr<const LocalShard> shard = LoadShard(0);
  const ListId list_id = ListListIds(*shard)[3];
  DamageList(*shard, list_id);
  const uint64_t expected_bytes = CountBytesWritten() + GetVersion().data->codec().list_bytes();
  loader_->ReportDamagedList(GetShardId(0), list_id);
  ASSERT_TRUE(WaitUntil([&] { return CountDamagedLists(*shard) == 0; }));
  loader_.reset();
  EXPECT_EQ(CountBytesWritten(), expected_bytes);
}

TEST_F(ShardLoaderTest, ScrubsTheWholeShardAfterManyReports) {
  StartLoader();
  const std::shared_ptr<const LocalShard> shard = LoadShard(0);
  const std::vector<ListId> list_ids = ListListIds(*shard);
  for (const ListId list_id : list_ids) DamageList(*shard, list_id);
  for (size_t position = 0; position < ShardReplica::kDamagedListsPerScrub; ++position) {
    loader_->ReportDamagedList(GetShardId(0), list_ids[position]);
  }
  EXPECT_TRUE(WaitUntil([&] { return CountDamagedLists(*shard) == 0; }));
}

TEST_F(ShardLoaderTest, MovesOnlyTheListsOfAFailedDriveWithoutRoomForASecondCopy) {
  drives_.emplace(kDriveCount, GetBytesPerDrive(0, kDriveCount - 1) * 3 / 2);
  StartLoader();
  LoadShard(0);
  const uint64_t expected_bytes =
      CountBytesWritten() + drives_->array().GetStatistics()[2].bytes_written;
  loader_->SetFailedDrives({2});
  std::shared_ptr<const LocalShard> shard;
  ASSERT_TRUE(WaitUntil([&] {
    shard.reset();
    shard = LoadShard(0);
    return std::ranges::none_of(
        ListListIds(*shard), [&](ListId list_id) { return shard->FindList(list_id)->drive == 2; });
  }));
  EXPECT_EQ(CountDamagedLists(*shard), 0);
  EXPECT_EQ(CountBytesWritten(), expected_bytes);

  shard.reset();
  StartLoader();
  EXPECT_EQ(CountDamagedLists(*LoadShard(0)), 0);
  EXPECT_EQ(CountBytesWritten(), expected_bytes);
}

TEST_F(ShardLoaderTest, ARestartWritesNothingUnlessListsAreDamaged) {
  StartLoader();
  LoadShard(0);
  const uint64_t initial_bytes = CountBytesWritten();
  StartLoader();
  std::shared_ptr<const LocalShard> shard = LoadShard(0);
  EXPECT_EQ(CountBytesWritten(), initial_bytes);

  DamageList(*shard, ListListIds(*shard).back());
  StartLoader();
  shard = LoadShard(0);
  EXPECT_EQ(CountDamagedLists(*shard), 0);
  EXPECT_LT(CountBytesWritten(), 2 * initial_bytes);
}

// Drives a ShardReplica step by step, after a restart that samples one list of each partition.
class RestartTest : public ShardLoaderTest {
 protected:
  void SetUp() override {
    StartLoader();
    old_shard_ = LoadShard(0);
    loader_.reset();
    allocator_.emplace(drives_->array().GetCapacities());
    extents_ = LayoutDirectory(layout_directory_.path(), drives_->array())
                   .ReserveExtents(*allocator_)
                   .at(GetShardId(0));
  }

  absl::Status RunStep(ObjectStore& store) {
    if (!replica_) replica_.emplace(*GetVersion().data, 0, std::move(extents_));
    return replica_->RunStep(*GetVersion().data, {store, drives_->array(), *allocator_}, {});
  }

  void RunUntilServed(ObjectStore& store) {
    while (!replica_ || replica_->local_shard() == nullptr) ASSERT_OK(RunStep(store));
  }

  void ExpectIntactWhenServed() {
    ASSERT_NO_FATAL_FAILURE(RunUntilServed(*GetVersion().store));
    EXPECT_EQ(CountDamagedLists(*replica_->local_shard()), 0);
    for (const auto& [partition, contents] : old_shard_->partitions()) {
      for (uint32_t group = 0; group < contents->group_blocks.size(); ++group) {
        const GroupBlock* expected = old_shard_->FindGroupBlock({partition, group});
        const GroupBlock* actual = replica_->local_shard()->FindGroupBlock({partition, group});
        ASSERT_EQ(actual == nullptr, expected == nullptr);
        if (expected == nullptr) continue;
        EXPECT_EQ(actual->Serialize(), expected->Serialize());
      }
    }
  }

  std::shared_ptr<const LocalShard> old_shard_;
  std::optional<ExtentAllocator> allocator_;
  PartitionExtents extents_;
  std::optional<ShardReplica> replica_;
};

TEST_F(RestartTest, ServesFromTheDrivesAloneAndVerifiesAfterwards) {
  DamageList(*old_shard_, ListListIds(*old_shard_).back());
  const TemporaryDirectory empty_directory;
  ASSERT_OK_AND_ASSIGN(const auto empty_store, ObjectStore::Open({.uri = empty_directory.path()}));
  ASSERT_NO_FATAL_FAILURE(RunUntilServed(*empty_store));
  EXPECT_FALSE(replica_->IsDegraded());
  EXPECT_EQ(CountDamagedLists(*replica_->local_shard()), 1);
  while (replica_->HasWork()) ASSERT_OK(RunStep(*GetVersion().store));
  ExpectIntactWhenServed();
}

TEST_F(RestartTest, VerifiesEverythingFirstIfASampledListIsDamaged) {
  DamageList(*old_shard_, ListListIds(*old_shard_).front());
  DamageList(*old_shard_, ListListIds(*old_shard_).back());
  ExpectIntactWhenServed();
}

TEST_F(RestartTest, DamageIsARepairBeforeTheShardIsServedButADownloadIsNot) {
  DamageList(*old_shard_, ListListIds(*old_shard_).front());
  ASSERT_OK(RunStep(*GetVersion().store));
  ASSERT_EQ(replica_->local_shard(), nullptr);
  while (replica_->local_shard() == nullptr) {
    EXPECT_TRUE(replica_->IsRepairing());
    ASSERT_OK(RunStep(*GetVersion().store));
  }
  EXPECT_FALSE(replica_->IsRepairing());
  EXPECT_FALSE(ShardReplica(*GetVersion().data, 0, {}).IsRepairing());
}

TEST_F(RestartTest, VerifiesEverythingFirstIfCentroidsAreDamaged) {
  const LocalPartition& contents = *old_shard_->partitions().begin()->second;
  const DriveLocation location = contents.lists.Locate(contents.CountLists());
  std::string page(kDrivePageBytes, 0);
  ASSERT_OK(drives_->array().ReadBlocks({&location, 1}, page));
  page[100] ^= 1;
  ASSERT_OK(drives_->array().WriteBlocks({&location, 1}, page));
  DamageList(*old_shard_, ListListIds(*old_shard_).back());
  ExpectIntactWhenServed();
}

TEST_F(RestartTest, RejectsTheIntactCentroidsOfAnotherPartition) {
  ASSERT_GE(extents_.size(), 2);
  std::swap(extents_.begin()->second, extents_.rbegin()->second);
  ExpectIntactWhenServed();
}

TEST_F(ShardLoaderTest, ARestartReleasesShardsThatAreNoLongerAssigned) {
  CreateDriveForOneShard();
  StartLoader();
  LoadShard(0);
  StartLoader();
  EXPECT_EQ(CountDamagedLists(*LoadShard(1)), 0);
  loader_.reset();
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(layout_directory_.path()), {}), 1);
}

TEST_F(RestartTest, ReportsOfMovedListsDoNotDegradeTheShardAgain) {
  ASSERT_NO_FATAL_FAILURE(RunUntilServed(*GetVersion().store));
  allocator_->SetDriveEnabled(2, false);
  replica_->SetFailedDrives({2});
  while (replica_->HasWork()) ASSERT_OK(RunStep(*GetVersion().store));
  // Queries that started before the move still read drive 2.
  for (const ListId list_id : ListListIds(*old_shard_)) {
    if (old_shard_->FindList(list_id)->drive == 2) replica_->AddDamagedList(list_id);
  }
  EXPECT_FALSE(replica_->IsDegraded());
  ASSERT_OK(RunStep(*GetVersion().store));
  EXPECT_FALSE(replica_->HasWork());
}

TEST_F(ShardLoaderTest, WrongReadBackIsAnErrorOfItsDriveOnly) {
  drives_.emplace(kDriveCount, 4 * GetBytesPerDrive(0, kDriveCount));
  const FileDescriptor zero_device(::open("/dev/zero", O_RDWR | O_CLOEXEC));
  ASSERT_GE(::dup2(zero_device.get(), drives_->array().GetDrive(0).descriptor()), 0);
  StartLoader();
  ASSERT_TRUE(
      WaitUntil([&] { return absl::IsDataLoss(AssignShard(0)[GetShardId(0)].retry.error); }));
  const std::vector<DriveStatistics> statistics = drives_->array().GetStatistics();
  for (uint32_t drive = 0; drive < kDriveCount; ++drive) {
    EXPECT_EQ(statistics[drive].error_count > 0, drive == 0);
  }
}

// A crash during a write in place would lose the previous layout.
TEST_F(ShardLoaderTest, ReplacesTheLayoutFileInsteadOfRewritingIt) {
  StartLoader();
  LoadShard(0);
  const auto path = std::filesystem::directory_iterator(layout_directory_.path())->path();
  const auto link_path = layout_directory_.path() / "link";
  std::filesystem::create_hard_link(path, link_path);
  StartLoader();
  LoadShard(0);
  EXPECT_FALSE(std::filesystem::equivalent(path, link_path));
}

}  // namespace
}  // namespace flashvec

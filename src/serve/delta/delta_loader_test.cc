#include "serve/delta/delta_loader.h"

#include <gmock/gmock.h>

#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr uint64_t kBudgetBytes = 1 << 20;
constexpr uint32_t kDimension = 4;
constexpr Duration kLongWait = std::chrono::hours(1);

struct FakeSubscription final : LogSubscription {
  ~FakeSubscription() override { const std::lock_guard lock(apply_mutex); }

  absl::Status CheckFreshness() const override { return freshness; }
  bool HasCaughtUp() const override { return has_caught_up; }
  uint64_t GetHeadRevision() const override { return 0; }
  void RequestRevision(uint64_t /*revision*/) const override {}
  uint64_t GetAppliedRecordCount() const override { return 0; }
  absl::Status GetError() const override { return error; }

  void DeleteIds(uint64_t revision, uint64_t id_count) const {
    ApplyWrite(pb::WRITE_KIND_DELETE, revision, /*first_id=*/0, id_count);
  }

  void ApplyWrite(pb::WriteKind kind, uint64_t revision, uint64_t first_id,
                  uint64_t id_count) const {
    pb::WriteRecord record;
    record.set_revision(revision);
    record.set_kind(kind);
    for (uint64_t id = 0; id < id_count; ++id) record.add_ids(first_id + id);
    if (kind == pb::WRITE_KIND_UPSERT) {
      record.set_dimension(kDimension);
      for (uint64_t i = 0; i < id_count * kDimension; ++i) {
        record.add_vectors(static_cast<float>(MixBits(revision << 32 | i) % 1000));
      }
    }
    const std::lock_guard lock(apply_mutex);
    options.apply(std::array{&std::as_const(record)});
  }

  mutable std::mutex apply_mutex;
  SubscriptionOptions options;
  bool has_caught_up = false;
  absl::Status freshness;
  absl::Status error;
};

struct FakeLog final : LogFollower {
  std::unique_ptr<LogSubscription> Subscribe(SubscriptionOptions options) override {
    auto subscription = std::make_unique<FakeSubscription>();
    subscription->options = std::move(options);
    subscriptions.push_back(subscription.get());
    return subscription;
  }
  void SetWriteRefusal(const std::string& index, std::string reason) override {
    (index == "items" ? refuses_writes : refuses_other_index) = !reason.empty();
  }
  void SetMemoryBudget(WriteMemoryBudget* /*budget*/) override {}

  std::vector<FakeSubscription*> subscriptions;
  std::atomic<bool> refuses_writes = false;
  std::atomic<bool> refuses_other_index = false;
};

class DeltaLoaderTest : public testing::Test {
 protected:
  DeltaLoaderTest() {
    manifest_.set_index("items");
    manifest_.set_base_revision(7);
    manifest_.set_dimension(kDimension);
    manifest_.add_shards();
    manifest_.add_shards();
  }

  DeltaStatus AssignShards(std::vector<uint32_t> shards, bool is_serving = true) {
    const DeltaAssignment assignment{.manifest = &manifest_,
                                     .codec = &codec_,
                                     .local_shards = std::move(shards),
                                     .is_serving = is_serving};
    return loader_.AssignDeltas({&assignment, 1}).front();
  }

  pb::VersionManifest manifest_;
  const Codec codec_ =
      TrainCodec(MakeGaussianMatrix(10, kDimension), {.encoding = kRawEncoding}).value();
  FakeLog log_;
  DeltaLoader loader_{&log_, kBudgetBytes, [] {}};
};

TEST_F(DeltaLoaderTest, ProvidesADeltaOnlyAfterItHasCaughtUpAndWhileItIsFresh) {
  EXPECT_EQ(AssignShards({0}).follower, nullptr);
  FakeSubscription& subscription = *log_.subscriptions.at(0);
  EXPECT_EQ(subscription.options.after_revision, 7U);
  subscription.DeleteIds(/*revision=*/9, /*id_count=*/3);
  EXPECT_EQ(AssignShards({0}).follower, nullptr);

  subscription.has_caught_up = true;
  const auto follower = AssignShards({0}).follower;
  ASSERT_OK_AND_ASSIGN(const auto snapshot, follower->PinSnapshot(/*min_revision=*/0, kLongWait));
  EXPECT_EQ(snapshot->revision, 9U);
  subscription.freshness = absl::UnavailableError("stale");
  EXPECT_EQ(follower->PinSnapshot(/*min_revision=*/0, kLongWait).status(), subscription.freshness);
}

TEST_F(DeltaLoaderTest, GivesAnUrgentQueryAnEarlierRevisionUnlessThatIsStaleOrTooLow) {
  AssignShards({0});
  FakeSubscription& subscription = *log_.subscriptions.at(0);
  subscription.has_caught_up = true;
  const auto follower = AssignShards({0}).follower;
  // The snapshots of an unassigned delta do not expire, and a negative wait makes them all recent.
  loader_.AssignDeltas({});
  const auto pin_revision = [&](uint64_t min_revision) {
    return follower->PinSnapshot(min_revision, -kLongWait).value()->revision;
  };
  subscription.DeleteIds(/*revision=*/9, /*id_count=*/1);
  subscription.DeleteIds(/*revision=*/10, /*id_count=*/1);
  EXPECT_EQ(pin_revision(0), 7U);
  EXPECT_EQ(pin_revision(8), 9U);
  EXPECT_EQ(pin_revision(11), 10U);

  subscription.freshness = absl::UnavailableError("stale");
  subscription.DeleteIds(/*revision=*/11, /*id_count=*/1);
  subscription.freshness = absl::OkStatus();
  EXPECT_EQ(pin_revision(0), 11U);
}

// 40,000 upserts in four calls, and then deletes and upserts of the same ids.
void ApplyMixedWrite(const FakeSubscription& subscription, uint64_t revision) {
  subscription.ApplyWrite(revision == 12 ? pb::WRITE_KIND_DELETE : pb::WRITE_KIND_UPSERT, revision,
                          /*first_id=*/(revision * 10'000 + revision / 12 * 25'000) % 40'000,
                          10'000);
}

class ShardMoveTest : public DeltaLoaderTest {
 protected:
  // Returns a follower of `shards` with the writes up to revision 13.
  std::shared_ptr<const DeltaFollower> LoadShards(DeltaLoader& loader, FakeLog& log,
                                                  const std::vector<uint32_t>& shards) {
    AssignTo(loader, shards);
    log.subscriptions.at(0)->has_caught_up = true;
    auto follower = AssignTo(loader, shards).follower;
    for (uint64_t revision = 8; revision <= 13; ++revision) {
      ApplyMixedWrite(*log.subscriptions.at(0), revision);
    }
    return follower;
  }

  DeltaStatus AssignTo(DeltaLoader& loader, const std::vector<uint32_t>& shards,
                       bool lacks_replica = false) {
    return loader
        .AssignDeltas(std::array{DeltaAssignment{.manifest = &manifest_,
                                                 .codec = &codec_,
                                                 .local_shards = shards,
                                                 .is_serving = true,
                                                 .lacks_replica = lacks_replica}})
        .front();
  }

  FakeLog expected_log_;
  DeltaLoader expected_loader_{&expected_log_, 1000 * kBudgetBytes, [] {}};
  const std::shared_ptr<const DeltaFollower> expected_ =
      LoadShards(expected_loader_, expected_log_, {0, 1});
};

TEST_F(ShardMoveTest, ReplaysOnlyTheNewShardAndEndsWithTheSameRows) {
  FakeLog log;
  DeltaLoader loader(&log, 1000 * kBudgetBytes, [] {});
  const auto follower = LoadShards(loader, log, {0});
  const size_t earlier_bytes = follower->GetMemoryBytes();
  EXPECT_EQ(AssignTo(loader, {0, 1}).follower, follower);
  EXPECT_TRUE(WaitUntil([&] { return loader.GetMemoryBytes() > earlier_bytes; }));
  for (uint64_t revision = 8; revision <= 13; ++revision) {
    EXPECT_THAT(follower->local_shards(), testing::ElementsAre(0));
    EXPECT_LT(loader.GetMemoryBytes(), 2 * earlier_bytes);
    ApplyMixedWrite(*log.subscriptions.at(1), revision);
  }
  EXPECT_THAT(follower->local_shards(), testing::ElementsAre(0, 1));

  // The replay passes on nothing twice.
  for (const FakeSubscription* subscription :
       {log.subscriptions.at(1), log.subscriptions.at(0), expected_log_.subscriptions.at(0)}) {
    ApplyMixedWrite(*subscription, /*revision=*/14);
  }
  EXPECT_EQ(AssignTo(loader, {0, 1}).follower, follower);
  const auto snapshot = follower->delta().GetSnapshot();
  const auto expected_snapshot = expected_->delta().GetSnapshot();
  EXPECT_EQ(snapshot->shard_rows.at(1).cell_count, expected_snapshot->shard_rows.at(1).cell_count);
  for (uint64_t id = 0; id < 50'000; ++id) {
    for (const uint64_t revision : {11, 12, 14}) {
      ASSERT_EQ(snapshot->EncodeWrittenRow(codec_, snapshot->shard_rows.at(1), id, revision),
                expected_snapshot->EncodeWrittenRow(codec_, expected_snapshot->shard_rows.at(1), id,
                                                    revision));
    }
  }

  const size_t full_bytes = follower->GetMemoryBytes();
  EXPECT_THAT(AssignTo(loader, {1}).follower->local_shards(), testing::ElementsAre(1));
  EXPECT_TRUE(WaitUntil([&] { return loader.GetMemoryBytes() < full_bytes; }));
  EXPECT_FALSE(follower->delta().FindShardRows(/*shard=*/0, /*revision=*/14).ok());
  EXPECT_EQ(log.subscriptions.size(), 2U);
}

TEST_F(ShardMoveTest, AShardThatDoesNotFitWaitsUnlessItLacksAReplica) {
  FakeLog log;
  DeltaLoader loader(&log, expected_->GetMemoryBytes() * 4 / 5, [] {});
  const auto follower = LoadShards(loader, log, {0});
  AssignTo(loader, {0, 1});
  // The loader destroys the subscription once it has stopped it.
  for (uint64_t revision = 8; revision <= 13 && AssignTo(loader, {0, 1}).error.ok(); ++revision) {
    ApplyMixedWrite(*log.subscriptions.at(1), revision);
  }
  EXPECT_THAT(AssignTo(loader, {0, 1}).error,
              IsError(absl::StatusCode::kResourceExhausted, "node.write_memory_mb"));
  EXPECT_TRUE(log.refuses_writes);
  EXPECT_GT(follower->GetStats().memory_bytes(), follower->GetMemoryBytes());

  EXPECT_OK(AssignTo(loader, {0, 1}, /*lacks_replica=*/true).error);
  for (uint64_t revision = 8; revision <= 13; ++revision) {
    ApplyMixedWrite(*log.subscriptions.at(2), revision);
  }
  EXPECT_THAT(follower->local_shards(), testing::ElementsAre(0, 1));
}

TEST_F(ShardMoveTest, HoldsTheRowsOfAnUnavailableShardUntilItHasAReadyReplica) {
  FakeLog log;
  std::atomic<bool> has_changed = false;
  DeltaLoader loader(&log, 1000 * kBudgetBytes, [&] { has_changed = true; });
  const auto follower = LoadShards(loader, log, {0});
  DeltaAssignment assignment{
      .manifest = &manifest_, .codec = &codec_, .local_shards = {0}, .unready_shards = {1}};
  loader.AssignDeltas({&assignment, 1});
  EXPECT_EQ(log.subscriptions.size(), 1U);

  assignment.unavailable_shards = {1};
  loader.AssignDeltas({&assignment, 1});
  for (uint64_t revision = 8; revision <= 13; ++revision) {
    ApplyMixedWrite(*log.subscriptions.at(1), revision);
  }
  assignment.unavailable_shards.clear();
  loader.AssignDeltas({&assignment, 1});
  EXPECT_THAT(follower->local_shards(), testing::ElementsAre(0, 1));

  assignment.unready_shards.clear();
  has_changed = false;
  loader.AssignDeltas({&assignment, 1});
  EXPECT_THAT(follower->local_shards(), testing::ElementsAre(0, 1));
  EXPECT_TRUE(WaitUntil([&] {
    if (has_changed.exchange(false)) loader.AssignDeltas({&assignment, 1});
    return follower->local_shards() == std::vector<uint32_t>{0};
  }));
}

TEST_F(ShardMoveTest, TheRowsOfAnUnavailableShardStayWithinTheBudget) {
  FakeLog log;
  DeltaLoader loader(&log, expected_->GetMemoryBytes() * 4 / 5, [] {});
  const auto follower = LoadShards(loader, log, {0});
  const std::array assignments = {DeltaAssignment{.manifest = &manifest_,
                                                  .codec = &codec_,
                                                  .local_shards = {0},
                                                  .is_serving = true,
                                                  .lacks_replica = true,
                                                  .unavailable_shards = {1},
                                                  .unready_shards = {1}}};
  for (uint64_t revision = 8; revision <= 13 && loader.AssignDeltas(assignments)[0].error.ok();
       ++revision) {
    ApplyMixedWrite(*log.subscriptions.at(1), revision);
  }
  EXPECT_EQ(loader.AssignDeltas(assignments)[0].follower, follower);
  EXPECT_THAT(follower->local_shards(), testing::ElementsAre(0));
}

TEST_F(DeltaLoaderTest, ReservesTheWritesAfterTheBaseRevisionOfARunningCompaction) {
  AssignShards({0});
  log_.subscriptions.at(0)->has_caught_up = true;
  const auto follower = AssignShards({0}).follower;
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/1000);
  const auto get_free_bytes = [&] {
    pb::FollowerLoad load;
    const pb::IndexLoad& index_load = (*load.mutable_indexes())["items"];
    loader_.AddMemoryLimits(load);
    return index_load.free_bytes();
  };
  pb::RunningCompactions compactions;
  pb::RunningCompactions::Compaction& compaction = *compactions.add_compactions();
  compaction.set_index("items");
  compaction.set_version(2);
  compaction.set_base_revision(8);
  loader_.ReserveMemory(compactions);
  EXPECT_GT(get_free_bytes(), 0U);
  EXPECT_EQ(loader_.GetMemoryBytes(), follower->GetMemoryBytes());

  for (uint64_t revision = 9; get_free_bytes() > 0; ++revision) {
    log_.subscriptions.at(0)->ApplyWrite(pb::WRITE_KIND_UPSERT, revision, revision * 100, 100);
  }
  EXPECT_TRUE(log_.refuses_writes);
  EXPECT_LT(follower->GetMemoryBytes(), kBudgetBytes * 2 / 3);
  loader_.ReserveMemory({});
  EXPECT_GT(get_free_bytes(), 0U);
  EXPECT_FALSE(log_.refuses_writes);
}

TEST_F(DeltaLoaderTest, ANewVersionWaitsUntilItFitsBesideTheLoadedOnes) {
  FakeLog log;
  const DeltaAssignment served = {.manifest = &manifest_, .codec = &codec_, .is_serving = true};
  const DeltaAssignment loading = {.manifest = &manifest_, .codec = &codec_, .first_shard_id = 1};
  AssignShards({0});
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  const uint64_t budget_bytes = loader_.GetMemoryBytes() * 3 / 2;
  DeltaLoader loader(&log, budget_bytes, [] {});
  loader.AssignDeltas(std::array{served, loading});
  log.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  log.subscriptions.at(1)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  EXPECT_EQ(loader.AssignDeltas(std::array{served, loading}).back().follower, nullptr);
  EXPECT_TRUE(log.refuses_writes);
  EXPECT_EQ(log.subscriptions.size(), 2U);

  ASSERT_TRUE(WaitUntil([&] {
    loader.AssignDeltas(std::array{loading});
    return log.subscriptions.size() == 3;
  }));
  log.subscriptions.at(2)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  log.subscriptions.at(2)->has_caught_up = true;
  EXPECT_NE(loader.AssignDeltas(std::array{loading}).front().follower, nullptr);
  EXPECT_TRUE(WaitUntil([&] { return !log.refuses_writes; }));
}

TEST_F(DeltaLoaderTest, KeepsASmallRowCacheAtTheBudget) {
  AssignShards({0});
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  log_.subscriptions.at(0)->has_caught_up = true;
  const auto follower = AssignShards({0}).follower;
  StoredRowCache& cache = *follower->delta().GetSnapshot()->row_cache;
  const std::shared_ptr<StoredRowTable> table = cache.GetTable();
  // The second row is counted by a later round of the maintenance than the first.
  for (const uint64_t id : {1, 2}) {
    const size_t earlier_bytes = follower->GetMemoryBytes();
    table->AddRow(id, std::vector<float>(kDimension), "");
    ASSERT_TRUE(WaitUntil([&] { return follower->GetMemoryBytes() > earlier_bytes; }));
  }
  EXPECT_EQ(cache.GetTable(), table);
  table->AddRow(/*id=*/3, std::vector<float>(kBudgetBytes), "");
  EXPECT_TRUE(WaitUntil([&] { return cache.GetMemoryBytes() == 0; }));
}

TEST_F(DeltaLoaderTest, DiscardsTheDeltaOfAnAbortedSubscription) {
  AssignShards({0});
  log_.subscriptions.at(0)->has_caught_up = true;
  ASSERT_NE(AssignShards({0}).follower, nullptr);
  log_.subscriptions.at(0)->error = absl::AbortedError("the log was restored");
  EXPECT_EQ(AssignShards({0}).follower, nullptr);
  EXPECT_EQ(log_.subscriptions.size(), 2U);
}

TEST_F(DeltaLoaderTest, RefusesWritesFromTheBudgetUntilTheVersionIsUnloaded) {
  AssignShards({0});
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/1000);
  EXPECT_FALSE(log_.refuses_writes);
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/9, /*id_count=*/100'000);
  EXPECT_TRUE(log_.refuses_writes);
  log_.subscriptions.at(0)->has_caught_up = true;
  EXPECT_OK(AssignShards({0}).follower->PinSnapshot(/*min_revision=*/0, kLongWait));

  loader_.AssignDeltas({});
  ASSERT_TRUE(WaitUntil([&] { return !log_.refuses_writes; }));
  EXPECT_EQ(loader_.GetMemoryBytes(), 0U);
}

TEST_F(DeltaLoaderTest, RefusesALargeIndexWhileASmallOneStillHasRoom) {
  AssignShards({0});
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  FakeLog log;
  pb::VersionManifest other_manifest = manifest_;
  other_manifest.set_index("ads");
  DeltaLoader loader(&log, loader_.GetMemoryBytes() * 11 / 10, [] {});
  loader.AssignDeltas(std::array{DeltaAssignment{.manifest = &manifest_, .codec = &codec_},
                                 DeltaAssignment{.manifest = &other_manifest, .codec = &codec_}});
  log.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  log.subscriptions.at(1)->DeleteIds(/*revision=*/8, /*id_count=*/1000);
  EXPECT_TRUE(log.refuses_writes);
  EXPECT_FALSE(log.refuses_other_index);
}

TEST_F(DeltaLoaderTest, FailsANewVersionWhoseWritesExceedTheBudget) {
  AssignShards({0}, /*is_serving=*/false);
  log_.subscriptions.at(0)->DeleteIds(/*revision=*/8, /*id_count=*/100'000);
  EXPECT_THAT(AssignShards({0}, /*is_serving=*/false).error,
              IsError(absl::StatusCode::kResourceExhausted, "node.write_memory_mb = 1"));
  EXPECT_TRUE(WaitUntil([&] { return !log_.refuses_writes; }));
}

}  // namespace
}  // namespace flashvec

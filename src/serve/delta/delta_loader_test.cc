#include "serve/delta/delta_loader.h"

#include <gmock/gmock.h>

#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr uint64_t kBudgetBytes = 1 << 20;
constexpr Duration kLongWait = std::chrono::hours(1);

struct FakeSubscription final : LogSubscription {
  ~FakeSubscription() override { const std::lock_guard lock(apply_mutex); }

  absl::Status CheckFreshness() const override { return freshness; }
  bool HasCaughtUp() const override { return has_caught_up; }
  uint64_t GetHeadRevision() const override { return 0; }
  uint64_t GetAppliedRecordCount() const override { return 0; }
  absl::Status GetError() const override { return error; }

  void DeleteIds(uint64_t revision, uint64_t id_count) const {
    pb::WriteRecord record;
    record.set_revision(revision);
    record.set_kind(pb::WRITE_KIND_DELETE);
    for (uint64_t id = 0; id < id_count; ++id) record.add_ids(id);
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
  const Codec codec_ = TrainCodec(MakeGaussianMatrix(10, 4), {.encoding = kRawEncoding}).value();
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

TEST_F(DeltaLoaderTest, KeepsTheDeltaUntilThatOfNewShardsHasCaughtUp) {
  AssignShards({0});
  log_.subscriptions.at(0)->has_caught_up = true;
  const auto follower = AssignShards({0}).follower;
  EXPECT_EQ(AssignShards({0, 1}).follower, follower);
  log_.subscriptions.at(1)->has_caught_up = true;
  EXPECT_THAT(AssignShards({0, 1}).follower->local_shards(), testing::ElementsAre(0, 1));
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

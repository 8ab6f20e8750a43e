// A leader and followers in one process, over gRPC.
#include <atomic>
#include <future>
#include <mutex>
#include <numeric>
#include <optional>
#include <thread>

#include <absl/synchronization/notification.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpc/grpc/grpc_server.h"
#include "util/parallel.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"
#include "writelog/freshness_tracker.h"
#include "writelog/log_leader.h"
#include "writelog/polling_follower.h"
#include "writelog/testing/delete_call.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;

// Has the one index "items".
class FakeCatalog final : public LogCatalog {
 public:
  absl::StatusOr<uint64_t> GetTerm() override { return term.load(); }
  absl::Status ConfirmLeadership() override {
    return is_leader ? absl::OkStatus() : absl::UnavailableError("deposed");
  }
  std::shared_ptr<const pb::IndexRecord> GetIndexRecord(const std::string& index) override {
    auto record = std::make_shared<pb::IndexRecord>();
    record->set_name(index);
    record->set_last_reserved_version(reserved_version);
    record->set_last_dropped_version(dropped_version);
    record->set_has_writes(has_writes);
    return record;
  }
  std::vector<std::string> ListIndexesWithWrites() override {
    if (has_writes) return {"items"};
    return {};
  }
  absl::Status EnableWrites(const std::string& /*index*/) override {
    has_writes = true;
    return absl::OkStatus();
  }

  size_t CountRunningNodes() override { return node_count; }
  std::set<std::string> ListNodeIds() override {
    const std::lock_guard lock(mutex);
    return node_ids;
  }
  absl::StatusOr<pb::LogHeads> ReadHeads() override {
    const std::lock_guard lock(mutex);
    return heads;
  }
  absl::Status WriteHeads(const pb::LogHeads& new_heads) override {
    const std::lock_guard lock(mutex);
    heads = new_heads;
    return absl::OkStatus();
  }
  absl::Status CheckStoreIsCurrent(const std::string& /*index*/) override {
    return is_store_current ? absl::OkStatus() : absl::FailedPreconditionError("not adopted");
  }

  std::mutex mutex;
  pb::LogHeads heads;
  std::set<std::string> node_ids;
  std::atomic<size_t> node_count = 0;
  absl::Status AuthorizeAppendWithoutToken() override {
    return has_old_node ? absl::OkStatus() : absl::PermissionDeniedError("");
  }

  std::atomic<bool> has_old_node = false;
  std::atomic<bool> is_store_current = true;
  std::atomic<uint64_t> term = 0;
  std::atomic<bool> is_leader = true;
  std::atomic<bool> has_writes = false;
  std::atomic<uint64_t> reserved_version = 1;
  std::atomic<uint64_t> dropped_version = 0;
};

// Collects the first id of each record.
class Subscriber {
 public:
  explicit Subscriber(
      LogFollower& follower, uint64_t after_revision = 0,
      const std::function<void()>& before_apply = [] {})
      : subscription_(follower.Subscribe(
            {.index = "items", .after_revision = after_revision, .apply = [=, this](auto records) {
               before_apply();
               const std::lock_guard lock(mutex_);
               for (const pb::WriteRecord* record : records) ids_.push_back(record->ids(0));
             }})) {}

  const LogSubscription* operator->() const { return subscription_.get(); }

  std::vector<uint64_t> WaitForIds(size_t count) {
    std::vector<uint64_t> ids;
    EXPECT_TRUE(WaitUntil([&] {
      const std::lock_guard lock(mutex_);
      ids = ids_;
      return ids.size() >= count && subscription_->HasCaughtUp();
    }));
    return ids;
  }

 private:
  std::mutex mutex_;
  std::vector<uint64_t> ids_;
  const std::unique_ptr<LogSubscription> subscription_;
};

class LogServiceTest : public ::testing::Test {
 protected:
  struct Controller {
    explicit Controller(const Security& security)
        : service(CreateLogService(leader, security)),
          server(GrpcServer::Start({}, security, {service.get()}).value()) {}

    LeaderScoped<LogLeader> leader;
    std::unique_ptr<grpc::Service> service;
    std::unique_ptr<GrpcServer> server;
  };

  void SetUp() override {
    StartTerm(second_);
    ASSERT_EQ(AppendId(1).value(), 1);
  }
  void TearDown() override { EndTerm(); }

  void EndTerm() {
    for (Controller* controller : {&first_, &second_}) {
      if (const auto leader = controller->leader.Exchange(nullptr)) leader->Stop();
    }
  }

  void StartTerm(Controller& controller) {
    EndTerm();
    ++catalog_->term;
    controller.leader.Exchange(
        leaders_.emplace_back(std::make_shared<LogLeader>(store_, catalog_)));
  }

  absl::StatusOr<uint64_t> Append(pb::AppendRequest call,
                                  Duration timeout = std::chrono::minutes(2)) {
    const auto result = std::make_shared<std::promise<absl::StatusOr<uint64_t>>>();
    auto future = result->get_future();
    client_->StartAppend(std::move(call), Clock::now() + timeout,
                         [result](const auto& revision) { result->set_value(revision); });
    return future.get();
  }

  absl::StatusOr<uint64_t> AppendId(uint64_t id) { return Append(CreateDeleteCall(id, id)); }

  const std::shared_ptr<const Security> security_ = Security::Load({}).value();
  MemoryStore store_;
  const std::shared_ptr<FakeCatalog> catalog_ = std::make_shared<FakeCatalog>();
  std::vector<std::shared_ptr<LogLeader>> leaders_;
  Controller first_{*security_};
  Controller second_{*security_};
  const std::unique_ptr<LogClient> client_ =
      LogClient::Create({first_.server->address(), second_.server->address()}, *security_).value();
  PollingFollower follower_{store_, *client_};
  // Stands for a node that applies every write at once.
  std::optional<PeriodicThread> idle_node_{
      std::in_place, std::chrono::milliseconds(10), [this] {
        pb::FollowerLoad load;
        (*load.mutable_indexes())["items"].set_applied_revision(UINT64_MAX);
        for (Controller* controller : {&first_, &second_}) {
          const auto leader = controller->leader.Get();
          if (leader.ok()) (*leader)->AcceptLoadReport(load);
        }
      }};
};

TEST_F(LogServiceTest, DeliversConcurrentWritesOnceAndInOrderAcrossLeaders) {
  constexpr size_t kCallCount = 2000;
  Subscriber early_subscriber(follower_);
  std::vector<uint64_t> ids_by_revision(kCallCount + 1, 1);
  std::mutex term_mutex;
  RunInParallel(kCallCount, 16, [&](size_t i) {
    if (i % 400 == 399) {
      const std::lock_guard lock(term_mutex);
      StartTerm(i % 800 == 399 ? first_ : second_);
    }
    const auto brief_subscriber = i % 50 == 0 ? std::make_unique<Subscriber>(follower_) : nullptr;
    absl::StatusOr<uint64_t> revision;
    ASSERT_TRUE(
        WaitUntil([&] { return !absl::IsUnavailable((revision = AppendId(i + 2)).status()); }));
    ids_by_revision.at(revision.value() - 1) = i + 2;
  });
  EXPECT_EQ(early_subscriber.WaitForIds(kCallCount + 1), ids_by_revision);
  EXPECT_EQ(Subscriber(follower_, 1000).WaitForIds(kCallCount - 999),
            std::vector(ids_by_revision.begin() + 1000, ids_by_revision.end()));
  EXPECT_EQ(follower_.ReadHeadRevision("items").value(), kCallCount + 1);
}

TEST_F(LogServiceTest, RefusesWritesBetweenTheRepairOfTheLogAndTheEndOfAnAdoption) {
  catalog_->is_store_current = false;
  const auto backup = catalog_->GetIndexRecord("items");
  ASSERT_OK(leaders_.back()->RepairLog("items", backup.get()).status());
  EXPECT_THAT(AppendId(2), IsError(StatusCode::kFailedPrecondition, "not adopted"));
  catalog_->is_store_current = true;
  EXPECT_TRUE(WaitUntil([&] { return AppendId(3).ok(); }));
  EXPECT_THAT(Subscriber(follower_).WaitForIds(2), ElementsAre(1, 3));
}

TEST_F(LogServiceTest, ALeaderProvesFreshnessWithoutTheStoreUntilItIsDeposed) {
  Subscriber subscriber(follower_);
  subscriber.WaitForIds(1);
  // An idle log causes no requests once the leader has verified it.
  uint64_t request_count = 0;
  TimePoint request_time;
  ASSERT_TRUE(WaitUntil([&] {
    if (std::exchange(request_count, store_.request_count()) != store_.request_count()) {
      request_time = Clock::now();
    }
    return Clock::now() - request_time > kMaxStaleness;
  }));
  EXPECT_OK(subscriber->CheckFreshness());

  store_.set_available(false);
  catalog_->is_leader = false;
  std::this_thread::sleep_for(kMaxStaleness);
  EXPECT_THAT(subscriber->CheckFreshness(), IsError(StatusCode::kUnavailable, "10 s behind"));

  store_.set_available(true);
  EXPECT_TRUE(WaitUntil([&] { return subscriber->CheckFreshness().ok(); }));
  EXPECT_THAT(AppendId(2), IsError(StatusCode::kUnavailable, "deposed"));
}

TEST_F(LogServiceTest, AFollowerReadsARequestedRevisionThatTheLeaderHasNotSent) {
  Subscriber subscriber(follower_);
  subscriber.WaitForIds(1);
  // The leader then vouches for revision 1, and neither side reads the store again.
  std::this_thread::sleep_for(kFencingDelay + std::chrono::seconds(2));
  LogWriter writer(StoredLog(store_, "items"), catalog_->term);
  ASSERT_OK(writer.RefreshHead());
  pb::AppendRequest call = CreateDeleteCall(2, 2);
  ASSERT_EQ(writer.AppendCalls({&call, 1}).front().value(), 2);

  subscriber->RequestRevision(UINT64_MAX);
  EXPECT_TRUE(WaitUntil([&] {
    subscriber->RequestRevision(2);
    return subscriber->GetAppliedRecordCount() == 2;
  }));
  EXPECT_EQ(subscriber->GetHeadRevision(), 2);
}

TEST_F(LogServiceTest, RefusesNewWritesWhileAFollowerIsFull) {
  follower_.SetWriteRefusal("items", "no memory");
  uint64_t id = 1;
  ASSERT_TRUE(WaitUntil([&] { return !AppendId(++id).ok(); }));
  EXPECT_THAT(AppendId(id), IsError(StatusCode::kResourceExhausted, "no memory"));
  EXPECT_EQ(AppendId(1).value(), 1);
  follower_.SetWriteRefusal("items", "");
  EXPECT_TRUE(WaitUntil([&] { return AppendId(id).value_or(0) == id; }));
}

TEST_F(LogServiceTest, ARefusalAfterAnAttemptWithoutAResultIsAnUnknownOutcome) {
  const auto old_catalog = std::make_shared<FakeCatalog>();
  old_catalog->is_leader = false;
  old_catalog->has_writes = true;
  old_catalog->term = catalog_->term.load();
  catalog_->dropped_version = 1;
  EXPECT_THAT(AppendId(2), IsError(StatusCode::kNotFound, "does not exist"));
  // The client asks the second controller first, which commits but cannot acknowledge.
  first_.leader.Exchange(second_.leader.Exchange(
      leaders_.emplace_back(std::make_shared<LogLeader>(store_, old_catalog))));
  const auto client =
      LogClient::Create({second_.server->address(), first_.server->address()}, *security_).value();
  std::promise<absl::StatusOr<uint64_t>> result;
  client->StartAppend(CreateDeleteCall(2, 2), Clock::now() + std::chrono::minutes(2),
                      [&](const auto& revision) { result.set_value(revision); });
  EXPECT_THAT(result.get_future().get(), IsError(StatusCode::kUnknown, "does not exist"));
  EXPECT_EQ(StoredLog(store_, "items").ReadHead().value().end.revision, 2);
}

TEST_F(LogServiceTest, AnAppendNeedsTheWriteTokenOnceAllNodesSendIt) {
  const SecurityOptions worker_options = {.cluster_token = std::string(kMinTokenBytes, 'c')};
  SecurityOptions node_options = worker_options;
  node_options.write_token = std::string(kMinTokenBytes, 'w');
  const auto node_security = Security::Load(node_options).value();
  Controller controller(*node_security);
  controller.leader.Exchange(leaders_.back());
  const auto append_with_tokens = [&](const SecurityOptions& options) {
    std::promise<absl::Status> result;
    const auto client =
        LogClient::Create({controller.server->address()}, *Security::Load(options).value()).value();
    client->StartAppend(CreateDeleteCall(2, 2), Clock::now() + std::chrono::minutes(2),
                        [&](const auto& revision) { result.set_value(revision.status()); });
    return result.get_future().get();
  };
  EXPECT_THAT(append_with_tokens(worker_options),
              IsError(StatusCode::kPermissionDenied, "write token"));
  EXPECT_OK(append_with_tokens(node_options));
  catalog_->has_old_node = true;
  EXPECT_OK(append_with_tokens(worker_options));
}

TEST_F(LogServiceTest, DelaysWritesWhileAFollowerIsBehind) {
  std::atomic<bool> is_blocked = false;
  Subscriber subscriber(follower_, 0, [&] { EXPECT_TRUE(WaitUntil([&] { return !is_blocked; })); });
  subscriber.WaitForIds(1);
  // A refusal that takes effect shows that the follower is connected to the leader.
  follower_.SetWriteRefusal("items", "no memory");
  uint64_t id = 1;
  ASSERT_TRUE(WaitUntil([&] { return !AppendId(++id).ok(); }));
  follower_.SetWriteRefusal("items", "");
  ASSERT_TRUE(WaitUntil([&] { return AppendId(id).ok(); }));
  subscriber.WaitForIds(id);

  is_blocked = true;
  absl::Status status;
  EXPECT_TRUE(WaitUntil([&] {
    ++id;
    status = Append(CreateDeleteCall(id, id, 10'000), std::chrono::milliseconds(500)).status();
    return !status.ok();
  }));
  EXPECT_EQ(status.code(), StatusCode::kDeadlineExceeded);
  is_blocked = false;
  EXPECT_EQ(Append(CreateDeleteCall(id, id, 10'000)).value(), id);
  EXPECT_EQ(subscriber.WaitForIds(id).back(), id);
}

TEST_F(LogServiceTest, ANewLeaderAdmitsNoWriteWithoutALoadReport) {
  idle_node_.reset();
  StartTerm(first_);
  EXPECT_FALSE(Append(CreateDeleteCall(2, 2), std::chrono::seconds(3)).ok());
  EXPECT_EQ(StoredLog(store_, "items").ReadHead().value().end.revision, 1);
  Subscriber subscriber(follower_);
  EXPECT_EQ(AppendId(2).value(), 2);
}

TEST_F(LogServiceTest, AFollowerOfTheReleaseWithoutLoadReportsKeepsWritesGoing) {
  idle_node_.reset();
  StartTerm(first_);
  const PeriodicThread old_node(std::chrono::milliseconds(10),
                                [this] { client_->PollLogs({}, {}).IgnoreError(); });
  EXPECT_EQ(AppendId(2).value(), 2);
}

TEST_F(LogServiceTest, RefusesOnlyTheUpsertsOfATagThatAwaitsItsCompaction) {
  leaders_.back()->SetCompactionState({.upsert_refusals = {{{"items", "old"}, "too many rows"}}});
  const auto upsert_row = [&](uint64_t id, const std::string& model_tag) {
    pb::AppendRequest call = CreateDeleteCall(id, id);
    call.mutable_record()->set_kind(pb::WRITE_KIND_UPSERT);
    call.mutable_record()->set_model_tag(model_tag);
    call.mutable_record()->set_dimension(1);
    call.mutable_record()->add_vectors(1);
    return Append(std::move(call));
  };
  EXPECT_THAT(upsert_row(2, "old"), IsError(StatusCode::kResourceExhausted, "too many rows"));
  EXPECT_EQ(upsert_row(3, "new").value(), 2);
  EXPECT_EQ(AppendId(4).value(), 3);
  leaders_.back()->SetCompactionState({});
  EXPECT_EQ(upsert_row(2, "old").value(), 4);
}

TEST_F(LogServiceTest, ASubscriptionStopsAtAMissingSegmentUntilItReturns) {
  ASSERT_OK(AppendId(2));
  ASSERT_OK(AppendId(3));
  const std::string key = store_.List("log/items/segments").value()[1].key;
  const std::string bytes = store_.Read(key).value();
  ASSERT_OK(store_.Delete(key));
  Subscriber subscriber(follower_);
  ASSERT_TRUE(WaitUntil([&] { return absl::IsDataLoss(subscriber->GetError()); }));
  EXPECT_THAT(subscriber->CheckFreshness(), IsError(StatusCode::kUnavailable, key));
  EXPECT_FALSE(subscriber->HasCaughtUp());
  ASSERT_OK(store_.WriteIfAbsent(key, bytes));
  EXPECT_THAT(subscriber.WaitForIds(3), ElementsAre(1, 2, 3));
}

TEST_F(LogServiceTest, ANewLeaderWaitsForTheReportOfANodeBeforeItWrites) {
  ASSERT_OK(AppendId(2));
  Subscriber subscriber(follower_);
  subscriber.WaitForIds(2);
  EndTerm();
  leaders_.clear();
  catalog_->heads.Clear();
  catalog_->node_count = 1;
  ASSERT_OK(store_.Delete(store_.List("log/items/segments").value().front().key));
  StartTerm(first_);
  EXPECT_THAT(AppendId(3), IsError(StatusCode::kDataLoss, "a node has revision 2"));
}

class TwoNodeLogTest : public LogServiceTest {
 protected:
  // Replaces the leader once the store is down, and waits until earlier observations have expired.
  void ChangeLeaderWithoutTheStore(std::set<std::string> node_ids) {
    store_.set_available(false);
    {
      const std::lock_guard lock(catalog_->mutex);
      catalog_->node_ids = std::move(node_ids);
    }
    StartTerm(first_);
    std::this_thread::sleep_for(kMaxStaleness);
  }

  std::unique_ptr<LogClient> CreateClient() const {
    return LogClient::Create({first_.server->address(), second_.server->address()}, *security_)
        .value();
  }

  const std::unique_ptr<LogClient> client_a_ = CreateClient();
  const std::unique_ptr<LogClient> client_b_ = CreateClient();
  PollingFollower node_a_{store_, *client_a_, "a"};
  PollingFollower node_b_{store_, *client_b_, "b"};
};

TEST_F(TwoNodeLogTest, OnlyTheReportsOfAllNodesProveFreshnessWithoutTheStore) {
  Subscriber subscriber_a(node_a_);
  Subscriber subscriber_b(node_b_);
  subscriber_a.WaitForIds(1);
  subscriber_b.WaitForIds(1);
  ChangeLeaderWithoutTheStore({"a", "b", "c"});
  EXPECT_THAT(subscriber_a->CheckFreshness(), IsError(StatusCode::kUnavailable, "10 s behind"));
  {
    const std::lock_guard lock(catalog_->mutex);
    catalog_->node_ids.erase("c");
  }
  EXPECT_TRUE(WaitUntil([&] { return subscriber_a->CheckFreshness().ok(); }));
}

TEST_F(TwoNodeLogTest, AWriteThatOnlyItsNodeHasSeenMakesTheOthersStale) {
  // Node b polls nothing before its first subscription.
  absl::Notification is_acknowledged;
  client_b_->StartAppend(CreateDeleteCall(2, 2), Clock::now() + std::chrono::minutes(2),
                         [&](const auto&) { is_acknowledged.Notify(); });
  is_acknowledged.WaitForNotification();
  EndTerm();
  // Both nodes then observe revision 1, as if they had read the store before the write.
  ASSERT_OK(store_.Delete(store_.List("log/items/segments").value().front().key));
  Subscriber subscriber_a(node_a_);
  Subscriber subscriber_b(node_b_);
  subscriber_a.WaitForIds(1);
  subscriber_b.WaitForIds(1);
  ChangeLeaderWithoutTheStore({"a", "b"});
  EXPECT_TRUE(WaitUntil([&] { return subscriber_a->GetHeadRevision() == 2; }));
  EXPECT_THAT(subscriber_a->CheckFreshness(), IsError(StatusCode::kUnavailable, "10 s behind"));
}

TEST_F(LogServiceTest, ADroppedIndexPassesNoWriteToItsSuccessor) {
  catalog_->dropped_version = 1;
  EXPECT_THAT(AppendId(2), IsError(StatusCode::kNotFound, "does not exist"));
  ASSERT_OK(leaders_.back()->DiscardRecordsIfDropped("items"));
  catalog_->reserved_version = 2;
  EXPECT_THAT(AppendId(2), IsError(StatusCode::kNotFound, "was dropped"));
  pb::AppendRequest call = CreateDeleteCall(1, 9);
  call.set_version(2);
  EXPECT_EQ(Append(call).value(), 3);
  ASSERT_OK(leaders_.back()->DiscardRecordsIfDropped("items"));
  EXPECT_THAT(Subscriber(follower_, 2).WaitForIds(1), ElementsAre(9));
}

}  // namespace
}  // namespace flashvec

// Real controllers, workers, etcd and builds in one process. There is no serving node, so the
// builds are stored and not published; tests/ covers publication and process faults.
#include "control/controller.h"

#include <array>
#include <atomic>
#include <limits>
#include <set>

#include <absl/strings/str_cat.h>

#include "build/testing/local_build.h"
#include "build/verification/verify_version.h"
#include "build/worker.h"
#include "catalog/build_catalog.h"
#include "catalog/testing/etcd_server.h"
#include "control/dependency_monitor.h"
#include "dataset/generator.h"
#include "etcd/etcd.grpc.pb.h"
#include "flashvec/internal/build_task.pb.h"
#include "flashvec/internal/worker_service.grpc.pb.h"
#include "flashvec/v1/admin_service.grpc.pb.h"
#include "flashvec/v1/build_service.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/leader_channel.h"
#include "rpc/testing/loopback_security.h"
#include "storage/objects/version_files.h"
#include "util/periodic_thread.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using Stub = v1::BuildService::Stub;
using TaskFunction = decltype(WorkerOptions::run_task);

constexpr size_t kVectorCount = 2000;
constexpr uint32_t kMiddleStage = 3;

class ControllerTest : public testing::Test {
 protected:
  ControllerTest() {
    WriteInput(EmbeddingGenerator::Create({.dimension = 8})->GenerateItems(0, kVectorCount));
    request_.set_index("items");
    request_.set_metric(v1::METRIC_L2);
    request_.set_min_k(1);
    request_.set_max_k(10);
    request_.set_partition_vector_count(500);
    request_.set_no_publish(true);
    StartController();
  }

  void WriteInput(const Matrix& vectors) {
    *request_.mutable_inputs() = WriteBuildInput(input_.path(), v1::METRIC_L2, vectors).inputs();
  }

  // Replaces the running controller.
  void StartController() {
    controller_.reset();
    const ControllerOptions options{
        .address = port_.GetAddress(),
        .leader_ttl = std::chrono::seconds(60),
        .etcd_history_retention = etcd_history_retention_,
        .build = {.retry_delay = std::chrono::milliseconds(1),
                  .quarantine_duration = std::chrono::milliseconds(1),
                  .garbage_collection_interval = std::chrono::milliseconds(100)}};
    controller_ = Controller::Start(options, security_, *etcd_, store_).value();
  }

  void StartWorker(TaskFunction run_task = RunTask) {
    const WorkerOptions options{.controller_addresses = {port_.GetAddress()},
                                .thread_count = 2,
                                .run_task = std::move(run_task)};
    worker_ = Worker::Start(options, *security_, store_).value();
  }

  // Attempts of kMiddleStage wait until they are stopped. Returns once one is waiting.
  void StartWorkerAndWaitForMiddleStage() {
    StartWorker([this](const pb::Task& task, auto prefix, auto& store, const auto& stop_token) {
      if (task.id().stage() == kMiddleStage) {
        has_reached_middle_stage_ = true;
        SleepUnlessStopped(std::chrono::hours(1), stop_token);
        return absl::StatusOr<pb::TaskResult>(absl::CancelledError());
      }
      return RunTask(task, prefix, store, stop_token);
    });
    ASSERT_TRUE(WaitUntil([&] { return has_reached_middle_stage_.load(); }));
  }

  v1::BuildInfo WaitForBuild(uint64_t version) {
    v1::GetBuildRequest request;
    request.set_index(request_.index());
    request.set_version(version);
    request.set_wait_seconds(1);
    v1::BuildInfo build;
    EXPECT_TRUE(WaitUntil([&] {
      build = channel_->Call(&Stub::GetBuild, request).value();
      return IsFinal(build.state());
    }));
    return build;
  }

  uint64_t StartBuild() { return channel_->Call(&Stub::StartBuild, request_).value().version(); }
  v1::BuildInfo RunBuild() { return WaitForBuild(StartBuild()); }

  pb::ObjectRef GetManifestRef(uint64_t version) {
    return BuildCatalog(*etcd_, {}).ListBuilds().value().at(version - 1).record.manifest();
  }

  // Verifies the version, and returns the checksum of each partition's lists.
  std::vector<uint64_t> GetListChecksums(const v1::BuildInfo& build) {
    EXPECT_EQ(build.state(), v1::BUILD_STATE_STORED) << build.error();
    const auto manifest = ReadManifest(*store_, GetManifestRef(build.version())).value();
    EXPECT_EQ(VerifyVersion(*store_, manifest, 2).value().primary_count, kVectorCount);
    std::vector<uint64_t> checksums;
    for (const auto& partition : manifest.partitions()) {
      checksums.push_back(partition.lists().checksum());
    }
    return checksums;
  }

  std::set<std::string> GetVersionKeys(uint64_t version) {
    const pb::ObjectRef manifest_ref = GetManifestRef(version);
    std::vector<std::string> keys = ListVersionKeys(ReadManifest(*store_, manifest_ref).value());
    keys.push_back(manifest_ref.key());
    return {keys.begin(), keys.end()};
  }

  bool WaitUntilBuildObjectsAre(const std::set<std::string>& expected_keys) {
    return WaitUntil([&] {
      // A listing can fail while directories are being deleted.
      const auto objects = store_->List("builds");
      return objects.ok() && std::ranges::equal(*objects, expected_keys, {}, &ObjectInfo::key);
    });
  }

  TemporaryDirectory input_;
  TemporaryDirectory store_directory_;
  std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = store_directory_.path()}).value();
  std::shared_ptr<const Security> security_ = CreateLoopbackSecurity();
  EtcdServer etcd_server_;
  std::unique_ptr<EtcdClient> etcd_ = etcd_server_.CreateClient();
  ReservedPort port_;
  std::unique_ptr<LeaderChannel> channel_ =
      LeaderChannel::Create({port_.GetAddress()}, *security_, Role::kAdmin).value();
  v1::StartBuildRequest request_;
  Duration etcd_history_retention_ = std::chrono::hours(1);
  std::atomic<bool> has_reached_middle_stage_ = false;
  std::unique_ptr<Controller> controller_;
  std::unique_ptr<Worker> worker_;
};

TEST_F(ControllerTest, BuildLeavesOnlyItsVersionInTheStoreAndNoTasksInEtcd) {
  StartWorker();
  const v1::BuildInfo build = RunBuild();
  EXPECT_EQ(build.vector_count(), kVectorCount);
  EXPECT_GT(build.cpu_seconds(), 0);
  ASSERT_TRUE(WaitUntilBuildObjectsAre(GetVersionKeys(build.version())));
  EXPECT_GT(GetListChecksums(build).size(), 1);
  EXPECT_THAT(etcd_->GetPrefix("tasks/")->entries, testing::IsEmpty());
}

TEST_F(ControllerTest, NextLeaderContinuesFromCommittedWork) {
  request_.set_request_id("repeated");
  const uint64_t version = StartBuild();
  StartWorkerAndWaitForMiddleStage();
  StartController();
  EXPECT_EQ(StartBuild(), version);
  worker_.reset();
  StartWorker([](const pb::Task& task, auto prefix, auto& store, const auto& stop_token) {
    EXPECT_GE(task.id().stage(), kMiddleStage);
    return RunTask(task, prefix, store, stop_token);
  });
  EXPECT_THAT(GetListChecksums(WaitForBuild(version)), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(StartBuild(), version);
}

TEST_F(ControllerTest, RecomputesOutputsThatAreLostAfterTheirCommit) {
  StartWorker();
  const std::vector<uint64_t> expected_checksums = GetListChecksums(RunBuild());
  worker_.reset();

  // The first task of a later stage deletes the outputs of all earlier stages.
  StartWorker([has_deleted = std::make_shared<std::atomic<bool>>(false)](
                  const pb::Task& task, auto prefix, auto& store, const auto& stop_token) {
    if (task.id().stage() == kMiddleStage + 2 && !has_deleted->exchange(true)) {
      for (uint32_t stage = 0; stage < task.id().stage(); ++stage) {
        EXPECT_OK(store.DeleteAll(absl::StrCat(GetObjectPrefix(prefix), "/attempts/", stage)));
      }
    }
    return RunTask(task, prefix, store, stop_token);
  });
  const v1::BuildInfo build = RunBuild();
  EXPECT_EQ(GetListChecksums(build), expected_checksums);
  EXPECT_GT(build.stages(0).recomputed_task_count(), 0);
}

TEST_F(ControllerTest, RecomputesDeletedInputsOfAnOutputThatIsLost) {
  StartWorker();
  const std::vector<uint64_t> expected_checksums = GetListChecksums(RunBuild());
  worker_.reset();

  // The first task that verifies lists loses them, and so does the first for the stored rows.
  StartWorker([has_deleted = std::make_shared<std::array<std::atomic<bool>, 2>>()](
                  const pb::Task& task, auto prefix, auto& store, const auto& stop_token) {
    pb::TaskInput input;
    EXPECT_TRUE(input.ParseFromString(task.input()));
    const bool verifies_rows = input.kind() == pb::TASK_VERIFY_ROWS;
    if ((input.kind() == pb::TASK_VERIFY || verifies_rows) &&
        !has_deleted->at(verifies_rows ? 1 : 0).exchange(true)) {
      for (const pb::TaskResult& producer : input.producers()) {
        EXPECT_OK(store.Delete(producer.summary().key()));
      }
    }
    return RunTask(task, prefix, store, stop_token);
  });
  const v1::BuildInfo build = RunBuild();
  EXPECT_EQ(GetListChecksums(build), expected_checksums);
  const auto assign = std::ranges::find(build.stages(), "assign", &v1::BuildStage::name);
  EXPECT_GT(assign->recomputed_task_count(), 0);
}

TEST_F(ControllerTest, OutputThatIsAlwaysDamagedFailsTheBuild) {
  StartWorker([](const pb::Task& task, auto prefix, auto& store, const auto& stop_token) {
    absl::StatusOr<pb::TaskResult> result = RunTask(task, prefix, store, stop_token);
    EXPECT_OK(store.Write(result.value().summary().key(), "truncated"));
    return result;
  });
  const v1::BuildInfo build = RunBuild();
  EXPECT_EQ(build.state(), v1::BUILD_STATE_FAILED);
  EXPECT_THAT(build.error(), testing::HasSubstr("still damaged after 3 recomputations"));
}

TEST_F(ControllerTest, RepeatedErrorFailsTheBuildWithItsCause) {
  StartWorker([](auto&&...) { return absl::UnavailableError("the disk is full"); });
  const v1::BuildInfo build = RunBuild();
  EXPECT_EQ(build.state(), v1::BUILD_STATE_FAILED);
  EXPECT_THAT(build.error(), testing::HasSubstr("failed 8 times: the disk is full"));
}

TEST_F(ControllerTest, BadInputFailsTheBuildAndLeavesNothing) {
  Matrix vectors(kVectorCount, 8);
  vectors.row(1234)[0] = std::numeric_limits<float>::quiet_NaN();
  WriteInput(vectors);
  StartWorker();
  const v1::BuildInfo build = RunBuild();
  EXPECT_EQ(build.error_code(), static_cast<int>(StatusCode::kInvalidArgument));
  EXPECT_THAT(build.error(), testing::HasSubstr("1234"));
  EXPECT_TRUE(WaitUntilBuildObjectsAre({}));
}

TEST_F(ControllerTest, ErrorThatIsNotUtf8ReachesTheOperator) {
  StartWorker([](auto&&...) { return absl::InvalidArgumentError("caf\xe9"); });
  EXPECT_THAT(RunBuild().error(), testing::HasSubstr(R"(caf\xe9)"));
}

TEST_F(ControllerTest, InvalidRequestCreatesNoIndex) {
  request_.set_recall_target(2);
  EXPECT_THAT(channel_->Call(&Stub::StartBuild, request_),
              IsError(StatusCode::kInvalidArgument, "target"));
  request_.set_index("../items");
  EXPECT_THAT(channel_->Call(&Stub::StartBuild, request_),
              IsError(StatusCode::kInvalidArgument, "index"));
  const auto status = channel_->Call(&v1::AdminService::Stub::GetClusterStatus, {});
  EXPECT_THAT(status.value().indexes(), testing::IsEmpty());
}

TEST_F(ControllerTest, CancellationStopsWorkersAndDeletesTheOutput) {
  v1::CancelBuildRequest cancellation;
  cancellation.set_index(request_.index());
  cancellation.set_version(StartBuild());
  StartWorkerAndWaitForMiddleStage();
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(channel_->Call(&Stub::CancelBuild, cancellation)->state(), v1::BUILD_STATE_CANCELLED);
  }
  EXPECT_TRUE(WaitUntilBuildObjectsAre({}));

  // The worker's threads become free only if the controller revokes their attempts.
  has_reached_middle_stage_ = false;
  StartBuild();
  EXPECT_TRUE(WaitUntil([&] { return has_reached_middle_stage_.load(); }));
}

TEST_F(ControllerTest, CollectsLateOutputAndDroppedIndexButNoUnknownPrefix) {
  const std::string foreign_key = CreateObjectPrefix("items", 1) + "/attempts/0/output";
  ASSERT_OK(store_->Write(foreign_key, "written by another cluster"));
  StartWorker();
  const v1::BuildInfo build = RunBuild();
  const uint64_t version = build.version();
  std::set<std::string> expected_keys = GetVersionKeys(version);
  expected_keys.insert(foreign_key);
  ASSERT_TRUE(WaitUntilBuildObjectsAre(expected_keys));

  const std::string object_prefix(GetObjectPrefix(GetManifestRef(version).key()));
  ASSERT_OK(store_->Write(object_prefix + "/late", "written by a worker that was paused"));
  ASSERT_TRUE(WaitUntilBuildObjectsAre(expected_keys));

  // A restored catalog has no build records.
  controller_.reset();
  ASSERT_OK(etcd_->Commit(EtcdTransaction().DeletePrefix("builds/")));
  StartController();
  ASSERT_TRUE(WaitUntil([&] { return !etcd_->GetPrefix("builds/")->entries.empty(); }));
  pb::BuildRecord record;
  ASSERT_TRUE(record.ParseFromString(etcd_->GetPrefix("builds/")->entries.at(0).value));
  EXPECT_EQ(record.info().version(), version);
  EXPECT_EQ(record.info().progress(), 1);
  EXPECT_GE(record.info().start_unix_seconds(), build.start_unix_seconds());
  v1::DropIndexRequest drop;
  drop.set_index(request_.index());
  ASSERT_OK(channel_->Call(&v1::AdminService::Stub::DropIndex, drop));
  EXPECT_TRUE(WaitUntilBuildObjectsAre({foreign_key}));
}

TEST_F(ControllerTest, DeletesOldRecordsAndReportsEtcdHistoryWithoutCompactingIt) {
  etcd_history_retention_ = {};
  StartController();
  pb::BuildRecord old_record;
  old_record.set_object_prefix(CreateObjectPrefix("items", 1));
  old_record.mutable_info()->set_state(v1::BUILD_STATE_FAILED);
  ASSERT_OK_AND_ASSIGN(const EtcdRevision revision,
                       etcd_->Commit(EtcdTransaction().Put(old_record.object_prefix(),
                                                           old_record.SerializeAsString())));
  ASSERT_TRUE(WaitUntil([&] { return etcd_->GetPrefix("builds/")->entries.empty(); }));

  etcdserverpb::KV::Stub etcd(
      CreateGrpcChannel(etcd_server_.GetOptions().endpoints[0], *security_, std::nullopt).value());
  const auto has_history_warning = [&] {
    const auto status =
        channel_->Call(&v1::AdminService::Stub::GetClusterStatus, v1::GetClusterStatusRequest());
    return std::ranges::any_of(status.value().warnings(), [](const std::string& warning) {
      return warning.ends_with("auto-compaction-retention");
    });
  };
  EXPECT_TRUE(WaitUntil(has_history_warning));
  EXPECT_OK(etcd_->ReadAtRevision(revision).status());
  EXPECT_TRUE(WaitUntil([&] {
    etcdserverpb::CompactRequest request;
    request.set_revision(etcd_->Commit(EtcdTransaction().Put("key", "value")).value());
    grpc::ClientContext context;
    etcdserverpb::IgnoredResponse response;
    return etcd.Compact(&context, request, &response).ok() && !has_history_warning();
  }));
}

TEST(DependencyMonitorTest, ComparesEtcdVersionsNumerically) {
  for (const char* version : {"3.5.13", "3.5.100", "3.6.0-rc.1", "3.10.0", "4.0.0"}) {
    EXPECT_TRUE(IsSupportedEtcdVersion(version)) << version;
  }
  for (const char* version : {"3.4.16", "3.4.37", "3.5.2", "3.6", ""}) {
    EXPECT_FALSE(IsSupportedEtcdVersion(version)) << version;
  }
}

TEST_F(ControllerTest, KeepsTheLast100RecordsOfEachIndex) {
  const auto add_record = [&](const std::string& index, uint64_t version) {
    pb::BuildRecord record;
    record.set_object_prefix(CreateObjectPrefix(index, version));
    v1::BuildInfo& info = *record.mutable_info();
    info.set_index(index);
    info.set_version(version);
    info.set_state(v1::BUILD_STATE_FAILED);
    info.set_start_unix_seconds(std::time(nullptr));
    ASSERT_OK(
        etcd_->Commit(EtcdTransaction().Put(record.object_prefix(), record.SerializeAsString())));
  };
  add_record("other", 1);
  for (uint64_t version = 1; version <= 103; ++version) add_record("items", version);

  const BuildCatalog catalog(*etcd_, {});
  ASSERT_TRUE(WaitUntil([&] { return catalog.ListBuilds("items")->size() == 100; }));
  EXPECT_EQ(catalog.ListBuilds("items")->front().record.info().version(), 4);
  EXPECT_EQ(catalog.ListBuilds("other")->size(), 1);
}

TEST_F(ControllerTest, EachMethodRequiresItsRole) {
  security_ = Security::Load({.query_token = "query-token-for-tests",
                              .admin_token = "admin-token-for-tests",
                              .cluster_token = "cluster-token-for-tests"})
                  .value();
  controller_ = Controller::Start({}, security_, *etcd_, store_).value();
  const auto connect = [&](Role role) {
    return LeaderChannel::Create({controller_->address()}, *security_, role).value();
  };
  const auto is_denied = IsError(StatusCode::kPermissionDenied, "");
  using WorkerStub = pb::WorkerService::Stub;
  EXPECT_OK(connect(Role::kQuery)->Call(&Stub::ListBuilds, {}));
  EXPECT_THAT(connect(Role::kCluster)->Call(&Stub::StartBuild, request_), is_denied);
  EXPECT_THAT(connect(Role::kQuery)->Call(&Stub::CancelBuild, {}), is_denied);
  EXPECT_THAT(connect(Role::kQuery)->Call(&Stub::GetBuildSettings, {}), is_denied);
  EXPECT_THAT(connect(Role::kAdmin)->Call(&WorkerStub::AcquireTask, {}), is_denied);
  EXPECT_THAT(connect(Role::kAdmin)->Call(&WorkerStub::Heartbeat, {}), is_denied);
  EXPECT_THAT(connect(Role::kAdmin)->Call(&WorkerStub::ReportAttempt, {}), is_denied);
}

TEST_F(ControllerTest, AWorkerOfAnotherReleaseGetsNoTask) {
  const uint64_t version = StartBuild();
  pb::AcquireTaskRequest request;
  request.mutable_worker()->set_id("old");
  request.mutable_worker()->set_thread_count(1);
  request.mutable_worker()->set_release("0.0.1");
  const absl::Status status =
      channel_->Call(&pb::WorkerService::Stub::AcquireTask, request).status();
  EXPECT_THAT(status, IsError(StatusCode::kFailedPrecondition, "release 0.0.1"));
  // A worker reports the mismatch in its heartbeats.
  pb::HeartbeatRequest heartbeat;
  *heartbeat.mutable_worker() = request.worker();
  heartbeat.mutable_worker()->set_error(status.message());
  ASSERT_OK(channel_->Call(&pb::WorkerService::Stub::Heartbeat, heartbeat));
  ASSERT_OK_AND_ASSIGN(const auto response,
                       channel_->Call(&Stub::ListWorkers, v1::ListWorkersRequest()));
  EXPECT_EQ(response.workers(0).state(), v1::WORKER_STATE_QUARANTINED);
  StartWorker();
  EXPECT_EQ(WaitForBuild(version).state(), v1::BUILD_STATE_STORED);
}

TEST_F(ControllerTest, ABuildOfAnotherReleaseIsNotResumed) {
  const uint64_t version = StartBuild();
  controller_.reset();
  ASSERT_OK_AND_ASSIGN(const EtcdRevision revision,
                       etcd_->Commit(EtcdTransaction().Put("fence", "")));
  const BuildCatalog catalog(*etcd_, {"fence", revision});
  StoredBuild build = catalog.ListBuilds().value().front();
  build.record.set_release("0.0.1");
  ASSERT_OK(catalog.WriteBuild(build));
  StartController();
  StartWorker();
  EXPECT_THAT(WaitForBuild(version).error(), testing::HasSubstr("started by release 0.0.1"));
}

TEST_F(ControllerTest, NoBuildStartsWhileANodeCannotReadItsFormat) {
  pb::NodeRecord node;
  node.set_id("old");
  ASSERT_OK(etcd_->Commit(EtcdTransaction()
                              .Put(GetNodeKey("old"), node.SerializeAsString())
                              .Put(GetNodeLeaseKey("old"), "")));
  // The watch of the running controller may not have delivered the node yet.
  StartController();
  EXPECT_THAT(channel_->Call(&Stub::StartBuild, request_),
              IsError(StatusCode::kFailedPrecondition, "upgrade old first"));
}

}  // namespace
}  // namespace flashvec

#include "catalog/build_catalog.h"

#include "catalog/leader_election.h"
#include "catalog/testing/etcd_server.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;

StoredBuild CreateRunningBuild(const std::string& index) {
  StoredBuild build;
  build.record.set_object_prefix(CreateObjectPrefix(index, 1));
  build.record.mutable_info()->set_state(v1::BUILD_STATE_RUNNING);
  return build;
}

class BuildCatalogTest : public testing::Test {
 protected:
  size_t CountResults() { return catalog_.ListResults(build_.record.object_prefix())->size(); }

  EtcdServer server_;
  std::unique_ptr<EtcdClient> etcd_ = server_.CreateClient();
  std::unique_ptr<Leadership> leadership_ =
      Leadership::TryAcquire(*etcd_, "leader", std::chrono::minutes(10)).value();
  BuildCatalog catalog_{*etcd_, leadership_->fence()};
  StoredBuild build_ = CreateRunningBuild("items");
  std::vector<pb::TaskResult> one_result_{1};
};

TEST_F(BuildCatalogTest, RepeatedWriteTakesEffectOnce) {
  StoredBuild without_response = build_;
  ASSERT_OK(catalog_.WriteBuild(build_, {.added_results = one_result_}));
  ASSERT_OK(catalog_.WriteBuild(without_response, {.added_results = one_result_}));
  EXPECT_EQ(without_response.revision, build_.revision);
  EXPECT_EQ(CountResults(), 1);
}

TEST_F(BuildCatalogTest, TaskHasOneResultUntilItIsDiscarded) {
  ASSERT_OK(catalog_.WriteBuild(build_, {.added_results = one_result_}));
  EXPECT_THAT(catalog_.WriteBuild(build_, {.added_results = one_result_}),
              IsError(StatusCode::kAborted, ""));
  ASSERT_OK(catalog_.WriteBuild(build_, {.discarded_results = {&one_result_[0].id(), 1}}));
  ASSERT_OK(catalog_.WriteBuild(build_, {.added_results = one_result_}));

  build_.record.mutable_info()->set_state(v1::BUILD_STATE_WAITING);
  ASSERT_OK(catalog_.WriteBuild(build_));
  EXPECT_EQ(CountResults(), 0);
}

TEST_F(BuildCatalogTest, DeposedLeaderCannotCommit) {
  ASSERT_OK(catalog_.WriteBuild(build_));
  leadership_.reset();
  EXPECT_THAT(catalog_.WriteBuild(build_, {.added_results = one_result_}),
              IsError(StatusCode::kPermissionDenied, "leader"));
  EXPECT_EQ(CountResults(), 0);
}

TEST_F(BuildCatalogTest, SeparatesIndexesWhoseNamesShareAPrefix) {
  StoredBuild other = CreateRunningBuild("items2");
  ASSERT_OK(catalog_.WriteBuild(build_));
  ASSERT_OK(catalog_.WriteBuild(other));
  EXPECT_EQ(catalog_.ListBuilds("items")->size(), 1);
  EXPECT_EQ(catalog_.ListBuilds()->size(), 2);
  EXPECT_EQ(GetObjectPrefix(other.record.object_prefix() + "/a/b"), other.record.object_prefix());
  EXPECT_EQ(GetObjectPrefix("catalog/a/b/c"), "");
}

TEST(ObjectPrefixTest, NamesItsVersion) {
  EXPECT_EQ(ParseBuildVersion(CreateObjectPrefix("7-items", 1002)), 1002);
  EXPECT_EQ(ParseBuildVersion("builds/items/other"), 0);
}

}  // namespace
}  // namespace flashvec

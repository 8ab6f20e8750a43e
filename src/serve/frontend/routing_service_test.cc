#include "serve/frontend/routing_service.h"

#include <gmock/gmock.h>

#include "serve/testing/built_version.h"
#include "util/hash.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;

class RoutingServiceTest : public ::testing::Test {
 protected:
  RoutingServiceTest() {
    const LoadedVersion version{.data = GetVersion().data,
                                .shards = {{.replicas = {0, 1}},
                                           {.replicas = {1}, .fallback_replicas = {0}},
                                           {.fallback_replicas = {0}}}};
    view_.indexes["test"] = {.name = "test",
                             .epoch = 7,
                             .denylist = std::make_shared<Denylist>(),
                             .current_versions = {{"", 1}},
                             .default_version = 1,
                             .versions = {{1, version}}};
    placement_request_.set_index("test");
    chunk_request_.set_index("test");
    chunk_request_.set_version(1);
    chunk_request_.set_table_id(GetPlacement(view_, placement_request_)->versions(0).table_id());
  }

  ServingView view_{.has_catalog = true, .members = {{.id = "local"}, {.id = "peer"}}};
  pb::GetPlacementRequest placement_request_;
  pb::GetTableChunkRequest chunk_request_;
  RoutingTableServer server_;
  TimePoint now_ = Clock::now();
};

TEST_F(RoutingServiceTest, ListsUnavailableReplicasOnlyIfAShardHasNoOther) {
  const uint64_t local_key = GetNodeKey(view_)->node_key();
  ASSERT_OK_AND_ASSIGN(const auto response, GetPlacement(view_, placement_request_));
  EXPECT_EQ(response.epoch(), 7);
  const auto& shards = response.versions(0).shards();
  EXPECT_THAT(shards[0].node_keys(), ElementsAre(local_key, HashBytes("peer")));
  EXPECT_THAT(shards[1].node_keys(), ElementsAre(HashBytes("peer")));
  EXPECT_THAT(shards[2].node_keys(), ElementsAre(local_key));

  placement_request_.set_model_tag("other");
  EXPECT_THAT(GetPlacement(view_, placement_request_),
              IsError(StatusCode::kFailedPrecondition, "model_tag"));
}

TEST_F(RoutingServiceTest, RefusesThePlacementWithoutAServingLease) {
  view_.lease = std::make_shared<ServingLease>(LeaseTime());
  EXPECT_THAT(GetPlacement(view_, placement_request_), IsError(StatusCode::kUnavailable, "lease"));
}

TEST_F(RoutingServiceTest, ServesTheTableAtALimitedRate) {
  const std::string& table = GetVersion().data->manifest().home_table();
  EXPECT_EQ(chunk_request_.table_id(), HashBytes(table));
  EXPECT_EQ(server_.GetChunk(view_, chunk_request_, now_)->chunk(), table);
  EXPECT_EQ(server_.GetChunk(view_, chunk_request_, now_)->chunk(), "");

  now_ += std::chrono::seconds(1);
  chunk_request_.set_offset(5);
  EXPECT_EQ(server_.GetChunk(view_, chunk_request_, now_)->chunk(), table.substr(5));
}

TEST_F(RoutingServiceTest, RefusesAnUnknownTableOrOffset) {
  chunk_request_.set_offset(GetVersion().data->manifest().home_table().size());
  EXPECT_THAT(server_.GetChunk(view_, chunk_request_, now_ + std::chrono::seconds(1)),
              IsError(StatusCode::kOutOfRange, "offset"));
  chunk_request_.set_table_id(1);
  EXPECT_THAT(server_.GetChunk(view_, chunk_request_, now_),
              IsError(StatusCode::kNotFound, "table_id"));
}

}  // namespace
}  // namespace flashvec

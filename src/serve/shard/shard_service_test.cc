#include <optional>

#include "rpc/native/rpc_channel.h"
#include "rpc/testing/loopback_security.h"
#include "serve/testing/built_version.h"
#include "serve/testing/in_process_node.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

TEST(ShardServiceTest, AFetchOfManyGroupsReturnsOnlyTheRequestedBytes) {
  constexpr size_t kMaxResponseBytes = 1 << 20;
  const std::shared_ptr<const VersionData> data = GetVersion().data;
  InProcessNode node(*GetVersion().store, data, {0}, /*cache_bytes=*/0);
  LoadedVersion version{.data = data, .shards = std::vector<ShardRoute>(BuiltVersion::kShardCount)};
  version.shards[0].local = node.GetShard(0);
  ServingView view{.has_catalog = true};
  view.members.push_back({.peer_address = node.address()});
  view.indexes["test"] = {.name = "test", .versions = {{1, version}}};
  node.thread().PostView(std::make_shared<ServingView>(std::move(view)));

  pb::ShardRequest request;
  request.set_index("test");
  request.set_version(1);
  request.set_list_set_id(data->list_set_id());
  request.set_max_response_bytes(kMaxResponseBytes);
  // Their blocks exceed the limit of a message.
  GroupId group{data->manifest().shards(0).partitions(0), 0};
  // A shard may hold only some groups of a partition.
  const size_t group_count =
      node.GetShard(0)->partitions().at(group.partition)->group_blocks.size();
  while (node.GetShard(0)->FindGroupBlock(group) == nullptr) ASSERT_LT(++group.index, group_count);
  request.mutable_block_ids()->Resize(500'000, group.Pack());
  asio::io_context context;
  ASSERT_OK_AND_ASSIGN(const auto channel,
                       RpcChannel::Create(context, node.address(), CreateLoopbackSecurity(),
                                          {.role = Role::kCluster}));
  std::optional<size_t> response_bytes;
  channel->Call(pb::NODE_METHOD_FETCH_GROUPS, request, [&](const auto& reply) {
    EXPECT_OK(reply);
    response_bytes = reply.value_or("").size();
  });
  ASSERT_TRUE(WaitUntil([&] {
    context.poll();
    return response_bytes.has_value();
  }));
  EXPECT_GE(response_bytes, kMaxResponseBytes);
  EXPECT_LT(response_bytes, 2 * kMaxResponseBytes);
}

}  // namespace
}  // namespace flashvec

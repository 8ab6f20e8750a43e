#include "serve/peers/peer_client.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "util/random_id.h"

namespace flashvec {
namespace {

void WriteScope(const ShardScope& scope, pb::ShardRequest& request) {
  request.set_index(scope.pinned.index->name);
  request.set_version(scope.data().version());
  request.set_list_set_id(scope.data().list_set_id());
  request.set_shard(scope.shard);
  request.set_is_batch(scope.priority == Priority::kBatch);
}

}  // namespace

PeerClient::PeerClient(asio::io_context& context, EventLoop& loop,
                       std::shared_ptr<const Security> security,
                       const RpcChannelOptions& channel_options, ThreadCounters& counters)
    : context_(context),
      security_(std::move(security)),
      channel_options_(channel_options),
      dispatcher_(loop, GenerateRandomId(), [&counters](DispatchEvent event) {
        counters.RecordEvent(event == DispatchEvent::kHedge ? Event::kHedge : Event::kFailover);
      }) {}

void PeerClient::InstallView(std::shared_ptr<const ServingView> view) {
  if (view->generation < view_->generation) return;
  // Every query copies the pointer, so each thread needs a reference count of its own.
  view_ = {std::make_shared<std::shared_ptr<const ServingView>>(view), view.get()};
  for (MemberIndex index = kLocalMember + 1; index < view_->members.size(); ++index) {
    const Member& member = view_->members[index];
    const Channel* previous = dispatcher_.FindChannel(index);
    if (previous != nullptr && previous->address() == member.peer_address) continue;
    dispatcher_.SetChannel(index, nullptr);
    if (member.peer_address.empty()) continue;
    auto channel = RpcChannel::Create(context_, member.peer_address, security_, channel_options_);
    if (channel.ok()) {
      dispatcher_.SetChannel(index, *std::move(channel));
    } else {
      spdlog::error("cannot connect to node {}: {}", member.id, channel.status().message());
    }
  }
}

bool PeerClient::IsAnyResponsive(std::span<const MemberIndex> members) const {
  return std::ranges::any_of(members, [this](MemberIndex member) {
    return dispatcher_.GetHealth(member) <= Health::kSuspected;
  });
}

Task<CallResult> PeerClient::CallShard(ShardScope scope, pb::NodeMethod method,
                                       pb::ShardRequest request, pb::ShardResponse& response) {
  WriteScope(scope, request);
  const CallOptions options{.method = static_cast<MethodNumber>(method),
                            .replicas = scope.route().replicas,
                            .fallback_nodes = scope.route().fallback_replicas,
                            .deadline = scope.deadline,
                            .allows_hedging = method != pb::NODE_METHOD_FETCH_GROUPS &&
                                              method != pb::NODE_METHOD_FETCH_LISTS,
                            .fails_fast = true};
  CallResult result = co_await dispatcher_.Call(options, request, response);
  absl::Status& status = result.status;
  if (!status.ok() && !absl::IsResourceExhausted(status) && !absl::IsDeadlineExceeded(status)) {
    status = absl::UnavailableError(
        absl::StrFormat("no replica of shard %d answered: %s", scope.shard, status.message()));
  }
  co_return result;
}

Task<CallResult> PeerClient::CallMember(MemberIndex member, ShardScope scope, pb::NodeMethod method,
                                        pb::ShardRequest request, pb::ShardResponse& response) {
  WriteScope(scope, request);
  const CallOptions options{.method = static_cast<MethodNumber>(method),
                            .replicas = {&member, 1},
                            .deadline = scope.deadline};
  co_return co_await dispatcher_.Call(options, request, response);
}

Task<absl::StatusOr<pb::ShardResponse>> PeerClient::FetchBlocks(ShardScope scope,
                                                                pb::NodeMethod method,
                                                                PackedIds ids) {
  // Far below the transport's message limit, whatever the size of the last block.
  constexpr uint32_t kMaxResponseBytes = 2 << 20;
  pb::ShardResponse result;
  while (result.blocks_size() < ids.size()) {
    pb::ShardRequest request;
    request.mutable_block_ids()->Assign(ids.begin() + result.blocks_size(), ids.end());
    request.set_max_response_bytes(kMaxResponseBytes);
    const int block_count = request.block_ids_size();
    pb::ShardResponse response;
    CO_RETURN_IF_ERROR((co_await CallShard(scope, method, std::move(request), response)).status);
    if (response.blocks().empty() || response.blocks_size() > block_count) {
      co_return absl::DataLossError(absl::StrFormat("a replica returned %d blocks instead of %d",
                                                    response.blocks_size(), block_count));
    }
    for (std::string& block : *response.mutable_blocks()) result.add_blocks(std::move(block));
  }
  co_return result;
}

}  // namespace flashvec

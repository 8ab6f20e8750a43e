#include "client/routing_source.h"

#include <optional>
#include <random>
#include <thread>
#include <utility>

#include <absl/strings/str_format.h>
#include <asio/post.hpp>

#include "flashvec/internal/peer.pb.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr uint64_t kMaxBusyDelayUs = 10'000;

}  // namespace

RoutingSource::RoutingSource(std::vector<std::string> addresses,
                             std::shared_ptr<const Security> security, std::stop_token stop_token)
    : addresses_(std::move(addresses)),
      security_(std::move(security)),
      stop_token_(std::move(stop_token)),
      random_(std::random_device()()),
      next_address_index_(random_.NextBelow(addresses_.size())) {}

absl::Status RoutingSource::Call(MethodNumber method, const google::protobuf::MessageLite& request,
                                 google::protobuf::MessageLite& response) {
  if (channel_ == nullptr) {
    const std::string& address = addresses_[next_address_index_++ % addresses_.size()];
    ASSIGN_OR_RETURN(channel_,
                     RpcChannel::Create(context_, address, security_, {.role = Role::kQuery}));
  }
  std::optional<absl::Status> status;
  channel_->Call(method, request, [&](const absl::StatusOr<std::string_view>& reply) {
    status = reply.ok() && !response.ParseFromString(*reply)
                 ? absl::DataLossError("the node sent a malformed response")
                 : reply.status();
  });
  const std::stop_callback interrupt(stop_token_, [this] { asio::post(context_, [] {}); });
  const TimePoint deadline = Clock::now() + kCallTimeout;
  while (!status) {
    if (stop_token_.stop_requested()) {
      status = absl::CancelledError("the client was destroyed");
    } else if (context_.run_one_until(deadline) == 0) {
      status = absl::UnavailableError(channel_->address() + " does not answer");
    }
  }
  if (!status->ok()) channel_ = nullptr;
  return *status;
}

absl::StatusOr<pb::GetPlacementResponse> RoutingSource::FetchPlacement(
    const pb::GetPlacementRequest& request, uint64_t min_epoch) {
  pb::GetPlacementResponse response;
  RETURN_IF_ERROR(Call(pb::NODE_METHOD_GET_PLACEMENT, request, response));
  if (response.epoch() >= min_epoch && !response.versions().empty()) return response;
  channel_ = nullptr;
  return absl::UnavailableError(
      absl::StrFormat("the node has no placement of epoch %d", min_epoch));
}

absl::StatusOr<std::shared_ptr<const HomeTable>> RoutingSource::FetchTableChunk(
    const std::string& index, const pb::VersionPlacement& version, std::string& bytes) {
  pb::GetTableChunkRequest request;
  request.set_index(index);
  request.set_version(version.version());
  request.set_table_id(version.table_id());
  request.set_offset(bytes.size());
  pb::GetTableChunkResponse response;
  RETURN_IF_ERROR(Call(pb::NODE_METHOD_GET_TABLE_CHUNK, request, response));
  if (response.chunk().empty()) {
    std::this_thread::sleep_for(std::chrono::microseconds(random_.NextBelow(kMaxBusyDelayUs)));
    return nullptr;
  }
  bytes += response.chunk();
  if (bytes.size() < version.table_bytes()) return nullptr;
  if (HashBytes(bytes) != version.table_id()) {
    return absl::DataLossError("the home table does not match its checksum");
  }
  ASSIGN_OR_RETURN(HomeTable table, HomeTable::Parse(bytes, version.shards().size()));
  return std::make_shared<const HomeTable>(std::move(table));
}

}  // namespace flashvec

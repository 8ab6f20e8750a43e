#include "serve/state/peer_probe.h"

#include <algorithm>
#include <chrono>

#include <absl/strings/str_cat.h>

#include "flashvec/internal/catalog_sync.grpc.pb.h"
#include "flashvec/v1/node_service.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/grpc_status.h"
#include "util/parallel.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

// The caller may be faster than the watch that delivers its record.
constexpr std::chrono::seconds kRecordTimeout(1);
constexpr std::chrono::milliseconds kRecordPollInterval(10);
constexpr std::chrono::seconds kConnectTimeout(2);
constexpr std::chrono::seconds kCallTimeout(4);
constexpr std::chrono::milliseconds kRetryDelay(250);
constexpr size_t kCallThreadCount = 16;

// Every port of a node also accepts gRPC.
absl::Status CheckNodeAnswers(const Security& security, const pb::ProbePeerRequest& request) {
  ASSIGN_OR_RETURN(const auto channel,
                   CreateGrpcChannel(request.address(), security, Role::kCluster));
  grpc::ClientContext context;
  SetCallTimeout(context, kConnectTimeout);
  v1::NodeStats stats;
  RETURN_IF_ERROR(
      FromGrpcStatus(v1::NodeService::Stub(channel).GetNodeStats(&context, {}, &stats)));
  if (stats.node_id() == request.node_id()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("node ", stats.node_id(), " has this address"));
}

}  // namespace

absl::StatusOr<pb::ProbePeerResponse> AnswerPeerProbe(const NodeState& state,
                                                      const Security& security,
                                                      const pb::ProbePeerRequest& request) {
  const auto is_caller = [&](const Member& member) {
    return member.id == request.node_id() && member.peer_address == request.address();
  };
  const TimePoint deadline = Clock::now() + kRecordTimeout;
  while (std::ranges::none_of(state.GetView()->members, is_caller)) {
    if (Clock::now() >= deadline) {
      return absl::NotFoundError("no node has this node_id and address");
    }
    std::this_thread::sleep_for(kRecordPollInterval);
  }
  pb::ProbePeerResponse response;
  if (const absl::Status status = CheckNodeAnswers(security, request); !status.ok()) {
    response.set_error(SanitizeMessage(absl::StrCat(request.address(), ": ", status.message())));
  }
  return response;
}

PeerProbe::PeerProbe(const pb::NodeRecord& identity, const Security& security,
                     WakeSignal& change_signal)
    : identity_(identity),
      security_(security),
      change_signal_(change_signal),
      reachability_(identity.id()),
      thread_([this](const std::stop_token& stop_token) {
        while (work_signal_.WaitForNotification(std::chrono::hours(1), stop_token)) {
          CallPendingPeers(stop_token);
        }
      }) {}

Reachability::Verdict PeerProbe::Evaluate(const Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  verdict_ = reachability_.Evaluate(catalog, Clock::now());
  if (!verdict_.pending_peers.empty()) work_signal_.Notify();
  return verdict_;
}

void PeerProbe::CallPendingPeers(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto peers = verdict_.pending_peers;
  lock.unlock();
  if (peers.empty()) return;
  RunInParallel(peers.size(), kCallThreadCount, [&](size_t index) {
    CallPeer(peers[index].first, peers[index].second, stop_token);
  });
  SleepUnlessStopped(kRetryDelay, stop_token);
  // For the timeouts, and for the next round.
  change_signal_.Notify();
}

void PeerProbe::CallPeer(const std::string& peer_id, const std::string& address,
                         const std::stop_token& stop_token) {
  const auto channel = CreateGrpcChannel(address, security_, Role::kCluster);
  if (!channel.ok()) return;
  pb::ProbePeerRequest request;
  request.set_node_id(identity_.id());
  request.set_address(identity_.addresses().peer());
  grpc::ClientContext context;
  SetCallTimeout(context, kCallTimeout);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  pb::ProbePeerResponse response;
  if (!pb::CatalogSyncService::Stub(*channel).ProbePeer(&context, request, &response).ok()) return;
  const std::lock_guard lock(mutex_);
  reachability_.AddAnswer(peer_id, response.error());
  change_signal_.Notify();
}

}  // namespace flashvec

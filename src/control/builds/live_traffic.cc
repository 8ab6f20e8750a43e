#include "control/builds/live_traffic.h"

#include <algorithm>
#include <string_view>

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "build/calibration/calibration.h"
#include "flashvec/internal/audit_service.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr size_t kMaxConcurrentCalls = 16;

// Returns one response for each channel, which is empty if the call failed.
template <typename Request, typename Response>
std::vector<Response> CallNodes(std::span<const std::shared_ptr<grpc::Channel>> channels,
                                grpc::Status (pb::AuditService::Stub::*method)(grpc::ClientContext*,
                                                                               const Request&,
                                                                               Response*),
                                const Request& request) {
  std::vector<Response> responses(channels.size());
  RunInParallel(channels.size(), kMaxConcurrentCalls, [&](size_t i) {
    grpc::ClientContext context;
    SetCallTimeout(context, kCallTimeout);
    pb::AuditService::Stub stub(channels[i]);
    const grpc::Status status = (stub.*method)(&context, request, &responses[i]);
    if (status.ok()) return;
    spdlog::debug("a node did not report its traffic: {}", status.error_message());
    responses[i].Clear();
  });
  return responses;
}

}  // namespace

std::vector<std::shared_ptr<grpc::Channel>> LiveTraffic::GetChannels(
    const v1::ClusterStatus& cluster) {
  const std::lock_guard lock(mutex_);
  const auto previous_channels = std::exchange(channel_by_address_, {});
  std::vector<std::shared_ptr<grpc::Channel>> channels;
  for (const v1::NodeInfo& node : cluster.nodes()) {
    if (node.state() == v1::NODE_STATE_DOWN) continue;
    const std::string& address = node.addresses().grpc();
    const auto previous = previous_channels.find(address);
    const auto channel = previous != previous_channels.end()
                             ? previous->second
                             : CreateGrpcChannel(address, *security_, Role::kCluster);
    if (!channel.ok()) {
      spdlog::warn("cannot audit node {}: {}", node.id(), channel.status().message());
      continue;
    }
    channels.push_back(channel_by_address_[address] = *channel);
  }
  return channels;
}

std::vector<v1::RecallAudit> LiveTraffic::FetchAudits(const v1::ClusterStatus& cluster) {
  std::vector<v1::RecallAudit> audits;
  for (const pb::GetAuditsResponse& response : CallNodes(
           GetChannels(cluster), &pb::AuditService::Stub::GetAudits, pb::GetAuditsRequest())) {
    audits.insert(audits.end(), response.audits().begin(), response.audits().end());
  }
  return audits;
}

absl::StatusOr<pb::LiveQueries> LiveTraffic::FetchQueries(const std::string& index,
                                                          const std::string& model_tag,
                                                          std::optional<Duration> max_age) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, fleet_->GetClusterStatus());
  const auto channels = GetChannels(cluster);
  pb::GetLiveQueriesRequest request;
  request.set_index(index);
  request.set_model_tag(model_tag);
  // Four times a node's even share allows for repeats and for uneven traffic.
  request.set_max_query_count(4 * kMaxCalibrationQueryCount / std::max<size_t>(channels.size(), 4));
  if (max_age) request.set_max_age_seconds(ToSeconds(*max_age));
  return MergeLiveQueries(CallNodes(channels, &pb::AuditService::Stub::GetLiveQueries, request),
                          kMaxCalibrationQueryCount);
}

size_t CountLiveQueries(const pb::LiveQueries& queries) {
  return queries.dimension() == 0 ? 0 : queries.values_size() / queries.dimension();
}

pb::LiveQueries MergeLiveQueries(std::span<const pb::LiveQueries> samples, size_t max_query_count) {
  pb::LiveQueries merged;
  if (samples.empty()) return merged;
  const pb::LiveQueries& largest = *std::ranges::max_element(samples, {}, CountLiveQueries);
  const size_t dimension = largest.dimension();
  merged.set_dimension(dimension);
  absl::flat_hash_set<std::string_view> distinct_queries;
  for (size_t row = 0; row < CountLiveQueries(largest); ++row) {
    for (const pb::LiveQueries& sample : samples) {
      if (distinct_queries.size() == max_query_count) return merged;
      if (sample.dimension() != dimension || row >= CountLiveQueries(sample)) continue;
      const float* query = sample.values().data() + row * dimension;
      const std::string_view bytes(reinterpret_cast<const char*>(query), dimension * sizeof(float));
      if (distinct_queries.insert(bytes).second) {
        merged.mutable_values()->Add(query, query + dimension);
      }
    }
  }
  return merged;
}

}  // namespace flashvec

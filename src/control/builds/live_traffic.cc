#include "control/builds/live_traffic.h"

#include <algorithm>
#include <span>
#include <thread>

#include <spdlog/spdlog.h>

#include "build/calibration/calibration.h"
#include "build/space/space_change.h"
#include "catalog/records.h"
#include "control/builds/sample_merging.h"
#include "flashvec/internal/audit_service.grpc.pb.h"
#include "flashvec/v1/node_service.grpc.pb.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr size_t kMaxConcurrentCalls = 16;

// A serving thread of the node copies and sends each response, and answers no query meanwhile.
constexpr uint32_t kAnswerPageBytes = 128 << 10;
constexpr Duration kAnswerPageInterval = std::chrono::milliseconds(5);
// Longer than kCallTimeout, because a failure loses the sample.
constexpr Duration kRemainingPagesTimeout = std::chrono::seconds(10);

// Four times a node's even share allows for repeats and for uneven traffic.
size_t GetNodeSampleSize(size_t cluster_sample_size, size_t node_count) {
  return 4 * cluster_sample_size / std::max<size_t>(node_count, 4);
}

// Returns one response for each channel, which is empty if the call failed.
template <typename Stub, typename Request, typename Response>
std::vector<Response> CallNodes(std::span<const std::shared_ptr<grpc::Channel>> channels,
                                grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                             Response*),
                                const Request& request) {
  std::vector<Response> responses(channels.size());
  RunInParallel(channels.size(), kMaxConcurrentCalls, [&](size_t i) {
    grpc::ClientContext context;
    SetCallTimeout(context, kCallTimeout);
    Stub stub(channels[i]);
    const grpc::Status status = (stub.*method)(&context, request, &responses[i]);
    if (status.ok()) return;
    spdlog::debug("a node did not report its traffic: {}", status.error_message());
    responses[i].Clear();
  });
  return responses;
}

// Completes `sample`, which is the response to `request`, or clears it if a call fails.
void AppendRemainingPages(const std::shared_ptr<grpc::Channel>& channel,
                          pb::TakeAnswersRequest request, pb::AnswerSample& sample) {
  const TimePoint deadline = Clock::now() + kRemainingPagesTimeout;
  while (sample.next_page_token() != 0) {
    std::this_thread::sleep_for(kAnswerPageInterval);
    request.set_page_token(sample.next_page_token());
    sample.clear_next_page_token();
    grpc::ClientContext context;
    SetCallTimeout(context, deadline - Clock::now());
    pb::AnswerSample page;
    if (pb::AuditService::Stub(channel).TakeAnswers(&context, request, &page).ok() &&
        !page.answers().empty()) {
      sample.MergeFrom(page);
    } else {
      sample.Clear();
    }
  }
}

// Null if `cluster` has no such version.
const v1::VersionSummary* FindServingSummary(const v1::ClusterStatus& cluster,
                                             const std::string& index_name,
                                             const std::string& model_tag) {
  const auto index = std::ranges::find(cluster.indexes(), index_name, &v1::IndexInfo::name);
  if (index == cluster.indexes().end()) return nullptr;
  for (const v1::VersionInfo& version : index->versions()) {
    if (version.state() == v1::VERSION_STATE_SERVING &&
        version.summary().model_tag() == model_tag) {
      return &version.summary();
    }
  }
  return nullptr;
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
                             : RenewingChannel::Create(address, *security_, Role::kCluster);
    if (!channel.ok()) {
      spdlog::warn("cannot audit node {}: {}", node.id(), channel.status().message());
      continue;
    }
    channel_by_address_[address] = *channel;
    channels.push_back((*channel)->GetChannel());
  }
  return channels;
}

std::set<StreamKey> LiveTraffic::ReportAudits(const v1::ClusterStatus& cluster,
                                              const pb::ReportAuditsRequest& request) {
  std::set<StreamKey> streams;
  for (const pb::ReportAuditsResponse& response :
       CallNodes(GetChannels(cluster), &pb::AuditService::Stub::ReportAudits, request)) {
    for (const auto& stream : response.pending_streams()) {
      streams.emplace(stream.index(), stream.model_tag());
    }
  }
  return streams;
}

std::vector<v1::NodeStats> LiveTraffic::FetchNodeStats(const v1::ClusterStatus& cluster) {
  auto nodes = CallNodes(GetChannels(cluster), &v1::NodeService::Stub::GetNodeStats,
                         v1::GetNodeStatsRequest());
  std::erase_if(nodes, [](const v1::NodeStats& node) { return node.node_id().empty(); });
  return nodes;
}

pb::AnswerSample LiveTraffic::TakeAnswers(const v1::ClusterStatus& cluster,
                                          pb::TakeAnswersRequest request) {
  const auto channels = GetChannels(cluster);
  const size_t max_answer_count = request.max_answer_count();
  request.set_max_answer_count(GetNodeSampleSize(max_answer_count, channels.size()));
  request.set_page_bytes(kAnswerPageBytes);
  auto samples = CallNodes(channels, &pb::AuditService::Stub::TakeAnswers, request);
  RunInParallel(channels.size(), kMaxConcurrentCalls,
                [&](size_t i) { AppendRemainingPages(channels[i], request, samples[i]); });
  return MergeAnswerSamples(samples, max_answer_count);
}

absl::StatusOr<pb::LiveQueries> LiveTraffic::FetchQueries(const std::string& index,
                                                          const std::string& model_tag,
                                                          TrafficPeriod period) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, fleet_->GetClusterStatus());
  const v1::VersionSummary* served = FindServingSummary(cluster, index, model_tag);
  if (served == nullptr) return pb::LiveQueries();
  const auto channels = GetChannels(cluster);
  pb::GetLiveQueriesRequest request;
  request.set_index(index);
  request.set_model_tag(model_tag);
  request.set_max_query_count(GetNodeSampleSize(kMaxCalibrationQueryCount, channels.size()));
  request.set_is_recent(period == TrafficPeriod::kLastSeconds);
  auto samples = CallNodes(channels, &pb::AuditService::Stub::GetLiveQueries, request);

  const auto manifest = ReadManifest(store_, GetManifestRef(*served));
  // A build must be able to replace such a version.
  if (IsMissingOrDamaged(manifest.status())) return pb::LiveQueries();
  RETURN_IF_ERROR(manifest.status());
  // A node keeps the sample of an earlier space until it answers a query in the current one.
  std::erase_if(samples, [&](const pb::LiveQueries& sample) {
    return sample.space_version() != manifest->space_version();
  });
  return MergeLiveQueries(samples, kMaxCalibrationQueryCount);
}

}  // namespace flashvec

#include "cli/monitoring/endpoints.h"

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include <nlohmann/json.hpp>

#include "bench/cluster_usage.h"
#include "cli/monitoring/metrics.h"
#include "cli/output/proto_json.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr unsigned char kPageHtml[] = {
#embed "status_page.html"
};
constexpr unsigned char kPageStyle[] = {
#embed "status_page.css"
};
constexpr unsigned char kPageScript[] = {
#embed "status_page.js"
};

HttpRoute MakeStaticRoute(std::string path, const std::string& media_type,
                          std::span<const unsigned char> body) {
  return {.path = std::move(path),
          .content_type = media_type + "; charset=utf-8",
          .get_body = [body] { return std::string(body.begin(), body.end()); },
          .requires_token = false};
}

absl::StatusOr<ControllerSnapshot> FetchSnapshot(const ClusterConnection& cluster) {
  const LeaderCallOptions one_attempt{.request_timeout = std::chrono::seconds(3),
                                      .retry_timeout = Duration::zero()};
  ControllerSnapshot snapshot;
  snapshot.min_replica_count = static_cast<int>(cluster.config().controller.fleet.replica_count);
  ASSIGN_OR_RETURN(snapshot.status, cluster.GetClusterStatus(one_attempt));
  ASSIGN_OR_RETURN(snapshot.workers, cluster.ListWorkers(one_attempt));
  ASSIGN_OR_RETURN(snapshot.builds, cluster.ListBuilds("", one_attempt));
  return snapshot;
}

// Builds /status.json. Thread-safe.
class StatusSource {
 public:
  explicit StatusSource(const ClusterConnection& cluster) : cluster_(cluster) {}

  absl::StatusOr<std::string> FetchJson() {
    ASSIGN_OR_RETURN(const ControllerSnapshot snapshot, FetchSnapshot(cluster_));
    ASSIGN_OR_RETURN(const NodeStatsCollector collector, GetCollector(snapshot.status));
    nlohmann::ordered_json json = ConvertToJson(snapshot.status);
    json.update(ConvertToJson(snapshot.workers));
    json.update(ConvertToJson(snapshot.builds));
    json["node_stats"] = nlohmann::ordered_json::object();
    for (const auto& [node_id, stats] : collector.Collect()) {
      json["node_stats"][node_id] = ConvertToJson(stats);
    }
    return json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
  }

 private:
  // Keeps the connections for as long as the live nodes are the same.
  absl::StatusOr<NodeStatsCollector> GetCollector(const v1::ClusterStatus& status) {
    std::vector<std::string> addresses;
    for (const v1::NodeInfo& node : status.nodes()) {
      if (node.state() != v1::NODE_STATE_DOWN) addresses.push_back(node.addresses().grpc());
    }
    const std::lock_guard lock(mutex_);
    if (addresses != addresses_) {
      ASSIGN_OR_RETURN(collector_, NodeStatsCollector::Create(addresses, cluster_.security()));
      addresses_ = std::move(addresses);
    }
    return collector_;
  }

  const ClusterConnection& cluster_;
  std::mutex mutex_;
  std::vector<std::string> addresses_;
  NodeStatsCollector collector_;
};

}  // namespace

std::vector<HttpRoute> MakeControllerRoutes(const ClusterConnection& cluster) {
  const auto fetch_metrics = [&cluster]() -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(const ControllerSnapshot snapshot, FetchSnapshot(cluster));
    return FormatControllerMetrics(snapshot, cluster.security());
  };
  const auto source = std::make_shared<StatusSource>(cluster);
  return {CreateLivenessRoute(),
          {"/metrics", kMetricsContentType, fetch_metrics},
          {"/status.json", "application/json", [source] { return source->FetchJson(); }},
          MakeStaticRoute("/", "text/html", kPageHtml),
          MakeStaticRoute("/status_page.css", "text/css", kPageStyle),
          MakeStaticRoute("/status_page.js", "text/javascript", kPageScript)};
}

}  // namespace flashvec

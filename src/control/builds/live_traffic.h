// Collects what the nodes know about the queries that they answer.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "control/fleet/fleet_manager.h"
#include "flashvec/internal/audit_service.pb.h"
#include "rpc/security.h"
#include "util/clock.h"

namespace grpc {
class Channel;
}

namespace flashvec {

// A node that does not answer within a second is left out. Thread-safe.
class LiveTraffic {
 public:
  LiveTraffic(std::shared_ptr<const Security> security, std::shared_ptr<FleetManager> fleet)
      : security_(std::move(security)), fleet_(std::move(fleet)) {}

  // The audits of every node in `cluster`, concatenated.
  std::vector<v1::RecallAudit> FetchAudits(const v1::ClusterStatus& cluster);

  // A sample of the cluster's queries, of the size that a build uses if there are enough; with
  // `max_age`, only of queries that recent. Returns the errors of FleetManager.
  absl::StatusOr<pb::LiveQueries> FetchQueries(const std::string& index,
                                               const std::string& model_tag,
                                               std::optional<Duration> max_age = std::nullopt);

 private:
  // One for each node that is up.
  std::vector<std::shared_ptr<grpc::Channel>> GetChannels(const v1::ClusterStatus& cluster);

  const std::shared_ptr<const Security> security_;
  const std::shared_ptr<FleetManager> fleet_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<grpc::Channel>> channel_by_address_;
};

size_t CountLiveQueries(const pb::LiveQueries& queries);

// Takes queries from `samples` in turn, without repeats, up to `max_query_count`. A sample whose
// dimension differs from that of the largest is left out.
pb::LiveQueries MergeLiveQueries(std::span<const pb::LiveQueries> samples, size_t max_query_count);

}  // namespace flashvec

// Collects what the nodes know about the queries that they answer.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "control/fleet/fleet_manager.h"
#include "flashvec/internal/audit_service.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/security.h"
#include "storage/objects/object_store.h"
#include "util/clock.h"

namespace grpc {
class Channel;
}

namespace flashvec {

// An index and a model tag.
using StreamKey = std::pair<std::string, std::string>;

enum class TrafficPeriod { kLastHours, kLastSeconds };

// A node that does not answer within a second is left out. Thread-safe.
class LiveTraffic {
 public:
  // `store` must outlive this object.
  LiveTraffic(std::shared_ptr<const Security> security, std::shared_ptr<FleetManager> fleet,
              ObjectStore& store)
      : security_(std::move(security)), fleet_(std::move(fleet)), store_(store) {}

  // Sends `request` to every node in `cluster`, and returns the streams of which any has answers.
  std::set<StreamKey> ReportAudits(const v1::ClusterStatus& cluster,
                                   const pb::ReportAuditsRequest& request);

  std::vector<v1::NodeStats> FetchNodeStats(const v1::ClusterStatus& cluster);

  // AuditService.TakeAnswers for the cluster as a whole.
  pb::AnswerSample TakeAnswers(const v1::ClusterStatus& cluster, pb::TakeAnswersRequest request);

  // A weighted sample of the cluster's queries, of the size that a build uses if there are enough.
  // It has only queries in the embedding space of the version that `model_tag` serves, and is empty
  // without such a version. Returns the errors of FleetManager and of the store.
  absl::StatusOr<pb::LiveQueries> FetchQueries(const std::string& index,
                                               const std::string& model_tag,
                                               TrafficPeriod period = TrafficPeriod::kLastHours);

 private:
  // One for each node that is up.
  std::vector<std::shared_ptr<grpc::Channel>> GetChannels(const v1::ClusterStatus& cluster);

  const std::shared_ptr<const Security> security_;
  const std::shared_ptr<FleetManager> fleet_;
  ObjectStore& store_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<RenewingChannel>> channel_by_address_;
};

}  // namespace flashvec

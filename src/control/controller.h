// The controller process. Several may run; the elected leader schedules builds, publishes versions,
// commits writes and collects garbage, and the others wait. It has no durable state of its own.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "control/drift/drift_options.h"
#include "control/fleet/fleet_manager.h"
#include "control/scheduling/build_options.h"
#include "control/scheduling/compaction_options.h"
#include "rpc/security.h"
#include "storage/objects/object_store.h"

namespace flashvec {

struct ControllerOptions {
  // "host:port" of the gRPC listener for operators and workers. Port 0 selects a free port.
  std::string address = "127.0.0.1:0";
  // How long after the leader is killed, paused or cut off another controller takes over.
  std::chrono::seconds leader_ttl{5};
  // The status has a warning while etcd keeps history that is older than this. At their highest
  // rate, denials fill etcd's default quota in about 55 minutes.
  Duration etcd_history_retention = std::chrono::minutes(40);
  BuildControlOptions build;
  FleetOptions fleet;
  DriftOptions drift;
  CompactionOptions compaction;
};

// Serves BuildService, WorkerService, AdminService and LogService. Callers find the leader with
// LeaderChannel.
class Controller {
 public:
  // Listens and starts to campaign, without waiting for etcd. `etcd` must outlive the result.
  static absl::StatusOr<std::unique_ptr<Controller>> Start(const ControllerOptions& options,
                                                           std::shared_ptr<const Security> security,
                                                           EtcdClient& etcd,
                                                           std::shared_ptr<ObjectStore> store);

  // Resigns, so that another controller continues the unfinished builds at once.
  virtual ~Controller() = default;

  // "host:port" with the bound port.
  virtual const std::string& address() const = 0;
};

}  // namespace flashvec

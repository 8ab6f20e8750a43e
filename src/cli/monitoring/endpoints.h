// What the HTTP listener of a controller serves. Arguments must outlive the routes.
#pragma once

#include <vector>

#include "cli/cluster_connection.h"
#include "cli/monitoring/http_server.h"

namespace flashvec {

// /metrics of the cluster, and the status page with its /status.json. Both ask the leader, so
// every controller shows the same, and they fail while there is none.
std::vector<HttpRoute> MakeControllerRoutes(const ClusterConnection& cluster);

}  // namespace flashvec

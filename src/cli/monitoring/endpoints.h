// What the HTTP listeners of nodes and controllers serve. Arguments must outlive the routes.
#pragma once

#include <vector>

#include "cli/cluster_connection.h"
#include "cli/monitoring/http_server.h"
#include "serve/node.h"

namespace flashvec {

// /metrics of this node.
std::vector<HttpRoute> MakeNodeRoutes(const Node& node, const Security& security);

// /metrics of the cluster, and the status page with its /status.json. Both ask the leader, so
// every controller shows the same, and they fail while there is none.
std::vector<HttpRoute> MakeControllerRoutes(const ClusterConnection& cluster);

}  // namespace flashvec

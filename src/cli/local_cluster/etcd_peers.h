// The peer addresses of a local cluster's etcd members, which etcd also records in its own data.
#pragma once

#include <absl/status/status.h>

#include "cli/cluster_connection.h"

namespace flashvec {

// Makes etcd's records match local_cluster.etcd_peer_addresses. Until then, two members communicate
// only if one of them listens on its recorded address.
absl::Status UpdateEtcdPeerUrls(const ClusterConnection& cluster);

}  // namespace flashvec

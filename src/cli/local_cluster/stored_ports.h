// The loopback ports in the configuration files of a stopped local cluster.
#pragma once

#include <deque>
#include <filesystem>

#include <absl/status/status.h>

#include "cli/config/config.h"
#include "util/reserved_port.h"

namespace flashvec {

// Adds the port of each listener to `ports`. One that another program has taken is replaced in the
// files. An etcd with several members needs all its peer ports, or one with `can_update_peers`; see
// UpdateEtcdPeerUrls. `config` is the contents of cluster.toml. No process of the cluster may be
// running.
absl::Status ReserveStoredPorts(const std::filesystem::path& directory, const Config& config,
                                bool can_update_peers, std::deque<ReservedPort>& ports);

}  // namespace flashvec

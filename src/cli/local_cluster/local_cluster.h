// Starts and stops a whole cluster on this machine, as separate processes on loopback ports.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/local_cluster/local_cluster_layout.h"
#include "util/clock.h"

namespace flashvec {

struct LocalClusterOptions {
  LayoutOptions layout;
  // If not empty, only the processes with these names are started and awaited.
  std::vector<std::string> process_names;
  // 0 returns as soon as the processes have been started.
  Duration ready_timeout = std::chrono::minutes(5);
};

struct LocalProcessState {
  std::string name;
  pid_t pid = 0;
  // False if it was already running.
  bool was_started = false;
};

// Starts the processes that are not running, and waits until the controller reports every node and
// worker as ready. If that fails for a cluster of which nothing was running, stops it again. The
// error of a process that exits includes the end of its log.
absl::StatusOr<std::vector<LocalProcessState>> StartLocalCluster(
    const std::filesystem::path& directory, const LocalClusterOptions& options);

// Stops every process, gracefully if it responds, and keeps the files. Returns how many ran.
absl::StatusOr<size_t> StopLocalCluster(const std::filesystem::path& directory);

}  // namespace flashvec

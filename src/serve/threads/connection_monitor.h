// Observes which other nodes a serving thread reaches at their peer addresses.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "flashvec/internal/catalog_sync.pb.h"
#include "serve/threads/serving_thread.h"
#include "util/periodic_thread.h"

namespace flashvec {

class ConnectionMonitor {
 public:
  // Calls `on_report` periodically, on its own thread. `thread` must outlive the object.
  ConnectionMonitor(ServingThread& thread, std::function<void(pb::ConnectionReport)> on_report);

 private:
  // Shared with the handler on the serving thread, which may outlive the monitor.
  struct State {
    void SampleConnections(PeerClient& peers);

    // Used only by the serving thread. The times are of the first sample with a catalog, and of
    // the last one in which each node was connected.
    std::optional<TimePoint> start_time;
    std::map<std::string, TimePoint> connection_times;

    std::mutex mutex;
    // Empty while a sample is pending.
    std::optional<pb::ConnectionReport> report = pb::ConnectionReport();
  };

  const std::shared_ptr<State> state_;
  PeriodicThread sample_thread_;
};

}  // namespace flashvec

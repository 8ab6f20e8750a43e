// A continuous feed of the changes to a range of etcd keys.
#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include <absl/status/status.h>

#include "catalog/etcd_client.h"

namespace flashvec {

struct EtcdEvent {
  // A deleted entry has only `key` and `mod_revision`.
  bool is_delete = false;
  EtcdEntry entry;
};

struct EtcdUpdate {
  // If true, `events` are puts of all existing keys, and replace everything delivered before.
  bool is_snapshot = false;
  // The state after applying `events` is that of this revision. A transaction is never split
  // across updates.
  EtcdRevision revision = 0;
  std::vector<EtcdEvent> events;
};

// Delivers a snapshot of the keys that start with `prefix`, then every later change in order.
// After any interruption (a member that fails, hangs or loses its quorum, compacted history, a
// restored etcd) it retries without limit and starts again with a snapshot, whose revision is
// lower than earlier ones only if etcd lost its data.
class EtcdWatcher {
 public:
  // Called on the watcher's own thread, one call at a time. It must not destroy the watcher.
  using Callback = std::function<void(const EtcdUpdate&)>;

  // `client` must outlive the watcher. Destruction waits for a running callback.
  EtcdWatcher(EtcdClient& client, std::string prefix, Callback callback);

 private:
  void WatchUntilStopped(const std::stop_token& stop_token);
  absl::Status DeliverSnapshotAndChanges(const std::stop_token& stop_token);

  EtcdClient& client_;
  const std::string prefix_;
  const Callback callback_;
  std::jthread thread_;
};

}  // namespace flashvec

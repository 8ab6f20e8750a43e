// Both sides of CatalogSyncService.ProbePeer.
#pragma once

#include <mutex>
#include <stop_token>
#include <thread>

#include <absl/status/statusor.h>

#include "flashvec/internal/catalog_sync.pb.h"
#include "rpc/security.h"
#include "serve/state/node_state.h"
#include "serve/state/reachability.h"
#include "serve/state/wake_signal.h"

namespace flashvec {

// Blocks for up to 3 s.
absl::StatusOr<pb::ProbePeerResponse> AnswerPeerProbe(const NodeState& state,
                                                      const Security& security,
                                                      const pb::ProbePeerRequest& request);

// Collects the answers that Reachability needs, on a background thread. Thread-safe.
class PeerProbe {
 public:
  // `change_signal` is notified when Evaluate may return something else. The references must
  // outlive the object.
  PeerProbe(const pb::NodeRecord& identity, const Security& security, WakeSignal& change_signal);

  // See Reachability.
  Reachability::Verdict Evaluate(const Catalog& catalog);

 private:
  void CallPendingPeers(const std::stop_token& stop_token);
  void CallPeer(const std::string& peer_id, const std::string& address,
                const std::stop_token& stop_token);

  const pb::NodeRecord& identity_;
  const Security& security_;
  WakeSignal& change_signal_;
  WakeSignal work_signal_;

  std::mutex mutex_;
  Reachability reachability_;
  Reachability::Verdict verdict_;
  std::jthread thread_;
};

}  // namespace flashvec

// Decides whether the other nodes reach this process at its native address, from their answers to
// ProbePeer. The leader cannot test that port, and a peer may still resolve an old address.
//
// A positive result is final, so a later partition changes no placement. See
// journal/bugs/blocked-native-port.md.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/status/status.h>

#include "catalog/catalog.h"
#include "util/clock.h"

namespace flashvec {

// Does no I/O. Not thread-safe.
class Reachability {
 public:
  // For how long a node that is new to the cluster gets no replica while no peer answers.
  static constexpr std::chrono::seconds kFirstAnswerTimeout{5};
  // For how long the readiness probe waits for the last peer. Kubernetes caches names for 30 s.
  static constexpr std::chrono::seconds kLastAnswerTimeout{60};

  struct Verdict {
    // Not OK if more peers have failed to connect than have succeeded.
    absl::Status availability;
    // Also not OK until every available peer has connected.
    absl::Status readiness;
    // The ids and gRPC addresses of the peers whose answers are still needed.
    std::vector<std::pair<std::string, std::string>> pending_peers;
  };

  explicit Reachability(std::string node_id) : node_id_(std::move(node_id)) {}

  // `error` is that of the ProbePeerResponse.
  void AddAnswer(const std::string& peer_id, std::string error) {
    answers_[peer_id] = std::move(error);
  }

  // `catalog` is etcd's. The first call must precede the node's registration.
  Verdict Evaluate(const Catalog& catalog, TimePoint now);

 private:
  std::vector<const pb::NodeRecord*> ListPeers(const Catalog& catalog) const;

  const std::string node_id_;
  // By peer id.
  std::map<std::string, std::string> answers_;
  std::optional<TimePoint> start_time_;
  bool is_new_node_ = false;
  bool was_unreachable_ = false;
  // Half of the peers have connected.
  bool is_confirmed_ = false;
  bool has_been_ready_ = false;
};

}  // namespace flashvec

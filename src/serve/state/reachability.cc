#include "serve/state/reachability.h"

#include <absl/strings/str_cat.h>

namespace flashvec {

// Unavailable nodes may be the ones behind the firewall, so they cannot make this one unavailable.
// They can only keep it so, or else two such nodes would become available in turn.
std::vector<const pb::NodeRecord*> Reachability::ListPeers(const Catalog& catalog) const {
  std::vector<const pb::NodeRecord*> running_peers;
  std::vector<const pb::NodeRecord*> available_peers;
  for (const auto& [peer_id, peer] : catalog.nodes) {
    // Up to release 0.5.0, nodes lack ProbePeer.
    if (peer_id == node_id_ || peer->release().empty()) continue;
    if (catalog.IsNodeRunning(peer_id)) running_peers.push_back(&*peer);
    if (catalog.IsNodeAvailable(peer_id)) available_peers.push_back(&*peer);
  }
  return available_peers.empty() && was_unreachable_ ? running_peers : available_peers;
}

Reachability::Verdict Reachability::Evaluate(const Catalog& catalog, TimePoint now) {
  if (!start_time_) {
    start_time_ = now;
    is_new_node_ = catalog.FindNode(node_id_) == nullptr;
  }
  if (is_confirmed_ && has_been_ready_) return {};

  Verdict verdict;
  const std::vector<const pb::NodeRecord*> peers = ListPeers(catalog);
  size_t failure_count = 0;
  absl::Status failure;
  for (const pb::NodeRecord* peer : peers) {
    const auto answer = answers_.find(peer->id());
    if (answer != answers_.end() && answer->second.empty()) continue;
    verdict.pending_peers.emplace_back(peer->id(), peer->addresses().grpc());
    if (answer == answers_.end()) continue;
    ++failure_count;
    failure.Update(absl::UnavailableError(absl::StrCat(
        "node ", peer->id(), " cannot connect to this node's native port: ", answer->second)));
  }
  const size_t success_count = peers.size() - verdict.pending_peers.size();
  is_confirmed_ |= success_count > 0 && 2 * success_count >= peers.size();
  was_unreachable_ = !is_confirmed_ && failure_count > success_count;

  absl::Status pending_status = failure;
  if (!verdict.pending_peers.empty()) {
    pending_status.Update(
        absl::UnavailableError(absl::StrCat("node ", verdict.pending_peers.front().first,
                                            " has not yet connected to this node's native port")));
  }
  // A node that has been available without peers stays so until one answers.
  is_new_node_ &= !is_confirmed_ && !peers.empty() && now < *start_time_ + kFirstAnswerTimeout;
  if (was_unreachable_ || is_new_node_) verdict.availability = pending_status;
  verdict.readiness = verdict.availability;
  if (!has_been_ready_ && now < *start_time_ + kLastAnswerTimeout) {
    verdict.readiness.Update(pending_status);
  }
  has_been_ready_ |= verdict.readiness.ok();
  return verdict;
}

}  // namespace flashvec

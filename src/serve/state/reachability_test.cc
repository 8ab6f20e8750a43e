#include "serve/state/reachability.h"

#include <memory>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr auto kUnavailable = absl::StatusCode::kUnavailable;

// Node "a" starts beside the available nodes "b", "c" and "d".
class ReachabilityTest : public ::testing::Test {
 protected:
  ReachabilityTest() {
    catalog_.cluster.record = cluster_;
    for (const char* node_id : {"b", "c", "d"}) AddNode(node_id);
  }

  void AddNode(const std::string& node_id) {
    const auto node = nodes_[node_id] = std::make_shared<pb::NodeRecord>();
    node->set_id(node_id);
    node->set_release("1.0.0");
    cluster_->add_members(node_id);
    catalog_.leased_nodes.insert(node_id);
    catalog_.nodes[node_id].record = node;
  }

  Reachability::Verdict Evaluate(Duration elapsed = {}) {
    return reachability_.Evaluate(catalog_, now_ += elapsed);
  }

  const std::shared_ptr<pb::ClusterRecord> cluster_ = std::make_shared<pb::ClusterRecord>();
  std::map<std::string, std::shared_ptr<pb::NodeRecord>> nodes_;
  Catalog catalog_;
  Reachability reachability_{"a"};
  TimePoint now_;
};

TEST_F(ReachabilityTest, ANewNodeNeedsHalfOfThePeersAndItsProbeNeedsAll) {
  EXPECT_THAT(Evaluate().availability, IsError(kUnavailable, "not yet"));
  reachability_.AddAnswer("b", "");
  reachability_.AddAnswer("c", "");
  reachability_.AddAnswer("d", "refused");
  EXPECT_OK(Evaluate().availability);
  EXPECT_THAT(Evaluate().readiness, IsError(kUnavailable, "node d cannot connect"));
  reachability_.AddAnswer("d", "");
  EXPECT_OK(Evaluate().readiness);
  AddNode("e");
  EXPECT_THAT(Evaluate().pending_peers, testing::IsEmpty());
}

TEST_F(ReachabilityTest, SilentPeersDelayARestartedNodeOnlyInItsProbeAndUntilTheTimeout) {
  AddNode("a");
  EXPECT_OK(Evaluate().availability);
  EXPECT_THAT(Evaluate().readiness, IsError(kUnavailable, "not yet"));
  EXPECT_OK(Evaluate(Reachability::kLastAnswerTimeout).readiness);
}

TEST_F(ReachabilityTest, FailedConnectionsHaveNoTimeout) {
  Evaluate();
  reachability_.AddAnswer("b", "refused");
  EXPECT_THAT(Evaluate(std::chrono::hours(1)).availability, IsError(kUnavailable, "refused"));
  for (const auto& [node_id, node] : nodes_) node->set_catalog_error("refused");
  EXPECT_THAT(Evaluate().readiness, IsError(kUnavailable, "refused"));
  catalog_.leased_nodes.clear();
  EXPECT_OK(Evaluate().readiness);
}

// An expected failure; see the README. The node should become unavailable.
TEST_F(ReachabilityTest, KnownIssueAPortThatIsBlockedLaterIsNotDetected) {
  for (const char* error : {"", "refused"}) {
    for (const auto& [node_id, node] : nodes_) reachability_.AddAnswer(node_id, error);
    EXPECT_OK(Evaluate().availability);
  }
}

TEST_F(ReachabilityTest, UnavailableAndOutdatedPeersDoNotCount) {
  nodes_["b"]->set_catalog_error("refused");
  nodes_["c"]->set_catalog_error("refused");
  nodes_["d"]->clear_release();
  for (const auto& [node_id, node] : nodes_) reachability_.AddAnswer(node_id, "refused");
  EXPECT_OK(Evaluate().readiness);
}

}  // namespace
}  // namespace flashvec

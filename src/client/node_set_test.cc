#include <chrono>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "client/client.h"
#include "client/testing/fake_node.h"
#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/internal/peer.pb.h"
#include "flashvec/v1/write_service.pb.h"
#include "rpc/retryable.h"
#include "rpc/testing/test_certificate.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;

constexpr std::chrono::seconds kTimeout(60);
constexpr uint64_t kClusterId = 7;

class NodeDiscoveryTest : public ::testing::Test {
 protected:
  // The node's key, the only id of its answers and the revision of its writes are its index in
  // `nodes_`.
  const std::string& StartNode(uint64_t cluster_id = kClusterId,
                               const SecurityOptions& security = {},
                               const RpcServerOptions& options = {}) {
    const uint64_t key = nodes_.size();
    const auto search = [key](const v1::SearchRequest&, ServerCall call) {
      v1::SearchResponse response = CreateFakeAnswer(/*k=*/1);
      response.set_ids(0, key);
      call.Reply(response);
    };
    const auto get_key = [this, key, cluster_id](size_t, std::string_view, ServerCall call) {
      pb::GetNodeKeyResponse response;
      response.set_node_key(key);
      response.set_cluster_id(cluster_id);
      const std::lock_guard lock(mutex_);
      contacted_keys_.insert(key);
      call.Reply(response);
    };
    const auto list_nodes = [this](size_t, std::string_view, ServerCall call) {
      const std::lock_guard lock(mutex_);
      ++list_request_count_;
      call.Reply(list_);
    };
    const auto delete_rows = [key](size_t, std::string_view, ServerCall call) {
      v1::WriteResponse response;
      response.set_revision(key);
      call.Reply(response);
    };
    nodes_.push_back(std::make_unique<FakeNode>(
        search, security,
        std::vector<RpcMethod>{{pb::NODE_METHOD_GET_NODE_KEY, Role::kQuery, get_key},
                               {pb::NODE_METHOD_LIST_NODES, Role::kQuery, list_nodes},
                               {pb::NODE_METHOD_DELETE, Role::kQuery, delete_rows}},
        options));
    return nodes_.back()->address();
  }

  void AdvertiseNode(uint64_t key, const std::string& address) {
    const std::lock_guard lock(mutex_);
    list_.set_cluster_id(kClusterId);
    pb::ListNodesResponse::Node& node = *list_.add_nodes();
    node.set_key(key);
    node.set_address(address);
  }

  // Returns the keys of the nodes that have received the token, one whole poll from now.
  std::set<uint64_t> WaitForContactedKeys() {
    EXPECT_TRUE(WaitUntil([this] {
      const std::lock_guard lock(mutex_);
      return list_request_count_ >= 2;
    }));
    const std::lock_guard lock(mutex_);
    return contacted_keys_;
  }

  static std::set<uint64_t> ListAnsweringKeys(Client& client) {
    std::set<uint64_t> keys;
    for (int i = 0; i < 100; ++i) {
      const SearchResult result = client.Search({.index = "items", .k = 1, .timeout = kTimeout});
      EXPECT_TRUE(result.ok()) << result.error_message;
      keys.insert(result.ids.begin(), result.ids.end());
    }
    return keys;
  }

  static std::set<uint64_t> ListWritingKeys(Client& client) {
    std::set<uint64_t> keys;
    const uint64_t id = 1;
    for (int i = 0; i < 100; ++i) {
      const WriteResult result =
          client.Delete({.index = "other", .ids = {&id, 1}, .timeout = kTimeout});
      EXPECT_TRUE(result.ok()) << result.error_message;
      keys.insert(result.revision);
    }
    return keys;
  }

  std::mutex mutex_;
  pb::ListNodesResponse list_;
  int list_request_count_ = 0;
  std::set<uint64_t> contacted_keys_;
  std::vector<std::unique_ptr<FakeNode>> nodes_;
};

TEST_F(NodeDiscoveryTest, FollowsAddedNodesAndOutlivesTheListedOne) {
  for (const uint64_t key : {0, 1}) AdvertiseNode(key, StartNode());
  Client client({.addresses = {nodes_[0]->address()}});
  ASSERT_TRUE(WaitUntil([&] { return ListAnsweringKeys(client).contains(1); }));
  nodes_[0]->Stop();
  AdvertiseNode(2, StartNode());
  EXPECT_TRUE(WaitUntil([&] { return ListAnsweringKeys(client).contains(2); }));
}

TEST_F(NodeDiscoveryTest, ContactsNoAdvertisedAddressOfANodeThatIsListedUnderAnother) {
  const std::string listed_address = StartNode();
  AdvertiseNode(0, StartNode());
  Client client({.addresses = {listed_address}});
  EXPECT_THAT(WaitForContactedKeys(), ElementsAre(0));
}

TEST_F(NodeDiscoveryTest, SendsNoQueryToANodeOfAnotherCluster) {
  AdvertiseNode(0, StartNode());
  AdvertiseNode(1, StartNode(kClusterId + 1));
  Client client({.addresses = {nodes_[0]->address()}});
  EXPECT_TRUE(WaitUntil([&] { return WaitForContactedKeys().contains(1); }));
  EXPECT_THAT(ListAnsweringKeys(client), ElementsAre(0));
}

TEST_F(NodeDiscoveryTest, SendsNoRequestToAnotherClusterThatTakesOverAnAddress) {
  for (const uint64_t key : {0, 1}) AdvertiseNode(key, StartNode());
  Client client({.addresses = {nodes_[0]->address()}});
  ASSERT_TRUE(WaitUntil([&] { return ListAnsweringKeys(client).contains(1); }));
  ASSERT_TRUE(WaitUntil([&] { return ListWritingKeys(client).contains(1); }));
  const std::string address = nodes_[1]->address();
  nodes_[1] = nullptr;
  StartNode(kClusterId + 1, {}, {.address = address});
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_THAT(ListAnsweringKeys(client), ElementsAre(0));
    EXPECT_THAT(ListWritingKeys(client), ElementsAre(0));
    return WaitForContactedKeys().contains(2);
  }));
  EXPECT_THAT(ListAnsweringKeys(client), ElementsAre(0));
  EXPECT_THAT(ListWritingKeys(client), ElementsAre(0));

  nodes_[2] = nullptr;
  StartNode(kClusterId, {}, {.address = address});
  EXPECT_TRUE(WaitUntil([&] { return ListAnsweringKeys(client).contains(3); }));
  EXPECT_TRUE(WaitUntil([&] { return ListWritingKeys(client).contains(3); }));
}

TEST_F(NodeDiscoveryTest, SendsTheTokenOnlyToNodesWithAnAcceptedCertificate) {
  const TestCertificate trusted;
  const TestCertificate untrusted;
  for (const TestCertificate* certificate : {&trusted, &untrusted, &trusted}) {
    const uint64_t key = nodes_.size();
    AdvertiseNode(key, StartNode(kClusterId, certificate->GetOptions()));
  }
  Client client({.addresses = {nodes_[0]->address()},
                 .token = kTestQueryToken,
                 .tls_ca_file = trusted.GetOptions().tls_ca_file});
  EXPECT_TRUE(WaitUntil([&] { return WaitForContactedKeys().contains(2); }));
  EXPECT_THAT(WaitForContactedKeys(), ElementsAre(0, 2));
}

TEST(RetryableErrorTest, TellsOverloadFromAQueryThatCostsTooMuch) {
  const FakeNode node([](const v1::SearchRequest& request, ServerCall call) {
    const absl::Status error = absl::ResourceExhaustedError("refused");
    call.Fail(request.k() > 1 ? MarkNotRetryable(error) : error);
  });
  Client client({.addresses = {node.address()}});
  for (const uint32_t k : {1, 2}) {
    const SearchResult result = client.Search({.index = "items", .k = k, .timeout = kTimeout});
    EXPECT_EQ(result.code, ErrorCode::kResourceExhausted);
    EXPECT_EQ(result.is_retryable, k == 1);
  }
}

}  // namespace
}  // namespace flashvec

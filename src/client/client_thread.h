// One event loop of a Client, with its own connection to every node.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "client/backend_failover.h"
#include "client/get_messages.h"
#include "client/node_set.h"
#include "client/route_directory.h"

namespace flashvec {

// The public methods are thread-safe.
class ClientThread {
 public:
  using ResultCallback = std::function<void(SearchResult)>;

  // `routes` must outlive the thread. With `reports_addresses`, it receives the discovered ones.
  // If nodes refuse the token of `security`, they are then discovered with `write_security`.
  static absl::StatusOr<std::unique_ptr<ClientThread>> Start(
      const ClientOptions& options, const std::shared_ptr<const Security>& security,
      const std::shared_ptr<const Security>& write_security, RouteDirectory& routes,
      bool reports_addresses);

  // Joins the thread; CancelQueries must have been called.
  ~ClientThread() {
    asio::post(context_, [this] { context_.stop(); });
  }

  // Finishes the pending queries, and all later ones, with kCancelled.
  void CancelQueries();

  void Search(v1::SearchRequest request, Route route, TimePoint deadline, ResultCallback on_result);

  bool IsConnecting() const { return nodes_.IsConnecting(); }

  // Both block for one turn of the event loop.
  bool IsFullyConnected();
  // Whether the nodes are discovered, and the key of every connected one is known.
  bool AreNodesIdentified();

  void Get(v1::GetRequest request, TimePoint deadline, std::function<void(GetResult)> on_result);

 private:
  ClientThread(const ClientOptions& options, const std::shared_ptr<const Security>& security,
               RouteDirectory& routes);

  void StartReportingAddresses(const std::vector<std::string>& addresses,
                               std::shared_ptr<const Security> write_security);
  absl::Status AdmitRequest(const absl::Status& validity) const;
  Task<> RunGet(v1::GetRequest request, TimePoint deadline,
                std::function<void(GetResult)> on_result);
  // Joins as many responses as the rows take. Returns ABORTED if their version is replaced, or if
  // their denylists differ. Lowers `*page_row_count`, if given, to the size of any partial
  // response.
  Task<absl::StatusOr<v1::GetResponse>> FetchRows(v1::GetRequest request, TimePoint deadline,
                                                  int* page_row_count = nullptr);
  // The same with concurrent requests for `page_row_count` ids each. A node selects the denylist
  // when a request arrives, so they rarely differ even if it changes during every FetchRows.
  Task<absl::StatusOr<v1::GetResponse>> FetchRowsConcurrently(v1::GetRequest request,
                                                              TimePoint deadline,
                                                              int page_row_count);
  Task<> RunQuery(v1::SearchRequest request, Route route, TimePoint deadline,
                  ResultCallback on_result);
  SearchResult AcceptAnswer(const v1::SearchRequest& request, const Route& route,
                            const v1::SearchResponse& response);
  NodeSet::ChannelFactory BindChannelFactory(std::shared_ptr<const Security> security);
  bool CheckAllNodes(const std::function<bool(NodeIndex)>& predicate);

  const size_t max_pending_query_count_;
  RouteDirectory& routes_;

  asio::io_context context_{1};
  AsioEventLoop loop_{context_};
  Dispatcher dispatcher_{loop_, std::random_device()()};
  BackendFailover backend_failover_;
  bool is_cancelled_ = false;
  NodeSet nodes_;
  // Only for discovery, and only after a node has refused the token of `nodes_`.
  Dispatcher write_token_dispatcher_{loop_, std::random_device()()};
  std::optional<NodeSet> write_token_nodes_;
  TaskGroup queries_;
  std::jthread thread_;
};

}  // namespace flashvec

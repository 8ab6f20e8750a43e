// Sends the writes of a Client. See journal/client-writes.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <thread>
#include <vector>

#include "client/backend_failover.h"
#include "client/route_directory.h"
#include "flashvec/v1/write_service.pb.h"

namespace flashvec {

// Repeats each call with one request id, on any node, until it has a definite outcome or its
// deadline passes. It has its own thread and connections, so that no query waits behind a large
// request, and connects at the first call. Thread-safe.
class WriteSender {
 public:
  using ResultCallback = std::function<void(WriteResult)>;

  // The addresses of `routes` are valid for `security`, whose query token is presented. `routes`
  // receives each revision before its callback runs, and must outlive this object.
  WriteSender(const ClientOptions& options, std::shared_ptr<const Security> security,
              RouteDirectory& routes);

  // Joins the thread; CancelWrites must have been called.
  ~WriteSender() {
    asio::post(context_, [this] { context_.stop(); });
  }

  // Finishes the pending calls, and all later ones, with kCancelled.
  void CancelWrites();

  // A `request` without rows only reads the revision.
  void SendWrite(WriteOperation operation, v1::WriteRequest request, TimePoint deadline,
                 ResultCallback on_result);

 private:
  struct PendingWrite {
    WriteOperation operation;
    v1::WriteRequest request;
    TimePoint deadline;
    uint32_t attempt_count = 0;
    bool may_take_effect = false;
    uint64_t revision = 0;
  };

  // Opens and closes channels to match the addresses of `routes_`, and returns their nodes.
  std::vector<NodeIndex> ConnectToNodes();
  Task<> RunWrite(PendingWrite write, ResultCallback on_result);
  // Makes one call of the dispatcher, which tries up to three nodes.
  Task<absl::Status> DispatchWrite(PendingWrite& write);
  // The client's searches will require the revision of `write`, and those with a short timeout
  // cannot wait for it. So this waits for the versions that they use, on every responding node.
  Task<> WaitUntilApplied(const PendingWrite& write);
  Task<> WaitForRevision(NodeIndex node, VersionSelector selector, uint64_t revision,
                         TimePoint deadline);

  const size_t max_pending_count_;
  const size_t listed_address_count_;
  const std::shared_ptr<const Security> security_;
  RouteDirectory& routes_;

  asio::io_context context_{1};
  AsioEventLoop loop_{context_};
  Dispatcher dispatcher_{loop_, std::random_device()()};
  BackendFailover backend_failover_;
  // By address. The indices are assigned as in NodeSet.
  std::map<std::string, NodeIndex> discovered_nodes_;
  NodeIndex next_node_ = listed_address_count_ + 1;
  bool is_cancelled_ = false;
  TaskGroup writes_;
  std::jthread thread_;
};

}  // namespace flashvec

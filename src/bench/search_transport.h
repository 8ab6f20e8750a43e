// The two front ends behind one interface.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "client/client.h"
#include "rpc/security.h"

namespace flashvec {

// Thread-safe.
class SearchTransport {
 public:
  virtual ~SearchTransport() = default;

  // Has the contract of Client::SearchAsync.
  virtual void SearchAsync(const SearchQuery& query,
                           std::function<void(SearchResult)> on_result) = 0;

  // Waits a few seconds for the routing table, if the front end uses one.
  virtual void WaitUntilRoutesLoaded(std::string_view /*index*/, std::string_view /*model_tag*/,
                                     uint64_t /*version*/) {}
};

// Returns a client with the query and write tokens of `security`.
absl::StatusOr<std::unique_ptr<Client>> CreateClient(const std::vector<std::string>& addresses,
                                                     const Security& security, size_t thread_count);

// Both functions wait a few seconds for their connections, and succeed even if nodes are down.

// The C++ client, with its failover, on `thread_count` threads.
absl::StatusOr<std::unique_ptr<SearchTransport>> ConnectNative(
    const std::vector<std::string>& addresses, const Security& security, size_t thread_count);

// Plain gRPC calls, round-robin over the connected nodes, without retries.
absl::StatusOr<std::unique_ptr<SearchTransport>> ConnectGrpc(
    const std::vector<std::string>& addresses, const Security& security);

}  // namespace flashvec

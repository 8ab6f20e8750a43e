// Blocking calls for placements and routing tables, to one node at a time.
#pragma once

#include <cstddef>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <asio/io_context.hpp>

#include "flashvec/internal/client_routing.pb.h"
#include "index/routing/home_table.h"
#include "rpc/native/rpc_channel.h"
#include "util/random.h"

namespace flashvec {

// Has a connection of its own, so that no answer waits behind a chunk. It starts with a random
// node and moves to the next after a failure. Not thread-safe.
class RoutingSource {
 public:
  // Calls return CANCELLED soon after a stop is requested through `stop_token`.
  RoutingSource(std::vector<std::string> addresses, std::shared_ptr<const Security> security,
                std::stop_token stop_token);

  // Returns UNAVAILABLE if the node is behind `min_epoch`.
  absl::StatusOr<pb::GetPlacementResponse> FetchPlacement(const pb::GetPlacementRequest& request,
                                                          uint64_t min_epoch);

  // Appends the next chunk of the table to `bytes`, which starts empty, and returns the table once
  // it is complete. Returns null before that, after a delay if the node is busy.
  absl::StatusOr<std::shared_ptr<const HomeTable>> FetchTableChunk(
      const std::string& index, const pb::VersionPlacement& version, std::string& bytes);

 private:
  absl::Status Call(MethodNumber method, const google::protobuf::MessageLite& request,
                    google::protobuf::MessageLite& response);

  const std::vector<std::string> addresses_;
  const std::shared_ptr<const Security> security_;
  const std::stop_token stop_token_;
  Random random_;
  size_t next_address_index_;
  asio::io_context context_{1};
  // Null after a failure.
  std::unique_ptr<RpcChannel> channel_;
};

}  // namespace flashvec

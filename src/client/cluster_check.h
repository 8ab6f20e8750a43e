#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>

#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/rpc_channel.h"

namespace flashvec {

// Returns `options` for a channel that sends requests only to a node of the cluster that
// `get_cluster_id` returns when it connects. If that function is null, returns them unchanged.
inline RpcChannelOptions RequireCluster(RpcChannelOptions options,
                                        std::function<uint64_t()> get_cluster_id) {
  if (get_cluster_id == nullptr) return options;
  options.identity_method = pb::NODE_METHOD_GET_NODE_KEY;
  options.is_expected_server = [get_id = std::move(get_cluster_id)](std::string_view response) {
    pb::GetNodeKeyResponse identity;
    return identity.ParseFromArray(response.data(), static_cast<int>(response.size())) &&
           identity.cluster_id() == get_id();
  };
  return options;
}

}  // namespace flashvec

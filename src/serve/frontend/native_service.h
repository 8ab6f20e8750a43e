// The methods of a node's native listener: queries from clients and shard requests from peers.
#pragma once

#include <memory>
#include <vector>

#include "rpc/native/rpc_server.h"
#include "serve/threads/serving_thread.h"

namespace flashvec {

// The server's contexts must be those of `threads`, in the same order. `threads` must outlive it.
RpcService CreateNativeService(const std::vector<std::unique_ptr<ServingThread>>& threads);

}  // namespace flashvec

// gRPC on the event loops of an RpcServer, with nghttp2 as the HTTP/2 implementation. A call of a
// native method crosses no thread, so it costs a fraction of what gRPC's own server does, and waits
// in no queue that admission control cannot see. See journal/grpc-front-end.md.
#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <grpcpp/channel.h>

#include "rpc/native/rpc_server.h"

namespace flashvec {

struct GrpcSessionOptions {
  // The unary methods that the RpcService answers, by path: "/package.Service/Method".
  absl::flat_hash_map<std::string, MethodNumber> native_methods;
  // Receives every other call, with its deadline and token. All calls but those of the health and
  // reflection services need a valid token.
  std::shared_ptr<grpc::Channel> relay_channel;
  // For the incomplete requests of all connections; further ones fail with RESOURCE_EXHAUSTED.
  size_t max_buffer_bytes = size_t{128} << 20;
};

// Returns a value for RpcService::create_http2_session.
Http2SessionFactory CreateGrpcSessionFactory(GrpcSessionOptions options);

}  // namespace flashvec

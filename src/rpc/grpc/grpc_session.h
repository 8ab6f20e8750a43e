// gRPC on the event loops of an RpcServer, with nghttp2 as the HTTP/2 implementation. A call of a
// native method crosses no thread, so it costs a fraction of what gRPC's own server does, and waits
// in no queue that admission control cannot see. See journal/grpc-front-end.md.
#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <grpcpp/channel.h>

#include "rpc/http/http_call.h"
#include "rpc/native/rpc_server.h"

namespace flashvec {

// The servers of the calls that are not native methods. They receive each call's deadline and
// token.
struct RelayChannels {
  // Its calls need a valid token, except for health checks; internal services need the cluster
  // token.
  std::shared_ptr<grpc::Channel> services;
  // An open reflection stream occupies a thread of its server, so neither shares one.
  std::shared_ptr<grpc::Channel> authenticated_reflection;
  std::shared_ptr<grpc::Channel> unauthenticated_reflection;
};

struct GrpcSessionOptions {
  // The unary methods that the RpcService answers, by path: "/package.Service/Method".
  absl::flat_hash_map<std::string, MethodNumber> native_methods;
  RelayChannels relay_channels;
  // Optional. Answers the requests whose content type is not that of gRPC.
  std::shared_ptr<const HttpApi> http_api;
};

// Returns a value for RpcService::create_http2_session.
HttpSessionFactory CreateGrpcSessionFactory(GrpcSessionOptions options);

}  // namespace flashvec

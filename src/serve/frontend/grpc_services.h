// The public gRPC services of a node.
#pragma once

#include <functional>
#include <memory>

#include <grpcpp/impl/service_type.h>

#include "flashvec/v1/node_service.pb.h"
#include "rpc/grpc/grpc_session.h"
#include "rpc/security.h"

namespace flashvec {

// Answers searches with the native method on the serving threads, and passes every other call to
// `relay_channel`.
Http2SessionFactory CreateGrpcFrontEnd(std::shared_ptr<grpc::Channel> relay_channel);

// Receives no calls; it makes reflection list the service.
std::unique_ptr<grpc::Service> CreateGrpcSearchService();

// `security` must outlive the service.
std::unique_ptr<grpc::Service> CreateGrpcNodeService(const Security& security,
                                                     std::function<v1::NodeStats()> get_stats);

}  // namespace flashvec

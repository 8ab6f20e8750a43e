// The services of a node's gRPC listener. `security` must outlive them.
#pragma once

#include <functional>
#include <memory>

#include <grpcpp/impl/service_type.h>

#include "flashvec/v1/node_service.pb.h"
#include "rpc/security.h"
#include "serve/coordinator/search.h"

namespace flashvec {

std::unique_ptr<grpc::Service> CreateGrpcSearchService(const Security& security,
                                                       SearchFunction search);

std::unique_ptr<grpc::Service> CreateGrpcNodeService(const Security& security,
                                                     std::function<v1::NodeStats()> get_stats);

}  // namespace flashvec

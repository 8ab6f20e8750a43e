#pragma once

#include <memory>

#include <grpcpp/impl/service_type.h>

#include "rpc/security.h"
#include "serve/audit/traffic_sampler.h"

namespace flashvec {

// Implements proto/flashvec/internal/audit_service.proto. Both arguments must outlive the result.
std::unique_ptr<grpc::Service> CreateAuditService(const Security& security,
                                                  TrafficSampler& sampler);

}  // namespace flashvec

#pragma once

#include <functional>
#include <memory>

#include <grpcpp/impl/service_type.h>

#include "rpc/security.h"

namespace flashvec {

class NodeCatalog;

// `get_catalog` returns null while the node is starting. `security` must outlive the result.
std::unique_ptr<grpc::Service> CreateCatalogSyncService(const Security& security,
                                                        std::function<NodeCatalog*()> get_catalog);

}  // namespace flashvec

#include "serve/state/catalog_sync_service.h"

#include <utility>

#include "flashvec/internal/catalog_sync.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "serve/state/node_catalog.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Synchronous, so that its calls do not queue behind the callbacks of queries.
class CatalogSyncService final : public pb::CatalogSyncService::Service {
 public:
  CatalogSyncService(const Security& security, std::function<NodeCatalog*()> get_catalog)
      : security_(security), get_catalog_(std::move(get_catalog)) {}

  grpc::Status Sync(grpc::ServerContext* context, const pb::SyncMessage* request,
                    pb::SyncMessage* response) override {
    return HandleCall(*context, [&](NodeCatalog& catalog) {
      ASSIGN_OR_RETURN(*response, catalog.sync().AnswerRequest(*request));
      return absl::OkStatus();
    });
  }

  grpc::Status GetDenylist(grpc::ServerContext* context, const pb::GetDenylistRequest* request,
                           pb::GetDenylistResponse* response) override {
    return HandleCall(*context, [&](NodeCatalog& catalog) {
      std::optional<std::string> bytes = catalog.directory().ReadDenylist(request->checksum());
      if (!bytes) return absl::NotFoundError("this node has no denylist with that checksum");
      response->set_contents(*std::move(bytes));
      return absl::OkStatus();
    });
  }

 private:
  grpc::Status HandleCall(const grpc::ServerContext& context,
                          absl::FunctionRef<absl::Status(NodeCatalog&)> method) const {
    return ToGrpcStatus([&] {
      RETURN_IF_ERROR(AuthorizeCall(security_, context, Role::kCluster));
      NodeCatalog* catalog = get_catalog_();
      return catalog == nullptr ? absl::UnavailableError("the node is starting") : method(*catalog);
    }());
  }

  const Security& security_;
  const std::function<NodeCatalog*()> get_catalog_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateCatalogSyncService(const Security& security,
                                                        std::function<NodeCatalog*()> get_catalog) {
  return std::make_unique<CatalogSyncService>(security, std::move(get_catalog));
}

}  // namespace flashvec

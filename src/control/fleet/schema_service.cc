#include "control/fleet/schema_service.h"

#include <absl/strings/str_cat.h>

#include "catalog/records.h"
#include "flashvec/internal/schema_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

class SchemaService final : public pb::SchemaService::Service {
 public:
  SchemaService(const LeaderScoped<FleetManager>& fleet, ObjectStore& store,
                const Security& security)
      : fleet_(fleet), store_(store), security_(security) {}

  grpc::Status GetSchema(grpc::ServerContext* context, const pb::GetSchemaRequest* request,
                         pb::VersionManifest* response) override {
    return ToGrpcStatus(ReadSchema(*context, *request, *response));
  }

 private:
  absl::Status ReadSchema(const grpc::ServerContext& context, const pb::GetSchemaRequest& request,
                          pb::VersionManifest& schema) const {
    RETURN_IF_ERROR(AuthorizeCall(security_, context, Role::kQuery));
    ASSIGN_OR_RETURN(const std::shared_ptr<FleetManager> fleet, fleet_.Get());
    ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet->ReadIndexRecord(request.index()));
    const auto version = index.versions().find(request.version());
    if (version == index.versions().end()) {
      return absl::NotFoundError(
          absl::StrCat("index ", request.index(), " has no version ", request.version()));
    }
    ASSIGN_OR_RETURN(schema, ReadManifest(store_, GetManifestRef(version->second)));
    schema.clear_partitions();
    schema.clear_shards();
    schema.clear_home_table();
    schema.clear_id_index();
    schema.clear_stored_rows();
    schema.clear_probe_model();
    schema.clear_recall_report();
    return absl::OkStatus();
  }

  const LeaderScoped<FleetManager>& fleet_;
  ObjectStore& store_;
  const Security& security_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateSchemaService(const LeaderScoped<FleetManager>& fleet,
                                                   ObjectStore& store, const Security& security) {
  return std::make_unique<SchemaService>(fleet, store, security);
}

}  // namespace flashvec

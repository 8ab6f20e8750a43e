#include "control/fleet/schema_service.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_cat.h>

#include "catalog/records.h"
#include "flashvec/internal/schema_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"
#include "writelog/pending_schemas.h"

namespace flashvec {
namespace {

// Returns the loaded version against which a node validates the writes for `pending_tag`, or 0.
uint64_t FindVersionForPendingTag(const pb::IndexRecord& index, const std::string& pending_tag) {
  const auto entry = index.tags().find(pending_tag);
  uint64_t version = entry != index.tags().end() ? entry->second.canary_version() : 0;
  if (version == 0) version = FindServedVersion(index, "");
  for (const auto& [model_tag, tag] : index.tags()) {
    if (version == 0) version = tag.current_version();
  }
  return version;
}

void ClearLists(pb::VersionManifest& manifest) {
  manifest.clear_partitions();
  manifest.clear_shards();
  manifest.clear_home_table();
  manifest.clear_id_index();
  manifest.clear_stored_rows();
  manifest.clear_probe_model();
  manifest.clear_recall_report();
}

v1::VersionSummary SummarizeSchema(const WriteSchema& schema) {
  v1::VersionSummary summary;
  summary.set_model_tag(schema.model_tag);
  summary.set_metric(schema.metric);
  summary.set_dimension(schema.dimension);
  for (const auto& [name, type_name] : schema.attributes) {
    v1::AttributeSchema& attribute = *summary.add_attributes();
    attribute.set_name(name);
    attribute.set_type(type_name);
  }
  return summary;
}

class SchemaService final : public pb::SchemaService::Service {
 public:
  SchemaService(const LeaderScoped<FleetManager>& fleet, ObjectStore& store,
                const Security& security)
      : fleet_(fleet), store_(store), security_(security) {}

  grpc::Status GetSchema(grpc::ServerContext* context, const pb::GetSchemaRequest* request,
                         pb::IndexSchema* response) override {
    return ToGrpcStatus(ReadSchema(*context, *request, *response));
  }

 private:
  absl::Status ReadSchema(const grpc::ServerContext& context, const pb::GetSchemaRequest& request,
                          pb::IndexSchema& schema) const {
    RETURN_IF_ERROR(AuthorizeCall(security_, context, Role::kQuery));
    ASSIGN_OR_RETURN(const std::shared_ptr<FleetManager> fleet, fleet_.Get());
    ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet->ReadIndexRecord(request.index()));
    const PendingSchemas pending_schemas = ListPendingSchemas(index);
    uint64_t version = FindServedVersion(index, request.model_tag());
    if (version == 0 && !request.model_tag().empty() &&
        pending_schemas.contains(request.model_tag())) {
      schema.set_is_tag_pending(true);
      version = FindVersionForPendingTag(index, request.model_tag());
    }
    if (version == 0) {
      return absl::FailedPreconditionError(absl::StrCat("index ", request.index(),
                                                        " does not serve the model tag \"",
                                                        request.model_tag(), "\""));
    }
    pb::VersionManifest& manifest = *schema.mutable_manifest();
    ASSIGN_OR_RETURN(manifest, ReadManifest(store_, GetManifestRef(index.versions().at(version))));
    ClearLists(manifest);
    const auto pending =
        pending_schemas.find(schema.is_tag_pending() ? request.model_tag() : manifest.model_tag());
    if (pending != pending_schemas.end()) {
      *schema.mutable_pending() = SummarizeSchema(pending->second);
    }
    if (!schema.is_tag_pending()) return absl::OkStatus();
    return SetPendingColumns(index, request.model_tag(), *manifest.mutable_source());
  }

  // The embedding column of another tag has the vectors of another model.
  absl::Status SetPendingColumns(const pb::IndexRecord& index, const std::string& model_tag,
                                 pb::InputSource& source) const {
    source.clear_embedding_column();
    uint64_t newest_version = 0;
    for (const auto& [version, record] : index.versions()) {
      if (record.summary().model_tag() != model_tag) continue;
      newest_version = std::max(newest_version, version);
    }
    if (newest_version == 0) return absl::OkStatus();
    ASSIGN_OR_RETURN(const auto manifest,
                     ReadManifest(store_, GetManifestRef(index.versions().at(newest_version))));
    source = manifest.source();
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

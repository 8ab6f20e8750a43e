#include "control/fleet/schema_service.h"

#include <algorithm>
#include <chrono>
#include <future>
#include <set>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>

#include "catalog/records.h"
#include "control/fleet/catalog_leader.h"
#include "flashvec/internal/schema_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"
#include "writelog/pending_schemas.h"
#include "writelog/write_validation.h"

namespace flashvec {
namespace {

constexpr auto kLookupTimeout = std::chrono::seconds(10);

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

// Returns the version with the latest input files in the embedding space of `pending`, or else the
// latest unfinished build in that space, or 0. A build only assumes the space of a stored version,
// and may have another model.
uint64_t FindLatestExport(const pb::IndexRecord& index, const WriteSchema& pending) {
  // The build that read the files, and the version.
  std::pair<uint64_t, uint64_t> latest_version;
  for (const auto& [version, record] : index.versions()) {
    const v1::VersionSummary& summary = record.summary();
    if (summary.model_tag() != pending.model_tag || record.space_id() != pending.space_id) continue;
    const uint64_t build =
        summary.input_version() != 0 ? summary.input_version() : summary.build_version();
    latest_version = std::max(latest_version, {build, version});
  }
  if (latest_version.second != 0) return latest_version.second;
  // Whether it was not cancelled, and its number.
  std::pair<bool, uint64_t> latest_build;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    if (!build.has_model_tag() || build.model_tag() != pending.model_tag ||
        build.space_id() != pending.space_id ||
        build.state() >= pb::BuildLogEntry::STATE_REGISTERED ||
        build.version() <= index.last_dropped_version()) {
      continue;
    }
    const bool is_cancelled = build.state() == pb::BuildLogEntry::STATE_CANCELLED;
    latest_build = std::max(latest_build, {!is_cancelled, build.version()});
  }
  return latest_build.second;
}

bool HasSeveralModels(const pb::IndexRecord& index, const PendingSchemas& pending_schemas) {
  std::set<std::string> model_tags;
  for (const auto& [version, record] : index.versions()) {
    if (record.space_id() != 0) return true;
    model_tags.insert(record.summary().model_tag());
  }
  for (const auto& [model_tag, schema] : pending_schemas) model_tags.insert(model_tag);
  for (const auto& [model_tag, tag] : index.unpublished_tags()) model_tags.insert(model_tag);
  return model_tags.size() > 1;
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
  SchemaService(const LeaderScoped<FleetManager>& fleet, const LeaderScoped<LogLeader>& log_leader,
                BuildSettingsReader read_build_settings, ObjectStore& store,
                const Security& security)
      : fleet_(fleet),
        log_leader_(log_leader),
        read_build_settings_(std::move(read_build_settings)),
        store_(store),
        security_(security) {}

  grpc::Status GetSchema(grpc::ServerContext* context, const pb::GetSchemaRequest* request,
                         pb::IndexSchema* response) override {
    return ToGrpcStatus(ReadSchema(*context, *request, *response));
  }

  grpc::Status FindWrite(grpc::ServerContext* context, const pb::FindWriteRequest* request,
                         pb::FindWriteResponse* response) override {
    const absl::StatusOr<uint64_t> revision = FindRevision(*context, *request);
    response->set_revision(revision.value_or(0));
    return ToGrpcStatus(revision.status());
  }

 private:
  absl::StatusOr<uint64_t> FindRevision(const grpc::ServerContext& context,
                                        const pb::FindWriteRequest& request) const {
    RETURN_IF_ERROR(AuthorizeCall(security_, context, Role::kQuery));
    ASSIGN_OR_RETURN(const std::shared_ptr<FleetManager> fleet, fleet_.Get());
    ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet->ReadIndexRecord(request.index()));
    // A lookup must not create the log.
    if (!index.has_writes()) return absl::NotFoundError("the index has no writes");
    ASSIGN_OR_RETURN(const std::shared_ptr<LogLeader> leader, log_leader_.Get());
    pb::AppendRequest lookup;
    lookup.set_is_lookup(true);
    lookup.set_index(request.index());
    lookup.set_id_hash(request.id_hash());
    lookup.set_encoding_hash(request.encoding_hash());
    lookup.set_timeout_us(std::chrono::microseconds(kLookupTimeout).count());
    const auto promise = std::make_shared<std::promise<absl::StatusOr<uint64_t>>>();
    std::future<absl::StatusOr<uint64_t>> revision = promise->get_future();
    leader->StartAppend(std::move(lookup),
                        [promise](const auto& result) { promise->set_value(result); });
    if (revision.wait_for(kLookupTimeout) == std::future_status::ready) return revision.get();
    return absl::UnavailableError("the write log has not answered the lookup of a request id");
  }

  absl::Status ReadSchema(const grpc::ServerContext& context, const pb::GetSchemaRequest& request,
                          pb::IndexSchema& schema) const {
    RETURN_IF_ERROR(AuthorizeCall(security_, context, Role::kQuery));
    ASSIGN_OR_RETURN(const std::shared_ptr<FleetManager> fleet, fleet_.Get());
    ASSIGN_OR_RETURN(const pb::IndexRecord index, fleet->ReadIndexRecord(request.index()));
    if (request.version() != 0) return ReadVersion(index, request.version(), schema);
    const PendingSchemas pending_schemas = ListPendingSchemas(index);
    schema.set_has_other_models(HasSeveralModels(index, pending_schemas));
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
    RETURN_IF_ERROR(ReadVersion(index, version, schema));
    pb::VersionManifest& manifest = *schema.mutable_manifest();
    const auto pending =
        pending_schemas.find(schema.is_tag_pending() ? request.model_tag() : manifest.model_tag());
    if (pending != pending_schemas.end()) {
      *schema.mutable_pending() = SummarizeSchema(pending->second);
    }
    // A node of release 0.5.0 refuses a write with that field, and no space changes while one runs.
    const Catalog catalog = fleet->GetCatalogLeader().editor().GetWatchedCopy();
    if (catalog.CheckNodesAreUpgraded("check the space of a write").ok()) {
      schema.set_space_fingerprint(GetSpaceFingerprint(
          schema.is_tag_pending() ? pending->second : GetWriteSchema(manifest)));
    }
    if (!schema.is_tag_pending()) return absl::OkStatus();
    return SetPendingColumns(index, pending->second, *manifest.mutable_source());
  }

  absl::Status ReadVersion(const pb::IndexRecord& index, uint64_t version,
                           pb::IndexSchema& schema) const {
    const auto entry = index.versions().find(version);
    if (entry == index.versions().end()) {
      return absl::NotFoundError(absl::StrCat("index ", index.name(), " has no version ", version));
    }
    pb::VersionManifest& manifest = *schema.mutable_manifest();
    ASSIGN_OR_RETURN(manifest, ReadManifest(store_, GetManifestRef(entry->second)));
    ClearLists(manifest);
    return absl::OkStatus();
  }

  // Those of the export that the upserts reach. Another tag may have another model's vectors, and
  // another key, in the columns of the same table.
  absl::Status SetPendingColumns(const pb::IndexRecord& index, const WriteSchema& pending,
                                 pb::InputSource& source) const {
    source.Clear();
    const uint64_t version = FindLatestExport(index, pending);
    if (const auto record = index.versions().find(version); record != index.versions().end()) {
      ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store_, GetManifestRef(record->second)));
      source = manifest.source();
      return absl::OkStatus();
    }
    v1::GetBuildRequest request;
    request.set_index(index.name());
    request.set_version(version);
    const absl::StatusOr<v1::StartBuildRequest> settings =
        version != 0 ? read_build_settings_(request) : absl::NotFoundError("the tag has no build");
    if (!absl::IsNotFound(settings.status())) RETURN_IF_ERROR(settings.status());
    if (settings.ok()) {
      source.set_id_column(settings->id_column());
      source.set_embedding_column(settings->embedding_column());
    }
    if (!settings.ok() || !settings->ids_file().empty() ||
        settings->input_options().use_row_index_ids()) {
      source.set_has_unused_id_column(true);
    }
    return absl::OkStatus();
  }

  const LeaderScoped<FleetManager>& fleet_;
  const LeaderScoped<LogLeader>& log_leader_;
  const BuildSettingsReader read_build_settings_;
  ObjectStore& store_;
  const Security& security_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateSchemaService(const LeaderScoped<FleetManager>& fleet,
                                                   const LeaderScoped<LogLeader>& log_leader,
                                                   BuildSettingsReader read_build_settings,
                                                   ObjectStore& store, const Security& security) {
  return std::make_unique<SchemaService>(fleet, log_leader, std::move(read_build_settings), store,
                                         security);
}

}  // namespace flashvec

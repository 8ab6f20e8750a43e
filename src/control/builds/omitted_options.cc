#include "control/builds/omitted_options.h"

#include <algorithm>

#include "build/space/space_change.h"
#include "catalog/records.h"
#include "catalog/version_schema.h"
#include "storage/objects/version_files.h"

namespace flashvec {
namespace {

void FillSchemaOptions(const v1::VersionSummary& served, v1::StartBuildRequest& request) {
  if (request.metric() == v1::METRIC_UNSPECIFIED) request.set_metric(served.metric());
  if (request.recall_target() == 0) request.set_recall_target(served.recall().target());
  if (!request.has_recall_quantile()) request.set_recall_quantile(served.recall().quantile());
  if (request.min_k() == 0) request.set_min_k(served.min_k());
  if (request.max_k() == 0) request.set_max_k(served.max_k());
  if (!request.has_max_excluded_ids() && served.has_max_excluded_ids()) {
    request.set_max_excluded_ids(served.max_excluded_ids());
  }
  v1::InputOptions& options = *request.mutable_input_options();
  if (!options.attribute_columns().empty() || options.no_attribute_columns()) return;
  for (const v1::AttributeSchema& attribute : served.attributes()) {
    options.add_attribute_columns(attribute.name());
  }
}

// An option stays unset if it would contradict one that `request` has.
void FillManifestOptions(const pb::VersionManifest& served, v1::StartBuildRequest& request) {
  const pb::InputSource& source = served.source();
  v1::InputOptions& options = *request.mutable_input_options();
  if (request.embedding_column().empty()) request.set_embedding_column(source.embedding_column());
  if (request.id_column().empty() && request.ids_file().empty() && !options.use_row_index_ids()) {
    request.set_id_column(source.id_column());
  }
  const std::string& selective_attribute = source.input_options().selective_attribute();
  if (!options.has_selective_attribute() &&
      std::ranges::count(options.attribute_columns(), selective_attribute) != 0) {
    options.set_selective_attribute(selective_attribute);
  }
  if (!request.has_use_raw_encoding() && request.bits_per_dimension() == 0) {
    request.set_use_raw_encoding(served.has_build_options()
                                     ? served.build_options().encoding() == pb::ENCODING_RAW
                                     : served.codec().encoding() == pb::ENCODING_RAW);
  }
}

}  // namespace

std::string ResolveModelTag(const pb::IndexRecord& index, const std::string& model_tag) {
  const bool uses_default_tag = model_tag.empty() && !index.tags().contains("") &&
                                index.default_tag_state() == pb::IndexRecord::DEFAULT_TAG_STATE_SET;
  return uses_default_tag ? index.default_model_tag() : model_tag;
}

absl::StatusOr<v1::VersionSummary> FillOmittedOptions(ObjectStore& store,
                                                      const pb::VersionRecord& served,
                                                      v1::StartBuildRequest& request) {
  const absl::StatusOr<pb::VersionManifest> manifest = ReadManifest(store, GetManifestRef(served));
  if (!manifest.ok() && !IsMissingOrDamaged(manifest.status())) return manifest.status();
  v1::VersionSummary schema = served.summary();
  if (manifest.ok()) DescribeSchema(*manifest, schema);
  FillSchemaOptions(schema, request);
  if (manifest.ok()) FillManifestOptions(*manifest, request);
  return schema;
}

}  // namespace flashvec

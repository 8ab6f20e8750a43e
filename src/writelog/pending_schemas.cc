#include "writelog/pending_schemas.h"

#include <cstdint>

#include "catalog/records.h"

namespace flashvec {
namespace {

// Returns the version of the build that read the input files.
uint64_t GetExportBuild(const v1::VersionSummary& summary) {
  return summary.input_version() != 0 ? summary.input_version() : summary.build_version();
}

bool IsUnfinishedFileBuild(const pb::IndexRecord& index, const pb::BuildLogEntry& build) {
  const auto unpublished = index.unpublished_tags().find(build.model_tag());
  // This includes a failed build, so that writers continue until it is repeated.
  return build.has_model_tag() && build.state() == pb::BuildLogEntry::STATE_STARTED &&
         build.version() > index.last_dropped_version() &&
         (unpublished == index.unpublished_tags().end() ||
          build.version() > unpublished->second.last_reserved_version());
}

}  // namespace

PendingSchemas ListPendingSchemas(const pb::IndexRecord& index) {
  std::map<uint64_t, WriteSchema> schemas_by_input_version;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    if (!IsUnfinishedFileBuild(index, build)) continue;
    WriteSchema schema = {build.model_tag(), build.metric()};
    for (const std::string& name : build.added_attributes()) schema.attributes.push_back({name});
    schemas_by_input_version[build.version()] = schema;
  }
  for (const auto& [version, record] : index.versions()) {
    const v1::VersionSummary& summary = record.summary();
    WriteSchema schema = {summary.model_tag(), summary.metric(), summary.dimension()};
    schema.space_id = record.space_id();
    for (const v1::AttributeSchema& attribute : summary.attributes()) {
      schema.attributes.push_back({attribute.name(), attribute.type()});
    }
    schemas_by_input_version[GetExportBuild(summary)] = schema;
  }
  PendingSchemas schemas;
  for (const auto& [input_version, schema] : schemas_by_input_version) {
    const auto served = index.versions().find(FindCurrentVersion(index, schema.model_tag));
    if (served == index.versions().end() ||
        input_version > GetExportBuild(served->second.summary())) {
      schemas[schema.model_tag] = schema;
    }
  }
  return schemas;
}

}  // namespace flashvec

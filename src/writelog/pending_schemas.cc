#include "writelog/pending_schemas.h"

#include <cstdint>
#include <ranges>
#include <utility>

#include "catalog/records.h"

namespace flashvec {
namespace {

// Returns the version of the build that read the input files.
uint64_t GetExportBuild(const v1::VersionSummary& summary) {
  return summary.input_version() != 0 ? summary.input_version() : summary.build_version();
}

// Whether `build` reads files, has no version, and began after its tag was last unpublished.
bool IsUnregisteredFileBuild(const pb::IndexRecord& index, const pb::BuildLogEntry& build) {
  const auto unpublished = index.unpublished_tags().find(build.model_tag());
  return build.has_model_tag() && build.state() < pb::BuildLogEntry::STATE_REGISTERED &&
         build.version() > index.last_dropped_version() &&
         (unpublished == index.unpublished_tags().end() ||
          build.version() > unpublished->second.last_reserved_version());
}

}  // namespace

PendingSchemas ListPendingSchemas(const pb::IndexRecord& index) {
  std::map<uint64_t, WriteSchema> schemas_by_input_version;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    // A failed build counts, so that writers continue until it is repeated.
    if (!IsUnregisteredFileBuild(index, build) ||
        build.state() == pb::BuildLogEntry::STATE_CANCELLED) {
      continue;
    }
    WriteSchema schema = {build.model_tag(), build.metric()};
    schema.space_id = build.space_id();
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

AssumedSpace ChooseAssumedSpace(const pb::IndexRecord& index, const std::string& model_tag,
                                uint64_t replaced_version) {
  if (replaced_version != 0) {
    return {index.versions().at(replaced_version).space_id(), replaced_version};
  }
  // By the build that read the input files, and then by version.
  std::map<std::pair<uint64_t, uint64_t>, AssumedSpace> spaces;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    if (IsUnregisteredFileBuild(index, build) && build.model_tag() == model_tag) {
      spaces[{build.version(), 0}] = {build.space_id()};
    }
  }
  for (const auto& [version, record] : index.versions()) {
    if (record.summary().model_tag() != model_tag) continue;
    spaces[{GetExportBuild(record.summary()), version}] = {record.space_id(), version};
  }
  if (spaces.empty()) return {index.has_writes() ? kNewSpaceId : 0};
  const uint64_t space_id = spaces.rbegin()->second.space_id;
  for (const auto& [key, space] : std::views::reverse(spaces)) {
    if (space.space_id == space_id && space.version != 0) return space;
  }
  return {space_id};
}

}  // namespace flashvec

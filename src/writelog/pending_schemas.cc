#include "writelog/pending_schemas.h"

#include <algorithm>
#include <cstdint>
#include <optional>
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

// Returns the version of `model_tag` with the latest export, or 0.
uint64_t FindLatestVersion(const pb::IndexRecord& index, const std::string& model_tag) {
  std::pair<uint64_t, uint64_t> latest;
  for (const auto& [version, record] : index.versions()) {
    if (record.summary().model_tag() != model_tag) continue;
    latest = std::max(latest, {GetExportBuild(record.summary()), version});
  }
  return latest.second;
}

}  // namespace

WriteSchema GetWriteSchema(const pb::VersionRecord& record) {
  const v1::VersionSummary& summary = record.summary();
  WriteSchema schema = {summary.model_tag(), summary.metric(), summary.dimension()};
  schema.space_id = record.space_id();
  schema.joined_space_ids.assign(record.joined_space_ids().begin(),
                                 record.joined_space_ids().end());
  for (const v1::AttributeSchema& attribute : summary.attributes()) {
    schema.attributes.push_back({attribute.name(), attribute.type()});
  }
  return schema;
}

PendingSchemas ListPendingSchemas(const pb::IndexRecord& index) {
  std::map<uint64_t, WriteSchema> schemas_by_input_version;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    // A failed build counts, so that writers continue until it is repeated.
    if (!IsUnregisteredFileBuild(index, build)) continue;
    // The upserts for a cancelled build must not pass to an earlier one, of any model.
    const auto has_same_tag = [&](const auto& entry) {
      return entry.second.model_tag == build.model_tag();
    };
    if (build.state() == pb::BuildLogEntry::STATE_CANCELLED &&
        (build.space_id() != build.version() ||
         (FindLatestVersion(index, build.model_tag()) == 0 &&
          std::ranges::none_of(schemas_by_input_version, has_same_tag)))) {
      continue;
    }
    WriteSchema schema = {build.model_tag(), build.metric()};
    schema.space_id = build.space_id();
    for (const std::string& name : build.added_attributes()) schema.attributes.push_back({name});
    schemas_by_input_version[build.version()] = schema;
  }
  for (const auto& [version, record] : index.versions()) {
    schemas_by_input_version[GetExportBuild(record.summary())] = GetWriteSchema(record);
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
  AssumedSpace space = {.version = replaced_version != 0 ? replaced_version
                                                         : FindLatestVersion(index, model_tag)};
  pb::JoinableSpaces& joinable = space.joinable_spaces;
  std::optional<WriteSchema> schema;
  uint64_t export_build = 0;
  if (space.version != 0) {
    const pb::VersionRecord& record = index.versions().at(space.version);
    schema = GetWriteSchema(record);
    export_build = GetExportBuild(record.summary());
    *joinable.mutable_inherited_ids() = record.joined_space_ids();
  }
  // Only a named tag accepts upserts while it is not served.
  if (!model_tag.empty() && FindCurrentVersion(index, model_tag) == 0) {
    for (const pb::BuildLogEntry& build : index.build_log()) {
      if (IsUnregisteredFileBuild(index, build) && build.model_tag() == model_tag &&
          build.version() > export_build && !(schema && schema->ContainsSpace(build.space_id()))) {
        joinable.add_unverified_ids(build.space_id());
      }
    }
    // A loaded version has every write.
    joinable.set_has_provisional_id(schema && !index.tags().contains(model_tag));
  }
  if (schema) {
    space.space_id = schema->space_id;
  } else if (index.has_writes() || !joinable.unverified_ids().empty()) {
    space.space_id = kNewSpaceId;
  }
  return space;
}

void EraseOpenSpaces(const pb::IndexRecord& index, const std::string& model_tag,
                     const std::set<uint64_t>& running_builds, pb::JoinableSpaces& spaces) {
  std::set<uint64_t> open_ids;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    if (build.model_tag() == model_tag && running_builds.contains(build.version())) {
      open_ids.insert(build.space_id());
    }
  }
  for (const auto& [version, record] : index.versions()) {
    if (record.summary().model_tag() == model_tag) open_ids.insert(record.space_id());
  }
  auto& ids = *spaces.mutable_unverified_ids();
  const auto is_open = [&](uint64_t id) { return open_ids.contains(id); };
  ids.erase(std::remove_if(ids.begin(), ids.end(), is_open), ids.end());
}

}  // namespace flashvec

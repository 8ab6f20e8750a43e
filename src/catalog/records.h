// Creates and queries catalog records, without I/O.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

using NodeIdList = google::protobuf::RepeatedPtrField<std::string>;

bool ContainsNode(const NodeIdList& nodes, std::string_view node_id);
void EraseNode(NodeIdList& nodes, std::string_view node_id);

// `nodes`, then `retiring_nodes`.
std::vector<std::string> ListReplicaNodes(const pb::ShardPlacement& placement);
bool HasReplicaOn(const pb::ShardPlacement& placement, std::string_view node_id);

// True until the first build after a drop reserves a version.
bool IsDropped(const pb::IndexRecord& index);

bool IsDefaultTag(const pb::IndexRecord& index, std::string_view model_tag);
bool ServesAnyTag(const pb::IndexRecord& index);

// The highest current version of any tag, or 0.
uint64_t FindNewestServedVersion(const pb::IndexRecord& index);

// The current version of exactly `model_tag`, or 0.
uint64_t FindCurrentVersion(const pb::IndexRecord& index, std::string_view model_tag);

// The version that requests with `model_tag` reach, or 0. An empty tag selects the default tag.
uint64_t FindServedVersion(const pb::IndexRecord& index, std::string_view model_tag);

bool IsPublicationHeld(const pb::IndexRecord& index, std::string_view model_tag);

// See v1.BuildInfo.input.
std::string DescribeInputs(const google::protobuf::RepeatedPtrField<std::string>& inputs);

// The versions that nodes must load, most urgent first: current, previous, pending, canary.
std::vector<uint64_t> ListLoadedVersions(const pb::IndexRecord& index);

// Indexed by shard number.
std::vector<pb::ShardRecord> CreateShardRecords(const pb::VersionManifest& manifest);

pb::VersionRecord CreateVersionRecord(const pb::VersionManifest& manifest,
                                      const pb::ObjectRef& manifest_ref);
pb::ObjectRef GetManifestRef(const v1::VersionSummary& summary);
inline pb::ObjectRef GetManifestRef(const pb::VersionRecord& version) {
  return GetManifestRef(version.summary());
}

// Whether the process that wrote `record` has replaced the one that wrote `other`.
bool HasReplaced(const pb::NodeRecord& record, const pb::NodeRecord& other);

// `item_id` is a shard id, or the checksum of a manifest or denylist.
bool HasLoadedItem(const pb::NodeRecord& node, uint64_t item_id);

pb::ErrorRecord ToErrorRecord(const absl::Status& status);
absl::Status FromErrorRecord(const pb::ErrorRecord& error);

}  // namespace flashvec

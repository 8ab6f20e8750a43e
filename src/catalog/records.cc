#include "catalog/records.h"

#include <algorithm>
#include <chrono>

#include <absl/strings/str_cat.h>

#include "catalog/version_schema.h"
#include "index/id_index/id_pages.h"
#include "util/hash.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

v1::RecallSummary SummarizeRecall(const pb::VersionManifest& manifest) {
  const pb::RecallReport& report = manifest.recall_report();
  v1::RecallSummary summary;
  summary.set_is_verified_on_base_vectors_only(report.query_source() ==
                                               pb::QUERY_SOURCE_BASE_VECTORS);
  summary.set_query_count(report.query_count());
  const pb::Codec& codec = manifest.codec();
  summary.set_has_raw_lists(codec.encoding() == pb::ENCODING_RAW ||
                            codec.precise_list_encoding() == pb::ENCODING_RAW);
  if (!summary.has_raw_lists() && codec.dimension() > 0) {
    summary.set_max_bits_per_dimension(
        32.0 * std::max(codec.code_words(), codec.precise_list_code_words()) / codec.dimension());
  }
  for (const pb::RecallAtK& measured : report.results()) {
    v1::RecallSummary::Result& result = *summary.add_results();
    result.set_k(measured.k());
    result.set_recall_mean(measured.recall_mean());
    result.set_recall_mean_lower(measured.recall_mean_lower());
    result.set_recall_mean_upper(measured.recall_mean_upper());
    result.set_recall_p01(measured.recall_p01());
    result.set_reads_mean(measured.reads_mean());
    result.set_read_bytes_mean(static_cast<uint64_t>(measured.reads_mean() * codec.list_bytes()));
    result.set_uses_precise_lists(measured.k() <
                                  manifest.probe_model().tier_limits().min_compact_k());
    result.set_routing_bytes_mean(measured.routing_bytes_mean());
    result.set_routing_bytes_max(measured.routing_bytes_max());
  }
  return summary;
}

}  // namespace

bool ContainsNode(const NodeIdList& nodes, std::string_view node_id) {
  return std::find(nodes.begin(), nodes.end(), node_id) != nodes.end();
}

void EraseNode(NodeIdList& nodes, std::string_view node_id) {
  const auto position = std::find(nodes.begin(), nodes.end(), node_id);
  if (position != nodes.end()) nodes.erase(position);
}

std::vector<std::string> ListReplicaNodes(const pb::ShardPlacement& placement) {
  std::vector<std::string> nodes(placement.nodes().begin(), placement.nodes().end());
  nodes.insert(nodes.end(), placement.retiring_nodes().begin(), placement.retiring_nodes().end());
  return nodes;
}

bool HasReplicaOn(const pb::ShardPlacement& placement, std::string_view node_id) {
  return ContainsNode(placement.nodes(), node_id) ||
         ContainsNode(placement.retiring_nodes(), node_id);
}

bool IsDropped(const pb::IndexRecord& index) {
  return index.last_dropped_version() == index.last_reserved_version();
}

bool IsDefaultTag(const pb::IndexRecord& index, std::string_view model_tag) {
  return index.default_tag_state() == pb::IndexRecord::DEFAULT_TAG_STATE_SET &&
         index.default_model_tag() == model_tag;
}

bool ServesAnyTag(const pb::IndexRecord& index) { return FindNewestServedVersion(index) != 0; }

uint64_t FindNewestServedVersion(const pb::IndexRecord& index) {
  uint64_t version = 0;
  for (const auto& [model_tag, tag] : index.tags()) {
    version = std::max(version, tag.current_version());
  }
  return version;
}

uint64_t FindCurrentVersion(const pb::IndexRecord& index, std::string_view model_tag) {
  const auto tag = index.tags().find(model_tag);
  return tag == index.tags().end() ? 0 : tag->second.current_version();
}

uint64_t FindServedVersion(const pb::IndexRecord& index, std::string_view model_tag) {
  if (!model_tag.empty()) return FindCurrentVersion(index, model_tag);
  if (index.default_tag_state() != pb::IndexRecord::DEFAULT_TAG_STATE_SET) return 0;
  return FindCurrentVersion(index, index.default_model_tag());
}

bool IsPublicationHeld(const pb::IndexRecord& index, std::string_view model_tag) {
  return index.is_publication_held() || std::ranges::count(index.held_model_tags(), model_tag) != 0;
}

std::string DescribeInputs(const google::protobuf::RepeatedPtrField<std::string>& inputs) {
  if (inputs.empty()) return "";
  return absl::StrCat(SanitizeMessage(inputs[0]),
                      inputs.size() > 1 ? absl::StrCat(" and ", inputs.size() - 1, " more") : "");
}

std::vector<uint64_t> ListLoadedVersions(const pb::IndexRecord& index) {
  std::vector<uint64_t> versions;
  for (const auto get_version : {&pb::TagRecord::current_version, &pb::TagRecord::previous_version,
                                 &pb::TagRecord::pending_version, &pb::TagRecord::canary_version}) {
    const size_t rank_start = versions.size();
    for (const auto& [model_tag, tag] : index.tags()) {
      const uint64_t version = (tag.*get_version)();
      if (version != 0 && std::ranges::count(versions, version) == 0) versions.push_back(version);
    }
    // The iteration order of a protobuf map differs between processes.
    std::sort(versions.begin() + rank_start, versions.end());
  }
  return versions;
}

std::vector<pb::ShardRecord> CreateShardRecords(const pb::VersionManifest& manifest) {
  std::vector<pb::ShardRecord> shards(manifest.shards_size());
  // Two versions share either all of their shards or none.
  uint64_t content_hash = HashBytes(manifest.index(), manifest.list_set_id());
  for (int shard = 0; shard < manifest.shards_size(); ++shard) {
    uint64_t list_bytes = 0;
    for (const uint32_t partition : manifest.shards(shard).partitions()) {
      const pb::PartitionManifest& contents = manifest.partitions(partition);
      list_bytes += contents.lists().size();
      for (const uint64_t value :
           {uint64_t{partition}, static_cast<uint64_t>(shard), contents.lists().checksum(),
            contents.group_blocks().checksum()}) {
        content_hash = CombineHashes(content_hash, value);
      }
    }
    for (const uint64_t mask : manifest.shards(shard).group_masks()) {
      content_hash = CombineHashes(content_hash, mask);
    }
    if (!manifest.shards(shard).group_masks().empty()) {
      list_bytes = manifest.shards(shard).estimated_list_count() * manifest.codec().list_bytes();
    }
    for (const uint32_t partition : ListShardBuckets(manifest, shard)) {
      const pb::ObjectRef& pages = GetPartitionOrBucket(manifest, partition).lists();
      list_bytes += pages.size();
      content_hash = CombineHashes(content_hash, pages.checksum());
    }
    shards[shard].set_list_bytes(list_bytes);
    if (const uint32_t replica_count = manifest.shards(shard).min_replica_count()) {
      shards[shard].set_min_replica_count(replica_count);
      content_hash = CombineHashes(content_hash, replica_count);
    }
  }
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    shards[shard].set_id(CombineHashes(content_hash, shard));
  }
  return shards;
}

pb::VersionRecord CreateVersionRecord(const pb::VersionManifest& manifest,
                                      const pb::ObjectRef& manifest_ref) {
  pb::VersionRecord record;
  record.set_format_version(manifest.format_version());
  record.set_space_id(manifest.space_id());
  *record.mutable_joined_space_ids() = manifest.joined_space_ids();
  record.set_has_precise_lists(manifest.codec().has_precise_list_encoding());
  for (const pb::PartitionManifest& partition : manifest.partitions()) {
    record.set_copy_bytes(record.copy_bytes() + partition.lists().size());
  }
  v1::VersionSummary& summary = *record.mutable_summary();
  summary.set_model_tag(manifest.model_tag());
  summary.set_input(DescribeInputs(manifest.source().inputs()));
  summary.set_request_id(manifest.request_id());
  summary.set_vector_count(manifest.vector_count());
  summary.set_base_revision(manifest.base_revision());
  summary.set_manifest_key(manifest_ref.key());
  summary.set_manifest_size(manifest_ref.size());
  summary.set_manifest_checksum(manifest_ref.checksum());
  summary.set_creation_unix_seconds(
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()));
  *summary.mutable_recall() = SummarizeRecall(manifest);
  DescribeSchema(manifest, summary);
  for (const pb::ShardRecord& shard : CreateShardRecords(manifest)) {
    summary.set_list_bytes(summary.list_bytes() + shard.list_bytes());
    *record.add_shards() = shard;
  }
  return record;
}

pb::ObjectRef GetManifestRef(const v1::VersionSummary& summary) {
  pb::ObjectRef ref;
  ref.set_key(summary.manifest_key());
  ref.set_size(summary.manifest_size());
  ref.set_checksum(summary.manifest_checksum());
  return ref;
}

bool HasReplaced(const pb::NodeRecord& record, const pb::NodeRecord& other) {
  return std::ranges::count(record.replaced_incarnations(), other.incarnation()) != 0;
}

bool HasLoadedItem(const pb::NodeRecord& node, uint64_t item_id) {
  return std::ranges::binary_search(node.loaded_items(), item_id);
}

pb::ErrorRecord ToErrorRecord(const absl::Status& status) {
  pb::ErrorRecord error;
  error.set_code(status.raw_code());
  error.set_message(SanitizeMessage(status.message()));
  return error;
}

absl::Status FromErrorRecord(const pb::ErrorRecord& error) {
  return {static_cast<absl::StatusCode>(error.code()), error.message()};
}

}  // namespace flashvec

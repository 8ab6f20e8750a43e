#include "storage/objects/version_files.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "index/encoding/list_format.h"
#include "index/id_index/id_pages.h"
#include "index/routing/router.h"
#include "index/routing/shard_map.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status ValidateManifest(const pb::VersionManifest& manifest) {
  for (const double share : {manifest.max_skipped_share(), manifest.home_skipped_share()}) {
    if (share >= 0 && share <= kMaxSkippedShare) continue;
    return absl::DataLossError(
        absl::StrCat("a skipped share is ", share, "; expected 0 to ", kMaxSkippedShare));
  }
  RETURN_IF_ERROR(ShardMap::Create(manifest, manifest.partitions_size()).status());
  const auto& buckets = manifest.id_index().buckets();
  for (const pb::IdBucket& bucket : buckets) {
    if (bucket.home_page_count() - 1 < bucket.pages().list_count()) continue;
    return absl::DataLossError(absl::StrCat("home_page_count is ", bucket.home_page_count(),
                                            "; expected 1 to ", bucket.pages().list_count()));
  }
  for (int index = 0; index < manifest.partitions_size() + buckets.size(); ++index) {
    const pb::PartitionManifest& partition = GetPartitionOrBucket(manifest, index);
    if (partition.lists().size() !=
        uint64_t{partition.list_count()} * manifest.codec().list_bytes()) {
      return absl::DataLossError(absl::StrCat("partition ", index, " has ", partition.list_count(),
                                              " lists in ", partition.lists().size(), " bytes"));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::VersionManifest> ReadManifest(ObjectStore& store, const pb::ObjectRef& ref) {
  pb::VersionManifest manifest;
  RETURN_IF_ERROR(ReadMessageWithRetries(store, ref, manifest));
  if (manifest.format_version() < 1 || manifest.format_version() > kFormatVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("manifest ", ref.key(), " has format version ", manifest.format_version(),
                     ", this release reads 1 to ", kFormatVersion));
  }
  RETURN_IF_ERROR(AddContext(ValidateManifest(manifest), absl::StrCat("manifest ", ref.key())));
  return manifest;
}

absl::StatusOr<Router> ReadRouter(ObjectStore& store, const pb::VersionManifest& manifest) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, manifest.router()));
  absl::StatusOr<Router> router = Router::Parse(bytes);
  RETURN_IF_ERROR(AddObjectContext(router.status(), manifest.router().key()));
  return router;
}

absl::StatusOr<std::vector<std::string>> ReadGroupBlocks(ObjectStore& store,
                                                         const pb::VersionManifest& manifest,
                                                         uint32_t partition) {
  CHECK_LT(partition, manifest.partitions().size());
  pb::GroupBlocks message;
  RETURN_IF_ERROR(
      ReadMessage(store, manifest.partitions(static_cast<int>(partition)).group_blocks(), message));
  return std::vector<std::string>(std::make_move_iterator(message.mutable_blocks()->begin()),
                                  std::make_move_iterator(message.mutable_blocks()->end()));
}

absl::StatusOr<std::string> ReadLists(ObjectStore& store, const pb::VersionManifest& manifest,
                                      const Codec& codec, ListId first_list, uint32_t list_count) {
  CHECK_LT(first_list.partition, manifest.partitions_size() + manifest.id_index().buckets_size());
  const pb::PartitionManifest& partition = GetPartitionOrBucket(manifest, first_list.partition);
  CHECK_LE(uint64_t{first_list.index} + list_count, partition.list_count());
  const pb::ObjectRef& ref = partition.lists();
  const size_t list_bytes = codec.list_bytes();
  ASSIGN_OR_RETURN(std::string bytes,
                   ReadRequiredRange(store, ref.key(), ref.offset() + first_list.index * list_bytes,
                                     list_count * list_bytes));
  for (uint32_t index = 0; index < list_count; ++index) {
    const absl::Status status =
        VerifyList(codec, manifest.list_set_id(), {first_list.partition, first_list.index + index},
                   std::span(bytes).subspan(index * list_bytes, list_bytes));
    if (!status.ok()) return AddObjectContext(status, ref.key());
  }
  return bytes;
}

std::vector<std::string> ListVersionKeys(const pb::VersionManifest& manifest) {
  std::set<std::string> keys = {manifest.router().key(), manifest.snapshot().key()};
  if (manifest.has_trained_queries()) keys.insert(manifest.trained_queries().key());
  if (manifest.has_query_sample()) keys.insert(manifest.query_sample().key());
  if (manifest.has_row_sample()) keys.insert(manifest.row_sample().key());
  if (manifest.has_written_ids()) keys.insert(manifest.written_ids().key());
  if (manifest.has_partition_tree()) keys.insert(manifest.partition_tree().key());
  if (manifest.has_partition_graph()) keys.insert(manifest.partition_graph().key());
  for (const pb::PartitionManifest& partition : manifest.partitions()) {
    keys.insert(partition.lists().key());
    keys.insert(partition.group_blocks().key());
  }
  for (const pb::IdBucket& bucket : manifest.id_index().buckets()) {
    keys.insert(bucket.pages().lists().key());
  }
  if (manifest.has_stored_rows()) {
    const pb::StoredRows& rows = manifest.stored_rows();
    keys.insert(rows.snapshot().key());
    keys.insert(rows.object_keys().begin(), rows.object_keys().end());
  }
  return {keys.begin(), keys.end()};
}

}  // namespace flashvec

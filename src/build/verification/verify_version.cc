#include "build/verification/verify_version.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/task/stored_rows.h"
#include "build/verification/list_audit.h"
#include "build/verification/multiset_digest.h"
#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "index/id_index/id_pages.h"
#include "index/routing/router.h"
#include "storage/objects/paged_router.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Passes the audit of every partition to `consume`, in order.
absl::Status AuditPartitions(ObjectStore& store, const pb::VersionManifest& manifest,
                             size_t thread_count,
                             absl::FunctionRef<absl::Status(const PartitionAudit&)> consume) {
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(manifest.codec()));
  const size_t partition_count = manifest.partitions().size();
  const size_t batch_size = 8 * std::max<size_t>(thread_count, 1);
  for (size_t first = 0; first < partition_count; first += batch_size) {
    std::vector<absl::StatusOr<PartitionAudit>> audits(
        std::min(batch_size, partition_count - first));
    RunInParallel(audits.size(), thread_count, [&](size_t index) {
      const pb::PartitionManifest& partition = manifest.partitions(static_cast<int>(first + index));
      audits[index] = AuditPartition(store, codec, manifest.list_set_id(), first + index,
                                     partition.lists(), partition.group_blocks());
    });
    for (const absl::StatusOr<PartitionAudit>& audit : audits) {
      RETURN_IF_ERROR(audit.status());
      RETURN_IF_ERROR(consume(*audit));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::MultisetDigest> DigestStoredFile(ObjectStore& store,
                                                    const pb::Snapshot& snapshot,
                                                    const pb::SnapshotFile& file) {
  pb::MultisetDigest digest;
  for (const pb::SnapshotRange& range : file.ranges()) {
    ASSIGN_OR_RETURN(const VectorBatch rows, ReadStoredRows(store, snapshot, file, range));
    AddRowsToDigest(rows.ids, rows.vectors, digest, rows.attribute_tuples);
  }
  return digest;
}

absl::StatusOr<pb::MultisetDigest> SumDigestsInParallel(
    size_t part_count, size_t thread_count,
    absl::FunctionRef<absl::StatusOr<pb::MultisetDigest>(int)> digest_part) {
  std::vector<absl::StatusOr<pb::MultisetDigest>> parts(part_count);
  RunInParallel(part_count, thread_count,
                [&](size_t index) { parts[index] = digest_part(static_cast<int>(index)); });
  pb::MultisetDigest digest;
  for (const absl::StatusOr<pb::MultisetDigest>& part : parts) {
    RETURN_IF_ERROR(part.status());
    MergeDigest(*part, digest);
  }
  return digest;
}

absl::Status VerifyStoredRows(ObjectStore& store, const pb::VersionManifest& manifest,
                              size_t thread_count) {
  ASSIGN_OR_RETURN(const pb::Snapshot snapshot, ReadVersionSnapshot(store, manifest));
  ASSIGN_OR_RETURN(const pb::MultisetDigest digest,
                   SumDigestsInParallel(snapshot.files_size(), thread_count, [&](int index) {
                     return DigestStoredFile(store, snapshot, snapshot.files(index));
                   }));
  if (AreDigestsEqual(digest, manifest.stored_rows().row_digest())) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("the ", digest.count(), " stored rows are not the ",
                                          manifest.vector_count(), " rows of the input snapshot"));
}

absl::StatusOr<pb::MultisetDigest> DigestIdBucket(ObjectStore& store,
                                                  const pb::VersionManifest& manifest, int index) {
  const pb::IdBucket& bucket = manifest.id_index().buckets(index);
  ASSIGN_OR_RETURN(const std::string pages, ReadObjectRef(store, bucket.pages().lists()));
  const IdBucketFormat format(manifest.codec().list_bytes(), manifest.list_set_id(),
                              manifest.partitions_size() + index,
                              manifest.id_index().buckets_size());
  ASSIGN_OR_RETURN(const DecodedIdBucket contents, DecodeIdBucket(format, pages));
  pb::MultisetDigest digest;
  for (const std::string& record : contents.records) {
    AddToDigest(LoadUnaligned<uint64_t>(record.data()), digest);
  }
  return digest;
}

absl::Status VerifyIdIndex(ObjectStore& store, const pb::VersionManifest& manifest,
                           size_t thread_count) {
  ASSIGN_OR_RETURN(
      const pb::MultisetDigest digest,
      SumDigestsInParallel(manifest.id_index().buckets_size(), thread_count,
                           [&](int index) { return DigestIdBucket(store, manifest, index); }));
  if (AreDigestsEqual(digest, manifest.id_digest())) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("the ", digest.count(),
                                          " rows of the id index are not the ",
                                          manifest.vector_count(), " rows of the input snapshot"));
}

}  // namespace

absl::Status ExportLiveIds(ObjectStore& store, const pb::VersionManifest& manifest,
                           const WriteOverlay& writes, size_t thread_count,
                           absl::FunctionRef<absl::Status(std::span<const uint64_t>)> consume) {
  RETURN_IF_ERROR(AuditPartitions(store, manifest, thread_count, [&](const PartitionAudit& audit) {
    std::vector<uint64_t> ids = audit.primary_ids;
    std::erase_if(ids, [&](uint64_t id) { return writes.IsHidden(id); });
    return consume(ids);
  }));
  return consume(writes.GetUpsertedIds());
}

absl::StatusOr<VerificationReport> VerifyVersion(ObjectStore& store,
                                                 const pb::VersionManifest& manifest,
                                                 size_t thread_count, const WriteOverlay& writes) {
  for (const pb::ObjectRef& ref :
       {manifest.snapshot(), manifest.row_sample(), manifest.trained_queries(),
        manifest.query_sample(), manifest.partition_graph(), manifest.partition_tree(),
        manifest.written_ids(), manifest.router(), manifest.router_directory()}) {
    if (!ref.key().empty()) RETURN_IF_ERROR(VerifyObjectRef(store, ref));
  }
  ASSIGN_OR_RETURN(const auto paged_router, PagedRouter::Open(store, manifest, /*cache_bytes=*/0));
  const Router& router = paged_router->router();
  if (std::cmp_not_equal(router.partition_count(), manifest.partitions().size())) {
    return absl::DataLossError(absl::StrCat("the router has ", router.partition_count(),
                                            " partitions, expected ",
                                            manifest.partitions().size()));
  }
  VerificationReport report{.live_row_count = writes.GetUpsertedIds().size()};
  pb::MultisetDigest digest;
  RETURN_IF_ERROR(AuditPartitions(store, manifest, thread_count, [&](const PartitionAudit& audit) {
    for (const uint64_t id : audit.primary_ids) {
      AddToDigest(id, digest);
      if (!writes.IsHidden(id)) ++report.live_row_count;
    }
    report.entry_count += audit.entry_count;
    return absl::OkStatus();
  }));
  RETURN_IF_ERROR(CheckExactlyOnce(digest, manifest.id_digest()));
  if (manifest.has_stored_rows()) RETURN_IF_ERROR(VerifyStoredRows(store, manifest, thread_count));
  if (manifest.has_id_index()) RETURN_IF_ERROR(VerifyIdIndex(store, manifest, thread_count));
  report.primary_count = digest.count();
  for (const pb::PartitionManifest& partition : manifest.partitions()) {
    report.list_count += partition.list_count();
    report.list_bytes += partition.lists().size();
  }
  return report;
}

}  // namespace flashvec

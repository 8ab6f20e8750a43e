// The layout of each task has the actual `partition_count`, and as `id_bucket_count` that of the id
// index.
#include "build/stages/id_index.h"

#include <algorithm>
#include <cmath>
#include <string>
#include <utility>
#include <vector>

#include "build/stages/stage_products.h"
#include "build/task/shuffle.h"
#include "build/task/stored_rows.h"
#include "build/task/task_limits.h"
#include "build/verification/multiset_digest.h"
#include "catalog/records.h"
#include "index/id_index/id_pages.h"
#include "index/id_index/row_record.h"
#include "index/kernels/kmeans.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Of the drive space of a version. The rest is for growth and for other indexes.
constexpr double kMaxDriveShare = 0.5;

absl::StatusOr<BlobSpan> GetStoredRowSegments(BuildHistory& history) {
  ASSIGN_OR_RETURN(const BlobSet* blobs, GetStoredRowBlobs(history));
  return blobs->Find(pb::BLOB_STORED_ROWS);
}

// Adds tasks of `kind` that read the blobs of `blob_kind` from the stage `producer_kind`.
absl::Status AddBucketTasks(BuildHistory& history, pb::TaskKind kind, pb::StageKind producer_kind,
                            pb::BlobKind blob_kind, StageBuilder& stage) {
  ASSIGN_OR_RETURN(const BlobSpan stored_rows, GetStoredRowSegments(history));
  if (stored_rows.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* pack, history.GetOutput(pb::STAGE_PACK));
  ASSIGN_OR_RETURN(const StageOutput* producer, history.GetOutput(producer_kind));
  const uint32_t bucket_count = CountIdIndexBuckets(history.layout());
  stage.SetCostBlobs({});
  stage.AddKeyedTasks(kind, bucket_count, [&](pb::TaskInput& task) {
    task.set_list_set_id(pack->summaries[0].list_set_id());
    task.mutable_layout()->set_partition_count(pack->blobs.Find(pb::BLOB_LISTS).size());
    task.mutable_layout()->set_id_bucket_count(bucket_count);
    AddBlob(codec, task);
    AddKeyedBlobs(producer->blobs, blob_kind, task);
  });
  return absl::OkStatus();
}

IdBucketFormat GetBucketFormat(const TaskContext& context, const Codec& codec, uint32_t bucket) {
  return {.list_bytes = codec.list_bytes(),
          .list_set_id = context.input().list_set_id(),
          .partition = context.layout().partition_count() + bucket,
          .bucket_count = context.layout().id_bucket_count()};
}

double SumReplicaBytes(const pb::BuildSpec& spec, const pb::VersionManifest& manifest) {
  uint64_t byte_count = 0;
  for (const pb::ShardRecord& shard : CreateShardRecords(manifest)) {
    byte_count += shard.list_bytes() * std::max(shard.min_replica_count(), spec.replica_count());
  }
  return static_cast<double>(byte_count);
}

void AddRecordToDigest(uint32_t bucket, std::string_view record, pb::MultisetDigest& digest) {
  AddToDigest(HashBytes(record, bucket), digest);
}

}  // namespace

// A small index still has a bucket for each of several shards and workers.
uint32_t CountIdIndexBuckets(const pb::BuildLayout& layout) {
  const uint64_t byte_count = layout.vector_count() * GetLoadedRowBytes(layout.dimension());
  return DivideRoundingUp(byte_count, std::clamp(byte_count / 64, 2 * kMebibyte, 128 * kMebibyte));
}

absl::Status AddRouteIdRowsTasks(BuildHistory& history, StageBuilder& stage) {
  ASSIGN_OR_RETURN(const BlobSpan segments, GetStoredRowSegments(history));
  if (segments.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  const uint64_t bucket_count = CountIdIndexBuckets(history.layout());
  const uint64_t part_count = std::min<uint64_t>(bucket_count, segments.size());
  stage.SetCostBlobs({});
  stage.AddKeyedTasks(pb::TASK_ROUTE_ID_ROWS, part_count, [&](pb::TaskInput& task) {
    task.mutable_layout()->set_id_bucket_count(bucket_count);
    const size_t begin = task.first_key() * segments.size() / part_count;
    const size_t end = (task.first_key() + task.key_count()) * segments.size() / part_count;
    AddBlobs(scan->blobs.Find(pb::BLOB_SAMPLED_ROWS), task);
    AddBlobs(segments.subspan(begin, end - begin), task);
  });
  return absl::OkStatus();
}

absl::Status AddPackIdBucketsTasks(BuildHistory& history, StageBuilder& stage) {
  return AddBucketTasks(history, pb::TASK_PACK_ID_BUCKETS, pb::STAGE_PACK, pb::BLOB_ID_ROWS, stage);
}

absl::Status AddVerifyIdBucketsTasks(BuildHistory& history, StageBuilder& stage) {
  return AddBucketTasks(history, pb::TASK_VERIFY_ID_BUCKETS, pb::STAGE_VERIFY, pb::BLOB_ID_PAGES,
                        stage);
}

absl::Status SetIdBuckets(BuildHistory& history, pb::VersionManifest& manifest) {
  ASSIGN_OR_RETURN(const StageOutput* verify, history.GetOutput(pb::STAGE_VERIFY));
  auto& buckets = *manifest.mutable_id_index()->mutable_buckets();
  buckets.Clear();
  for (const pb::TaskSummary& summary : verify->summaries) {
    for (const uint32_t home_page_count : summary.home_page_counts()) {
      ASSIGN_OR_RETURN(
          const pb::ObjectRef pages,
          history.reader().FindObjectRef(verify->blobs, pb::BLOB_ID_PAGES, buckets.size()));
      pb::IdBucket& bucket = *buckets.Add();
      bucket.set_home_page_count(home_page_count);
      bucket.mutable_pages()->set_list_count(pages.size() / manifest.codec().list_bytes());
      *bucket.mutable_pages()->mutable_lists() = pages;
    }
  }
  return absl::OkStatus();
}

void ChooseIdIndexLocation(const pb::BuildSpec& spec, pb::VersionManifest& manifest) {
  // SumReplicaBytes includes the id index only with this flag.
  manifest.mutable_id_index()->set_is_on_drives(true);
  if (!spec.has_max_overlapping_bytes()) return;
  const double drive_bytes =
      static_cast<double>(spec.max_overlapping_bytes()) * spec.replica_count();
  manifest.mutable_id_index()->set_is_on_drives(SumReplicaBytes(spec, manifest) <=
                                                kMaxDriveShare * drive_bytes);
}

void AddIdIndexWarning(const pb::VersionManifest& manifest, std::vector<std::string>& warnings) {
  if (manifest.id_index().buckets().empty() || manifest.id_index().is_on_drives()) return;
  warnings.emplace_back(
      "the id index stays in the object store, because the version would otherwise exceed half of "
      "its drive space; `get` and `query_id` fail during a store outage, until a rebuild with more "
      "drive space");
}

absl::Status CheckIdBuckets(BuildHistory& history, const StageOutput& read_back,
                            const pb::VersionManifest& manifest) {
  ASSIGN_OR_RETURN(const StageOutput* pack, history.GetOutput(pb::STAGE_PACK));
  std::vector<uint32_t> home_page_counts;
  for (const pb::TaskSummary& summary : read_back.summaries) {
    home_page_counts.insert(home_page_counts.end(), summary.home_page_counts().begin(),
                            summary.home_page_counts().end());
  }
  if (AreDigestsEqual(SumDigests(*pack, &pb::TaskSummary::row_digest),
                      manifest.stored_rows().row_digest()) &&
      AreDigestsEqual(SumDigests(*pack, &pb::TaskSummary::sent_row_digest),
                      SumDigests(read_back, &pb::TaskSummary::received_row_digest)) &&
      std::ranges::equal(home_page_counts, manifest.id_index().buckets(), {}, {},
                         &pb::IdBucket::home_page_count)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError("the rows of the id index are not the stored rows");
}

absl::Status RunRouteIdRowsTask(TaskContext& context) {
  const pb::BuildLayout& layout = context.layout();
  pb::TaskSummary& summary = context.summary();
  ShuffleWriter writer(context, pb::BLOB_ID_ROWS);
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_SAMPLED_ROWS));
  std::vector<float> mean(context.spec().encoding() == kRawEncoding ? 0 : layout.dimension());
  if (!mean.empty() && !sample.ids.empty()) ComputeMean(sample.vectors, mean);
  const auto send_rows = [&](const pb::Blob&, const std::string& segment) -> absl::Status {
    ASSIGN_OR_RETURN(const VectorBatch rows,
                     DecodeStoredRows(segment, layout.dimension(),
                                      static_cast<ElementType>(layout.element_type())));
    AddRowsToDigest(rows.ids, rows.vectors, *summary.mutable_row_digest(), rows.attribute_tuples);
    for (size_t row = 0; row < rows.ids.size(); ++row) {
      const std::span<const float> vector = rows.vectors.row(row);
      const std::string record =
          EncodeRowRecord(rows.ids[row], vector, ChooseComponentType(vector, mean),
                          rows.attribute_tuples.empty() ? "" : rows.attribute_tuples[row]);
      const uint32_t bucket = GetIdBucket(rows.ids[row], layout.id_bucket_count());
      AddRecordToDigest(bucket, record, *summary.mutable_sent_row_digest());
      RETURN_IF_ERROR(writer.Add(bucket, record));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(context.ReadBlobs(context.blobs().Find(pb::BLOB_STORED_ROWS), send_rows));
  return writer.Flush();
}

absl::Status RunPackIdBucketsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  return context.ForEachKey([&](uint32_t key) {
    std::vector<std::string> records;
    RETURN_IF_ERROR(
        context.ReadRecords(context.blobs().Find(pb::BLOB_ID_ROWS, key), [&](Record record) {
          if (records.emplace_back(record.payload).size() > kRowHeaderBytes)
            return absl::OkStatus();
          return MakeMalformedRecordError("a row of the id index is truncated");
        }));
    const EncodedIdBucket bucket = EncodeIdBucket(GetBucketFormat(context, codec, key), records);
    context.summary().add_home_page_counts(bucket.home_page_count);
    return context.WriteBlob(pb::BLOB_ID_PAGES, key, bucket.pages);
  });
}

absl::Status RunVerifyIdBucketsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  pb::TaskSummary& summary = context.summary();
  return context.ReadBlobs(
      context.blobs().Find(pb::BLOB_ID_PAGES), [&](const pb::Blob& blob, const std::string& pages) {
        const auto bucket = DecodeIdBucket(GetBucketFormat(context, codec, blob.key()), pages);
        if (!bucket.ok()) return MakeMalformedRecordError(bucket.status().message());
        summary.add_home_page_counts(bucket->home_page_count);
        for (const std::string& record : bucket->records) {
          AddRecordToDigest(blob.key(), record, *summary.mutable_received_row_digest());
        }
        return absl::OkStatus();
      });
}

}  // namespace flashvec

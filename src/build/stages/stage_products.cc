#include "build/stages/stage_products.h"

#include <algorithm>
#include <iterator>
#include <string>

#include "build/planning/build_layout.h"
#include "build/stages/snapshot.h"
#include "build/task/stored_rows.h"
#include "build/verification/multiset_digest.h"
#include "index/codec_selection/codec_selection.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<pb::Blob> GetSnapshotBlob(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  return pin->blobs.FindUnique(pb::BLOB_SNAPSHOT);
}

absl::StatusOr<std::vector<pb::Snapshot>> ReadSnapshotParts(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob blob, GetSnapshotBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  const bool has_pinned_merged_rows =
      history.CountStages(pb::STAGE_MERGE_WRITES) > 0 && pin->summaries[0].log_range_ends().empty();
  ASSIGN_OR_RETURN(const auto snapshot, has_pinned_merged_rows
                                            ? DescribeMergedRows(history)
                                            : history.reader().ReadMessage<pb::Snapshot>(blob));
  if (snapshot.dimension() != history.layout().dimension() ||
      snapshot.element_type() != history.layout().element_type()) {
    return MakeMalformedRecordError(
        "the Snapshot and the BuildLayout differ in dimension or element_type");
  }
  return SplitSnapshot(snapshot, GetInputTaskRowCount(snapshot.vector_count()));
}

absl::StatusOr<pb::TaskSummary> SumScanSummaries(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  pb::TaskSummary total;
  for (const pb::TaskSummary& summary : scan->summaries) {
    MergeDigest(summary.id_digest(), *total.mutable_id_digest());
    MergeDigest(summary.row_digest(), *total.mutable_row_digest());
    total.set_max_id(
        std::max(total.max_id(), summary.min_id() < 0 ? UINT64_MAX : summary.max_id()));
  }
  return total;
}

absl::StatusOr<IdRange> GetScannedIdRange(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  IdRange range;
  for (const pb::TaskSummary& summary : scan->summaries) {
    range.AddRange({summary.min_id(), summary.max_id()});
  }
  return range;
}

pb::MultisetDigest SumDigests(const StageOutput& output,
                              const pb::MultisetDigest& (pb::TaskSummary::*field)() const) {
  pb::MultisetDigest digest;
  for (const pb::TaskSummary& summary : output.summaries) MergeDigest((summary.*field)(), digest);
  return digest;
}

absl::StatusOr<pb::Snapshot> DescribeMergedRows(BuildHistory& history,
                                                std::initializer_list<pb::BlobKind> kinds) {
  ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
  std::vector<pb::Blob> segments;
  for (const pb::BlobKind kind : kinds) {
    std::ranges::copy(merge->blobs.Find(kind), std::back_inserter(segments));
  }
  const pb::Snapshot& header = merge->summaries[0].merged_rows();
  pb::Snapshot snapshot = DescribeStoredRows(header, segments, history.reader());
  snapshot.set_has_signed_ids(header.has_signed_ids());
  return snapshot;
}

absl::StatusOr<bool> HasSignedIds(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob blob, GetSnapshotBlob(history));
  ASSIGN_OR_RETURN(const auto snapshot, history.reader().ReadMessage<pb::Snapshot>(blob));
  ASSIGN_OR_RETURN(const IdRange range, GetScannedIdRange(history));
  return snapshot.has_signed_ids() || range.min_id < 0 ||
         (history.spec().prefers_signed_ids() && range.max_id <= INT64_MAX);
}

absl::StatusOr<pb::Blob> GetCodecBlob(BuildHistory& history) {
  ASSIGN_OR_RETURN(
      const StageOutput* output,
      history.GetOutput({pb::STAGE_TRAIN, pb::STAGE_RAISE_PRECISION, pb::STAGE_READ_ENTRIES}));
  return output->blobs.FindUnique(pb::BLOB_CODEC);
}

absl::StatusOr<PartitionTreeBlob> GetTreeBlob(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* output,
                   history.GetOutput({pb::STAGE_TRAIN, pb::STAGE_BUILD_TREE}));
  ASSIGN_OR_RETURN(const pb::Blob blob, output->blobs.FindUnique(pb::BLOB_TREE));
  const pb::TaskSummary& summary = output->summaries[blob.producer_index()];
  // The tree has a centroid for each partition.
  RETURN_IF_ERROR(RequireConsistentMessage(summary, summary.partition_count() <= blob.size()));
  return PartitionTreeBlob{blob, summary.partition_count()};
}

absl::StatusOr<const BlobSet*> GetStoredRowBlobs(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(pb::STAGE_STORE_ROWS));
  return &output->blobs;
}

absl::StatusOr<Codec> ReadCodec(const TaskContext& context) {
  ASSIGN_OR_RETURN(const auto codec, context.ReadMessage<pb::Codec>(pb::BLOB_CODEC));
  return Codec::FromProto(codec);
}

absl::StatusOr<IndexSpace> ReadIndexSpace(const TaskContext& context) {
  if (context.spec().metric() != kInnerProduct) return IndexSpace();
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  return codec.index_space();
}

absl::StatusOr<PartitionTree> ReadPartitionTree(const TaskContext& context) {
  ASSIGN_OR_RETURN(const pb::Blob blob, context.blobs().FindUnique(pb::BLOB_TREE));
  ASSIGN_OR_RETURN(const std::string bytes, context.reader().Read(blob));
  return PartitionTree::Parse(bytes);
}

ClusteringOptions GetClusteringOptions(const pb::BuildSpec& spec) {
  ClusteringOptions options{.metric = spec.metric()};
  if (spec.copies() > 0) options.copies = spec.copies();
  return options;
}

ClusteringOptions GetClusteringOptions(const pb::BuildSpec& spec, const pb::Codec& codec) {
  ClusteringOptions options = GetClusteringOptions(spec);
  options.list_capacity = codec.list_capacity();
  if (spec.copies() == 0) options.copies = ChooseCopyCount(codec, options.copies);
  return options;
}

}  // namespace flashvec

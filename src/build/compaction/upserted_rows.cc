#include <algorithm>
#include <string>
#include <vector>

#include "build/compaction/compaction_tasks.h"
#include "build/compaction/entry_records.h"
#include "build/compaction/query_demand.h"
#include "build/compaction/stand_in_queries.h"
#include "build/task/shuffle.h"
#include "index/clustering/partition_tree.h"
#include "index/encoding/index_space.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Of the misses that the recall target allows. The codes and unseen queries cause the others.
constexpr double kNewTopicMissShare = 0.1;
// Of a list's capacity.
constexpr double kNewTopicListShare = 0.5;

// `rows` are this share of all upserted ones.
absl::StatusOr<std::vector<RowEntries>> ChooseCopies(const TaskContext& context,
                                                     const pb::VersionManifest& base,
                                                     MatrixView rows, double share) {
  std::vector<RowEntries> entries(rows.row_count(), {.origin = EntryOrigin::kUpserted});
  ASSIGN_OR_RETURN(const RoutedQueries routed,
                   ReadRoutedQueries(context, base, context.blobs().Find(pb::BLOB_ROUTED_QUERIES)));
  if (routed.queries.empty()) return entries;
  const RowProposals proposals = ChooseCopiesByCoverage(
      base.metric(), routed, rows,
      static_cast<float>(kNewTopicMissShare * (1 - base.promise().target())),
      static_cast<size_t>(kNewTopicListShare * share * base.codec().list_capacity()));
  for (size_t row = 0; row < entries.size(); ++row) entries[row].AddEntries(proposals[row]);
  return entries;
}

}  // namespace

absl::Status RunChooseListsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const auto base,
                   ReadManifest(context.store(), context.spec().rebuilt_manifest()));
  ASSIGN_OR_RETURN(const std::string tree_bytes,
                   ReadObjectRef(context.store(), base.partition_tree()));
  ASSIGN_OR_RETURN(const PartitionTree tree, PartitionTree::Parse(tree_bytes));
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(base.codec()));
  std::vector<VectorRecords> buckets;
  Matrix rows(0, base.dimension());
  RETURN_IF_ERROR(context.ForEachKey([&](uint32_t bucket) -> absl::Status {
    ASSIGN_OR_RETURN(buckets.emplace_back(), context.ReadVectors(pb::BLOB_UPSERTED_ROWS, bucket));
    rows.AppendRows(buckets.back().vectors);
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(
      const std::vector<RowEntries> entries,
      ChooseCopies(context, base, rows,
                   static_cast<double>(buckets.size()) / context.layout().merge_bucket_count()));
  ShuffleWriter writer(context, pb::BLOB_VECTORS);
  auto row_entries = entries.begin();
  for (const VectorRecords& bucket : buckets) {
    const std::vector<uint32_t> partitions =
        tree.AssignPartitions(codec.index_space().MapRoutedRows(bucket.vectors), bucket.ids);
    for (size_t row = 0; row < partitions.size(); ++row, ++row_entries) {
      RETURN_IF_ERROR(
          writer.Add(partitions[row], std::string(bucket.payloads[row]) + row_entries->Encode()));
    }
  }
  return writer.Flush();
}

}  // namespace flashvec

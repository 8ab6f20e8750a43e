#include <algorithm>
#include <string_view>
#include <vector>

#include "build/planning/stage_builder.h"
#include "build/stages/partition_messages.h"
#include "build/stages/query_assignment.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "index/clustering/message_consistency.h"
#include "index/clustering/training_queries.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<StagePlan> PlanStoreRowsStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* assign, history.GetOutput(pb::STAGE_ASSIGN));
  ASSIGN_OR_RETURN(const StageOutput* train, history.GetOutput(pb::STAGE_TRAIN));
  ASSIGN_OR_RETURN(const pb::Blob trained_tree, train->blobs.FindUnique(pb::BLOB_TREE));
  const pb::TaskSummary& tree_task = train->summaries[trained_tree.producer_index()];
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  StageBuilder stage(history, pb::STAGE_STORE_ROWS);
  stage.AddKeyedTasks(pb::TASK_STORE_ROWS, tree.partition_count, [&](pb::TaskInput& task) {
    AddBlob(codec, task);
    task.set_long_row_norm(tree_task.long_row_norm());
    AddKeyedBlobs(assign->blobs, pb::BLOB_VECTORS, task);
  });
  return stage.Finish();
}

// Later stages read a partition's stored rows with a few requests instead of one per shuffle
// segment, and the version keeps them.
absl::Status RunStoreRowsTask(TaskContext& context) {
  const ClusteringOptions options = GetClusteringOptions(context.spec());
  ASSIGN_OR_RETURN(const IndexSpace space, ReadIndexSpace(context));
  ShuffleWriter long_row_writer(context, pb::BLOB_LONG_ROWS);
  RETURN_IF_ERROR(context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(VectorRecords records, context.ReadVectors(pb::BLOB_VECTORS, partition));
    ShuffleWriter writer(context, pb::BLOB_STORED_ROWS);
    for (const std::string_view payload : records.payloads) {
      RETURN_IF_ERROR(writer.Add(partition, payload));
    }
    RETURN_IF_ERROR(writer.Flush());
    space.MapRoutedRowsInPlace(records.vectors);
    const pb::QuantizedRows sample = SampleRows(options, records.vectors);
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_PARTITION_SAMPLE, partition, sample));
    const pb::RowSubset long_rows =
        SelectLongRows(partition, sample, context.input().long_row_norm());
    if (long_rows.vectors().scales().empty()) return absl::OkStatus();
    return long_row_writer.Add(0, long_rows.SerializeAsString());
  }));
  return long_row_writer.Flush();
}

absl::StatusOr<StagePlan> PlanSearchStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* assign, history.GetOutput(pb::STAGE_ASSIGN));
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  double logged_query_count = 0;
  for (const pb::TaskSummary& summary : assign->summaries) {
    logged_query_count = std::max(logged_query_count, summary.query_weight());
  }
  std::vector<uint64_t> owned_bytes(tree.partition_count);
  for (const pb::Blob& blob : assign->blobs.Find(pb::BLOB_OWNED_QUERIES)) {
    if (blob.key() < owned_bytes.size()) owned_bytes[blob.key()] += GetBlobBytes(blob);
  }
  const double query_share = ChooseQueryShare(history.layout().vector_count(), owned_bytes);
  StageBuilder stage(history, pb::STAGE_SEARCH);
  RETURN_IF_ERROR(stage.AddDirectory(*stored_rows, pb::BLOB_PARTITION_SAMPLE));
  stage.SetCostBlobs(assign->blobs.Find(pb::BLOB_OWNED_QUERIES));
  stage.AddKeyedTasks(pb::TASK_SEARCH, tree.partition_count, [&](pb::TaskInput& task) {
    AddBlob(tree.blob, task);
    task.set_query_weight(logged_query_count);
    task.set_query_share(query_share);
    AddBlobs(stored_rows->Find(pb::BLOB_LONG_ROWS), task);
    AddKeyedBlobs(assign->blobs, pb::BLOB_OWNED_QUERIES, task);
  });
  return stage.Finish();
}

absl::Status RunSearchTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const PartitionTree tree, ReadPartitionTree(context));
  ShuffleWriter writer(context, pb::BLOB_QUERY_SUBSETS);
  ASSIGN_OR_RETURN(auto long_rows, ReceiveMessages<pb::RowSubset>(context, pb::BLOB_LONG_ROWS, 0));
  std::ranges::sort(long_rows, {}, &pb::RowSubset::partition);
  ByPartition<pb::QuantizedRows> samples;
  double total_weight = 0;
  RETURN_IF_ERROR(context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(const OwnedQueries queries, ReadOwnedQueries(context, tree, partition));
    RETURN_IF_ERROR(
        LoadMessages(context, pb::BLOB_PARTITION_SAMPLE, queries.searched_partitions, samples));
    for (const uint32_t other : queries.searched_partitions) {
      const pb::QuantizedRows& sample = samples.at(other);
      RETURN_IF_ERROR(RequireConsistentMessage(sample, HasFiniteValues(sample)));
    }
    const SampleSearch search =
        SearchSamples(context.spec().metric(), partition, queries, samples, long_rows);
    total_weight += search.query_weight;
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_TRAINING_QUERIES, partition, search.queries));
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_SAMPLED_RESULTS, partition, search.results));
    return SendMessages(DivideQueries(search.queries, search.results), writer);
  }));
  context.summary().set_query_weight(total_weight);
  return writer.Flush();
}

}  // namespace flashvec

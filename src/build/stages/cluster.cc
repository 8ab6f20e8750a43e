#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/log/check.h>

#include "build/planning/stage_builder.h"
#include "build/stages/proposal_records.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/shuffle.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<ClusteringOptions> ReadClusteringOptions(const TaskContext& context) {
  ASSIGN_OR_RETURN(const auto codec, context.ReadMessage<pb::Codec>(pb::BLOB_CODEC));
  return GetClusteringOptions(context.spec(), codec);
}

// Later stages then read a partition with a few requests instead of one per shuffle segment. The
// version keeps these segments as its stored rows.
absl::Status WriteStoredRows(const VectorRecords& records, uint32_t partition,
                             TaskContext& context) {
  ShuffleWriter writer(context, pb::BLOB_STORED_ROWS);
  for (const std::string_view payload : records.payloads) {
    RETURN_IF_ERROR(writer.Add(partition, payload));
  }
  return writer.Flush();
}

// Holds one kind of message for a partition and its neighbors. Consecutive partitions are close to
// each other, so the next one needs most of the same messages.
template <typename Message>
class NeighborhoodCache {
 public:
  NeighborhoodCache(TaskContext& context, pb::BlobKind kind) : context_(context), kind_(kind) {}

  // Returns the messages of `partition` and then of its neighbors, valid until the next call.
  absl::StatusOr<std::vector<const Message*>> Load(uint32_t partition) {
    RETURN_IF_ERROR(LoadMissing({partition}));
    const Message& own = messages_.at(partition);
    std::set<uint32_t> needed = {partition};
    for (const pb::PartitionEdge& edge : own.neighbors()) needed.insert(edge.partition());
    std::erase_if(messages_, [&](const auto& entry) { return !needed.contains(entry.first); });
    RETURN_IF_ERROR(LoadMissing(needed));
    std::vector<const Message*> result = {&own};
    for (const pb::PartitionEdge& edge : own.neighbors()) {
      result.push_back(&messages_.at(edge.partition()));
    }
    return result;
  }

 private:
  absl::Status LoadMissing(const std::set<uint32_t>& partitions) {
    std::vector<pb::Blob> blobs;
    for (const uint32_t partition : partitions) {
      if (messages_.contains(partition)) continue;
      ASSIGN_OR_RETURN(blobs.emplace_back(), context_.FindBlob(kind_, partition));
    }
    return context_.ReadBlobs(blobs, [&](const pb::Blob& blob, const std::string& bytes) {
      CHECK(messages_[blob.key()].ParseFromString(bytes));
      return absl::OkStatus();
    });
  }

  TaskContext& context_;
  pb::BlobKind kind_;
  std::map<uint32_t, Message> messages_;
};

// Calls `visit` for each partition of a refine or spill task with the inputs of the task's round.
absl::Status ForEachNeighborhood(
    TaskContext& context,
    absl::FunctionRef<absl::Status(uint32_t, const PartitionNeighborhood&, const VectorRecords&)>
        visit) {
  NeighborhoodCache<pb::PartitionModel> models(context, pb::BLOB_MODEL);
  NeighborhoodCache<pb::SpillState> states(context, pb::BLOB_SPILL_STATE);
  const uint32_t round = context.input().round();
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    PartitionNeighborhood neighborhood;
    if (round > 0) {
      ASSIGN_OR_RETURN(neighborhood.states, states.Load(partition));
    }
    if (IsPriceRound(round)) return visit(partition, neighborhood, VectorRecords());
    ASSIGN_OR_RETURN(neighborhood.models, models.Load(partition));
    ASSIGN_OR_RETURN(const VectorRecords records,
                     context.ReadVectors(pb::BLOB_STORED_ROWS, partition));
    return visit(partition, neighborhood, records);
  });
}

// A cluster stage after a raise of the precision reads the rows that the first one has stored.
pb::BlobKind GetClusterInputKind(uint32_t precision_step) {
  return precision_step == 0 ? pb::BLOB_VECTORS : pb::BLOB_STORED_ROWS;
}

}  // namespace

absl::StatusOr<StagePlan> PlanClusterStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  const uint32_t precision_step = history.CountStages(pb::STAGE_CLUSTER);
  ASSIGN_OR_RETURN(
      const StageOutput* vectors,
      history.GetFirstOutput(precision_step == 0 ? pb::STAGE_ASSIGN : pb::STAGE_CLUSTER));
  StageBuilder stage(history, pb::STAGE_CLUSTER);
  stage.AddKeyedTasks(pb::TASK_CLUSTER, tree.partition_count, [&](pb::TaskInput& task) {
    AddBlob(codec, task);
    AddBlob(tree.blob, task);
    task.set_round(precision_step);
    AddKeyedBlobs(vectors->blobs, GetClusterInputKind(precision_step), task);
  });
  return stage.Finish();
}

absl::Status RunClusterTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  ASSIGN_OR_RETURN(const PartitionTree tree, ReadPartitionTree(context));
  const pb::BlobKind input_kind = GetClusterInputKind(context.input().round());
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(const VectorRecords records, context.ReadVectors(input_kind, partition));
    const pb::PartitionModel model = ClusterPartition(options, tree, partition, records.vectors);
    if (input_kind == pb::BLOB_VECTORS) {
      RETURN_IF_ERROR(WriteStoredRows(records, partition, context));
    }
    return context.WriteMessage(pb::BLOB_MODEL, partition, model);
  });
}

absl::StatusOr<StagePlan> PlanRefineOrSpillStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob codec_blob, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const auto codec, history.reader().ReadMessage<pb::Codec>(codec_blob));
  ASSIGN_OR_RETURN(const StageOutput* cluster, history.GetOutput(pb::STAGE_CLUSTER));
  ASSIGN_OR_RETURN(const StageOutput* previous,
                   history.GetOutput({pb::STAGE_CLUSTER, pb::STAGE_REFINE}));
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  const size_t round = history.CountStages(pb::STAGE_REFINE, pb::STAGE_CLUSTER);
  const bool refines = round < GetRefinementRoundCount(GetClusteringOptions(history.spec(), codec));

  StageBuilder stage(history, refines ? pb::STAGE_REFINE : pb::STAGE_SPILL);
  if (round > 0) RETURN_IF_ERROR(stage.AddDirectory(previous->blobs, pb::BLOB_SPILL_STATE));
  if (!IsPriceRound(round)) RETURN_IF_ERROR(stage.AddDirectory(cluster->blobs, pb::BLOB_MODEL));
  const size_t partition_count = cluster->blobs.Find(pb::BLOB_MODEL).size();
  stage.AddKeyedTasks(refines ? pb::TASK_REFINE : pb::TASK_SPILL, partition_count,
                      [&](pb::TaskInput& task) {
                        task.set_round(round);
                        AddBlob(codec_blob, task);
                        if (!IsPriceRound(round))
                          AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
                      });
  return stage.Finish();
}

absl::Status RunRefineTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  return ForEachNeighborhood(
      context, [&](uint32_t partition, const PartitionNeighborhood& neighborhood,
                   const VectorRecords& records) {
        const pb::SpillState state =
            RefineSpillState(options, context.input().round(), neighborhood, records.vectors);
        return context.WriteMessage(pb::BLOB_SPILL_STATE, partition, state);
      });
}

absl::Status RunSpillTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  ShuffleWriter writer(context, pb::BLOB_PROPOSALS);
  RETURN_IF_ERROR(ForEachNeighborhood(
      context, [&](uint32_t partition, const PartitionNeighborhood& neighborhood,
                   const VectorRecords& records) {
        return WriteProposals(partition, records,
                              ProposeListEntries(options, neighborhood, records.vectors), writer,
                              context);
      }));
  return writer.Flush();
}

}  // namespace flashvec

#include <string>
#include <utility>

#include "build/planning/stage_builder.h"
#include "build/stages/attributes.h"
#include "build/stages/id_index.h"
#include "build/stages/proposal_records.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/stored_rows.h"
#include "build/verification/list_audit.h"
#include "build/verification/multiset_digest.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/paged_router.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<StagePlan> PlanVerifyStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* pack, history.GetOutput(pb::STAGE_PACK));
  ASSIGN_OR_RETURN(const StageOutput* spill, history.GetOutput(pb::STAGE_SPILL));
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  const size_t partition_count = pack->blobs.Find(pb::BLOB_LISTS).size();
  StageBuilder stage(history, pb::STAGE_VERIFY);
  // The longest task starts first.
  pb::TaskInput& router = stage.AddTask(pb::TASK_BUILD_ROUTER);
  router.set_key_count(partition_count);
  AddBlobs(pack->blobs.Find(pb::BLOB_ROUTER_SECTIONS), router);
  AddBlobs(pack->blobs.Find(pb::BLOB_PARTITION_GRAPH), stage.AddTask(pb::TASK_JOIN_GRAPH));
  stage.SetCostBlobs(spill->blobs.Find(pb::BLOB_PROPOSALS));
  stage.AddKeyedTasks(pb::TASK_VERIFY, partition_count, [&](pb::TaskInput& task) {
    task.set_list_set_id(pack->summaries[0].list_set_id());
    AddBlob(codec, task);
    AddKeyedBlobs(pack->blobs, pb::BLOB_LISTS, task);
    AddKeyedBlobs(pack->blobs, pb::BLOB_GROUP_BLOCKS, task);
    AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
    AddKeyedBlobs(spill->blobs, pb::BLOB_OWN_PROPOSALS, task);
    AddKeyedBlobs(spill->blobs, pb::BLOB_PROPOSALS, task);
  });
  RETURN_IF_ERROR(AddPackIdBucketsTasks(history, stage));
  return stage.Finish();
}

absl::Status RunVerifyTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    const BlobReader& reader = context.reader();
    ASSIGN_OR_RETURN(const pb::ObjectRef lists,
                     reader.FindObjectRef(context.blobs(), pb::BLOB_LISTS, partition));
    ASSIGN_OR_RETURN(const pb::ObjectRef group_blocks,
                     reader.FindObjectRef(context.blobs(), pb::BLOB_GROUP_BLOCKS, partition));
    ASSIGN_OR_RETURN(const ReceivedProposals received, ReadProposals(context, partition));
    MergeDigest(received.sent_row_digest, *context.summary().mutable_sent_row_digest());
    MergeDigest(received.received_row_digest, *context.summary().mutable_received_row_digest());
    const std::vector<uint64_t> attribute_codes =
        EncodeAttributes(codec.ToProto().attributes(), context.GetVectorFormat(), received.records);
    const PartitionRows rows{received.records.ids, received.records.vectors, attribute_codes};
    ASSIGN_OR_RETURN(const PartitionAudit audit,
                     AuditPartition(context.store(), codec, context.input().list_set_id(),
                                    partition, lists, group_blocks, &rows));
    for (const uint64_t id : audit.primary_ids) {
      AddToDigest(id, *context.summary().mutable_id_digest());
    }
    return absl::OkStatus();
  });
}

absl::Status RunBuildRouterTask(TaskContext& context) {
  PagedRouterWriter writer(context.spec().metric(), context.layout().dimension(),
                           context.input().key_count());
  RETURN_IF_ERROR(context.StreamBlob(pb::BLOB_ROUTER, 0, [&](TaskContext::AppendFunction append) {
    return context.ReadRecords(context.blobs().GetAll(), [&](Record section) {
      return writer.AddSection(section.payload, append);
    });
  }));
  ASSIGN_OR_RETURN(const pb::RouterDirectory directory, std::move(writer).Finish());
  return context.WriteMessage(pb::BLOB_ROUTER_DIRECTORY, 0, directory);
}

// Concatenating serialized messages concatenates their repeated fields.
absl::Status RunJoinGraphTask(TaskContext& context) {
  return context.StreamBlob(pb::BLOB_PARTITION_GRAPH, 0, [&](TaskContext::AppendFunction append) {
    return context.ReadBlobs(
        context.blobs().GetAll(),
        [&](const pb::Blob&, const std::string& part) { return append(part); });
  });
}

pb::TaskInput& AddVerifyMetadataTask(const StageOutput& verify, StageBuilder& stage) {
  pb::TaskInput& task = stage.AddTask(pb::TASK_VERIFY_METADATA);
  for (const pb::Blob& blob : verify.blobs.GetAll()) {
    // These are as large as the input, and AddVerifyIdBucketsTasks divides them among many tasks.
    if (blob.kind() != pb::BLOB_ID_PAGES) AddBlob(blob, task);
  }
  return task;
}

absl::Status AddRemainingVerifyTasks(BuildHistory& history, StageBuilder& stage) {
  ASSIGN_OR_RETURN(const StageOutput* verify, history.GetOutput(pb::STAGE_VERIFY));
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  AddBlob(tree.blob, AddVerifyMetadataTask(*verify, stage));
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  stage.AddKeyedTasks(pb::TASK_VERIFY_ROWS, tree.partition_count, [&](pb::TaskInput& task) {
    AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
  });
  return AddVerifyIdBucketsTasks(history, stage);
}

absl::Status RunVerifyRowsTask(TaskContext& context) {
  const pb::BuildLayout& layout = context.layout();
  return context.ReadBlobs(
      context.blobs().Find(pb::BLOB_STORED_ROWS), [&](const pb::Blob&, const std::string& segment) {
        ASSIGN_OR_RETURN(const VectorBatch rows,
                         DecodeStoredRows(segment, layout.dimension(),
                                          static_cast<ElementType>(layout.element_type())));
        AddRowsToDigest(rows.ids, rows.vectors, *context.summary().mutable_row_digest(),
                        rows.attribute_tuples);
        return absl::OkStatus();
      });
}

absl::Status RunVerifyMetadataTask(TaskContext& context) {
  for (const pb::Blob& blob : context.blobs().GetAll()) {
    RETURN_IF_ERROR(context.CheckCancelled());
    RETURN_IF_ERROR(VerifyObjectRef(context.store(), context.reader().GetObjectRef(blob)));
  }
  return absl::OkStatus();
}

}  // namespace flashvec

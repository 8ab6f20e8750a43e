#include <string>
#include <vector>

#include "build/planning/stage_builder.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/stored_rows.h"
#include "build/verification/list_audit.h"
#include "build/verification/multiset_digest.h"
#include "index/routing/router.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status DigestStoredRows(TaskContext& context) {
  const pb::BuildLayout& layout = context.layout();
  return context.ReadBlobs(
      context.blobs().Find(pb::BLOB_VECTORS), [&](const pb::Blob&, const std::string& segment) {
        const VectorBatch rows = DecodeStoredRows(segment, layout.dimension(),
                                                  static_cast<ElementType>(layout.element_type()));
        AddRowsToDigest(rows.ids, rows.vectors, *context.summary().mutable_row_digest());
        return absl::OkStatus();
      });
}

}  // namespace

absl::StatusOr<StagePlan> PlanVerifyStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* pack, history.GetOutput(pb::STAGE_PACK));
  ASSIGN_OR_RETURN(const StageOutput* cluster, history.GetOutput(pb::STAGE_CLUSTER));
  const size_t partition_count = pack->blobs.Find(pb::BLOB_LISTS).size();
  StageBuilder stage(history, pb::STAGE_VERIFY);
  // The longest task starts first.
  pb::TaskInput& router = stage.AddTask(pb::TASK_BUILD_ROUTER);
  router.set_key_count(partition_count);
  AddBlobs(pack->blobs.Find(pb::BLOB_ROUTER_SECTIONS), router);
  stage.AddKeyedTasks(pb::TASK_VERIFY, partition_count, [&](pb::TaskInput& task) {
    task.set_list_set_id(pack->summaries[0].list_set_id());
    AddBlob(codec, task);
    AddKeyedBlobs(pack->blobs, pb::BLOB_LISTS, task);
    AddKeyedBlobs(pack->blobs, pb::BLOB_GROUP_BLOCKS, task);
    AddKeyedBlobs(cluster->blobs, pb::BLOB_VECTORS, task);
  });
  return stage.Finish();
}

absl::Status RunVerifyTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  RETURN_IF_ERROR(DigestStoredRows(context));
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    const BlobReader& reader = context.reader();
    const absl::StatusOr<PartitionAudit> audit =
        AuditPartition(context.store(), codec, context.input().list_set_id(), partition,
                       reader.GetObjectRef(context.blobs().Get(pb::BLOB_LISTS, partition)),
                       reader.GetObjectRef(context.blobs().Get(pb::BLOB_GROUP_BLOCKS, partition)));
    RETURN_IF_ERROR(reader.AttributeByObjectKey(audit.status()));
    for (const uint64_t id : audit->primary_ids) {
      AddToDigest(id, *context.summary().mutable_id_digest());
    }
    return absl::OkStatus();
  });
}

absl::Status RunBuildRouterTask(TaskContext& context) {
  std::vector<std::string> sections(context.input().key_count());
  RETURN_IF_ERROR(context.ReadRecords(context.blobs().GetAll(), [&](Record record) {
    const uint64_t partition = ConsumeVarint(record.payload);
    sections.at(partition) = record.payload;
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(const Router router,
                   Router::Build(context.spec().metric(), context.layout().dimension(), sections));
  sections.clear();
  return context.WriteBlob(pb::BLOB_ROUTER, 0, router.Serialize());
}

}  // namespace flashvec

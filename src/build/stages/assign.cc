#include <optional>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>

#include "build/planning/stage_builder.h"
#include "build/stages/exact_neighbors.h"
#include "build/stages/query_assignment.h"
#include "build/stages/snapshot.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/shuffle.h"
#include "build/verification/multiset_digest.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status AssignBatch(const InputBatch& batch, const IndexSpace& space,
                         const PartitionTree& tree, const VectorFormat& format,
                         ShuffleWriter& writer) {
  const std::vector<uint32_t> partitions =
      tree.AssignPartitions(space.MapRoutedRows(batch.canonical_vectors), batch.ids);
  std::string payload;
  for (size_t row = 0; row < partitions.size(); ++row) {
    payload.clear();
    format.Append(batch.ids[row], batch.stored_vectors.row(row), payload);
    if (!batch.attribute_tuples.empty()) payload += batch.attribute_tuples[row];
    RETURN_IF_ERROR(writer.Add(partitions[row], payload));
  }
  return absl::OkStatus();
}

// Catches a change that kept the size and the modification time of a file.
absl::Status CheckRowDigest(const pb::TaskInput& input, const pb::MultisetDigest& digest) {
  if (AreDigestsEqual(digest, input.row_digest())) return absl::OkStatus();
  const auto& files = input.snapshot().files();
  return absl::FailedPreconditionError(
      absl::StrCat("the rows of input file ", files.begin()->file().uri(),
                   files.size() > 1 ? absl::StrCat(" to ", files.rbegin()->file().uri()) : "",
                   " changed after the build read them"));
}

}  // namespace

absl::StatusOr<StagePlan> PlanAssignStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(std::vector<pb::Snapshot> parts, ReadSnapshotParts(history));
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  ASSIGN_OR_RETURN(const StageOutput* train, history.GetOutput(pb::STAGE_TRAIN));
  std::optional<PartitionTreeBlob> tree;
  pb::Blob codec;
  if (!history.spec().has_base_manifest()) {
    ASSIGN_OR_RETURN(tree, GetTreeBlob(history));
    ASSIGN_OR_RETURN(codec, GetCodecBlob(history));
  }
  if (parts.size() != scan->summaries.size()) {
    return absl::FailedPreconditionError("the input changed after the build read it");
  }
  StageBuilder stage(history, pb::STAGE_ASSIGN);
  for (size_t index = 0; index < parts.size(); ++index) {
    pb::TaskInput& task = stage.AddTask(pb::TASK_ASSIGN);
    *task.mutable_snapshot() = std::move(parts[index]);
    *task.mutable_row_digest() = scan->summaries[index].row_digest();
    AddBlobs(train->blobs.Find(pb::BLOB_QUERY_BLOCK), task);
    if (!tree) continue;
    AddBlob(tree->blob, task);
    AddBlob(codec, task);
  }
  if (tree) RETURN_IF_ERROR(AddQueryAssignmentTasks(history, tree->blob, stage));
  return stage.Finish();
}

absl::Status RunAssignTask(TaskContext& context) {
  // A recalibration needs only the exact neighbors.
  std::optional<PartitionTree> tree;
  IndexSpace space;
  if (!context.spec().has_base_manifest()) {
    ASSIGN_OR_RETURN(tree, ReadPartitionTree(context));
    ASSIGN_OR_RETURN(space, ReadIndexSpace(context));
  }
  ASSIGN_OR_RETURN(NeighborCandidateWriter neighbors, NeighborCandidateWriter::Create(context));
  ShuffleWriter vectors(context, pb::BLOB_VECTORS);
  ShuffleWriter queries(context, pb::BLOB_OWNED_QUERIES);
  const VectorFormat format = context.GetVectorFormat();
  pb::MultisetDigest digest;
  RETURN_IF_ERROR(ReadSnapshot(
      context.input().snapshot(), context.spec().metric(), context.store(),
      [&](const InputBatch& batch) {
        AddRowsToDigest(batch, digest);
        if (tree) {
          RETURN_IF_ERROR(AssignBatch(batch, space, *tree, format, vectors));
          RETURN_IF_ERROR(AssignStandInQueries(context.spec(), batch, space, *tree, queries));
        }
        return neighbors.AddBatch(batch);
      }));
  RETURN_IF_ERROR(CheckRowDigest(context.input(), digest));
  RETURN_IF_ERROR(vectors.Flush());
  RETURN_IF_ERROR(queries.Flush());
  return neighbors.Flush();
}

}  // namespace flashvec

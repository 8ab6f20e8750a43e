#include <algorithm>
#include <string>
#include <vector>

#include "build/planning/stage_builder.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "index/clustering/shard_overlap.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// More gains little coverage; see journal/shard-overlap.md.
constexpr double kMaxDefaultOverlap = 3;
// The RAM that a replica may use for each vector of up to kMemoryCapDimension components.
constexpr double kMemoryCapBytes = 8;
constexpr double kMemoryCapDimension = 128;

double SumSizes(BlobSpan blobs) {
  double size = 0;
  for (const pb::Blob& blob : blobs) size += static_cast<double>(blob.size());
  return std::max(size, 1.0);
}

// The most that the drives and the memory cap allow. With two replicas, a node holds two shards and
// the router, so a shard is also kept to half of the index.
double ChooseOverlap(const BuildHistory& history, const BlobSet& pack, const pb::Blob& router) {
  const pb::BuildSpec& spec = history.spec();
  if (spec.shard_overlap() > 0) return spec.shard_overlap();
  const pb::BuildLayout& layout = history.layout();
  const double nodes_per_replica = spec.shard_count() / 2.0;
  const double max_memory_bytes = static_cast<double>(layout.vector_count()) * kMemoryCapBytes *
                                  std::max(1.0, layout.dimension() / kMemoryCapDimension);
  const double router_bytes = nodes_per_replica * static_cast<double>(router.size());
  double overlap =
      std::min({kMaxDefaultOverlap, nodes_per_replica,
                (max_memory_bytes - router_bytes) / SumSizes(pack.Find(pb::BLOB_GROUP_BLOCKS))});
  if (spec.has_max_overlapping_bytes()) {
    overlap = std::min(overlap, static_cast<double>(spec.max_overlapping_bytes()) /
                                    SumSizes(pack.Find(pb::BLOB_LISTS)));
  }
  return std::max(overlap, 1.0);
}

// The graph is too large for a task message, and its summaries too many for one task to read.
absl::StatusOr<pb::ObjectRef> WritePartitionGraph(BuildHistory& history) {
  ASSIGN_OR_RETURN(const auto clustered, GetPartitionSummaries(history, pb::STAGE_CLUSTER));
  ASSIGN_OR_RETURN(const auto packed, GetPartitionSummaries(history, pb::STAGE_PACK));
  pb::ShardCutInput graph;
  for (size_t partition = 0; partition < packed.size(); ++partition) {
    pb::PartitionSummary& vertex = *graph.add_partitions();
    vertex.set_list_count(packed[partition].list_count());
    const auto& edges = clustered[partition].neighbors();
    vertex.mutable_neighbors()->Add(edges.begin(),
                                    edges.begin() + std::min(edges.size(), kShardCutEdgeCount));
  }
  return history.WritePlanObject("partition-graph", graph.SerializeAsString());
}

absl::StatusOr<std::vector<PartitionVertex>> ReadPartitionGraph(const TaskContext& context) {
  pb::ShardCutInput graph;
  RETURN_IF_ERROR(ReadMessage(context.store(), context.input().partition_graph(), graph));
  std::vector<PartitionVertex> vertices;
  for (const pb::PartitionSummary& partition : graph.partitions()) {
    vertices.push_back(
        {partition.list_count(), {partition.neighbors().begin(), partition.neighbors().end()}});
  }
  return vertices;
}

absl::StatusOr<std::vector<HomeKey>> RouteTrafficSample(const TaskContext& context) {
  std::vector<HomeKey> keys;
  if (context.blobs().Find(pb::BLOB_TRAFFIC_SAMPLE).empty()) return keys;
  ASSIGN_OR_RETURN(const std::string bytes,
                   context.reader().Read(context.blobs().Get(pb::BLOB_ROUTER)));
  ASSIGN_OR_RETURN(const Router router, Router::Parse(bytes));
  ASSIGN_OR_RETURN(const auto sample,
                   context.ReadMessage<pb::FloatMatrix>(pb::BLOB_TRAFFIC_SAMPLE));
  const MatrixView queries = ViewFloatMatrix(sample);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    RETURN_IF_ERROR(context.CheckCancelled());
    keys.push_back(HomeKey::OfQuery(router, queries.row(row)));
  }
  return keys;
}

}  // namespace

absl::StatusOr<StagePlan> PlanShardStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(const StageOutput* pack, history.GetOutput(pb::STAGE_PACK));
  ASSIGN_OR_RETURN(const StageOutput* verify, history.GetOutput(pb::STAGE_VERIFY));
  const pb::Blob& router = verify->blobs.Get(pb::BLOB_ROUTER);
  StageBuilder stage(history, pb::STAGE_SHARD);
  pb::TaskInput& task = stage.AddTask(pb::TASK_DESIGN_SHARDS);
  task.set_shard_overlap(ChooseOverlap(history, pack->blobs, router));
  ASSIGN_OR_RETURN(*task.mutable_partition_graph(), WritePartitionGraph(history));
  AddBlob(router, task);
  AddBlobs(pin->blobs.Find(pb::BLOB_TRAFFIC_SAMPLE), task);
  return stage.Finish();
}

absl::Status RunDesignShardsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const std::vector<PartitionVertex> partitions, ReadPartitionGraph(context));
  ASSIGN_OR_RETURN(const std::vector<HomeKey> queries, RouteTrafficSample(context));
  pb::ShardCut cut;
  ASSIGN_OR_RETURN(*cut.mutable_shards(),
                   DesignShards(partitions, queries, context.spec().shard_count(),
                                context.input().shard_overlap()));
  return context.WriteBlob(pb::BLOB_SHARDS, 0, cut.SerializeAsString());
}

}  // namespace flashvec

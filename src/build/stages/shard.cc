#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "build/planning/stage_builder.h"
#include "build/stages/draft_manifest.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "index/clustering/shard_overlap.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/paged_router.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Loading time grows with the overlap, and more gains little; see journal/shard-overlap.md.
constexpr double kMaxDefaultOverlap = 6;
// The RAM that a replica may use for each vector of up to kMemoryCapDimension components.
constexpr double kMemoryCapBytes = 8;
constexpr double kMemoryCapDimension = 128;

// The most that the drives and the memory cap allow. With two replicas, a node holds two shards and
// the router, so a shard is also kept to half of the index.
double ChooseOverlap(const pb::BuildSpec& spec, const pb::VersionManifest& lists) {
  if (spec.shard_overlap() > 0) return spec.shard_overlap();
  double list_bytes = 1;
  double centroid_bytes = 1;
  for (const pb::PartitionManifest& partition : lists.partitions()) {
    list_bytes += static_cast<double>(partition.lists().size());
    centroid_bytes += static_cast<double>(partition.group_blocks().size());
  }
  const double nodes_per_replica = spec.shard_count() / 2.0;
  const double max_memory_bytes = static_cast<double>(lists.vector_count()) * kMemoryCapBytes *
                                  std::max(1.0, lists.dimension() / kMemoryCapDimension);
  const double router_bytes = nodes_per_replica * static_cast<double>(lists.router().size());
  double overlap = std::min(
      {kMaxDefaultOverlap, nodes_per_replica, (max_memory_bytes - router_bytes) / centroid_bytes});
  if (spec.has_max_overlapping_bytes()) {
    overlap = std::min(overlap, static_cast<double>(spec.max_overlapping_bytes()) / list_bytes);
  }
  return std::max(overlap, 1.0);
}

absl::StatusOr<std::vector<PartitionVertex>> ReadPartitionGraph(const TaskContext& context) {
  pb::PartitionGraph graph;
  RETURN_IF_ERROR(ReadMessage(context.store(), context.input().partition_graph(), graph));
  std::vector<PartitionVertex> vertices;
  for (const pb::PartitionSummary& partition : graph.partitions()) {
    vertices.push_back(
        {partition.list_count(), {partition.neighbors().begin(), partition.neighbors().end()}});
  }
  return vertices;
}

absl::StatusOr<std::unique_ptr<PagedRouter>> OpenRouter(const TaskContext& context) {
  pb::VersionManifest lists;
  *lists.mutable_router() = context.input().router();
  if (context.input().has_router_directory()) {
    *lists.mutable_router_directory() = context.input().router_directory();
  }
  return PagedRouter::Open(context.store(), lists, context.spec().worker_memory_bytes() / 2);
}

absl::StatusOr<std::vector<HomeKey>> RouteTrafficSample(const TaskContext& context,
                                                        const Router& router) {
  std::vector<HomeKey> keys;
  if (context.blobs().Find(pb::BLOB_TRAFFIC_SAMPLE).empty()) return keys;
  ASSIGN_OR_RETURN(const auto sample,
                   context.ReadMessage<pb::FloatMatrix>(pb::BLOB_TRAFFIC_SAMPLE));
  const MatrixView queries = ViewFloatMatrix(sample);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    RETURN_IF_ERROR(context.CheckCancelled());
    keys.push_back(HomeKey::FromQuery(router, queries.row(row), context.spec().promise().max_k()));
  }
  return keys;
}

}  // namespace

absl::StatusOr<StagePlan> PlanShardStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(pb::VersionManifest lists, DescribeLists(history));
  RETURN_IF_ERROR(AddPartitionGraph(history, lists));
  StageBuilder stage(history, pb::STAGE_SHARD);
  pb::TaskInput& task = stage.AddTask(pb::TASK_DESIGN_SHARDS);
  task.set_shard_overlap(ChooseOverlap(history.spec(), lists));
  *task.mutable_partition_graph() = lists.partition_graph();
  *task.mutable_router() = lists.router();
  if (lists.has_router_directory()) *task.mutable_router_directory() = lists.router_directory();
  if (history.layout().query_source() != pb::QUERY_SOURCE_BASE_VECTORS) {
    AddBlobs(pin->blobs.Find(pb::BLOB_TRAFFIC_SAMPLE), task);
  }
  if (!history.spec().has_base_manifest()) RETURN_IF_ERROR(AddVerifyMetadataTask(history, stage));
  return stage.Finish();
}

absl::Status RunDesignShardsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const auto router, OpenRouter(context));
  ShardDesignInput input;
  ASSIGN_OR_RETURN(input.partitions, ReadPartitionGraph(context));
  ASSIGN_OR_RETURN(input.queries, RouteTrafficSample(context, router->router()));
  ASSIGN_OR_RETURN(const auto group_sizes, router->ReadPrimaryCounts());
  input.group_sizes.assign(group_sizes.begin(), group_sizes.end());
  pb::ShardCut cut;
  ASSIGN_OR_RETURN(*cut.mutable_shards(), DesignShards(input, context.spec().shard_count(),
                                                       context.input().shard_overlap()));
  return context.WriteMessage(pb::BLOB_SHARDS, 0, cut);
}

}  // namespace flashvec

#include "build/stages/shard.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "build/planning/build_layout.h"
#include "build/planning/stage_builder.h"
#include "build/stages/access_paths.h"
#include "build/stages/draft_manifest.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/list_copies.h"
#include "index/clustering/shard_design.h"
#include "index/codec_selection/codec_selection.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/paged_router.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Allows for the error of a sampled pb::ListSpace.
constexpr double kListSpaceMargin = 1.05;
// For each vector of up to kBudgetDimension components: the RAM of each configured replica.
constexpr double kMemoryCapBytes = 8;
// ChooseShardScheme gives a shard this many replicas before it adds overlap.
constexpr double kMinReservedReplicaCount = 3;
// The share of a version's drive space that is spare. Precise lists enlarge its required replicas,
// which no later publication can reclaim.
constexpr double kSpareDriveShare = 0.5;
// With this many, a query reads no more lists than it would in shards.
constexpr double kMinUnshardedListCopies = 6;
// An index whose precise lists were sized for the flash budget exceeds its estimate by at most this
// share of its size. One that is larger has traded a replica for copies.
constexpr double kMaxSizeErrorShare = 0.1;

// The number of vectors, in those of at most kBudgetDimension components.
double ScaleVectorCount(uint64_t vector_count, uint32_t dimension) {
  return static_cast<double>(vector_count) * std::max(1.0, dimension / kBudgetDimension);
}

// The space that the drives of all nodes have for a version.
double GetDriveBytes(const pb::BuildSpec& spec) {
  if (!spec.has_max_overlapping_bytes()) return HUGE_VAL;
  return static_cast<double>(spec.max_overlapping_bytes()) * spec.replica_count();
}

// The part of that space that is within the flash budget.
double ComputeFlashBytes(const pb::BuildSpec& spec, double scaled_vector_count) {
  return std::min(kFlashBudgetBytes * scaled_vector_count, GetDriveBytes(spec));
}

// The fewest copies of the index with which ChooseShardScheme gives every shard its preferred
// replicas. The factor keeps rounding from lowering the resulting overlap below 1.
double CountReplicaCopies(const pb::BuildSpec& spec) {
  if (spec.node_count() == 0 || spec.shard_overlap() > 0) return spec.replica_count();
  return (1 + 1e-9) * spec.node_count() / CountShards(spec.node_count(), spec.replica_count());
}

// Of one copy of the index, or 0 if `codec` has no precise lists.
double EstimatePreciseListBytes(uint64_t vector_count, const pb::Codec& codec) {
  if (!codec.has_precise_list_encoding()) return 0;
  const uint32_t capacity = MakePreciseListProto(codec).list_capacity();
  if (capacity == 0) return 0;
  return kListSpaceMargin * codec.list_bytes() / capacity * static_cast<double>(vector_count);
}

struct ListBytes {
  double hot_bytes_per_copy = 0;
  // With the value lists, but not the precise ones.
  double cold_bytes = 0;
};

ListBytes EstimateListBytes(uint64_t vector_count, const pb::Codec& codec,
                            const pb::ListSpace& space) {
  const double copy_bytes = kListSpaceMargin * codec.list_bytes() / codec.list_capacity() *
                            static_cast<double>(vector_count);
  const double value_bytes = copy_bytes * EstimateValueListCopies(codec);
  if (space.hot_entry_count() == 0) return {copy_bytes, value_bytes};
  // The size of the lists of the index that one entry of the sample stands for.
  const double entry_bytes = copy_bytes / static_cast<double>(space.row_count());
  return {entry_bytes * static_cast<double>(space.hot_entry_count()) / ClusteringOptions().copies,
          entry_bytes * static_cast<double>(space.cold_entry_count()) + value_bytes};
}

// The copies of the index that ResolveShardScheme would use without a limit of space.
double CountUsefulIndexCopies(const pb::BuildSpec& spec) {
  if (spec.shard_overlap() > 0) return spec.shard_overlap() * spec.replica_count();
  if (spec.node_count() > 0) return spec.node_count();
  return spec.replica_count() * std::max(1.0, spec.shard_count() / 2.0);
}

// Of those, the copies for the shards' replicas and for an explicit `shard_overlap`.
double CountRequiredIndexCopies(const pb::BuildSpec& spec) {
  const double useful_count = CountUsefulIndexCopies(spec);
  if (spec.shard_overlap() > 0) return useful_count;
  return std::min(useful_count, std::max(CountReplicaCopies(spec), kMinReservedReplicaCount));
}

// The most ClusteringOptions::copies with which one copy of the index fits `copy_bytes`, including
// the precise lists of `codec`. May be negative. Without hot entries in `space`, all rows are hot.
double ComputeCopiesBesidePreciseLists(uint64_t vector_count, const pb::Codec& codec,
                                       const pb::ListSpace& space, double copy_bytes) {
  const auto [hot_bytes_per_copy, cold_bytes] = EstimateListBytes(vector_count, codec, space);
  return (copy_bytes - EstimatePreciseListBytes(vector_count, codec) - cold_bytes) /
         hot_bytes_per_copy;
}

// The part of `limit` for each of `index_copy_count` copies of the index.
double ComputeCopyBytes(const pb::BuildSpec& spec, uint64_t vector_count, const pb::Codec& codec,
                        SpaceLimit limit, double index_copy_count) {
  const double scaled_vector_count = ScaleVectorCount(vector_count, codec.dimension());
  // The budget must still hold after a second node is added.
  const double budget_bytes =
      std::min(ComputeFlashBytes(spec, scaled_vector_count) / index_copy_count,
               kFlashBudgetBytes * scaled_vector_count / 2);
  if (limit == SpaceLimit::kFlashBudget || !spec.has_max_overlapping_bytes()) return budget_bytes;
  return std::max(budget_bytes, kSpareDriveShare * GetDriveBytes(spec) / index_copy_count);
}

// A precise tier cannot be coarser. If the preferred replicas do not fit the flash budget with it,
// the shards have only `replica_count`, as those of raw lists do.
double ComputeCopiesOfFewestReplicas(const pb::BuildSpec& spec, uint64_t vector_count,
                                     const pb::Codec& codec, const pb::ListSpace& space) {
  const double copy_bytes =
      ComputeCopyBytes(spec, vector_count, codec, SpaceLimit::kFlashBudget,
                       std::min<double>(spec.replica_count(), CountUsefulIndexCopies(spec)));
  return ComputeCopiesBesidePreciseLists(vector_count, codec, space, copy_bytes);
}

// ComputeMaxListCopies without precise lists and without its lower limit.
double ComputeCopiesWithinFlashBudget(const pb::BuildSpec& spec, uint64_t vector_count,
                                      const pb::Codec& codec, const pb::ListSpace& space) {
  if (space.hot_entry_count() == 0) return HUGE_VAL;
  const auto [hot_bytes_per_copy, cold_bytes] = EstimateListBytes(vector_count, codec, space);
  const double node_bytes =
      ComputeFlashBytes(spec, ScaleVectorCount(vector_count, codec.dimension())) /
      spec.node_count();
  const double unsharded_copies = (node_bytes - cold_bytes) / hot_bytes_per_copy;
  if (unsharded_copies >= kMinUnshardedListCopies) return unsharded_copies;
  const uint32_t shard_count = CountShards(spec.node_count(), spec.replica_count());
  return (node_bytes - cold_bytes / shard_count) / hot_bytes_per_copy;
}

// Returns `min_copies`, or more where the reads that they save outweigh the further tasks. Filtered
// queries have other costs, so an index with attributes keeps `min_copies`.
double RaiseCopiesForDemand(const pb::BuildSpec& spec, uint64_t vector_count,
                            const pb::Codec& codec, const pb::ListSpace& space, double min_copies) {
  if (space.visited_entry_count() == 0 || !codec.attributes().empty()) return min_copies;
  const auto [hot_bytes_per_copy, cold_bytes] = EstimateListBytes(vector_count, codec, space);
  const double max_copies = ClusteringOptions().copies;
  return ChooseCheapestCopies(
      {.node_count = spec.node_count(),
       .min_replica_count = spec.replica_count(),
       .available_bytes =
           ComputeFlashBytes(spec, ScaleVectorCount(vector_count, codec.dimension())),
       .hot_bytes_per_copy = hot_bytes_per_copy,
       .cold_bytes = cold_bytes + EstimatePreciseListBytes(vector_count, codec),
       .visited_bytes_per_copy =
           space.visited_entry_count() / max_copies * codec.list_bytes() / codec.list_capacity(),
       .receives_writes = spec.base_revision() > spec.input_revision()},
      min_copies, max_copies);
}

// The most copies of the index that the nodes together may hold.
double ChooseCopyCount(const pb::BuildSpec& spec, const pb::VersionManifest& lists) {
  const double replica_count = spec.replica_count();
  if (spec.shard_overlap() > 0) return spec.shard_overlap() * replica_count;
  double list_bytes = 1;
  double centroid_bytes = 1;
  for (const pb::PartitionManifest& partition : lists.partitions()) {
    list_bytes += static_cast<double>(partition.lists().size());
    centroid_bytes += static_cast<double>(partition.group_blocks().size());
  }
  const double vector_count = ScaleVectorCount(lists.vector_count(), lists.dimension());
  // Every node holds the router.
  const auto router_bytes = static_cast<double>(spec.shard_count() * lists.router().size());
  double copy_count =
      std::min(kFlashBudgetBytes * vector_count / list_bytes,
               (kMemoryCapBytes * vector_count * replica_count - router_bytes) / centroid_bytes);
  // Precise lists were sized for these replicas by an estimate, whose error must not remove one.
  double excess_share = EstimatePreciseListBytes(lists.vector_count(), lists.codec()) / list_bytes;
  if (excess_share > kMaxSizeErrorShare &&
      HasSpaceForPreciseLists(spec, lists.vector_count(), lists.codec(),
                              SpaceLimit::kFlashBudget)) {
    excess_share = kMaxSizeErrorShare;
  }
  if (copy_count >= CountReplicaCopies(spec) * (1 - excess_share)) {
    copy_count = std::max(copy_count, CountReplicaCopies(spec));
  }
  return std::min(copy_count, GetDriveBytes(spec) / list_bytes);
}

void AddFlashBudgetWarning(const pb::BuildSpec& spec, const pb::VersionManifest& lists,
                           std::vector<std::string>& warnings) {
  if (!lists.codec().has_precise_list_encoding() ||
      HasSpaceForPreciseLists(spec, lists.vector_count(), lists.codec(),
                              SpaceLimit::kFlashBudget)) {
    return;
  }
  if (lists.codec().has_precise_tier() && lists.codec().attributes().empty() &&
      ComputeCopiesOfFewestReplicas(spec, lists.vector_count(), lists.codec(), pb::ListSpace()) >=
          std::max(1U, spec.copies())) {
    return;
  }
  warnings.push_back(absl::StrFormat(
      "the precise lists take %.0f bytes per vector in each replica, and use spare drive space "
      "beyond the flash budget of %.0f for all replicas; --no-precise-lists omits them",
      EstimatePreciseListBytes(1, lists.codec()),
      kFlashBudgetBytes * ScaleVectorCount(1, lists.dimension())));
}

pb::ShardCut CreateSingleShard(const ShardScheme& scheme, uint32_t partition_count) {
  pb::ShardCut cut;
  pb::ShardManifest& shard = *cut.add_shards();
  shard.set_min_replica_count(scheme.GetReplicaCount(0));
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    shard.add_partitions(partition);
  }
  return cut;
}

// Holds the group centroids only if they take at most kMaxDesignRouterBytes.
absl::StatusOr<std::unique_ptr<PagedRouter>> OpenRouter(const TaskContext& context) {
  pb::VersionManifest lists;
  *lists.mutable_router() = context.input().router();
  if (context.input().has_router_directory()) {
    *lists.mutable_router_directory() = context.input().router_directory();
  }
  return PagedRouter::Open(context.store(), lists, 2 * kMaxDesignRouterBytes);
}

absl::StatusOr<Matrix> ReadLoggedQueries(const TaskContext& context) {
  if (context.blobs().Find(pb::BLOB_TRAFFIC_SAMPLE).empty()) return Matrix();
  ASSIGN_OR_RETURN(const auto sample,
                   context.ReadMessage<pb::FloatMatrix>(pb::BLOB_TRAFFIC_SAMPLE));
  return Matrix(ViewFloatMatrix(sample));
}

}  // namespace

bool HasSpaceForPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count,
                             const pb::Codec& codec, SpaceLimit limit, double default_copies) {
  const double copy_bytes =
      ComputeCopyBytes(spec, vector_count, codec, limit, CountRequiredIndexCopies(spec));
  return MakePreciseListProto(codec).list_capacity() > 0 &&
         ComputeCopiesBesidePreciseLists(vector_count, codec, pb::ListSpace(), copy_bytes) >=
             (spec.copies() > 0 ? spec.copies() : default_copies);
}

double ComputeMaxListCopies(const pb::BuildSpec& spec, uint64_t vector_count,
                            const pb::Codec& codec, const pb::ListSpace& space) {
  if (spec.copies() > 0) return HUGE_VAL;
  double copies = ComputeCopiesWithinFlashBudget(spec, vector_count, codec, space);
  if (codec.has_precise_list_encoding()) {
    const bool fits_budget =
        HasSpaceForPreciseLists(spec, vector_count, codec, SpaceLimit::kFlashBudget);
    if (!fits_budget && codec.has_precise_tier() && codec.attributes().empty()) {
      return std::max(1.0, ComputeCopiesOfFewestReplicas(spec, vector_count, codec, space));
    }
    const double copy_bytes =
        ComputeCopyBytes(spec, vector_count, codec,
                         fits_budget ? SpaceLimit::kFlashBudget : SpaceLimit::kSpareDrives,
                         CountUsefulIndexCopies(spec));
    copies =
        std::min(copies, ComputeCopiesBesidePreciseLists(vector_count, codec, space, copy_bytes));
  }
  return RaiseCopiesForDemand(spec, vector_count, codec, space, std::max(kMinListCopies, copies));
}

ShardScheme ResolveShardScheme(const pb::BuildSpec& spec, const pb::VersionManifest& lists) {
  const double copy_count = ChooseCopyCount(spec, lists);
  if (spec.node_count() > 0) {
    return ChooseShardScheme(spec.node_count(), spec.replica_count(), copy_count);
  }
  double overlap = copy_count / spec.replica_count();
  // Shards that were asked for should differ, so by default each has at most half of the index.
  if (spec.shard_overlap() == 0) overlap = std::min(overlap, spec.shard_count() / 2.0);
  return {.shard_count = spec.shard_count(), .overlap = std::max(overlap, 1.0)};
}

absl::StatusOr<ShardUnits> ReadShardUnits(ObjectStore& store, const pb::ObjectRef& partition_graph,
                                          const Router& router,
                                          ShardUnits::Granularity granularity) {
  pb::PartitionGraph graph;
  RETURN_IF_ERROR(ReadMessage(store, partition_graph, graph));
  if (std::cmp_not_equal(graph.partitions_size(), router.partition_count())) {
    return MakeMalformedRecordError("the PartitionGraph and the router differ in partition count");
  }
  ShardUnits units(granularity);
  for (pb::PartitionSummary& partition : *graph.mutable_partitions()) {
    const uint32_t group_count = router.GetGroupCount(units.partition_count());
    if (std::cmp_not_equal(partition.group_sizes_size(), group_count)) {
      // Formats 1 and 2 do not record the sizes, which are about equal.
      partition.clear_group_sizes();
      for (uint32_t group = 0; group < group_count; ++group) {
        partition.add_group_sizes((partition.list_count() + group) / group_count);
      }
    }
    units.AddPartition(
        {partition.list_count(), partition.group_sizes(), partition.hot_list_count()});
  }
  return units;
}

absl::StatusOr<StagePlan> PlanShardStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  ASSIGN_OR_RETURN(pb::VersionManifest lists, DescribeLists(history));
  RETURN_IF_ERROR(AddPartitionGraph(history, lists));
  StageBuilder stage(history, pb::STAGE_SHARD);
  pb::TaskInput& task = stage.AddTask(pb::TASK_DESIGN_SHARDS);
  const ShardScheme scheme = ResolveShardScheme(history.spec(), lists);
  task.set_shard_count(scheme.shard_count);
  task.set_shard_overlap(scheme.overlap);
  task.set_shard_node_count(scheme.node_count);
  AddBlobs(scan->blobs.Find(pb::BLOB_CORE_SAMPLE), task);
  *task.mutable_partition_graph() = lists.partition_graph();
  *task.mutable_router() = lists.router();
  *task.mutable_index_space() = lists.codec().index_space();
  if (lists.has_router_directory()) *task.mutable_router_directory() = lists.router_directory();
  if (history.layout().query_source() != pb::QUERY_SOURCE_BASE_VECTORS) {
    AddBlobs(pin->blobs.Find(pb::BLOB_TRAFFIC_SAMPLE), task);
  }
  if (!history.spec().has_base_manifest()) RETURN_IF_ERROR(AddRemainingVerifyTasks(history, stage));
  StagePlan plan = stage.Finish();
  AddFlashBudgetWarning(history.spec(), lists, plan.warnings);
  AddSelectiveAttributeWarning(history.spec(), lists.codec(), plan.warnings);
  return plan;
}

absl::Status RunDesignShardsTask(TaskContext& context) {
  const pb::TaskInput& task = context.input();
  const ShardScheme scheme{task.shard_count(), task.shard_overlap(), task.shard_node_count()};
  ASSIGN_OR_RETURN(const auto paged_router, OpenRouter(context));
  const Router& router = paged_router->router();
  if (scheme.shard_count == 1) {
    return context.WriteMessage(pb::BLOB_SHARDS, 0,
                                CreateSingleShard(scheme, router.partition_count()));
  }
  ASSIGN_OR_RETURN(const ShardUnits units,
                   ReadShardUnits(context.store(), task.partition_graph(), router,
                                  task.router().size() <= kMaxDesignRouterBytes
                                      ? ShardUnits::Granularity::kGroups
                                      : ShardUnits::Granularity::kPartitions));
  ASSIGN_OR_RETURN(const Matrix logged_queries, ReadLoggedQueries(context));
  ASSIGN_OR_RETURN(const VectorRecords rows, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  // Without a log, the first rows are the calibration queries, which must be unseen.
  const size_t first_row = std::min<size_t>(context.layout().query_count(), rows.ids.size() / 2);
  const MatrixView base_vectors =
      rows.vectors.view().SliceRows(first_row, rows.ids.size() - first_row);
  ASSIGN_OR_RETURN(const IndexSpace space,
                   IndexSpace::FromProto(task.index_space(), router.dimension()));
  ASSIGN_OR_RETURN(ShardDesign design,
                   DesignShards({router, units, logged_queries, base_vectors, space}, scheme,
                                context.stop_token()));
  pb::ShardCut cut;
  *cut.mutable_shards() = std::move(design.shards);
  cut.set_home_table(design.home_table.Serialize());
  return context.WriteMessage(pb::BLOB_SHARDS, 0, cut);
}

}  // namespace flashvec

#include "build/planning/build_layout.h"

#include <algorithm>
#include <cmath>

#include <absl/strings/str_cat.h>

#include "build/calibration/calibration.h"
#include "index/clustering/list_clustering.h"
#include "index/clustering/partition_tree.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The core sample trains the codec and the top of the partition tree in one task each.
constexpr uint64_t kMaxCoreSampleRows = 160'000;
constexpr uint64_t kMaxCoreSampleValues = 20'000'000;

// Partitions get fewer vectors above 256 dimensions, so that memory does not grow further.
constexpr uint64_t kMaxPartitionValues = 10'240'000;

// A small input gets up to this many partitions, so that its build is still parallel.
constexpr uint64_t kParallelPartitionCount = 32;
constexpr uint64_t kMinParallelPartitionRows = 8192;

// The process, the store's buffers, a batch of input and the exact search of a query block.
constexpr uint64_t kFixedTaskBytes = 192 * kMebibyte;
// Of a training sample: records, matrix and the trainer's working copies.
constexpr uint64_t kSampleCopies = 4;

constexpr uint64_t kIdBucketRows = 2'000'000;

// A measure task loads all lists of a small index. It fetches those of a large one for each query,
// so smaller tasks cost no extra reads, and occupy more workers.
uint32_t ChooseQueriesPerTask(uint64_t vector_count, uint32_t dimension) {
  if (vector_count * dimension <= 10'000'000) return kCalibrationBlockSize;
  if (vector_count <= 30'000'000) return kCalibrationBlockSize / (dimension <= 512 ? 4 : 10);
  // Beyond this size, reading the manifest takes longer than a query.
  return vector_count <= 20'000'000'000 ? 1 : 2;
}

// The default count depends on the codec, which is trained later.
uint32_t GetMaxCopyCount(const pb::BuildSpec& spec) {
  return spec.copies() > 0 ? spec.copies() : ClusteringOptions().copies;
}

uint32_t CountPartitions(const pb::BuildSpec& spec, const pb::Snapshot& snapshot) {
  const uint64_t vector_count = snapshot.vector_count();
  if (spec.partition_vector_count() > 0) {
    return DivideRoundingUp(vector_count, spec.partition_vector_count());
  }
  return std::max<uint64_t>(
      {ChoosePartitionCount(vector_count, spec.shard_count()),
       DivideRoundingUp(vector_count * snapshot.dimension(), kMaxPartitionValues),
       std::min(kParallelPartitionCount, vector_count / kMinParallelPartitionRows)});
}

// The peak memory of every task that EstimateGrowingTaskMemory does not cover.
uint64_t EstimatePartitionTaskMemory(const pb::BuildSpec& spec, const pb::BuildLayout& layout) {
  // A pack task holds the vectors of about four partitions, as records and as a matrix, and lists
  // that are at worst raw. The largest partition is about 1.5 times the mean.
  const uint64_t partition_copies = (8 + GetMaxCopyCount(spec)) * 3 / 2;
  const uint64_t partition_rows = layout.vector_count() / layout.partition_count();
  const uint64_t row_bytes = GetLoadedRowBytes(layout.dimension());
  // The PartitionTree, and the bytes that it is parsed from.
  const uint64_t tree_bytes = uint64_t{layout.partition_count()} * 2 * (layout.dimension() + 48);
  return kFixedTaskBytes +
         std::max({partition_copies * partition_rows * row_bytes,
                   kSampleCopies * layout.core_sample_count() * row_bytes, tree_bytes});
}

// The peak memory of a task that clusters `row_count` rows.
uint64_t EstimateTrainingMemory(const pb::BuildLayout& layout, uint64_t row_count) {
  return kFixedTaskBytes + row_count * kSampleCopies * GetLoadedRowBytes(layout.dimension());
}

// The peak memory of a task that holds data of the whole index. 0 for other kinds.
uint64_t EstimateGrowingTaskMemory(const pb::BuildLayout& layout, pb::TaskKind kind) {
  switch (kind) {
    case pb::TASK_TRAIN_PARTITIONS:
      // The largest coarse cluster has up to three times the mean.
      return EstimateTrainingMemory(layout,
                                    3 * layout.tree_sample_count() / layout.coarse_cluster_count());
    case pb::TASK_BUILD_TREE:
    case pb::TASK_BUILD_ROUTER:
      return EstimateTrainingMemory(layout, layout.partition_count());
    case pb::TASK_DESIGN_SHARDS:
      // For each partition: its sizes, its centroid, the proposals and manifests of the shards, and
      // the queries that need it. A router that is loaded takes about four times its size with the
      // same data for its groups.
      return kFixedTaskBytes + uint64_t{layout.partition_count()} * (800 + 2 * layout.dimension()) +
             4 * std::min(kMaxDesignRouterBytes, layout.vector_count() * layout.dimension() / 1500);
    case pb::TASK_MEASURE:
      // The manifest and the upper levels of the router, each also in serialized form.
      return kFixedTaskBytes + uint64_t{layout.partition_count()} * (900 + 2 * layout.dimension());
    default:
      return 0;
  }
}

}  // namespace

pb::BuildLayout ChooseBuildLayout(const pb::BuildSpec& spec, const pb::Snapshot& snapshot) {
  const uint64_t vector_count = snapshot.vector_count();
  const bool builds_lists = !spec.has_base_manifest();
  pb::BuildLayout layout;
  layout.set_vector_count(vector_count);
  layout.set_dimension(snapshot.dimension());
  layout.set_element_type(snapshot.element_type());
  layout.set_partition_count(CountPartitions(spec, snapshot));
  layout.set_core_sample_count(
      std::min({vector_count, kMaxCoreSampleRows, kMaxCoreSampleValues / snapshot.dimension()}));

  layout.set_coarse_cluster_count(1);
  const uint64_t tree_sample_count =
      std::min(vector_count, uint64_t{layout.partition_count()} * kSampleRowsPerPartition);
  if (builds_lists && tree_sample_count > layout.core_sample_count()) {
    layout.set_coarse_cluster_count(
        static_cast<uint32_t>(std::ceil(std::sqrt(layout.partition_count()))));
    layout.set_tree_sample_count(tree_sample_count);
  }
  if (builds_lists && snapshot.has_ids()) {
    layout.set_id_bucket_count(DivideRoundingUp(vector_count, kIdBucketRows));
  }

  layout.set_query_source(pb::QUERY_SOURCE_BASE_VECTORS);
  layout.set_query_count(GetCalibrationQueryCount(spec.promise(), vector_count));
  layout.set_queries_per_task(ChooseQueriesPerTask(vector_count, snapshot.dimension()));
  return layout;
}

uint64_t GetRangeRowCount(size_t dimension) {
  return std::min<uint64_t>(16'384, 8 * kMebibyte / (dimension * sizeof(float)));
}

uint64_t GetInputTaskRowCount(uint64_t vector_count) {
  // Two tasks for each of 1,000 workers, and more once a task would take seconds.
  constexpr uint64_t kTaskCount = 2'000;
  constexpr uint64_t kMinRowCount = 15'000;
  constexpr uint64_t kMaxRowCount = 250'000;
  return std::max(std::clamp(vector_count / kTaskCount, kMinRowCount, kMaxRowCount),
                  DivideRoundingUp(vector_count, GetMaxStageTaskCount(vector_count)));
}

size_t GetListCacheBytes(const pb::BuildSpec& spec) { return spec.worker_memory_bytes() / 8 * 3; }

uint32_t CountExtraThreads(const pb::BuildSpec& spec, const pb::BuildLayout& layout,
                           pb::TaskKind kind) {
  return EstimateGrowingTaskMemory(layout, kind) / spec.worker_memory_bytes();
}

uint32_t CountTrainingExtraThreads(const pb::BuildSpec& spec, const pb::BuildLayout& layout,
                                   uint64_t row_count) {
  return std::min<uint64_t>(EstimateTrainingMemory(layout, row_count) / spec.worker_memory_bytes(),
                            spec.max_extra_thread_count());
}

absl::Status CheckManifestSize(const pb::BuildSpec& spec, const pb::BuildLayout& layout) {
  // Two ObjectRefs, three counts, and an entry in each shard that overlaps the partition. The
  // partition graph and the description of the stored rows are smaller.
  const uint64_t partition_bytes = 2 * (spec.object_prefix().size() + 64) + 100;
  const uint64_t max_partition_count = kMaxMessageBytes / std::max<uint64_t>(partition_bytes, 300);
  if (layout.partition_count() <= max_partition_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrCat(
      layout.vector_count(), " vectors would have ", layout.partition_count(),
      " partitions, but a manifest can list ", max_partition_count, "; pass --partition-vectors ",
      DivideRoundingUp(layout.vector_count(), max_partition_count), " or more"));
}

absl::Status CheckTaskMemory(const pb::BuildSpec& spec, const pb::BuildLayout& layout) {
  const std::string input =
      absl::StrCat(layout.vector_count(), " vectors of dimension ", layout.dimension());
  RETURN_IF_ERROR(RequireWorkerMemory(spec, /*thread_count=*/1,
                                      EstimatePartitionTaskMemory(spec, layout), input));
  uint32_t extra_thread_count = 0;
  for (const pb::TaskKind kind :
       {pb::TASK_TRAIN_PARTITIONS, pb::TASK_BUILD_TREE, pb::TASK_BUILD_ROUTER,
        pb::TASK_DESIGN_SHARDS, pb::TASK_MEASURE}) {
    extra_thread_count = std::max(extra_thread_count, CountExtraThreads(spec, layout, kind));
  }
  if (extra_thread_count <= spec.max_extra_thread_count()) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrCat(
      "the largest task for ", input, " needs a worker with ", extra_thread_count + 1,
      " threads of ", spec.worker_memory_bytes() / kMebibyte, " MiB, but no worker had more than ",
      spec.max_extra_thread_count() + 1, " when the build started"));
}

absl::Status CheckTaskOutputSize(const pb::BuildSpec& spec, uint64_t vector_count,
                                 uint64_t vector_bytes, uint64_t max_object_bytes) {
  // A spill task sends each vector to about four partitions, and raw lists hold every copy.
  const uint64_t copies = spec.encoding() == pb::ENCODING_RAW ? GetMaxCopyCount(spec)
                                                              : std::min(GetMaxCopyCount(spec), 4U);
  // A task of a shuffle pass may have twice its share.
  const uint64_t bytes = 2 * DivideRoundingUp(vector_count, GetMaxStageTaskCount(vector_count)) *
                         vector_bytes * copies;
  if (bytes <= max_object_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrCat(
      "a task would write about ", bytes / kMebibyte, " MiB for ", vector_count, " vectors of ",
      vector_bytes, " bytes, but an object of the store is limited to ",
      max_object_bytes / kMebibyte, " MiB"));
}

}  // namespace flashvec

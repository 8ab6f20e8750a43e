#include "build/testing/synthetic_tasks.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <string>
#include <utility>
#include <vector>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "build/calibration/calibration_rounds.h"
#include "build/run_task.h"
#include "build/stages/id_index.h"
#include "build/task/float_matrix.h"
#include "build/task/shuffle.h"
#include "build/task/task_context.h"
#include "build/task/task_limits.h"
#include "index/clustering/partition_tree.h"
#include "index/clustering/query_routes.h"
#include "index/routing/router.h"
#include "storage/objects/counting_store.h"
#include "util/clock.h"
#include "util/hash.h"
#include "util/status_macros.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

constexpr size_t kOffsetCount = 4099;
constexpr uint64_t kStoredSegmentBytes = 8 << 20;
// A spill task sends most proposals to this many partitions, and the rest anywhere.
constexpr uint32_t kNearPartitionCount = 512;
constexpr double kNearProposalShare = 0.8;
// A query's bound is at about this rank of the core sample, and a candidate takes 14 bytes.
constexpr double kNeighborBytesPerQueryAndSample = 10 * 14;
// Of a task that the profile's build is too small to have.
constexpr double kCpuSecondsPerInputByte = 5e-9;

// A profile has at least two trials, and its price stages route the queries until the second.
size_t GetProfileRound(pb::TaskKind kind, size_t round) {
  if (kind != pb::TASK_PRICE) return round;
  return RoutesQueries(round) ? std::min<size_t>(round, 1) : 2;
}

}  // namespace

class SyntheticTasks::Attempt {
 public:
  Attempt(const SyntheticTasks& tasks, TaskContext& context, size_t round)
      : tasks_(tasks),
        context_(context),
        input_(context.input()),
        layout_(context.layout()),
        profile_(tasks.profile_.FindTasks(input_.stage_kind(), input_.kind(),
                                          GetProfileRound(input_.kind(), round))) {}

  absl::StatusOr<SyntheticResult> Run() {
    RETURN_IF_ERROR(WriteOutput());
    for (const pb::Blob& blob : context_.summary().blobs()) {
      result_.transferred_bytes += static_cast<double>(blob.size());
    }
    ASSIGN_OR_RETURN(result_.result, context_.Commit());
    return result_;
  }

 private:
  absl::Status WriteOutput() {
    switch (input_.kind()) {
      case pb::TASK_SHUFFLE:
      case pb::TASK_ROUTE_SAMPLE:
        RedistributeSegments();
        return WriteCoreSample(SumRecordCounts(context_.blobs().Find(pb::BLOB_CORE_SAMPLE)));
      case pb::TASK_TRAIN_PARTITIONS:
        return TrainPartitions();
      case pb::TASK_TRAIN_CODEC:
        // The profile may have raised the precision.
        SetCost(1);
        return context_.WriteMessage(pb::BLOB_CODEC, 0, tasks_.profile_.manifest.codec());
      default:
        break;
    }
    if (profile_ == nullptr) {
      return absl::UnimplementedError(
          absl::StrCat("the profile has no ", pb::TaskKind_Name(input_.kind())));
    }
    if (input_.has_snapshot()) return ProcessInputRows();
    if (input_.kind() == pb::TASK_ROUTE_ID_ROWS || input_.kind() == pb::TASK_PACK_ID_BUCKETS ||
        input_.kind() == pb::TASK_VERIFY_ID_BUCKETS) {
      return ProcessIdBuckets();
    }
    if (std::cmp_equal(profile_->key_count, tasks_.profile_.manifest.partitions().size())) {
      return ProcessPartitions();
    }
    return RepeatProfiledOutput();
  }

  // The task does `share` of the work of all its profiled counterparts.
  void SetCost(double share) {
    result_.cpu_seconds = share * profile_->cpu_seconds;
    result_.transferred_bytes = share * profile_->read_bytes;
  }

  double GetProfileShare(uint64_t row_count) const {
    return static_cast<double>(row_count) /
           static_cast<double>(tasks_.profile_.manifest.vector_count());
  }

  // Lists a blob without writing it.
  void ListBlob(pb::BlobKind kind, uint32_t key, uint32_t key_shift, double bytes,
                bool is_segment) {
    pb::Blob& blob = *context_.summary().add_blobs();
    blob.set_kind(kind);
    blob.set_key(key);
    blob.set_key_shift(key_shift);
    blob.set_producer_stage(context_.summary().id().stage());
    blob.set_producer_index(context_.summary().id().index());
    blob.set_size(std::llround(bytes));
    blob.set_offset(std::exchange(next_offset_, next_offset_ + blob.size()));
    blob.set_checksum(MixBits(next_offset_ + key));
    if (is_segment) {
      blob.set_record_count(1 + blob.size() / context_.GetVectorFormat().payload_bytes());
    }
  }

  uint32_t CountKeys(pb::BlobKind kind) const {
    if (kind == pb::BLOB_NEIGHBORS) {
      return DivideRoundingUp(layout_.query_count(), layout_.queries_per_task());
    }
    if (kind == pb::BLOB_ID_ROWS) return CountIdIndexBuckets(layout_);
    return kind == pb::BLOB_TREE_SAMPLE ? layout_.coarse_cluster_count()
                                        : layout_.partition_count();
  }

  // Lists what a ShuffleWriter would for records that are spread evenly over `key_count` keys.
  void ScatterBytes(pb::BlobKind kind, uint32_t first_key, uint32_t key_count, double bytes) {
    key_count = std::min(key_count, CountKeys(kind) - first_key);
    const uint32_t fan_out = context_.spec().shuffle_fan_out();
    uint32_t shift = 0;
    while (DivideRoundingUp(key_count, 1 << shift) > fan_out) shift += std::bit_width(fan_out) - 1;
    const auto range_count = static_cast<uint32_t>(DivideRoundingUp(key_count, 1 << shift));
    for (uint32_t range = 0; range < range_count; ++range) {
      const uint32_t range_size = std::min(1U << shift, key_count - (range << shift));
      ListBlob(kind, first_key + (range << shift), shift, bytes * range_size / key_count,
               /*is_segment=*/true);
    }
  }

  // The shard design reads it.
  absl::Status WriteCoreSample(size_t row_count) {
    if (row_count == 0) return absl::OkStatus();
    const uint64_t first_id = uint64_t{context_.summary().id().index()} << 32;
    const Matrix rows = tasks_.generator_.GenerateItems(first_id, row_count);
    ShuffleWriter writer(context_, pb::BLOB_CORE_SAMPLE);
    for (size_t row = 0; row < row_count; ++row) {
      std::string payload;
      context_.GetVectorFormat().Append(first_id + row, rows.row(row), payload);
      RETURN_IF_ERROR(writer.Add(0, payload));
    }
    return writer.Flush();
  }

  void RedistributeSegments() {
    const bool is_pass = input_.kind() == pb::TASK_SHUFFLE;
    for (BlobSpan rest = context_.blobs().GetAll(); !rest.empty();) {
      const BlobSpan group = ConsumeGroup(rest);
      const auto bytes = static_cast<double>(SumBlobBytes(group));
      result_.transferred_bytes += bytes;
      if (group[0].record_count() == 0 || group[0].kind() == pb::BLOB_CORE_SAMPLE) continue;
      ScatterBytes(group[0].kind(), is_pass ? group[0].key() : 0,
                   is_pass ? 1 << group[0].key_shift() : UINT32_MAX, bytes);
    }
    result_.cpu_seconds = kCpuSecondsPerInputByte * result_.transferred_bytes;
  }

  // The first of the `total` items that belong to part `index` of `part_count`.
  static uint64_t GetFirstItem(uint64_t total, uint64_t index, uint64_t part_count) {
    return total * index / part_count;
  }

  std::vector<float> AddOffset(std::span<const float> parent, uint64_t seed, float length) const {
    const std::span<const float> first = tasks_.offsets_.row(MixBits(seed) % kOffsetCount);
    const std::span<const float> second = tasks_.offsets_.row(MixBits(~seed) % kOffsetCount);
    const float scale = length / std::sqrt(2.0F * static_cast<float>(parent.size()));
    std::vector<float> child(parent.begin(), parent.end());
    for (size_t i = 0; i < child.size(); ++i) child[i] += scale * (first[i] + second[i]);
    return child;
  }

  std::vector<float> GetPartitionCentroid(uint32_t partition) const {
    const uint64_t coarse_cluster =
        GetFirstItem(layout_.coarse_cluster_count(), partition, layout_.partition_count());
    return AddOffset(tasks_.generator_.GenerateItems(coarse_cluster, 1).row(0), partition, 0.5F);
  }

  absl::Status TrainPartitions() {
    const BlobSpan sample = context_.blobs().GetAll();
    Matrix centroids(0, layout_.dimension());
    for (uint32_t partition = GetFirstItem(layout_.partition_count(), input_.first_key(),
                                           layout_.coarse_cluster_count());
         partition < GetFirstItem(layout_.partition_count(),
                                  input_.first_key() + input_.key_count(),
                                  layout_.coarse_cluster_count());
         ++partition) {
      centroids.AppendRow(GetPartitionCentroid(partition));
    }
    // All samples have the same size, so one real training measures them all.
    static const double kTrainingSeconds = [&] {
      const Matrix rows = tasks_.generator_.GenerateItems(0, SumRecordCounts(sample));
      const TimePoint start_time = Clock::now();
      TrainPartitionCells(rows, centroids.row_count(), 0);
      return ToSeconds(Clock::now() - start_time);
    }();
    result_.cpu_seconds = kTrainingSeconds;
    result_.transferred_bytes = static_cast<double>(SumBlobBytes(sample));
    pb::PartitionCells cells;
    *cells.mutable_centroids() = ToFloatMatrix(centroids);
    cells.mutable_radii()->Resize(centroids.row_count(), 0.5F);
    return context_.WriteMessage(pb::BLOB_PARTITION_CENTROIDS, input_.first_key(), cells);
  }

  void CountRows(uint64_t row_count) {
    const pb::TaskSummary& profiled = profile_->summaries.begin()->second;
    if (profiled.has_id_digest()) context_.summary().mutable_id_digest()->set_count(row_count);
    if (profiled.has_row_digest()) context_.summary().mutable_row_digest()->set_count(row_count);
    SetCost(GetProfileShare(row_count));
    result_.transferred_bytes +=
        static_cast<double>(SumBlobBytes(context_.blobs().Find(pb::BLOB_TREE)));
  }

  absl::Status ProcessInputRows() {
    uint64_t row_count = 0;
    for (const pb::SnapshotFile& file : input_.snapshot().files()) {
      for (const pb::SnapshotRange& range : file.ranges()) row_count += range.row_count();
    }
    CountRows(row_count);
    const auto rows = static_cast<double>(row_count);
    const double bytes = rows * static_cast<double>(context_.GetVectorFormat().payload_bytes() + 4);
    const auto get_sample_bytes = [&](uint64_t sample_count) {
      return bytes * static_cast<double>(sample_count) /
             static_cast<double>(layout_.vector_count());
    };
    if (input_.kind() == pb::TASK_SCAN) {
      ScatterBytes(pb::BLOB_TREE_SAMPLE,
                   context_.summary().id().index() % layout_.coarse_cluster_count(), 1,
                   get_sample_bytes(layout_.tree_sample_count()));
      return WriteCoreSample(
          DivideRoundingUp(row_count * layout_.core_sample_count(), layout_.vector_count()));
    }
    for (const auto& [kind, profile_bytes] : profile_->written_bytes) {
      if (kind == pb::BLOB_NEIGHBORS) continue;
      ScatterBytes(kind, 0, UINT32_MAX,
                   GetProfileShare(row_count) * static_cast<double>(profile_bytes));
    }
    ScatterBytes(pb::BLOB_NEIGHBORS, 0, UINT32_MAX,
                 rows * layout_.query_count() * kNeighborBytesPerQueryAndSample /
                     static_cast<double>(layout_.core_sample_count()));
    return absl::OkStatus();
  }

  // The rows of `count` consecutive ones of `part_count` equal parts of the input.
  uint64_t CountPartRows(uint32_t first_part, uint32_t count, uint32_t part_count) const {
    return GetFirstItem(layout_.vector_count(), first_part + count, part_count) -
           GetFirstItem(layout_.vector_count(), first_part, part_count);
  }

  uint64_t CountPartitionRows(uint32_t first_partition, uint32_t count) const {
    return CountPartRows(first_partition, count, layout_.partition_count());
  }

  uint32_t CountLists(uint64_t row_count, uint64_t profile_bytes) const {
    return std::lround(GetProfileShare(row_count) * static_cast<double>(profile_bytes) /
                       tasks_.profile_.manifest.codec().list_bytes());
  }

  uint32_t CountPartitionLists(uint32_t partition) const {
    return CountLists(CountPartitionRows(partition, 1), profile_->written_bytes.at(pb::BLOB_LISTS));
  }

  absl::Status ProcessIdBuckets() {
    const uint32_t bucket_count = layout_.id_bucket_count();
    const uint64_t row_count = CountPartRows(input_.first_key(), input_.key_count(), bucket_count);
    CountRows(row_count);
    if (input_.kind() == pb::TASK_ROUTE_ID_ROWS) {
      ScatterBytes(pb::BLOB_ID_ROWS, 0, UINT32_MAX,
                   GetProfileShare(row_count) *
                       static_cast<double>(profile_->written_bytes.at(pb::BLOB_ID_ROWS)));
      return absl::OkStatus();
    }
    return context_.ForEachKey([&](uint32_t bucket) {
      context_.summary().add_home_page_counts(1);
      if (input_.kind() == pb::TASK_PACK_ID_BUCKETS) {
        const double page_count = CountLists(CountPartRows(bucket, 1, bucket_count),
                                             profile_->written_bytes.at(pb::BLOB_ID_PAGES));
        ListBlob(pb::BLOB_ID_PAGES, bucket, 0,
                 page_count * tasks_.profile_.manifest.codec().list_bytes(), /*is_segment=*/false);
      }
      return absl::OkStatus();
    });
  }

  absl::Status ProcessPartitions() {
    const uint64_t row_count = CountPartitionRows(input_.first_key(), input_.key_count());
    CountRows(row_count);
    for (const auto& [kind, profile_bytes] : profile_->written_bytes) {
      const double bytes = GetProfileShare(row_count) * static_cast<double>(profile_bytes);
      if (kind == pb::BLOB_ROUTER_SECTIONS) {
        RETURN_IF_ERROR(WriteRouterSections());
      } else if (kind == pb::BLOB_PARTITION_GRAPH) {
        RETURN_IF_ERROR(WritePartitionGraph());
      } else if (kind == pb::BLOB_PROPOSALS) {
        ListProposals(bytes);
      } else if (kind == pb::BLOB_LONG_ROWS) {
        // Their sample does not grow with the index.
        ScatterBytes(kind, 0, 1, 1e7 * row_count / layout_.vector_count());
      } else if (kind == pb::BLOB_QUERY_SUBSETS || kind == pb::BLOB_ROUTED_SUBSETS ||
                 kind == pb::BLOB_COPY_DEMANDS || kind == pb::BLOB_QUERY_MEASUREMENTS) {
        ScatterBytes(kind, 0, UINT32_MAX, bytes);
      } else {
        RETURN_IF_ERROR(context_.ForEachKey([&](uint32_t partition) {
          ListPartitionBlobs(kind, partition, bytes / input_.key_count());
          return absl::OkStatus();
        }));
      }
    }
    return absl::OkStatus();
  }

  void ListProposals(double bytes) {
    const uint32_t near_count = std::min(kNearPartitionCount, 32 * input_.key_count());
    for (uint32_t index = 0; index < near_count; ++index) {
      ScatterBytes(pb::BLOB_PROPOSALS, (input_.first_key() + index) % layout_.partition_count(), 1,
                   kNearProposalShare * bytes / near_count);
    }
    ScatterBytes(pb::BLOB_PROPOSALS, 0, UINT32_MAX, (1 - kNearProposalShare) * bytes);
  }

  void ListPartitionBlobs(pb::BlobKind kind, uint32_t partition, double bytes) {
    if (kind == pb::BLOB_LISTS) {
      const pb::Codec& codec = tasks_.profile_.manifest.codec();
      pb::PartitionSummary& summary = *context_.summary().add_partitions();
      summary.set_partition(partition);
      summary.set_list_count(CountPartitionLists(partition));
      summary.set_primary_count(CountPartitionRows(partition, 1));
      summary.set_entry_count(uint64_t{summary.list_count()} * codec.list_capacity());
      bytes = static_cast<double>(summary.list_count()) * codec.list_bytes();
    }
    const bool is_stored = kind == pb::BLOB_STORED_ROWS;
    const int count = is_stored ? static_cast<int>(std::ceil(bytes / kStoredSegmentBytes)) : 1;
    for (int index = 0; index < count; ++index) {
      ListBlob(kind, partition, 0, bytes / count, is_stored);
    }
  }

  uint32_t CountGroups(uint32_t partition) const {
    return std::lround(tasks_.groups_per_vector_ *
                       static_cast<double>(CountPartitionRows(partition, 1)));
  }

  absl::Status WriteRouterSections() {
    std::string sections;
    RETURN_IF_ERROR(context_.ForEachKey([&](uint32_t partition) {
      const uint64_t row_count = CountPartitionRows(partition, 1);
      const uint32_t group_count = CountGroups(partition);
      const std::vector<float> centroid = GetPartitionCentroid(partition);
      Cells groups(centroid.size());
      for (uint64_t group = 0; group < group_count; ++group) {
        groups.Append(AddOffset(centroid, CombineHashes(partition, group), 0.3F), 0.5F, 0);
      }
      AppendRecord({partition, EncodeRouterSection(
                                   context_.spec().metric(), groups,
                                   std::vector<uint32_t>(group_count, row_count / group_count))},
                   sections);
      return absl::OkStatus();
    }));
    return context_.WriteBlob(pb::BLOB_ROUTER_SECTIONS, input_.first_key(), sections);
  }

  absl::Status WritePartitionGraph() {
    pb::PartitionGraph graph;
    RETURN_IF_ERROR(context_.ForEachKey([&](uint32_t partition) {
      pb::PartitionSummary& vertex = *graph.add_partitions();
      vertex.set_list_count(CountPartitionLists(partition));
      const uint32_t group_count = CountGroups(partition);
      for (uint32_t group = 0; group < group_count; ++group) {
        vertex.add_group_sizes((vertex.list_count() + group) / group_count);
      }
      return absl::OkStatus();
    }));
    return context_.WriteMessage(pb::BLOB_PARTITION_GRAPH, input_.first_key(), graph);
  }

  // Gives a serialized state of the profile's calibration the counts of this build.
  std::string ResizeCalibrationState(const std::string& bytes) const {
    pb::CalibrationState state;
    CHECK(state.ParseFromString(bytes));
    state.set_vector_count(layout_.vector_count());
    state.set_total_query_count(layout_.query_count());
    if (state.round() != pb::CALIBRATION_ROUND_DONE) {
      const QueryRange queries = GetRoundQueries(state.report().promise(), state.round(),
                                                 layout_.query_count(), layout_.vector_count());
      state.set_first_query(queries.begin);
      state.set_query_count(queries.size());
    }
    return state.SerializeAsString();
  }

  absl::Status RepeatProfiledOutput() {
    SetCost(input_.key_count() > 0 ? input_.key_count() / static_cast<double>(profile_->key_count)
                                   : 1);
    pb::TaskSummary summary =
        std::prev(profile_->summaries.upper_bound(input_.first_key()))->second;
    for (const pb::Blob& blob : summary.blobs()) {
      ASSIGN_OR_RETURN(std::string bytes, tasks_.profile_.reader.Read(blob));
      if (blob.kind() == pb::BLOB_CALIBRATION_STATE) bytes = ResizeCalibrationState(bytes);
      RETURN_IF_ERROR(context_.WriteBlob(blob.kind(), input_.first_key(), bytes));
    }
    summary.clear_id();
    summary.clear_blobs();
    if (summary.has_layout()) *summary.mutable_layout() = layout_;
    if (input_.kind() == pb::TASK_TRAIN_TREE) {
      summary.set_partition_count(layout_.coarse_cluster_count());
    }
    context_.summary().MergeFrom(summary);
    return absl::OkStatus();
  }

  const SyntheticTasks& tasks_;
  TaskContext& context_;
  const pb::TaskInput& input_;
  const pb::BuildLayout& layout_;
  const TaskProfile* const profile_;
  uint64_t next_offset_ = 0;
  SyntheticResult result_;
};

bool IsRealTask(pb::TaskKind kind) {
  constexpr pb::TaskKind kKinds[] = {
      pb::TASK_PIN,         pb::TASK_BUILD_TREE,      pb::TASK_BUILD_ROUTER,
      pb::TASK_JOIN_GRAPH,  pb::TASK_VERIFY_METADATA, pb::TASK_DESIGN_SHARDS,
      pb::TASK_CHECK_INPUTS};
  return std::ranges::count(kKinds, kind) > 0;
}

SyntheticTasks::SyntheticTasks(const BuildProfile& profile, EmbeddingGenerator generator,
                               double groups_per_vector)
    : profile_(profile),
      generator_(std::move(generator)),
      groups_per_vector_(groups_per_vector),
      offsets_(MakeGaussianMatrix(kOffsetCount, profile.manifest.dimension())) {}

absl::StatusOr<SyntheticResult> SyntheticTasks::RunTask(const pb::Task& task, size_t round,
                                                        std::string_view attempt_prefix,
                                                        ObjectStore& store) const {
  pb::TaskInput input;
  CHECK(input.ParseFromString(task.input()));
  if (!IsRealTask(input.kind())) {
    TaskContext context(task.id(), std::move(input), store, std::string(attempt_prefix), {});
    return Attempt(*this, context, round).Run();
  }
  CountingStore counting_store(store);
  const double start_seconds = GetProcessCpuSeconds();
  ASSIGN_OR_RETURN(const pb::TaskResult result,
                   flashvec::RunTask(task, attempt_prefix, counting_store));
  return SyntheticResult{
      result, GetProcessCpuSeconds() - start_seconds,
      static_cast<double>(counting_store.TakeTraffic().read_bytes + result.summary().offset())};
}

}  // namespace flashvec

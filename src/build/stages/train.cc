#include <algorithm>
#include <string>

#include "build/calibration/exclusion_curve.h"
#include "build/planning/build_layout.h"
#include "build/planning/stage_builder.h"
#include "build/space/row_sample.h"
#include "build/stages/access_paths.h"
#include "build/stages/attributes.h"
#include "build/stages/precise_lists.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "build/task/shuffle.h"
#include "index/clustering/training_queries.h"
#include "index/codec_selection/codec_selection.h"
#include "index/encoding/distance_resolution.h"
#include "index/encoding/index_space_fit.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status AddSampleBlobs(BuildHistory& history, pb::TaskInput& task) {
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  AddBlobs(pin->blobs.Find(pb::BLOB_QUERY_SAMPLE), task);
  AddBlobs(scan->blobs.Find(pb::BLOB_CORE_SAMPLE), task);
  return absl::OkStatus();
}

absl::Status AddCodecTask(BuildHistory& history, uint32_t precision_step, StageBuilder& stage) {
  ASSIGN_OR_RETURN(const pb::TaskSummary scan, SumScanSummaries(history));
  pb::TaskInput& task = stage.AddTask(pb::TASK_TRAIN_CODEC);
  task.set_round(precision_step);
  task.set_max_id(scan.max_id());
  ASSIGN_OR_RETURN(const StageOutput* scan_output, history.GetOutput(pb::STAGE_SCAN));
  AddBlobs(scan_output->blobs.Find(pb::BLOB_ATTRIBUTE_KEYS), task);
  return AddSampleBlobs(history, task);
}

float GetNormWeight(const TaskContext& context) {
  return ChooseNormWeight(context.spec().metric(), context.layout().partition_count());
}

absl::Status WriteTree(Cells cells, TaskContext& context) {
  const PartitionTree tree =
      PartitionTree::Build(context.spec().metric(), std::move(cells), GetNormWeight(context));
  context.summary().set_partition_count(tree.partition_count());
  return context.WriteBlob(pb::BLOB_TREE, 0, tree.Serialize());
}

// Normalized vectors are no longer integers.
pb::RawType GetRawType(const TaskContext& context) {
  const Metric metric = context.spec().metric();
  const auto element_type = static_cast<ElementType>(context.layout().element_type());
  if (metric != kCosine && element_type == ElementType::kUint8) return pb::RAW_TYPE_UINT8;
  if (metric != kCosine && element_type == ElementType::kInt8) return pb::RAW_TYPE_INT8;
  return pb::RAW_TYPE_FLOAT32;
}

// Empty without real queries.
absl::StatusOr<Matrix> ReadFittedQueries(const TaskContext& context) {
  if (context.layout().query_source() == pb::QUERY_SOURCE_BASE_VECTORS) {
    return Matrix(0, context.layout().dimension());
  }
  ASSIGN_OR_RETURN(const auto all, context.ReadMessage<pb::FloatMatrix>(pb::BLOB_QUERY_SAMPLE));
  // The gate uses the last third.
  const MatrixView rows = ViewFloatMatrix(all);
  return Matrix(rows.SliceRows(0, rows.row_count() / 3));
}

absl::StatusOr<Codec> FitCodec(const TaskContext& context, const VectorRecords& records,
                               uint32_t list_bytes) {
  const MatrixView sample = records.vectors;
  const pb::BuildSpec& spec = context.spec();
  CodecOptions options{.metric = spec.metric(),
                       .encoding = spec.encoding(),
                       .max_id = context.input().max_id(),
                       .list_bytes = list_bytes};
  options.raw_type = GetRawType(context);
  ASSIGN_OR_RETURN(options.attributes, AttributeCollector(spec).BuildColumns(context, records));
  ASSIGN_OR_RETURN(const Matrix queries, ReadFittedQueries(context));
  options.index_space = FitIndexSpace(spec.metric(), sample, queries);
  if (spec.bits_per_dimension() > 0) {
    options.bits_per_dimension = spec.bits_per_dimension();
    return TrainCodec(sample, options);
  }
  CodecRequirements requirements{
      .min_k = spec.promise().min_k(),
      .max_k = spec.promise().max_k(),
      .max_excluded_count = GetMaxExcludedCount(spec.promise(), context.layout().vector_count()),
      .recall_target = spec.promise().target(),
      .recall_quantile = spec.promise().quantile(),
      .precision_step = context.input().round()};
  if (NeedsPreciseTier(spec)) {
    requirements.min_k = GetMinSizedK(requirements.min_k, requirements.max_k);
    requirements.max_excluded_count = std::min(requirements.max_excluded_count, requirements.min_k);
  }
  return ChooseCodec(sample, queries, options, requirements);
}

// Fails if the nodes would refuse most queries: the real ones, or else the rows of `sample`.
absl::Status CheckDistanceResolution(const TaskContext& context, const pb::Codec& codec,
                                     MatrixView sample) {
  sample = sample.SliceRows(0, std::min(sample.row_count(), kRowSampleSize));
  pb::FloatMatrix log;
  MatrixView queries = sample;
  if (context.layout().query_source() != pb::QUERY_SOURCE_BASE_VECTORS) {
    ASSIGN_OR_RETURN(log, context.ReadMessage<pb::FloatMatrix>(pb::BLOB_QUERY_SAMPLE));
    queries = ViewFloatMatrix(log);
  }
  const DistanceResolution resolution(codec, sample);
  size_t refused_count = 0;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    const absl::Status status = resolution.CheckQuery(queries.row(row));
    if (!status.ok() && ++refused_count > queries.row_count() / 2) {
      return AddContext(status, "most sample queries would be refused");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<StagePlan> PlanTrainStage(BuildHistory& history) {
  StageBuilder stage(history, pb::STAGE_TRAIN);
  if (!history.spec().has_base_manifest()) {
    RETURN_IF_ERROR(AddCodecTask(history, 0, stage));
    RETURN_IF_ERROR(AddSampleBlobs(history, stage.AddTask(pb::TASK_TRAIN_TREE)));
  }
  const uint32_t query_count = history.layout().query_count();
  for (uint32_t first_query = 0; first_query < query_count; first_query += kQueryBlockSize) {
    pb::TaskInput& task = stage.AddTask(pb::TASK_BOUND_QUERIES);
    task.set_first_key(first_query);
    task.set_key_count(std::min(kQueryBlockSize, query_count - first_query));
    RETURN_IF_ERROR(AddSampleBlobs(history, task));
  }
  return stage.Finish();
}

absl::StatusOr<StagePlan> PlanRaisePrecisionStage(BuildHistory& history) {
  StageBuilder stage(history, pb::STAGE_RAISE_PRECISION);
  RETURN_IF_ERROR(AddCodecTask(history, history.CountStages(pb::STAGE_RAISE_PRECISION) + 1, stage));
  return stage.Finish();
}

absl::Status RunTrainCodecTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  const pb::BuildSpec& spec = context.spec();
  absl::StatusOr<Codec> codec = FitCodec(context, sample, spec.list_bytes());
  // Writes can make the entries too long for the list size that a rebuild inherits.
  if (absl::IsInvalidArgument(codec.status()) && spec.has_rebuilt_manifest()) {
    codec = FitCodec(context, sample, /*list_bytes=*/0);
  }
  RETURN_IF_ERROR(codec.status());
  pb::Codec proto = codec->ToProto();
  // The rows of a rebuild are already served.
  if (!spec.has_rebuilt_manifest()) {
    RETURN_IF_ERROR(CheckDistanceResolution(context, proto, sample.vectors));
  }
  const auto choose_precise_lists = [&context](pb::Codec& result) {
    ChoosePreciseLists(context.spec(), context.layout().vector_count(), GetRawType(context),
                       result);
  };
  RETURN_IF_ERROR(ChooseValueLists(context.spec(), choose_precise_lists, proto));
  choose_precise_lists(proto);
  return context.WriteMessage(pb::BLOB_CODEC, 0, proto);
}

absl::Status RunTrainTreeTask(TaskContext& context) {
  const pb::BuildLayout& layout = context.layout();
  ASSIGN_OR_RETURN(VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  ASSIGN_OR_RETURN(const Matrix queries, ReadFittedQueries(context));
  // The codec's task, which runs at the same time, gets the same result.
  const pb::IndexSpace proto = FitIndexSpace(context.spec().metric(), sample.vectors, queries);
  ASSIGN_OR_RETURN(const IndexSpace space, IndexSpace::FromProto(proto, layout.dimension()));
  space.MapRoutedRowsInPlace(sample.vectors);
  const uint32_t count =
      layout.coarse_cluster_count() > 1 ? layout.coarse_cluster_count() : layout.partition_count();
  context.summary().set_long_row_norm(
      FindLongRowNorm(GetClusteringOptions(context.spec()), sample.vectors, layout.vector_count()));
  return WriteTree(TrainPartitionCells(sample.vectors, count, 0, GetNormWeight(context)), context);
}

absl::StatusOr<StagePlan> PlanRouteSampleStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob coarse_clusters, GetTreeBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  StageBuilder stage(history, pb::STAGE_ROUTE_SAMPLE);
  const size_t bucket_count =
      std::min<size_t>(history.layout().coarse_cluster_count(), scan->summaries.size());
  stage.AddKeyedTasks(pb::TASK_ROUTE_SAMPLE, bucket_count, [&](pb::TaskInput& task) {
    AddBlob(coarse_clusters.blob, task);
    AddBlob(codec, task);
    AddKeyedBlobs(scan->blobs, pb::BLOB_TREE_SAMPLE, task);
  });
  return stage.Finish();
}

absl::Status RunRouteSampleTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const PartitionTree coarse_clusters, ReadPartitionTree(context));
  ASSIGN_OR_RETURN(const IndexSpace space, ReadIndexSpace(context));
  ShuffleWriter writer(context, pb::BLOB_TREE_SAMPLE);
  const VectorFormat format = context.GetVectorFormat();
  Matrix vector(1, format.dimension());
  RETURN_IF_ERROR(
      context.ReadRecords(context.blobs().Find(pb::BLOB_TREE_SAMPLE), [&](Record record) {
        std::string_view payload = record.payload;
        ASSIGN_OR_RETURN(const uint64_t id, format.Consume(payload, vector.row(0)));
        space.MapRoutedRowsInPlace(vector);
        return writer.Add(coarse_clusters.AssignPartitions(vector, {&id, 1})[0], record.payload);
      }));
  return writer.Flush();
}

absl::StatusOr<StagePlan> PlanTrainPartitionsStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob coarse_clusters, GetTreeBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* sample, history.GetOutput(pb::STAGE_ROUTE_SAMPLE));
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  StageBuilder stage(history, pb::STAGE_TRAIN_PARTITIONS);
  stage.AddKeyedTasks(
      pb::TASK_TRAIN_PARTITIONS, coarse_clusters.partition_count, [&](pb::TaskInput& task) {
        const BlobSpan segments =
            sample->blobs.Find(pb::BLOB_TREE_SAMPLE, task.first_key(), task.key_count());
        AddBlobs(segments, task);
        AddBlob(codec, task);
        task.set_extra_thread_count(
            CountTrainingExtraThreads(history.spec(), history.layout(), SumRecordCounts(segments)));
      });
  return stage.Finish();
}

absl::Status RunTrainPartitionsTask(TaskContext& context) {
  const pb::BuildLayout& layout = context.layout();
  ASSIGN_OR_RETURN(const IndexSpace space, ReadIndexSpace(context));
  return context.ForEachKey([&](uint32_t coarse_cluster) -> absl::Status {
    ASSIGN_OR_RETURN(VectorRecords sample,
                     context.ReadVectors(pb::BLOB_TREE_SAMPLE, coarse_cluster));
    if (sample.ids.empty()) return absl::OkStatus();
    space.MapRoutedRowsInPlace(sample.vectors);
    const uint64_t share =
        (sample.ids.size() * layout.partition_count() + layout.tree_sample_count() / 2) /
        layout.tree_sample_count();
    const Cells cells = TrainPartitionCells(sample.vectors, std::max<uint64_t>(share, 1),
                                            coarse_cluster, GetNormWeight(context));
    pb::PartitionCells message;
    *message.mutable_centroids() = ToFloatMatrix(cells.centroids);
    message.mutable_radii()->Assign(cells.radii.begin(), cells.radii.end());
    return context.WriteMessage(pb::BLOB_PARTITION_CENTROIDS, coarse_cluster, message);
  });
}

absl::StatusOr<StagePlan> PlanBuildTreeStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* coarse_clusters,
                   history.GetOutput(pb::STAGE_TRAIN_PARTITIONS));
  StageBuilder stage(history, pb::STAGE_BUILD_TREE);
  AddBlobs(coarse_clusters->blobs.Find(pb::BLOB_PARTITION_CENTROIDS),
           stage.AddTask(pb::TASK_BUILD_TREE));
  return stage.Finish();
}

absl::Status RunBuildTreeTask(TaskContext& context) {
  ASSIGN_OR_RETURN(auto coarse_clusters,
                   context.ReadMessages<pb::PartitionCells>(pb::BLOB_PARTITION_CENTROIDS));
  Cells cells(context.layout().dimension());
  for (const pb::PartitionCells& coarse_cluster : coarse_clusters) {
    for (size_t row = 0; const float radius : coarse_cluster.radii()) {
      cells.Append(ViewFloatMatrix(coarse_cluster.centroids()).row(row++), radius, /*bias=*/0);
    }
  }
  coarse_clusters.clear();
  return WriteTree(std::move(cells), context);
}

}  // namespace flashvec

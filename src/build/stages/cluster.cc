#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "build/planning/stage_builder.h"
#include "build/stages/partition_messages.h"
#include "build/stages/proposal_records.h"
#include "build/stages/shard.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "index/clustering/list_prices.h"
#include "index/clustering/routing_shift.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The sample of the size-lists stage. Its lists are small, so that their number is precise.
constexpr uint32_t kMaxSampledPartitionCount = 1024;
constexpr size_t kSampledRowsPerPartition = 2048;
constexpr uint32_t kSampledListCapacity = 32;

absl::StatusOr<ClusteringOptions> ReadClusteringOptions(const TaskContext& context) {
  ASSIGN_OR_RETURN(const auto codec, context.ReadMessage<pb::Codec>(pb::BLOB_CODEC));
  return GetClusteringOptions(context.spec(), codec);
}

// Adds the tasks for all partitions, with the codec and the number of finished trials.
absl::Status AddPartitionTasks(BuildHistory& history, pb::TaskKind kind, StageBuilder& stage,
                               absl::FunctionRef<void(pb::TaskInput&)> add_inputs) {
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  const size_t trial_count = history.CountStages(pb::STAGE_TRIAL, pb::STAGE_CLUSTER);
  stage.AddKeyedTasks(kind, tree.partition_count, [&](pb::TaskInput& task) {
    AddBlob(codec, task);
    task.set_round(trial_count);
    add_inputs(task);
  });
  return absl::OkStatus();
}

// Returns a function that adds the inputs of ClusterRows to a task of `stage`.
absl::StatusOr<std::function<void(pb::TaskInput&)>> PrepareClusterInputs(BuildHistory& history,
                                                                         StageBuilder& stage) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  ASSIGN_OR_RETURN(const StageOutput* search, history.GetOutput(pb::STAGE_SEARCH));
  double query_weight = 0;
  for (const pb::TaskSummary& summary : search->summaries) query_weight += summary.query_weight();
  RETURN_IF_ERROR(stage.AddDirectory(search->blobs, pb::BLOB_TRAINING_QUERIES));
  return [=](pb::TaskInput& task) {
    AddBlob(tree.blob, task);
    task.set_query_weight(query_weight);
    AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
    AddKeyedBlobs(search->blobs, pb::BLOB_QUERY_SUBSETS, task);
  };
}

// Clusters up to `max_row_count` random rows of each partition of the task.
absl::Status ClusterRows(
    TaskContext& context, const ClusteringOptions& options, size_t max_row_count,
    absl::FunctionRef<absl::Status(const pb::ListModel&, const pb::TrainingCells&)> consume) {
  ASSIGN_OR_RETURN(const PartitionTree tree, ReadPartitionTree(context));
  const double weight_per_row =
      context.input().query_weight() / static_cast<double>(context.layout().vector_count());
  ByPartition<pb::TrainingQueries> queries;
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(const VectorRecords records,
                     context.ReadVectors(pb::BLOB_STORED_ROWS, partition));
    const MatrixView rows =
        records.vectors.view().SliceRows(0, std::min(max_row_count, records.ids.size()));
    ASSIGN_OR_RETURN(auto subsets,
                     ReceiveMessages<pb::QuerySubset>(context, pb::BLOB_QUERY_SUBSETS, partition));
    pb::ListModel model = StartListModel(tree, partition, std::move(subsets));
    RETURN_IF_ERROR(
        LoadMessages(context, pb::BLOB_TRAINING_QUERIES, GetQueryOwners(model), queries));
    const pb::TrainingCells cells = ClusterPartition(options, rows, queries, weight_per_row, model);
    return consume(model, cells);
  });
}

// Calls `visit` for each partition of a trial or spill task.
absl::Status ForEachChoice(
    TaskContext& context,
    absl::FunctionRef<absl::Status(const ChoiceInputs&, const VectorRecords&)> visit) {
  ByPartition<pb::TrainingQueries> queries;
  ByPartition<pb::TrainingCells> cells;
  ByPartition<pb::PriceState> states;
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(const auto model,
                     context.ReadMessage<pb::ListModel>(pb::BLOB_MODEL, partition));
    std::vector<uint32_t> owners = GetQueryOwners(model);
    const std::vector<uint32_t> list_owners = GetListOwners(model);
    RETURN_IF_ERROR(LoadMessages(context, pb::BLOB_TRAINING_QUERIES, owners, queries));
    RETURN_IF_ERROR(LoadMessages(context, pb::BLOB_TRAINING_CELLS, list_owners, cells));
    owners.insert(owners.end(), list_owners.begin(), list_owners.end());
    RETURN_IF_ERROR(LoadMessages(context, pb::BLOB_PRICE_STATE, owners, states));
    ASSIGN_OR_RETURN(const VectorRecords records,
                     context.ReadVectors(pb::BLOB_STORED_ROWS, partition));
    return visit({model, records.vectors, queries, cells, states}, records);
  });
}

// Computes the prices and the routing of each partition of a price task.
class PriceStateWriter {
 public:
  PriceStateWriter(TaskContext& context, const ClusteringOptions& options)
      : context_(context), options_(options), trial_count_(context.input().round()) {}

  absl::Status WriteState(uint32_t partition) {
    ASSIGN_OR_RETURN(const auto model,
                     context_.ReadMessage<pb::ListModel>(pb::BLOB_MODEL, partition));
    ASSIGN_OR_RETURN(const auto cells,
                     context_.ReadMessage<pb::TrainingCells>(pb::BLOB_TRAINING_CELLS, partition));
    pb::PriceState state;
    pb::RoutingShifts shifts;
    state.mutable_list_prices()->Resize(cells.biases_size(), cells.initial_price());
    if (trial_count_ > 0) {
      ASSIGN_OR_RETURN(state,
                       context_.ReadMessage<pb::PriceState>(pb::BLOB_PRICE_STATE, partition));
      ASSIGN_OR_RETURN(shifts,
                       context_.ReadMessage<pb::RoutingShifts>(pb::BLOB_ROUTING_SHIFTS, partition));
      ASSIGN_OR_RETURN(const auto demands,
                       ReceiveMessages<pb::CopyDemand>(context_, pb::BLOB_COPY_DEMANDS, partition));
      UpdatePrices(options_, cells, demands, state);
      AddRoutingShift(demands, shifts);
    }
    if (FitsReadRamps(trial_count_)) RETURN_IF_ERROR(SetReadRamps(partition, state));
    RETURN_IF_ERROR(context_.WriteMessage(pb::BLOB_ROUTING_SHIFTS, partition, shifts));
    RETURN_IF_ERROR(context_.WriteMessage(pb::BLOB_TRAINING_CELLS, partition,
                                          ShiftCells(options_.metric, model, shifts, cells)));
    return context_.WriteMessage(pb::BLOB_PRICE_STATE, partition, state);
  }

 private:
  absl::Status SetReadRamps(uint32_t partition, pb::PriceState& state) {
    ASSIGN_OR_RETURN(const auto queries, context_.ReadMessage<pb::TrainingQueries>(
                                             pb::BLOB_TRAINING_QUERIES, partition));
    ASSIGN_OR_RETURN(const auto results,
                     context_.ReadMessage<pb::SampledResults>(pb::BLOB_SAMPLED_RESULTS, partition));
    RETURN_IF_ERROR(LoadMessages(context_, pb::BLOB_TRAINING_CELLS, results.partitions(), cells_));
    if (trial_count_ > 0) {
      RETURN_IF_ERROR(
          LoadMessages(context_, pb::BLOB_SAMPLED_CHOICES, results.partitions(), choices_));
    }
    FitReadRamps(options_, queries, results, cells_, choices_, state);
    return absl::OkStatus();
  }

  TaskContext& context_;
  const ClusteringOptions options_;
  const uint32_t trial_count_;
  ByPartition<pb::TrainingCells> cells_;
  ByPartition<pb::SampledChoices> choices_;
};

}  // namespace

bool NeedsSizeListsStage(const pb::BuildSpec& spec) {
  return spec.copies() == 0 && spec.shard_overlap() == 0 &&
         spec.node_count() > spec.replica_count();
}

absl::StatusOr<StagePlan> PlanSizeListsStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  StageBuilder stage(history, pb::STAGE_SIZE_LISTS);
  ASSIGN_OR_RETURN(const auto add_inputs, PrepareClusterInputs(history, stage));
  const uint64_t task_count = std::min<uint64_t>(tree.partition_count, kMaxSampledPartitionCount);
  for (uint64_t index = 0; index < task_count; ++index) {
    pb::TaskInput& task = stage.AddTask(pb::TASK_SIZE_LISTS);
    task.set_first_key(index * tree.partition_count / task_count);
    task.set_key_count(1);
    add_inputs(task);
  }
  return stage.Finish();
}

absl::Status RunSizeListsTask(TaskContext& context) {
  ClusteringOptions options = GetClusteringOptions(context.spec());
  options.list_capacity = kSampledListCapacity;
  const auto record_space = [&](const pb::ListModel& model, const pb::TrainingCells& cells) {
    pb::ListSpace& space = *context.summary().mutable_list_space();
    const uint64_t hot_count = model.hot_list_count();
    space.set_row_count(model.primary_lists_size());
    space.set_hot_entry_count(hot_count * options.list_capacity);
    space.set_cold_entry_count((cells.biases_size() - hot_count) * options.list_capacity);
    return absl::OkStatus();
  };
  return ClusterRows(context, options, kSampledRowsPerPartition, record_space);
}

absl::StatusOr<StagePlan> PlanClusterStage(BuildHistory& history) {
  pb::ListSpace space;
  if (history.CountStages(pb::STAGE_SIZE_LISTS) > 0) {
    ASSIGN_OR_RETURN(const StageOutput* sizes, history.GetOutput(pb::STAGE_SIZE_LISTS));
    for (const pb::TaskSummary& summary : sizes->summaries) {
      const pb::ListSpace& part = summary.list_space();
      space.set_row_count(space.row_count() + part.row_count());
      space.set_hot_entry_count(space.hot_entry_count() + part.hot_entry_count());
      space.set_cold_entry_count(space.cold_entry_count() + part.cold_entry_count());
    }
  }
  StageBuilder stage(history, pb::STAGE_CLUSTER);
  ASSIGN_OR_RETURN(const auto add_inputs, PrepareClusterInputs(history, stage));
  RETURN_IF_ERROR(AddPartitionTasks(history, pb::TASK_CLUSTER, stage, [&](pb::TaskInput& task) {
    add_inputs(task);
    *task.mutable_list_space() = space;
  }));
  return stage.Finish();
}

absl::Status RunClusterTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const auto codec, context.ReadMessage<pb::Codec>(pb::BLOB_CODEC));
  ClusteringOptions options = GetClusteringOptions(context.spec(), codec);
  options.copies =
      std::min(options.copies, ComputeMaxListCopies(context.spec(), context.layout().vector_count(),
                                                    codec, context.input().list_space()));
  const auto write_model = [&](const pb::ListModel& model, const pb::TrainingCells& cells) {
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_TRAINING_CELLS, model.partition(), cells));
    return context.WriteMessage(pb::BLOB_MODEL, model.partition(), model);
  };
  return ClusterRows(context, options, /*max_row_count=*/SIZE_MAX, write_model);
}

absl::StatusOr<StagePlan> PlanPriceStage(BuildHistory& history) {
  const size_t trial_count = history.CountStages(pb::STAGE_TRIAL, pb::STAGE_CLUSTER);
  ASSIGN_OR_RETURN(const StageOutput* search, history.GetOutput(pb::STAGE_SEARCH));
  ASSIGN_OR_RETURN(const StageOutput* cluster, history.GetOutput(pb::STAGE_CLUSTER));
  // Before the first trial these two are the cluster stage, which has no blobs of their kinds.
  ASSIGN_OR_RETURN(const StageOutput* price,
                   history.GetOutput({pb::STAGE_CLUSTER, pb::STAGE_PRICE}));
  ASSIGN_OR_RETURN(const StageOutput* trial,
                   history.GetOutput({pb::STAGE_CLUSTER, pb::STAGE_TRIAL}));
  StageBuilder stage(history, pb::STAGE_PRICE);
  RETURN_IF_ERROR(AddPartitionTasks(history, pb::TASK_PRICE, stage, [&](pb::TaskInput& task) {
    AddKeyedBlobs(search->blobs, pb::BLOB_TRAINING_QUERIES, task);
    AddKeyedBlobs(search->blobs, pb::BLOB_SAMPLED_RESULTS, task);
    AddKeyedBlobs(cluster->blobs, pb::BLOB_TRAINING_CELLS, task);
    AddKeyedBlobs(cluster->blobs, pb::BLOB_MODEL, task);
    AddKeyedBlobs(price->blobs, pb::BLOB_PRICE_STATE, task);
    AddKeyedBlobs(price->blobs, pb::BLOB_ROUTING_SHIFTS, task);
    AddKeyedBlobs(trial->blobs, pb::BLOB_COPY_DEMANDS, task);
  }));
  if (!FitsReadRamps(trial_count)) return stage.Finish();
  RETURN_IF_ERROR(stage.AddDirectory(cluster->blobs, pb::BLOB_TRAINING_CELLS));
  if (trial_count > 0) RETURN_IF_ERROR(stage.AddDirectory(trial->blobs, pb::BLOB_SAMPLED_CHOICES));
  return stage.Finish();
}

absl::Status RunPriceTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  PriceStateWriter writer(context, options);
  return context.ForEachKey([&](uint32_t partition) { return writer.WriteState(partition); });
}

absl::StatusOr<StagePlan> PlanTrialOrSpillStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  ASSIGN_OR_RETURN(const StageOutput* search, history.GetOutput(pb::STAGE_SEARCH));
  ASSIGN_OR_RETURN(const StageOutput* cluster, history.GetOutput(pb::STAGE_CLUSTER));
  ASSIGN_OR_RETURN(const StageOutput* price, history.GetOutput(pb::STAGE_PRICE));
  const bool is_trial =
      history.CountStages(pb::STAGE_TRIAL, pb::STAGE_CLUSTER) <
      GetTrialCount(GetClusteringOptions(history.spec()), history.layout().vector_count());
  StageBuilder stage(history, is_trial ? pb::STAGE_TRIAL : pb::STAGE_SPILL);
  RETURN_IF_ERROR(AddPartitionTasks(history, is_trial ? pb::TASK_TRIAL : pb::TASK_SPILL, stage,
                                    [&](pb::TaskInput& task) {
                                      AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
                                      AddKeyedBlobs(cluster->blobs, pb::BLOB_MODEL, task);
                                    }));
  RETURN_IF_ERROR(stage.AddDirectory(search->blobs, pb::BLOB_TRAINING_QUERIES));
  RETURN_IF_ERROR(stage.AddDirectory(price->blobs, pb::BLOB_TRAINING_CELLS));
  RETURN_IF_ERROR(stage.AddDirectory(price->blobs, pb::BLOB_PRICE_STATE));
  return stage.Finish();
}

absl::Status RunTrialTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  const uint32_t trial_count = GetTrialCount(options, context.layout().vector_count());
  ShuffleWriter writer(context, pb::BLOB_COPY_DEMANDS);
  RETURN_IF_ERROR(ForEachChoice(context, [&](const ChoiceInputs& inputs, const VectorRecords&) {
    const Trial trial = RunTrial(options, inputs, context.input().round(), trial_count);
    RETURN_IF_ERROR(SendMessages(trial.demands, writer));
    return context.WriteMessage(pb::BLOB_SAMPLED_CHOICES, inputs.model.partition(), trial.choices);
  }));
  return writer.Flush();
}

absl::Status RunSpillTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  ShuffleWriter writer(context, pb::BLOB_PROPOSALS);
  RETURN_IF_ERROR(
      ForEachChoice(context, [&](const ChoiceInputs& inputs, const VectorRecords& records) {
        return WriteProposals(inputs.model.partition(), records,
                              ProposeListEntries(options, inputs), writer, context);
      }));
  return writer.Flush();
}

}  // namespace flashvec

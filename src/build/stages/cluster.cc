#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "build/planning/stage_builder.h"
#include "build/stages/partition_messages.h"
#include "build/stages/proposal_records.h"
#include "build/stages/query_assignment.h"
#include "build/stages/shard.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "index/clustering/list_prices.h"
#include "index/clustering/message_consistency.h"
#include "index/clustering/query_routes.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/row_demand.h"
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
  ASSIGN_OR_RETURN(const StageOutput* search, history.GetOutput(pb::STAGE_SEARCH));
  stage.SetCostBlobs(search->blobs.Find(kind == pb::TASK_PRICE ? pb::BLOB_TRAINING_QUERIES
                                                               : pb::BLOB_QUERY_SUBSETS));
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

struct ClusteredRows {
  ClusteredPartition partition;
  MatrixView rows;
  // Those of the partition, of which `rows` are the first.
  size_t total_row_count;
  const SampleScanner& sample;
  const ReceivedQueries& queries;
};

// Clusters up to `max_row_count` random rows of each partition of the task.
absl::Status ClusterRows(TaskContext& context, const ClusteringOptions& options,
                         size_t max_row_count, QueryReceiver& receiver,
                         absl::FunctionRef<absl::Status(const ClusteredRows&)> consume) {
  ASSIGN_OR_RETURN(const PartitionTree tree, ReadPartitionTree(context));
  ASSIGN_OR_RETURN(const IndexSpace space, ReadIndexSpace(context));
  const double weight_per_row =
      context.input().query_weight() / static_cast<double>(context.layout().vector_count());
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(VectorRecords records, context.ReadVectors(pb::BLOB_STORED_ROWS, partition));
    space.MapRoutedRowsInPlace(records.vectors);
    const MatrixView rows =
        records.vectors.view().SliceRows(0, std::min(max_row_count, records.ids.size()));
    const SampleScanner sample = MakeSampleScanner(options, records.vectors);
    ASSIGN_OR_RETURN(const ReceivedQueries queries,
                     receiver.Receive(partition, ReceivedQueries(sample)));
    return consume({ClusterPartition(options, tree, partition, rows, queries, weight_per_row), rows,
                    records.ids.size(), sample, queries});
  });
}

// Calls `visit` for each partition of a trial or spill task.
absl::Status ForEachChoice(TaskContext& context, QueryReceiver& receiver,
                           absl::FunctionRef<absl::Status(const ChoiceInputs&)> visit) {
  ByPartition<pb::ListState> states;
  return context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(const auto model,
                     context.ReadMessage<pb::ListModel>(pb::BLOB_MODEL, partition));
    ASSIGN_OR_RETURN(const ReceivedQueries queries, receiver.Receive(partition));
    RETURN_IF_ERROR(RequireConsistentMessage(pb::QuerySubset(), HaveRoutesOfOneLength(queries)));
    const ChoiceInputs inputs{model, queries, FindNeighbors(partition, queries), states};
    RETURN_IF_ERROR(
        LoadMessages(context, pb::BLOB_LIST_STATE, ListPartitions(inputs.neighbors), states));
    RETURN_IF_ERROR(
        RequireConsistentMessage(model, IsModelOfState(model, partition, states.at(partition))));
    return visit(inputs);
  });
}

// Writes the prices and the routing of a partition's lists after the last trial, if there was one.
absl::Status UpdateLists(const ClusteringOptions& options, uint32_t partition,
                         TaskContext& context) {
  ASSIGN_OR_RETURN(auto state, context.ReadMessage<pb::ListState>(pb::BLOB_LIST_STATE, partition));
  pb::RoutingShifts shifts;
  if (context.input().round() > 0) {
    ASSIGN_OR_RETURN(const auto model,
                     context.ReadMessage<pb::ListModel>(pb::BLOB_MODEL, partition));
    ASSIGN_OR_RETURN(shifts,
                     context.ReadMessage<pb::RoutingShifts>(pb::BLOB_ROUTING_SHIFTS, partition));
    ASSIGN_OR_RETURN(const auto demands,
                     ReceiveMessages<pb::CopyDemand>(context, pb::BLOB_COPY_DEMANDS, partition));
    RETURN_IF_ERROR(RequireConsistentMessage(model, IsModelOfState(model, partition, state) &&
                                                        HasLists(model, demands) &&
                                                        HasLists(model, shifts)));
    UpdatePrices(options, model, demands, state);
    TrainRouting(options.metric, model, demands, shifts, state);
  }
  RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_ROUTING_SHIFTS, partition, shifts));
  return context.WriteMessage(pb::BLOB_LIST_STATE, partition, state);
}

// The output of the last price stage that has routed the queries.
absl::StatusOr<const StageOutput*> GetRoutingOutput(BuildHistory& history) {
  const size_t last_round = history.CountStages(pb::STAGE_PRICE, pb::STAGE_CLUSTER) - 1;
  size_t skipped_count = 0;
  while (!RoutesQueries(last_round - skipped_count)) ++skipped_count;
  return history.GetEarlierOutput(pb::STAGE_PRICE, skipped_count);
}

// Routes the queries that the partitions of a price task own, and sends them to the next trials.
absl::Status SendRoutedQueries(TaskContext& context) {
  ShuffleWriter writer(context, pb::BLOB_ROUTED_SUBSETS);
  RETURN_IF_ERROR(context.ForEachKey([&](uint32_t partition) -> absl::Status {
    ASSIGN_OR_RETURN(auto queries, context.ReadMessage<pb::TrainingQueries>(
                                       pb::BLOB_TRAINING_QUERIES, partition));
    ASSIGN_OR_RETURN(auto results,
                     context.ReadMessage<pb::SampledResults>(pb::BLOB_SAMPLED_RESULTS, partition));
    for (const pb::QuerySubset& subset : results.subsets()) {
      RETURN_IF_ERROR(RequireConsistentMessage(subset, IsSubsetOfQueries(subset, queries)));
    }
    ASSIGN_OR_RETURN(const auto measurements, ReceiveMessages<pb::QueryMeasurements>(
                                                  context, pb::BLOB_QUERY_MEASUREMENTS, partition));
    for (const pb::QueryMeasurements& measured : measurements) {
      RETURN_IF_ERROR(RequireConsistentMessage(measured, HasQueries(queries, measured)));
    }
    RouteQueries(context.input().round(), measurements, results, queries);
    RETURN_IF_ERROR(SendMessages(DivideQueries(queries, results), writer));
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_SAMPLED_RESULTS, partition, results));
    return context.WriteMessage(pb::BLOB_TRAINING_QUERIES, partition, queries);
  }));
  return writer.Flush();
}

}  // namespace

bool NeedsSizeListsStage(const pb::BuildSpec& spec) {
  return spec.copies() == 0 && spec.shard_overlap() == 0 &&
         spec.node_count() > spec.replica_count();
}

absl::StatusOr<StagePlan> PlanSizeListsStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  StageBuilder stage(history, pb::STAGE_SIZE_LISTS);
  ASSIGN_OR_RETURN(const auto add_inputs, PrepareClusterInputs(history, stage));
  const uint64_t task_count = std::min<uint64_t>(tree.partition_count, kMaxSampledPartitionCount);
  for (uint64_t index = 0; index < task_count; ++index) {
    pb::TaskInput& task = stage.AddTask(pb::TASK_SIZE_LISTS);
    task.set_first_key(index * tree.partition_count / task_count);
    task.set_key_count(1);
    AddBlob(codec, task);
    add_inputs(task);
  }
  return stage.Finish();
}

absl::Status RunSizeListsTask(TaskContext& context) {
  ClusteringOptions options = GetClusteringOptions(context.spec());
  options.list_capacity = kSampledListCapacity;
  const auto record_space = [&](const ClusteredRows& clustered) {
    const auto& [model, state] = clustered.partition;
    pb::ListSpace& space = *context.summary().mutable_list_space();
    const uint64_t hot_count = model.hot_list_count();
    space.set_row_count(model.primary_lists_size());
    space.set_hot_entry_count(hot_count * options.list_capacity);
    space.set_cold_entry_count((state.biases_size() - hot_count) * options.list_capacity);
    const double query_weight = SumQueryWeights(clustered.queries);
    if (query_weight == 0 || hot_count == 0) return absl::OkStatus();
    space.set_visited_entry_count(std::min(1.0, query_weight / context.input().query_weight()) *
                                  space.hot_entry_count() * clustered.total_row_count /
                                  space.row_count());
    return absl::OkStatus();
  };
  QueryReceiver receiver(context, pb::BLOB_QUERY_SUBSETS);
  return ClusterRows(context, options, kSampledRowsPerPartition, receiver, record_space);
}

absl::StatusOr<StagePlan> PlanClusterStage(BuildHistory& history) {
  pb::ListSpace space;
  if (history.CountStages(pb::STAGE_SIZE_LISTS) > 0) {
    ASSIGN_OR_RETURN(const StageOutput* sizes, history.GetOutput(pb::STAGE_SIZE_LISTS));
    ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
    const double partitions_per_task = 1.0 * tree.partition_count / sizes->summaries.size();
    for (const pb::TaskSummary& summary : sizes->summaries) {
      const pb::ListSpace& part = summary.list_space();
      space.set_row_count(space.row_count() + part.row_count());
      space.set_hot_entry_count(space.hot_entry_count() + part.hot_entry_count());
      space.set_cold_entry_count(space.cold_entry_count() + part.cold_entry_count());
      space.set_visited_entry_count(space.visited_entry_count() +
                                    partitions_per_task * part.visited_entry_count());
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
  QueryReceiver receiver(context, pb::BLOB_QUERY_SUBSETS);
  ShuffleWriter writer(context, pb::BLOB_QUERY_MEASUREMENTS);
  const auto write_model = [&](const ClusteredRows& clustered) {
    const auto& [model, state] = clustered.partition;
    RETURN_IF_ERROR(receiver.Measure(
        model.partition(), MakeInitialMeasurer(clustered.partition, clustered.sample), writer));
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_TRIAL_ROWS, model.partition(),
                                         SelectTrialRows(model, clustered.rows)));
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_LIST_STATE, model.partition(), state));
    return context.WriteMessage(pb::BLOB_MODEL, model.partition(), model);
  };
  RETURN_IF_ERROR(ClusterRows(context, options, /*max_row_count=*/SIZE_MAX, receiver, write_model));
  return writer.Flush();
}

absl::StatusOr<StagePlan> PlanPriceStage(BuildHistory& history) {
  const size_t trial_count = history.CountStages(pb::STAGE_TRIAL, pb::STAGE_CLUSTER);
  ASSIGN_OR_RETURN(const StageOutput* queries, trial_count == 0
                                                   ? history.GetOutput(pb::STAGE_SEARCH)
                                                   : GetRoutingOutput(history));
  ASSIGN_OR_RETURN(const StageOutput* cluster, history.GetOutput(pb::STAGE_CLUSTER));
  // Before the first trial these two are the cluster stage.
  ASSIGN_OR_RETURN(const StageOutput* price,
                   history.GetOutput({pb::STAGE_CLUSTER, pb::STAGE_PRICE}));
  ASSIGN_OR_RETURN(const StageOutput* trial,
                   history.GetOutput({pb::STAGE_CLUSTER, pb::STAGE_TRIAL}));
  StageBuilder stage(history, pb::STAGE_PRICE);
  RETURN_IF_ERROR(AddPartitionTasks(history, pb::TASK_PRICE, stage, [&](pb::TaskInput& task) {
    AddKeyedBlobs(cluster->blobs, pb::BLOB_MODEL, task);
    AddKeyedBlobs(price->blobs, pb::BLOB_LIST_STATE, task);
    AddKeyedBlobs(price->blobs, pb::BLOB_ROUTING_SHIFTS, task);
    AddKeyedBlobs(trial->blobs, pb::BLOB_COPY_DEMANDS, task);
    if (!RoutesQueries(trial_count)) return;
    AddKeyedBlobs(queries->blobs, pb::BLOB_TRAINING_QUERIES, task);
    AddKeyedBlobs(queries->blobs, pb::BLOB_SAMPLED_RESULTS, task);
    AddKeyedBlobs(trial->blobs, pb::BLOB_QUERY_MEASUREMENTS, task);
  }));
  return stage.Finish();
}

absl::Status RunPriceTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  RETURN_IF_ERROR(context.ForEachKey(
      [&](uint32_t partition) { return UpdateLists(options, partition, context); }));
  return RoutesQueries(context.input().round()) ? SendRoutedQueries(context) : absl::OkStatus();
}

absl::StatusOr<StagePlan> PlanTrialOrSpillStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  ASSIGN_OR_RETURN(const StageOutput* cluster, history.GetOutput(pb::STAGE_CLUSTER));
  ASSIGN_OR_RETURN(const StageOutput* price, history.GetOutput(pb::STAGE_PRICE));
  ASSIGN_OR_RETURN(const StageOutput* routing, GetRoutingOutput(history));
  const size_t trial_count = history.CountStages(pb::STAGE_TRIAL, pb::STAGE_CLUSTER);
  const bool is_trial = trial_count < GetTrialCount(GetClusteringOptions(history.spec()),
                                                    history.layout().vector_count());
  StageBuilder stage(history, is_trial ? pb::STAGE_TRIAL : pb::STAGE_SPILL);
  RETURN_IF_ERROR(AddPartitionTasks(history, is_trial ? pb::TASK_TRIAL : pb::TASK_SPILL, stage,
                                    [&](pb::TaskInput& task) {
                                      if (is_trial) {
                                        AddKeyedBlobs(cluster->blobs, pb::BLOB_TRIAL_ROWS, task);
                                      } else {
                                        AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
                                      }
                                      AddKeyedBlobs(routing->blobs, pb::BLOB_ROUTED_SUBSETS, task);
                                      AddKeyedBlobs(cluster->blobs, pb::BLOB_MODEL, task);
                                    }));
  if (is_trial && !RoutesQueries(trial_count + 1)) {
    for (const pb::Blob& blob : routing->blobs.Find(pb::BLOB_ROUTED_SUBSETS)) {
      stage.RetainBlob(blob);
    }
  }
  RETURN_IF_ERROR(stage.AddDirectory(routing->blobs, pb::BLOB_TRAINING_QUERIES));
  RETURN_IF_ERROR(stage.AddDirectory(price->blobs, pb::BLOB_LIST_STATE));
  return stage.Finish();
}

absl::Status RunTrialTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const ClusteringOptions options, ReadClusteringOptions(context));
  const uint32_t trial_count = GetTrialCount(options, context.layout().vector_count());
  QueryReceiver receiver(context, pb::BLOB_ROUTED_SUBSETS);
  ShuffleWriter writer(context, pb::BLOB_COPY_DEMANDS);
  ShuffleWriter measurement_writer(context, pb::BLOB_QUERY_MEASUREMENTS);
  RETURN_IF_ERROR(ForEachChoice(context, receiver, [&](const ChoiceInputs& inputs) -> absl::Status {
    ASSIGN_OR_RETURN(const auto rows, context.ReadMessage<pb::RowSubset>(pb::BLOB_TRIAL_ROWS,
                                                                         inputs.model.partition()));
    RETURN_IF_ERROR(RequireConsistentMessage(rows, HasRows(inputs.model, rows)));
    const Trial trial = RunTrial(options, inputs, rows, context.input().round(), trial_count);
    RETURN_IF_ERROR(SendMessages(trial.demands, writer));
    if (!trial.measurer) return absl::OkStatus();
    return receiver.Measure(inputs.model.partition(), *trial.measurer, measurement_writer);
  }));
  RETURN_IF_ERROR(measurement_writer.Flush());
  return writer.Flush();
}

absl::Status RunSpillTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const IndexSpace space, ReadIndexSpace(context));
  ShuffleWriter writer(context, pb::BLOB_PROPOSALS);
  QueryReceiver receiver(context, pb::BLOB_ROUTED_SUBSETS);
  RETURN_IF_ERROR(ForEachChoice(context, receiver, [&](const ChoiceInputs& inputs) -> absl::Status {
    ASSIGN_OR_RETURN(VectorRecords records,
                     context.ReadVectors(pb::BLOB_STORED_ROWS, inputs.model.partition()));
    RETURN_IF_ERROR(RequireConsistentMessage(
        inputs.model, inputs.model.primary_lists_size() == std::ssize(records.ids)));
    space.MapRoutedRowsInPlace(records.vectors);
    return WriteProposals(inputs.model.partition(), records,
                          ProposeListEntries(context.spec().metric(), inputs, records.vectors),
                          writer, context);
  }));
  return writer.Flush();
}

}  // namespace flashvec

// The payload of a record is one byte, which is 1 for a logged query, and the mapped vector.
#include "build/stages/query_assignment.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>
#include <vector>

#include "build/stages/partition_messages.h"
#include "build/stages/query_sample.h"
#include "build/stages/stage_products.h"
#include "build/task/float_matrix.h"
#include "index/clustering/message_consistency.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kMinQueriesPerTask = 100'000;
constexpr uint64_t kMaxTaskCount = 1'000;

absl::Status SendQueries(Metric metric, const IndexSpace& space, const PartitionTree& tree,
                         MatrixView canonical_queries, bool is_logged, ShuffleWriter& writer) {
  const Matrix queries = space.MapQueries(canonical_queries);
  const std::vector<uint32_t> owners = AssignQueryOwners(metric, tree, queries);
  std::string payload;
  for (size_t row = 0; row < owners.size(); ++row) {
    payload.assign(1, static_cast<char>(is_logged));
    AppendArray(queries.row(row), payload);
    RETURN_IF_ERROR(writer.Add(owners[row], payload));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status PinQueryLog(TaskContext& context, const pb::BuildLayout& layout) {
  if (layout.query_source() != pb::QUERY_SOURCE_FILE || context.spec().has_base_manifest()) {
    return absl::OkStatus();
  }
  // Unlike the input, a sample of queries need not be complete or ordered.
  pb::BuildSpec log_spec;
  log_spec.add_inputs(context.spec().queries_file());
  log_spec.set_queries_file(context.spec().queries_file());
  log_spec.set_worker_memory_bytes(context.spec().worker_memory_bytes());
  v1::InputOptions& options = *log_spec.mutable_input_options();
  options.set_file_order(v1::FILE_ORDER_LISTED);
  options.set_use_row_index_ids(true);
  *options.mutable_exclude_globs() = context.spec().input_options().exclude_globs();
  std::vector<std::string> warnings;
  ASSIGN_OR_RETURN(const pb::Snapshot log, PinSnapshot(log_spec, context.store(), warnings,
                                                       context.spec().embedding_column()));
  return context.WriteMessage(pb::BLOB_QUERY_LOG, 0, log);
}

absl::Status AddQueryAssignmentTasks(BuildHistory& history, const pb::Blob& tree,
                                     StageBuilder& stage) {
  const pb::QuerySource source = history.layout().query_source();
  if (source == pb::QUERY_SOURCE_BASE_VECTORS || history.spec().copies() == 1) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(const pb::Blob trained_queries, pin->blobs.FindUnique(pb::BLOB_TRAINED_QUERIES));
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  const auto add_task = [&]() -> pb::TaskInput& {
    pb::TaskInput& task = stage.AddTask(pb::TASK_ASSIGN_QUERIES);
    AddBlob(tree, task);
    AddBlob(codec, task);
    AddBlob(trained_queries, task);
    return task;
  };
  if (source != pb::QUERY_SOURCE_FILE) {
    add_task();
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const pb::Blob log_blob, pin->blobs.FindUnique(pb::BLOB_QUERY_LOG));
  ASSIGN_OR_RETURN(const auto log, history.reader().ReadMessage<pb::Snapshot>(log_blob));
  for (pb::Snapshot& part :
       SplitSnapshot(log, std::max(kMinQueriesPerTask, log.vector_count() / kMaxTaskCount))) {
    *add_task().mutable_snapshot() = std::move(part);
  }
  return absl::OkStatus();
}

absl::Status RunAssignQueriesTask(TaskContext& context) {
  const Metric metric = context.spec().metric();
  const size_t dimension = context.layout().dimension();
  ASSIGN_OR_RETURN(const PartitionTree tree, ReadPartitionTree(context));
  ASSIGN_OR_RETURN(const IndexSpace space, ReadIndexSpace(context));
  ASSIGN_OR_RETURN(const auto trained,
                   context.ReadMessage<pb::QueryHashes>(pb::BLOB_TRAINED_QUERIES));
  context.summary().set_query_weight(trained.hashes_size());
  ShuffleWriter writer(context, pb::BLOB_OWNED_QUERIES);
  const auto send_sample = [&](MatrixView queries) {
    Matrix sampled(0, dimension);
    for (size_t row = 0; row < queries.row_count(); ++row) {
      if (std::ranges::binary_search(trained.hashes(), HashRow(queries.row(row)))) {
        sampled.AppendRow(queries.row(row));
      }
    }
    RETURN_IF_ERROR(context.CheckCancelled());
    return SendQueries(metric, space, tree, sampled, /*is_logged=*/true, writer);
  };

  if (context.input().has_snapshot()) {
    const pb::Snapshot& log = context.input().snapshot();
    RETURN_IF_ERROR(ReadSnapshot(log, metric, context.store(), [&](const InputBatch& batch) {
      return send_sample(batch.canonical_vectors);
    }));
  } else {
    Matrix queries(0, dimension);
    RETURN_IF_ERROR(ReadQueries(dimension, context, [&](std::span<const float> query, double) {
      queries.AppendRow(query);
    }));
    RETURN_IF_ERROR(send_sample(queries));
  }
  return writer.Flush();
}

absl::Status AssignStandInQueries(const pb::BuildSpec& spec, const InputBatch& batch,
                                  const IndexSpace& space, const PartitionTree& tree,
                                  ShuffleWriter& writer) {
  const ClusteringOptions options = GetClusteringOptions(spec);
  Matrix queries(0, batch.canonical_vectors.dimension());
  for (size_t row = 0; row < batch.ids.size(); ++row) {
    if (IsStandInQuery(options, batch.ids[row])) {
      queries.AppendRow(batch.canonical_vectors.row(row));
    }
  }
  return SendQueries(spec.metric(), space, tree, space.MakeStandInQueries(queries),
                     /*is_logged=*/false, writer);
}

absl::StatusOr<OwnedQueries> ReadOwnedQueries(const TaskContext& context, const PartitionTree& tree,
                                              uint32_t partition) {
  std::vector<float> query(context.layout().dimension());
  const ClusteringOptions options = GetClusteringOptions(context.spec());
  const QueryMix mix =
      ChooseQueryMix(options, context.layout().vector_count(), context.input().query_weight(),
                     context.input().query_share());
  QueryCollector collector(options, mix, query.size());
  RETURN_IF_ERROR(context.ReadRecords(
      context.blobs().Find(pb::BLOB_OWNED_QUERIES, partition), [&](Record record) {
        ASSIGN_OR_RETURN(const uint8_t logged_flag, ConsumeValue<uint8_t>(record.payload));
        ASSIGN_OR_RETURN(const std::string_view components,
                         ConsumeBytes(query.size() * sizeof(float), record.payload));
        std::memcpy(query.data(), components.data(), components.size());
        collector.Add(query, logged_flag != 0);
        return absl::OkStatus();
      }));
  return collector.Finish(tree);
}

absl::StatusOr<ReceivedQueries> QueryReceiver::Receive(uint32_t partition,
                                                       ReceivedQueries received) {
  RETURN_IF_ERROR(ForEachSubset(partition, [&](pb::QuerySubset subset) {
    received.Add(std::move(subset));
    return absl::OkStatus();
  }));
  return received;
}

absl::Status QueryReceiver::Measure(uint32_t partition, const QueryMeasurer& measurer,
                                    ShuffleWriter& writer) {
  return ForEachSubset(partition, [&](const pb::QuerySubset& subset) {
    const pb::QueryMeasurements measurements = measurer.Measure(subset);
    if (measurements.indices().empty()) return absl::OkStatus();
    return writer.Add(subset.owner(), measurements.SerializeAsString());
  });
}

absl::Status QueryReceiver::ForEachSubset(uint32_t partition,
                                          absl::FunctionRef<absl::Status(pb::QuerySubset)> visit) {
  std::vector<pb::QuerySubset> indexed_subsets;
  RETURN_IF_ERROR(context_.ReadRecords(context_.blobs().Find(kind_, partition), [&](Record record) {
    pb::QuerySubset subset;
    RETURN_IF_ERROR(context_.ParseMessage(record.payload, subset));
    if (subset.has_queries()) return visit(std::move(subset));
    indexed_subsets.push_back(std::move(subset));
    return absl::OkStatus();
  }));
  // Batches bound the memory, since any number of owners may need the partition.
  constexpr size_t kBatchSize = 64;
  for (std::span rest(indexed_subsets); !rest.empty();) {
    const std::span batch = rest.first(std::min(kBatchSize, rest.size()));
    rest = rest.subspan(batch.size());
    std::vector<uint32_t> owners(batch.size());
    std::ranges::transform(batch, owners.begin(), &pb::QuerySubset::owner);
    RETURN_IF_ERROR(LoadMessages(context_, pb::BLOB_TRAINING_QUERIES, owners, owned_queries_));
    for (pb::QuerySubset& subset : batch) {
      const pb::TrainingQueries& queries = owned_queries_.at(subset.owner());
      RETURN_IF_ERROR(RequireConsistentMessage(subset, IsSubsetOfQueries(subset, queries)));
      *subset.mutable_queries() = SelectQueries(queries, subset.indices());
      RETURN_IF_ERROR(visit(std::move(subset)));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec

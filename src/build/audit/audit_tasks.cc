#include "build/audit/audit_tasks.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "build/audit/row_history.h"
#include "build/stages/attributes.h"
#include "build/stages/snapshot.h"
#include "catalog/denylist.h"
#include "index/attributes/attribute_tuple.h"
#include "index/kernels/bounded_search.h"
#include "index/kernels/exact_search.h"
#include "storage/objects/object_ref.h"
#include "util/parallel.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

// The threads mostly wait for the store.
constexpr size_t kReadThreadCount = 16;
// Written rows are searched in batches of this size, however small their calls were.
constexpr size_t kWrittenRowBatchSize = 8192;

// Keeps the k nearest neighbors of each answer's query, with ties, in memory proportional to them.
class NeighborCollector {
 public:
  explicit NeighborCollector(const pb::AnswerSample& sample)
      : sample_(sample), neighbors_(sample.answers().size()) {}

  void AddNeighbor(int answer, const ExactNeighbor& neighbor) {
    std::vector<ExactNeighbor>& neighbors = neighbors_.at(answer);
    if (neighbors.size() == neighbors.capacity()) {
      KeepNearest(sample_.answers(answer).k(), kMaxTieCount, neighbors);
      neighbors.reserve(neighbors.size() * 3 / 2 + 4);
    }
    neighbors.push_back(neighbor);
  }

  GroundTruth Finish() && {
    for (int answer = 0; answer < sample_.answers().size(); ++answer) {
      KeepNearest(sample_.answers(answer).k(), kMaxTieCount, neighbors_[answer]);
    }
    return std::move(neighbors_);
  }

 private:
  const pb::AnswerSample& sample_;
  GroundTruth neighbors_;  // Unordered.
};

// The MergedRows of the neighbors that a task finds. The key of such a record is the number of
// answers plus the `parent_index`.
class MergedRowWriter {
 public:
  MergedRowWriter(Metric metric, const pb::AnswerSample& sample)
      : metric_(metric), sample_(sample) {}

  std::string& records() { return records_; }

  void RequestRow(uint32_t parent_index, uint64_t id) {
    auto& parent_indices = requested_rows_[id];
    if (!absl::c_contains(parent_indices, parent_index)) parent_indices.push_back(parent_index);
  }

  // Pass each row of a batch after that batch was searched.
  void WriteRequestedRow(const RowState& state, std::span<const float> vector,
                         std::string_view tuple) {
    const auto entry = requested_rows_.find(state.id);
    if (entry == requested_rows_.end()) return;
    for (const uint32_t parent_index : entry->second) {
      const pb::SampledAnswer& answer = sample_.answers(static_cast<int>(parent_index));
      if (!state.IsLiveAt(answer.revision())) continue;
      const pb::MergedAnswer& merged = answer.merged();
      double distance = HUGE_VAL;
      for (const pb::MergedAnswer::Vector& query : merged.vectors()) {
        distance = std::min(distance, ComputeExactDistance(metric_, query.query(), vector));
      }
      std::string payload;
      AppendValue(distance, payload);
      AppendValue(state.id, payload);
      if (merged.max_per_group() > 0) {
        std::string_view keys = tuple;
        for (uint32_t column = 0; column < merged.group_column(); ++column) ConsumeKey(keys);
        payload += ConsumeKey(keys);
      }
      AppendRecord({sample_.answers_size() + parent_index, payload}, records_);
    }
  }

  void FinishBatch() { requested_rows_.clear(); }

 private:
  const Metric metric_;
  const pb::AnswerSample& sample_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<uint32_t, 2>> requested_rows_;
  std::string records_;
};

// Appends to `records`.
absl::Status WriteNeighbors(const GroundTruth& neighbors, std::string records,
                            TaskContext& context) {
  std::string payload;
  for (uint32_t answer = 0; answer < neighbors.size(); ++answer) {
    payload.clear();
    for (const ExactNeighbor& neighbor : neighbors[answer]) {
      AppendValue(neighbor.distance, payload);
      AppendValue(neighbor.id, payload);
    }
    if (!payload.empty()) AppendRecord({answer, payload}, records);
  }
  return context.WriteBlob(pb::BLOB_AUDIT_NEIGHBORS, 0, records);
}

absl::StatusOr<std::string> ReadNeighborRecords(ObjectStore& store, const pb::TaskResult& result) {
  pb::TaskSummary summary;
  RETURN_IF_ERROR(ReadMessage(store, result.summary(), summary));
  BlobReader reader(store);
  reader.AddProducer(result);
  if (summary.blobs_size() != 1 || !reader.HasProducer(summary.blobs(0))) {
    return MakeMalformedRecordError("the summary of an exact search does not list its neighbors");
  }
  return reader.Read(summary.blobs(0));
}

absl::Status ParseNeighbors(std::string_view records, size_t answer_count,
                            NeighborCollector& collector, MergedRows& merged_rows) {
  while (!records.empty()) {
    ASSIGN_OR_RETURN(Record record, ConsumeRecord(records));
    if (record.key >= 2 * answer_count) return MakeMalformedRecordError("unknown answer index");
    while (!record.payload.empty()) {
      ASSIGN_OR_RETURN(const double distance, ConsumeValue<double>(record.payload));
      ASSIGN_OR_RETURN(const uint64_t id, ConsumeValue<uint64_t>(record.payload));
      if (record.key < answer_count) {
        collector.AddNeighbor(static_cast<int>(record.key), {distance, id});
      } else {
        merged_rows[{record.key - answer_count, id}] = {
            distance, std::string(std::exchange(record.payload, {}))};
      }
    }
  }
  return absl::OkStatus();
}

absl::Status ReadWrittenRows(const TaskContext& context, const pb::AnswerSample& sample,
                             const RowHistory& history,
                             absl::FunctionRef<void(const RowStates&)> consume) {
  const pb::BuildSpec& spec = context.spec();
  pb::VersionManifest manifest;
  manifest.set_model_tag(spec.model_tag());
  manifest.set_metric(spec.metric());
  manifest.set_dimension(sample.answers(0).query_size());
  *manifest.mutable_codec()->mutable_attributes() = sample.attributes();
  const WriteSchema schema = GetWriteSchema(manifest);
  RowStates rows{Matrix(0, schema.dimension)};
  const auto add_record = [&](const pb::WriteRecord& record) -> absl::Status {
    ProjectedWrite write = ProjectRecord(record, schema);
    if (write.kind != pb::WRITE_KIND_UPSERT) return context.CheckCancelled();
    std::string_view tuples = write.tuples;
    for (size_t row = 0; row < write.ids.size(); ++row) {
      const auto vector =
          std::span(write.vectors).subspan(row * schema.dimension, schema.dimension);
      RETURN_IF_ERROR(CanonicalizeVector(schema.metric, vector));
      ASSIGN_OR_RETURN(const auto tuple, ConsumeAttributeTuple(write.columns.size(), tuples));
      history.AppendStates({.id = write.ids[row],
                            .first_revision = write.revision,
                            .attribute_tuple = std::string(tuple)},
                           vector, rows);
    }
    if (rows.states.size() >= kWrittenRowBatchSize) {
      consume(std::exchange(rows, {Matrix(0, schema.dimension)}));
    }
    return context.CheckCancelled();
  };
  RETURN_IF_ERROR(ReadLogRecords(context.store(), spec.index(), spec.input_revision(),
                                 spec.base_revision(), add_record));
  consume(rows);
  return absl::OkStatus();
}

// `consume_unchanged` must skip the rows with changes in `history`, which `consume_changed` gets.
absl::Status ReadRows(const TaskContext& context, const pb::AnswerSample& sample,
                      const RowHistory& history,
                      absl::FunctionRef<void(const InputBatch&)> consume_unchanged,
                      absl::FunctionRef<void(const RowStates&)> consume_changed) {
  if (!context.input().has_snapshot()) {
    return ReadWrittenRows(context, sample, history, consume_changed);
  }
  const auto add_batch = [&](const InputBatch& batch) {
    consume_unchanged(batch);
    RowStates rows{Matrix(0, batch.canonical_vectors.dimension())};
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      if (!history.HasChanges(batch.ids[row])) continue;
      RowState state = {.id = batch.ids[row]};
      if (!batch.attribute_tuples.empty()) state.attribute_tuple = batch.attribute_tuples[row];
      history.AppendStates(std::move(state), batch.canonical_vectors.row(row), rows);
    }
    consume_changed(rows);
    return context.CheckCancelled();
  };
  return ReadSnapshot(context.input().snapshot(), context.spec().metric(), context.store(),
                      add_batch);
}

// If there are many changes, it reads the task's rows once more, to keep only those of their ids.
absl::StatusOr<RowHistory> ReadHistoryOfTask(const TaskContext& context,
                                             const pb::AnswerSample& sample) {
  if (sample.change_objects().empty()) {
    return RowHistory::Read(context.store(), sample, [](uint64_t) { return true; });
  }
  absl::flat_hash_set<uint64_t> ids;
  const auto add_batch = [&](const InputBatch& batch) {
    ids.insert(batch.ids.begin(), batch.ids.end());
  };
  const auto add_states = [&](const RowStates& rows) {
    for (const RowState& state : rows.states) ids.insert(state.id);
  };
  RETURN_IF_ERROR(ReadRows(context, sample, RowHistory(sample), add_batch, add_states));
  return RowHistory::Read(context.store(), sample, [&](uint64_t id) { return ids.contains(id); });
}

// The sampled answers that have one filter.
struct AnswerGroup {
  CodeFilter filter;
  std::vector<int> answer_indices;
  Matrix queries;
  std::vector<ExactNeighbor> bounds;
};

// The keys are the serialized filters.
absl::StatusOr<std::map<std::string, AnswerGroup>> GroupAnswers(const pb::AnswerSample& sample) {
  std::map<std::string, AnswerGroup> groups;
  for (int index = 0; index < sample.answers().size(); ++index) {
    const pb::SampledAnswer& answer = sample.answers(index);
    AnswerGroup& group = groups[answer.filter().SerializeAsString()];
    if (group.answer_indices.empty()) {
      ASSIGN_OR_RETURN(group.filter, CodeFilter::Compile(sample.attributes(), answer.filter()));
      group.queries = Matrix(0, answer.query().size());
    }
    group.answer_indices.push_back(index);
    group.queries.AppendRow(answer.query());
    group.bounds.push_back({answer.max_distance(), 0});
  }
  return groups;
}

// Collects for each answer of `group` the `rows` that are within its bound and not excluded. With
// `states`, the ids of `rows` are indices into it.
void SearchRows(Metric metric, const VectorBatch& rows, std::span<const RowState> states,
                const pb::AnswerSample& sample, const AnswerGroup& group,
                NeighborCollector& collector, MergedRowWriter& merged_rows) {
  if (rows.ids.empty()) return;
  const GroundTruth candidates = BoundedSearch(metric, rows.vectors, rows.ids)
                                     .Search(group.queries, group.bounds, rows.ids.size());
  for (size_t i = 0; i < candidates.size(); ++i) {
    const pb::SampledAnswer& answer = sample.answers(group.answer_indices[i]);
    const auto& exclude_ids =
        (answer.has_parent_index() ? sample.answers(static_cast<int>(answer.parent_index()))
                                   : answer)
            .exclude_ids();
    for (ExactNeighbor neighbor : candidates[i]) {
      if (!states.empty()) {
        if (!states[neighbor.id].IsLiveAt(answer.revision())) continue;
        neighbor.id = states[neighbor.id].id;
      }
      if (std::ranges::binary_search(exclude_ids, neighbor.id)) continue;
      if (answer.has_parent_index()) merged_rows.RequestRow(answer.parent_index(), neighbor.id);
      collector.AddNeighbor(group.answer_indices[i], neighbor);
    }
  }
}

// The ids of the result are indices into `rows.states`.
VectorBatch SelectEligibleStates(const RowStates& rows, const CodeFilter& filter,
                                 const Denylist& denylist) {
  VectorBatch eligible_rows{Matrix(0, rows.vectors.dimension())};
  for (size_t row = 0; row < rows.states.size(); ++row) {
    const RowState& state = rows.states[row];
    if (denylist.Contains(state.id) ||
        !filter.MatchesWrittenRow(state.id, state.attribute_tuple, state.first_revision)) {
      continue;
    }
    eligible_rows.vectors.AppendRow(rows.vectors.row(row));
    eligible_rows.ids.push_back(row);
  }
  return eligible_rows;
}

}  // namespace

absl::Status RunMeasureAnswersTask(TaskContext& context) {
  pb::AnswerSample sample;
  RETURN_IF_ERROR(ReadMessage(context.store(), context.input().answers(), sample));
  absl::flat_hash_map<uint64_t, absl::InlinedVector<int, 4>> answers_by_id;
  for (int answer = 0; answer < sample.answers().size(); ++answer) {
    for (const uint64_t id : sample.answers(answer).ids()) answers_by_id[id].push_back(answer);
  }
  NeighborCollector collector(sample);
  const auto measure_row = [&](const RowState& state, std::span<const float> vector) {
    const auto entry = answers_by_id.find(state.id);
    if (entry == answers_by_id.end()) return;
    for (const int answer : entry->second) {
      if (!state.IsLiveAt(sample.answers(answer).revision())) continue;
      const double distance =
          ComputeExactDistance(context.spec().metric(), sample.answers(answer).query(), vector);
      collector.AddNeighbor(answer, {distance, state.id});
    }
  };
  ASSIGN_OR_RETURN(const RowHistory history,
                   RowHistory::Read(context.store(), sample,
                                    [&](uint64_t id) { return answers_by_id.contains(id); }));
  const auto measure_unchanged = [&](const InputBatch& batch) {
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      if (history.HasChanges(batch.ids[row])) continue;
      measure_row({.id = batch.ids[row]}, batch.canonical_vectors.row(row));
    }
  };
  const auto measure_changed = [&](const RowStates& rows) {
    for (size_t row = 0; row < rows.states.size(); ++row) {
      measure_row(rows.states[row], rows.vectors.row(row));
    }
  };
  RETURN_IF_ERROR(ReadRows(context, sample, history, measure_unchanged, measure_changed));
  return WriteNeighbors(std::move(collector).Finish(), /*records=*/{}, context);
}

absl::Status RunSearchExactlyTask(TaskContext& context) {
  pb::AnswerSample sample;
  RETURN_IF_ERROR(ReadMessage(context.store(), context.input().answers(), sample));
  ASSIGN_OR_RETURN(const Denylist denylist,
                   Denylist::Read(context.store(), context.spec().denylist()));
  ASSIGN_OR_RETURN(const RowHistory history, ReadHistoryOfTask(context, sample));
  const auto is_skipped = [&](uint64_t id) {
    return denylist.Contains(id) || history.HasChanges(id);
  };
  ASSIGN_OR_RETURN(const auto groups, GroupAnswers(sample));
  NeighborCollector collector(sample);
  const Metric metric = context.spec().metric();
  MergedRowWriter merged_rows(metric, sample);
  const auto search_unchanged = [&](const InputBatch& batch) {
    const std::vector<uint64_t> codes = EncodeAttributes(sample.attributes(), batch);
    for (const auto& [key, group] : groups) {
      SearchRows(metric, SelectEligibleRows(batch, codes, group.filter, is_skipped), /*states=*/{},
                 sample, group, collector, merged_rows);
    }
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      merged_rows.WriteRequestedRow(
          {.id = batch.ids[row]}, batch.canonical_vectors.row(row),
          batch.attribute_tuples.empty() ? std::string_view() : batch.attribute_tuples[row]);
    }
    merged_rows.FinishBatch();
  };
  const auto search_changed = [&](const RowStates& rows) {
    for (const auto& [key, group] : groups) {
      SearchRows(metric, SelectEligibleStates(rows, group.filter, denylist), rows.states, sample,
                 group, collector, merged_rows);
    }
    for (size_t row = 0; const RowState& state : rows.states) {
      merged_rows.WriteRequestedRow(state, rows.vectors.row(row++), state.attribute_tuple);
    }
    merged_rows.FinishBatch();
  };
  RETURN_IF_ERROR(ReadRows(context, sample, history, search_unchanged, search_changed));
  return WriteNeighbors(std::move(collector).Finish(), std::move(merged_rows.records()), context);
}

absl::StatusOr<GroundTruth> MergeAuditNeighbors(ObjectStore& store, const pb::AnswerSample& sample,
                                                std::span<const pb::TaskResult> results,
                                                MergedRows& merged_rows) {
  NeighborCollector collector(sample);
  absl::Status status;
  std::mutex mutex;
  RunInParallel(results.size(), kReadThreadCount, [&](size_t index) {
    const absl::StatusOr<std::string> records = ReadNeighborRecords(store, results[index]);
    const std::lock_guard lock(mutex);
    status.Update(records.status());
    if (!records.ok()) return;
    status.Update(ParseNeighbors(*records, sample.answers().size(), collector, merged_rows));
  });
  RETURN_IF_ERROR(status);
  GroundTruth merged = std::move(collector).Finish();
  for (std::vector<ExactNeighbor>& neighbors : merged) std::ranges::sort(neighbors, std::less<>());
  return merged;
}

}  // namespace flashvec

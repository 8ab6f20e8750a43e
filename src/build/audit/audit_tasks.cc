#include "build/audit/audit_tasks.h"

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "build/stages/attributes.h"
#include "build/stages/snapshot.h"
#include "catalog/denylist.h"
#include "index/kernels/bounded_search.h"
#include "index/kernels/exact_search.h"
#include "storage/objects/object_ref.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The threads mostly wait for the store.
constexpr size_t kReadThreadCount = 16;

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

absl::Status WriteNeighbors(const GroundTruth& neighbors, TaskContext& context) {
  std::string records;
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
                            NeighborCollector& collector) {
  while (!records.empty()) {
    ASSIGN_OR_RETURN(Record record, ConsumeRecord(records));
    if (record.key >= answer_count) return MakeMalformedRecordError("unknown answer index");
    while (!record.payload.empty()) {
      ASSIGN_OR_RETURN(const double distance, ConsumeValue<double>(record.payload));
      ASSIGN_OR_RETURN(const uint64_t id, ConsumeValue<uint64_t>(record.payload));
      collector.AddNeighbor(static_cast<int>(record.key), {distance, id});
    }
  }
  return absl::OkStatus();
}

absl::Status ReadRows(const TaskContext& context,
                      absl::FunctionRef<void(const InputBatch&)> consume) {
  return ReadSnapshot(context.input().snapshot(), context.spec().metric(), context.store(),
                      [&](const InputBatch& batch) {
                        consume(batch);
                        return context.CheckCancelled();
                      });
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

// Collects for each answer of `group` the `rows` that are within its bound and not excluded.
void SearchRows(Metric metric, const VectorBatch& rows, const pb::AnswerSample& sample,
                const AnswerGroup& group, NeighborCollector& collector) {
  if (rows.ids.empty()) return;
  const GroundTruth candidates = BoundedSearch(metric, rows.vectors, rows.ids)
                                     .Search(group.queries, group.bounds, rows.ids.size());
  for (size_t i = 0; i < candidates.size(); ++i) {
    const int answer = group.answer_indices[i];
    for (const ExactNeighbor& neighbor : candidates[i]) {
      if (std::ranges::binary_search(sample.answers(answer).exclude_ids(), neighbor.id)) continue;
      collector.AddNeighbor(answer, neighbor);
    }
  }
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
  RETURN_IF_ERROR(ReadRows(context, [&](const InputBatch& batch) {
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      const auto entry = answers_by_id.find(batch.ids[row]);
      if (entry == answers_by_id.end()) continue;
      for (const int answer : entry->second) {
        const double distance =
            ComputeExactDistance(context.spec().metric(), sample.answers(answer).query(),
                                 batch.canonical_vectors.row(row));
        collector.AddNeighbor(answer, {distance, batch.ids[row]});
      }
    }
  }));
  return WriteNeighbors(std::move(collector).Finish(), context);
}

absl::Status RunSearchExactlyTask(TaskContext& context) {
  pb::AnswerSample sample;
  RETURN_IF_ERROR(ReadMessage(context.store(), context.input().answers(), sample));
  ASSIGN_OR_RETURN(const Denylist denylist,
                   Denylist::Read(context.store(), context.spec().denylist()));
  const auto is_denied = [&denylist](uint64_t id) { return denylist.Contains(id); };
  ASSIGN_OR_RETURN(const auto groups, GroupAnswers(sample));
  NeighborCollector collector(sample);
  RETURN_IF_ERROR(ReadRows(context, [&](const InputBatch& batch) {
    const std::vector<uint64_t> codes = EncodeAttributes(sample.attributes(), batch);
    for (const auto& [key, group] : groups) {
      SearchRows(context.spec().metric(), SelectEligibleRows(batch, codes, group.filter, is_denied),
                 sample, group, collector);
    }
  }));
  return WriteNeighbors(std::move(collector).Finish(), context);
}

absl::StatusOr<GroundTruth> MergeAuditNeighbors(ObjectStore& store, const pb::AnswerSample& sample,
                                                std::span<const pb::TaskResult> results) {
  NeighborCollector collector(sample);
  absl::Status status;
  std::mutex mutex;
  RunInParallel(results.size(), kReadThreadCount, [&](size_t index) {
    const absl::StatusOr<std::string> records = ReadNeighborRecords(store, results[index]);
    const std::lock_guard lock(mutex);
    status.Update(records.status());
    if (records.ok()) status.Update(ParseNeighbors(*records, sample.answers().size(), collector));
  });
  RETURN_IF_ERROR(status);
  GroundTruth merged = std::move(collector).Finish();
  for (std::vector<ExactNeighbor>& neighbors : merged) std::ranges::sort(neighbors, std::less<>());
  return merged;
}

}  // namespace flashvec

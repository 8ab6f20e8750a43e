#include "build/audit/answer_scoring.h"

#include <algorithm>
#include <limits>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include "build/audit/audit_tasks.h"
#include "build/audit/row_changes.h"
#include "build/planning/build_layout.h"
#include "build/stages/snapshot.h"
#include "build/task/stored_rows.h"
#include "index/bounding_ids.h"
#include "index/encoding/distance_resolution.h"
#include "index/kernels/distance_ties.h"
#include "index/query/recall_scorer.h"
#include "storage/objects/object_ref.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

// Every task parses all answers, all changes and the denylist.
constexpr uint64_t kMinTaskRowCount = 250'000;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Returns what the tasks need of `sample`.
pb::AnswerSample PrepareAnswers(const pb::AnswerSample& sample) {
  pb::AnswerSample prepared;
  for (const pb::SampledAnswer& answer : sample.answers()) {
    pb::SampledAnswer& copy = *prepared.add_answers();
    *copy.mutable_query() = answer.query();
    copy.set_k(answer.k());
    copy.set_revision(answer.revision());
    *copy.mutable_filter() = answer.filter();
    *copy.mutable_exclude_ids() = answer.exclude_ids();
    std::ranges::sort(*copy.mutable_exclude_ids());
    const std::span last_ids = GetBoundingIds(answer.ids());
    copy.mutable_ids()->Assign(last_ids.begin(), last_ids.end());
  }
  AppendVectorSearches(sample, prepared);
  return prepared;
}

// Adds the writes that `answers` have seen to it, and to `parts` the tasks for their upserted rows.
absl::Status AddChanges(const pb::VersionManifest& manifest, ObjectStore& store,
                        const std::string& object_prefix, pb::AnswerSample& answers,
                        std::vector<pb::TaskInput>& parts) {
  uint64_t last_revision = manifest.base_revision();
  for (const pb::SampledAnswer& answer : answers.answers()) {
    last_revision = std::max(last_revision, answer.revision());
  }
  const WriteSchema schema = GetWriteSchema(manifest);
  ChangeWriter changes(store, absl::StrCat(object_prefix, "/plan/changes-"), answers);
  uint64_t part_row_count = kMinTaskRowCount;
  const auto add_record = [&](const pb::WriteRecord& record) {
    const ProjectedWrite write = ProjectRecord(record, schema);
    if (write.kind == pb::WRITE_KIND_UPSERT) {
      if (part_row_count >= kMinTaskRowCount) {
        parts.emplace_back().mutable_spec()->set_input_revision(write.revision - 1);
        part_row_count = 0;
      }
      parts.back().mutable_spec()->set_base_revision(write.revision);
      part_row_count += write.ids.size();
    }
    return changes.AddWrite(write);
  };
  return ReadLogRecords(store, manifest.index(), manifest.base_revision(), last_revision,
                        add_record);
}

// Returns for each task the fields that select its rows.
std::vector<pb::TaskInput> DivideRows(const pb::Snapshot& snapshot) {
  const uint64_t min_row_count =
      std::max(kMinTaskRowCount, GetInputTaskRowCount(snapshot.vector_count()));
  std::vector<pb::TaskInput> parts;
  for (pb::Snapshot& part : SplitSnapshot(snapshot, min_row_count)) {
    *parts.emplace_back().mutable_snapshot() = std::move(part);
  }
  return parts;
}

// Returns by id the first upsert or delete of each of `neighbors` that has one.
absl::StatusOr<absl::flat_hash_map<uint64_t, uint64_t>> FindFirstWrites(
    ObjectStore& store, const pb::AnswerSample& answers, const GroundTruth& neighbors) {
  absl::flat_hash_map<uint64_t, uint64_t> revisions;
  if (answers.changes().empty() && answers.change_objects().empty()) return revisions;
  absl::flat_hash_set<uint64_t> ids;
  for (const auto& answer_neighbors : neighbors) {
    for (const ExactNeighbor& neighbor : answer_neighbors) ids.insert(neighbor.id);
  }
  RETURN_IF_ERROR(ReadChanges(store, answers, [&](const pb::RowChanges& changes) {
    for (const uint64_t id : changes.ids()) {
      if (changes.removes_rows() && ids.contains(id)) revisions.try_emplace(id, changes.revision());
    }
    return absl::OkStatus();
  }));
  return revisions;
}

AnswerScore ScoreAnswer(const pb::SampledAnswer& answer, std::span<const ExactNeighbor> neighbors,
                        const absl::flat_hash_map<uint64_t, uint64_t>& first_write_revisions) {
  const RecallScorer scorer(neighbors);
  AnswerScore score{.recall = scorer.ComputeRecall(answer.ids(), answer.k())};
  if (first_write_revisions.empty() || neighbors.empty()) return score;
  const absl::flat_hash_set<uint64_t> result_ids(answer.ids().begin(), answer.ids().end());
  const uint32_t depth = answer.merged().has_needed_depth()
                             ? std::min(answer.k(), answer.merged().needed_depth())
                             : answer.k();
  if (depth == 0) return score;
  // No particular one of the ties that extend beyond `depth` must be in the answer.
  const auto [first_tie, tie_end] = scorer.FindTieGroup(depth);
  for (const ExactNeighbor& row : neighbors.first(tie_end <= depth ? tie_end : first_tie)) {
    const auto write = first_write_revisions.find(row.id);
    if (write == first_write_revisions.end() || write->second > answer.revision()) continue;
    ++score.written_neighbor_count;
    score.written_hit_count += result_ids.count(row.id);
  }
  return score;
}

StagePlan PlanAuditStage(std::string name, const pb::TaskInput& common_input,
                         std::span<const pb::TaskInput> parts) {
  StagePlan plan{.name = std::move(name)};
  for (pb::TaskInput input : parts) {
    input.MergeFrom(common_input);
    pb::Task& task = plan.tasks.emplace_back();
    task.mutable_id()->set_index(plan.tasks.size() - 1);
    task.set_input(input.SerializeAsString());
  }
  return plan;
}

}  // namespace

absl::StatusOr<std::vector<AnswerScore>> ScoreAnswers(const pb::VersionManifest& manifest,
                                                      const pb::ObjectRef& denylist,
                                                      const pb::AnswerSample& sample,
                                                      ObjectStore& store,
                                                      const std::string& object_prefix,
                                                      StageFunction run_stage) {
  ASSIGN_OR_RETURN(const pb::Snapshot snapshot, ReadVersionSnapshot(store, manifest));
  RETURN_IF_ERROR(AddContext(CheckSnapshotUnchanged(snapshot, store),
                             "a version of format 1 or 2 needs its input files; build a new one"));

  pb::AnswerSample answers = PrepareAnswers(sample);
  *answers.mutable_attributes() = manifest.codec().attributes();
  std::vector<pb::TaskInput> parts = DivideRows(snapshot);
  RETURN_IF_ERROR(AddChanges(manifest, store, object_prefix, answers, parts));
  MergedRows merged_rows;
  const auto find_neighbors = [&](pb::TaskKind kind,
                                  const std::string& name) -> absl::StatusOr<GroundTruth> {
    pb::TaskInput input;
    input.set_kind(kind);
    input.mutable_spec()->set_index(manifest.index());
    input.mutable_spec()->set_model_tag(manifest.model_tag());
    input.mutable_spec()->set_metric(manifest.metric());
    *input.mutable_spec()->mutable_denylist() = denylist;
    ASSIGN_OR_RETURN(*input.mutable_answers(),
                     WriteObject(store, absl::StrCat(object_prefix, "/plan/", name),
                                 answers.SerializeAsString()));
    ASSIGN_OR_RETURN(const StageResults results, run_stage(PlanAuditStage(name, input, parts)));
    return MergeAuditNeighbors(store, answers, results, merged_rows);
  };

  ASSIGN_OR_RETURN(const GroundTruth last_results,
                   find_neighbors(pb::TASK_MEASURE_ANSWERS, "measure-answers"));
  for (int index = 0; index < sample.answers().size(); ++index) {
    const pb::SampledAnswer& answer = sample.answers(index);
    const bool has_bound =
        std::cmp_equal(answer.ids().size(), answer.k()) &&
        std::cmp_equal(last_results[index].size(), answers.answers(index).ids().size());
    answers.mutable_answers(index)->set_max_distance(
        has_bound ? GetTieLimit(last_results[index].back().distance) : kInfinity);
  }
  SetVectorBounds(last_results, answers);

  ASSIGN_OR_RETURN(GroundTruth exact_neighbors,
                   find_neighbors(pb::TASK_SEARCH_EXACTLY, "search-exactly"));
  ASSIGN_OR_RETURN(const auto first_write_revisions,
                   FindFirstWrites(store, answers, exact_neighbors));
  std::vector<AnswerScore> scores(sample.answers().size());
  for (int index = 0; index < sample.answers().size(); ++index) {
    const pb::SampledAnswer& answer = sample.answers(index);
    SubtractOriginDistance(manifest.codec(), answer.query(), exact_neighbors[index]);
    scores[index] = ScoreAnswer(answer, exact_neighbors[index], first_write_revisions);
    scores[index].merged_recall = ScoreMergedAnswer(manifest.codec(), answer.merged(), index,
                                                    answers, exact_neighbors, merged_rows);
  }
  return scores;
}

}  // namespace flashvec

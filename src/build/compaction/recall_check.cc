#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include "build/calibration/calibration.h"
#include "build/calibration/gate_round.h"
#include "build/calibration/recall_gate.h"
#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/compaction/stand_in_queries.h"
#include "build/planning/build_layout.h"
#include "build/stages/calibration_validation.h"
#include "build/stages/exact_neighbors.h"
#include "build/task/float_matrix.h"
#include "build/writes/region_search.h"
#include "storage/objects/store_index_source.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Above this multiple of the reads of newly trained lists, a compaction trains again.
constexpr double kMaxReadGrowth = 1.25;
// The measured multiples of the calibrated list counts. Recall is interpolated between them. Every
// compaction starts from 1, so that sampling errors do not accumulate.
constexpr std::array kCountFactors = {1.0, 1.1, 1.25};
// The gate raises the counts by about 15% in this many attempts, and by far more in later ones.
constexpr uint32_t kMaxGateRetryCount = 2;
// Fewer upserted rows among the exact neighbors leave a standard error above 0.005.
constexpr uint64_t kMinUpsertedNeighborCount = 3600;

absl::StatusOr<pb::CalibrationState> ReadState(const TaskContext& context) {
  ASSIGN_OR_RETURN(auto state,
                   context.ReadMessage<pb::CalibrationState>(pb::BLOB_CALIBRATION_STATE));
  RETURN_IF_ERROR(ValidateCalibrationState(state, context.layout()));
  return state;
}

pb::ProbeModel ScaleModel(double factor, const pb::ListTraining& training, pb::ProbeModel model) {
  factor /= training.count_factor();
  for (pb::ProbeKnot& knot : *model.mutable_knots()) ScaleCounts(factor, knot);
  return model;
}

// `neighbors` and `upserted_neighbors` are exact, and may include the query's own row. A row that
// is tied with one beyond the first k need not be in `answer`.
void AddAnswer(const QuerySpec& query, float weight, const LocalAnswer& answer,
               std::vector<ExactNeighbor> neighbors,
               std::span<const ExactNeighbor> upserted_neighbors, pb::ScaledRecall& step) {
  std::erase_if(neighbors, [&](const ExactNeighbor& row) { return row.id == query.own_id; });
  if (neighbors.size() > query.k) {
    const double limit = neighbors[query.k].distance;
    std::erase_if(neighbors, [&](const ExactNeighbor& row) { return row.distance >= limit; });
  }
  const absl::flat_hash_set<uint64_t> answered_ids(answer.ids.begin(), answer.ids.end());
  size_t miss_count = 0;
  for (const ExactNeighbor& row : neighbors) {
    const size_t found_count = answered_ids.count(row.id);
    miss_count += 1 - found_count;
    if (!std::ranges::binary_search(upserted_neighbors, row)) continue;
    step.set_upserted_neighbor_count(step.upserted_neighbor_count() + 1);
    step.set_upserted_found_count(step.upserted_found_count() + found_count);
  }
  step.add_recalls(1 - static_cast<float>(miss_count) / static_cast<float>(query.k));
  step.add_weights(weight);
  step.set_list_count(step.list_count() + weight * static_cast<double>(answer.scanned_list_count));
}

// The answers of all tasks with one factor.
struct StepAnswers {
  std::vector<SearchOutcome> outcomes;
  double mean_list_count = 0;
  double upserted_neighbor_count = 0;
  double upserted_found_count = 0;
};

absl::StatusOr<StepAnswers> CollectAnswers(std::span<const pb::ScaledRecalls> parts, int index) {
  StepAnswers answers;
  double total_weight = 0;
  for (const pb::ScaledRecalls& part : parts) {
    RETURN_IF_ERROR(RequireConsistentMessage(part, index < part.steps_size()));
    const pb::ScaledRecall& step = part.steps(index);
    RETURN_IF_ERROR(RequireConsistentMessage(step, step.weights_size() == step.recalls_size()));
    for (int query = 0; query < step.recalls_size(); ++query) {
      answers.outcomes.push_back({.recall = step.recalls(query), .weight = step.weights(query)});
      total_weight += step.weights(query);
    }
    answers.mean_list_count += step.list_count();
    answers.upserted_neighbor_count += static_cast<double>(step.upserted_neighbor_count());
    answers.upserted_found_count += static_cast<double>(step.upserted_found_count());
  }
  if (total_weight > 0) answers.mean_list_count /= total_weight;
  return answers;
}

// A recall, with its margin, and the value that it must reach.
struct RecallCheck {
  double GetSurplus() const { return recall - goal; }

  std::string_view subject;
  double recall = 0;
  double goal = 0;
};

// Returns the check with the least surplus. `stand_ins` are by kind.
RecallCheck FindWorstCheck(const StepAnswers& sample, std::span<const StepAnswers> stand_ins,
                           double trained_recall, double target) {
  // The trained recall has a margin for the hardest kinds of query. The target has none.
  const MeanRecall recall = ComputeWeightedRecall(sample.outcomes);
  std::vector<RecallCheck> checks = {
      {"all rows", recall.mean + recall.standard_error, trained_recall}};
  const auto require_upserted_recall = [&](std::string_view subject, const StepAnswers& answers,
                                           uint64_t min_neighbor_count) {
    if (answers.upserted_neighbor_count < static_cast<double>(min_neighbor_count)) return;
    const double upserted_recall = answers.upserted_found_count / answers.upserted_neighbor_count;
    // Misses among the other rows say nothing about a recall near 1.
    const double margin =
        std::min(2 * ComputeWeightedRecall(answers.outcomes).standard_error, 1 - upserted_recall);
    checks.push_back({subject, upserted_recall - margin, target});
  };
  require_upserted_recall("the upserted rows", sample, kMinUpsertedNeighborCount);
  if (!stand_ins.empty()) {
    require_upserted_recall("a new topic", stand_ins[2], 1);
    // Rows may be harder queries than those of the sample, wherever they are.
    const MeanRecall upserted = ComputeWeightedRecall(stand_ins[0].outcomes);
    const MeanRecall retained = ComputeWeightedRecall(stand_ins[1].outcomes);
    // A few upserted rows do not show their own variance.
    const double standard_error = std::max(
        upserted.standard_error,
        retained.standard_error * std::sqrt(static_cast<double>(stand_ins[1].outcomes.size()) /
                                            static_cast<double>(stand_ins[0].outcomes.size())));
    checks.push_back({"queries near the upserted rows", upserted.mean + 2 * standard_error,
                      std::min(target, retained.mean - retained.standard_error)});
  }
  return std::ranges::min(checks, {}, &RecallCheck::GetSurplus);
}

// Returns OUT_OF_RANGE if the gate has left `state` with more reads than new lists would justify.
absl::Status CheckReadGrowth(const pb::CalibrationState& state, const pb::ListTraining& training) {
  if (state.gate_retry_count() > kMaxGateRetryCount) {
    return absl::OutOfRangeError("the recall gate keeps raising the list counts");
  }
  if (state.written_count_factor() > kMaxReadGrowth) {
    return absl::OutOfRangeError(absl::StrFormat(
        "the recall of the written rows would need over %g times the reads", kMaxReadGrowth));
  }
  auto trained_rows = training.results();
  *trained_rows.Add() = training.recall();
  // The report has no rows until the gate has passed.
  for (const pb::RecallAtK& row : state.report().results()) {
    const auto trained = std::ranges::find(trained_rows, row.k(), &pb::RecallAtK::k);
    if (trained != trained_rows.end() &&
        row.reads_mean() > kMaxReadGrowth * trained->reads_mean()) {
      return absl::OutOfRangeError(absl::StrFormat(
          "a query with k=%d would read %.1f lists, over %g times the %.1f of the trained ones",
          row.k(), row.reads_mean(), kMaxReadGrowth, trained->reads_mean()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RunSearchLiveRowsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(auto neighbors,
                   NeighborCandidateWriter::Create(context, context.input().neighbor_kind()));
  RETURN_IF_ERROR(ReadSnapshot(context.input().snapshot(), context.spec().metric(), context.store(),
                               [&](const InputBatch& batch) { return neighbors.AddBatch(batch); }));
  return neighbors.Flush();
}

absl::Status RunMeasureCountsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const auto state,
                   context.ReadMessage<pb::CalibrationState>(pb::BLOB_CALIBRATION_STATE));
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(context.store(), context.input().manifest()));
  std::vector<ProbeModel> models;
  pb::ScaledRecalls recalls;
  for (const double factor : kCountFactors) {
    ASSIGN_OR_RETURN(ProbeModel model, ProbeModel::FromProto(ScaleModel(
                                           factor, manifest.list_training(), state.model())));
    models.push_back(std::move(model));
    recalls.add_steps();
  }
  const uint32_t offset = context.input().first_key() % kQueryBlockSize;
  ASSIGN_OR_RETURN(const auto blocks, context.ReadMessages<pb::QueryBlock>(pb::BLOB_QUERY_BLOCK));
  RETURN_IF_ERROR(RequireConsistentMessage(context.input(), blocks.size() == 1));
  const pb::QueryBlock& block = blocks[0];
  const pb::BlobKind neighbor_kind = context.input().neighbor_kind();
  ASSIGN_OR_RETURN(const GroundTruth neighbors, ReadExactNeighbors(context, neighbor_kind));
  ASSIGN_OR_RETURN(const GroundTruth upserted_neighbors,
                   ReadExactNeighbors(context, pb::BLOB_UPSERTED_NEIGHBORS));
  ASSIGN_OR_RETURN(const auto denylist, Denylist::Read(context.store(), context.spec().denylist()));
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(context.store(), manifest,
                                                             GetListCacheBytes(context.spec())));
  LocalSearcher searcher = source->CreateSearcher();
  for (uint32_t index = 0; index < context.input().key_count(); ++index) {
    RETURN_IF_ERROR(context.CheckCancelled());
    const auto row = static_cast<int>(offset + index);
    const float weight = block.weights().empty() ? 1 : block.weights(row);
    if (weight == 0) continue;
    QuerySpec query{.vector = ViewFloatMatrix(block.vectors()).row(row),
                    .k = manifest.list_training().recall().k(),
                    .denied_count = denylist.size(),
                    .is_denied = [&](uint64_t id) { return denylist.Contains(id); }};
    if (!block.own_ids().empty()) query.own_id = block.own_ids(row);
    for (int step = 0; const ProbeModel& model : models) {
      ASSIGN_OR_RETURN(const LocalAnswer answer, searcher.Search(model, query));
      AddAnswer(query, weight, answer, neighbors[index], upserted_neighbors[index],
                *recalls.mutable_steps(step++));
    }
  }
  return context.WriteMessage(
      neighbor_kind == pb::BLOB_NEIGHBORS ? pb::BLOB_SCALED_RECALLS : pb::BLOB_STAND_IN_RECALLS,
      context.input().first_key(), recalls);
}

absl::Status RunScaleCountsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(pb::CalibrationState state, ReadState(context));
  ASSIGN_OR_RETURN(const auto parts,
                   context.ReadMessages<pb::ScaledRecalls>(pb::BLOB_SCALED_RECALLS));
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  pb::ListTraining training = GetListTraining(base.manifest);
  const pb::RecallAtK& trained = training.recall();
  ASSIGN_OR_RETURN(const auto stand_in_parts,
                   context.ReadMessages<pb::ScaledRecalls>(pb::BLOB_STAND_IN_RECALLS));
  std::string evidence;
  double previous_surplus = 0;
  double previous_list_count = 0;
  for (int index = 0; index < std::ssize(kCountFactors); ++index) {
    ASSIGN_OR_RETURN(const StepAnswers sample, CollectAnswers(parts, index));
    std::vector<StepAnswers> stand_ins;
    const size_t parts_per_kind = stand_in_parts.size() * kStandInsPerKind / kStandInCount;
    for (auto rest = std::span(stand_in_parts); parts_per_kind > 0 && rest.size() >= parts_per_kind;
         rest = rest.subspan(parts_per_kind)) {
      ASSIGN_OR_RETURN(stand_ins.emplace_back(), CollectAnswers(rest.first(parts_per_kind), index));
    }
    const RecallCheck check =
        FindWorstCheck(sample, stand_ins, trained.recall_mean(), context.spec().promise().target());
    const double surplus = check.GetSurplus();
    if (surplus < 0 || index == 0) {
      evidence = absl::StrFormat("with %.2f times, the recall of %s is %.3f, where it needs %.3f",
                                 sample.mean_list_count / trained.reads_mean(), check.subject,
                                 check.recall, check.goal);
    }
    if (surplus < 0) {
      previous_surplus = surplus;
      previous_list_count = sample.mean_list_count;
      continue;
    }
    const double position = index == 0 ? 1 : previous_surplus / (previous_surplus - surplus);
    const double list_count = std::lerp(previous_list_count, sample.mean_list_count, position);
    if (list_count > kMaxReadGrowth * trained.reads_mean()) break;
    const double factor =
        std::lerp(kCountFactors[std::max(index - 1, 0)], kCountFactors[index], position);
    *state.mutable_model() = ScaleModel(factor, training, state.model());
    RETURN_IF_ERROR(SetChangedRegions(context, *state.mutable_model()));
    training.set_count_factor(factor);
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_LIST_TRAINING, 0, training));
    return context.WriteMessage(pb::BLOB_CALIBRATION_STATE, 0, state);
  }
  context.summary().set_retraining_reason(absl::StrFormat(
      "its recall would need over %g times the reads: %s", kMaxReadGrowth, evidence));
  return absl::OkStatus();
}

absl::Status RunCheckRecallTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const pb::CalibrationState state, ReadState(context));
  ASSIGN_OR_RETURN(const auto samples,
                   context.ReadMessages<pb::CalibrationSamples>(pb::BLOB_RECALL_SAMPLES));
  RETURN_IF_ERROR(ValidateRoundSamples(state, samples));
  const absl::StatusOr<pb::CalibrationState> next = FinishCalibrationRound(state, samples);
  ASSIGN_OR_RETURN(const auto training,
                   context.ReadMessage<pb::ListTraining>(pb::BLOB_LIST_TRAINING));
  if (const absl::Status status = next.ok() ? CheckReadGrowth(*next, training) : next.status();
      !status.ok()) {
    context.summary().set_retraining_reason(status.message());
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_LIST_TRAINING, 0, training));
  return context.WriteMessage(pb::BLOB_CALIBRATION_STATE, 0, *next);
}

}  // namespace flashvec

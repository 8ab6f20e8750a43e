#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include "build/calibration/calibration.h"
#include "build/calibration/gate_round.h"
#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/planning/build_layout.h"
#include "build/stages/calibration_validation.h"
#include "build/stages/exact_neighbors.h"
#include "build/task/float_matrix.h"
#include "storage/objects/store_index_source.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Above this multiple of the reads of newly trained lists, a compaction trains again.
constexpr double kMaxReadGrowth = 1.25;
// The measured multiples of the list counts. Recall is interpolated between them.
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

pb::ProbeModel ScaleModel(double factor, pb::ProbeModel model) {
  for (pb::ProbeKnot& knot : *model.mutable_knots()) ScaleCounts(factor, knot);
  return model;
}

// `neighbors` and `upserted_neighbors` are exact, and may include the query's own row. A row that
// is tied with one beyond the first k need not be in `answer`.
void AddAnswer(const QuerySpec& query, const LocalAnswer& answer,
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
  step.set_list_count(step.list_count() + answer.scanned_list_count);
}

struct StepResult {
  // The smaller excess over its goal of the recall of all rows, and of that of the upserted ones.
  double recall_surplus = 0;
  double read_count = 0;
};

absl::StatusOr<StepResult> SummarizeStep(std::span<const pb::ScaledRecalls> parts, int index,
                                         double trained_recall, double target) {
  std::vector<double> recalls;
  double list_count = 0;
  double neighbor_count = 0;
  double found_count = 0;
  for (const pb::ScaledRecalls& part : parts) {
    RETURN_IF_ERROR(RequireConsistentMessage(part, index < part.steps_size()));
    const pb::ScaledRecall& step = part.steps(index);
    recalls.insert(recalls.end(), step.recalls().begin(), step.recalls().end());
    list_count += static_cast<double>(step.list_count());
    neighbor_count += static_cast<double>(step.upserted_neighbor_count());
    found_count += static_cast<double>(step.upserted_found_count());
  }
  const auto query_count = static_cast<double>(recalls.size());
  const double mean = std::accumulate(recalls.begin(), recalls.end(), 0.0) / query_count;
  double squared_error = 0;
  for (const double recall : recalls) squared_error += (recall - mean) * (recall - mean);
  const double standard_error = std::sqrt(squared_error) / query_count;
  // The trained recall has a margin for the hardest kinds of query. The target has none.
  StepResult result{mean + standard_error - trained_recall, list_count / query_count};
  if (neighbor_count >= kMinUpsertedNeighborCount) {
    result.recall_surplus =
        std::min(result.recall_surplus, found_count / neighbor_count - 2 * standard_error - target);
  }
  return result;
}

}  // namespace

absl::Status RunSearchLiveRowsTask(TaskContext& context) {
  const auto search_rows = [&](pb::BlobKind kind) {
    ASSIGN_OR_RETURN(auto neighbors, NeighborCandidateWriter::Create(context, kind));
    RETURN_IF_ERROR(
        ReadSnapshot(context.input().snapshot(), context.spec().metric(), context.store(),
                     [&](const InputBatch& batch) { return neighbors.AddBatch(batch); }));
    return neighbors.Flush();
  };
  if (context.input().has_upserted_rows())
    RETURN_IF_ERROR(search_rows(pb::BLOB_UPSERTED_NEIGHBORS));
  return search_rows(pb::BLOB_NEIGHBORS);
}

absl::Status RunMeasureCountsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const pb::CalibrationState state, ReadState(context));
  std::vector<ProbeModel> models;
  pb::ScaledRecalls recalls;
  for (const double factor : kCountFactors) {
    ASSIGN_OR_RETURN(ProbeModel model, ProbeModel::FromProto(ScaleModel(factor, state.model())));
    models.push_back(std::move(model));
    recalls.add_steps();
  }
  const uint32_t offset = context.input().first_key() % kQueryBlockSize;
  ASSIGN_OR_RETURN(const auto block,
                   context.ReadMessage<pb::QueryBlock>(pb::BLOB_QUERY_BLOCK,
                                                       context.input().first_key() - offset));
  ASSIGN_OR_RETURN(const GroundTruth neighbors, ReadExactNeighbors(context));
  ASSIGN_OR_RETURN(const GroundTruth upserted_neighbors,
                   ReadExactNeighbors(context, pb::BLOB_UPSERTED_NEIGHBORS));
  ASSIGN_OR_RETURN(const auto denylist, Denylist::Read(context.store(), context.spec().denylist()));
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(context.store(), context.input().manifest()));
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(context.store(), manifest,
                                                             GetListCacheBytes(context.spec())));
  LocalSearcher searcher = source->CreateSearcher();
  for (uint32_t index = 0; index < context.input().key_count(); ++index) {
    RETURN_IF_ERROR(context.CheckCancelled());
    QuerySpec query{.vector = ViewFloatMatrix(block.vectors()).row(offset + index),
                    .k = manifest.list_training().recall().k(),
                    .denied_count = denylist.size(),
                    .is_denied = [&](uint64_t id) { return denylist.Contains(id); }};
    if (!block.own_ids().empty()) query.own_id = block.own_ids(static_cast<int>(offset + index));
    for (int step = 0; const ProbeModel& model : models) {
      ASSIGN_OR_RETURN(const LocalAnswer answer, searcher.Search(model, query));
      AddAnswer(query, answer, neighbors[index], upserted_neighbors[index],
                *recalls.mutable_steps(step++));
    }
  }
  return context.WriteMessage(pb::BLOB_SCALED_RECALLS, context.input().first_key(), recalls);
}

absl::Status RunScaleCountsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(pb::CalibrationState state, ReadState(context));
  ASSIGN_OR_RETURN(const auto parts,
                   context.ReadMessages<pb::ScaledRecalls>(pb::BLOB_SCALED_RECALLS));
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  const pb::RecallAtK trained = GetListTraining(base.manifest).recall();
  StepResult previous;
  for (int index = 0; index < std::ssize(kCountFactors); ++index) {
    ASSIGN_OR_RETURN(const StepResult step, SummarizeStep(parts, index, trained.recall_mean(),
                                                          context.spec().promise().target()));
    if (step.recall_surplus < 0) {
      previous = step;
      continue;
    }
    const double position =
        index == 0 ? 1 : previous.recall_surplus / (previous.recall_surplus - step.recall_surplus);
    if (std::lerp(previous.read_count, step.read_count, position) >
        kMaxReadGrowth * trained.reads_mean())
      break;
    const double factor =
        std::lerp(kCountFactors[std::max(index - 1, 0)], kCountFactors[index], position);
    *state.mutable_model() = ScaleModel(factor, state.model());
    return context.WriteMessage(pb::BLOB_CALIBRATION_STATE, 0, state);
  }
  context.summary().set_retraining_reason(
      absl::StrFormat("its recall would need over %g times the reads", kMaxReadGrowth));
  return absl::OkStatus();
}

absl::Status RunCheckRecallTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const pb::CalibrationState state, ReadState(context));
  ASSIGN_OR_RETURN(const auto samples,
                   context.ReadMessages<pb::CalibrationSamples>(pb::BLOB_RECALL_SAMPLES));
  RETURN_IF_ERROR(ValidateRoundSamples(state, samples));
  const absl::StatusOr<pb::CalibrationState> next = FinishCalibrationRound(state, samples);
  if (next.ok() && next->gate_retry_count() <= kMaxGateRetryCount) {
    return context.WriteMessage(pb::BLOB_CALIBRATION_STATE, 0, *next);
  }
  context.summary().set_retraining_reason(
      next.ok() ? "the recall gate keeps raising the list counts" : next.status().message());
  return absl::OkStatus();
}

}  // namespace flashvec

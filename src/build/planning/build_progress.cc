#include "build/planning/build_progress.h"

#include <cmath>

namespace flashvec {
namespace {

// The progress at the start of each group of stages, rounded from the costs in
// journal/fleet-runs.md.
constexpr double kTrainProgress = 0.03;
constexpr double kAssignProgress = 0.04;
constexpr double kClusterProgress = 0.18;
constexpr double kTrialProgress = 0.3;
constexpr double kSpillProgress = 0.65;
constexpr double kPackProgress = 0.8;
constexpr double kVerifyProgress = 0.85;
constexpr double kMeasureProgress = 0.88;

// Of a stage that repeats an unknown number of times, each round takes 30% of what is left.
double GetRoundProgress(ProgressRange range, size_t round) {
  return range.end - (range.end - range.begin) * std::pow(0.7, round);
}

ProgressRange GetStageRange(const BuildHistory& history, pb::StageKind kind, size_t rounds_back) {
  const auto get_round_range = [&](ProgressRange range, pb::StageKind since) {
    const size_t round = history.CountStages(kind, since) - rounds_back;
    return ProgressRange{GetRoundProgress(range, round), GetRoundProgress(range, round + 1)};
  };
  switch (kind) {
    case pb::STAGE_PIN:
    case pb::STAGE_ROUTE_WRITES:
    case pb::STAGE_MERGE_WRITES:
      return {0, 0};
    case pb::STAGE_SCAN:
      return {0, kTrainProgress};
    case pb::STAGE_CHECK_IDS:
    case pb::STAGE_CHECK_SPACE:
      return {kTrainProgress, kTrainProgress};
    case pb::STAGE_TRAIN:
      return {kTrainProgress, kAssignProgress};
    case pb::STAGE_ASSIGN:
      return {kAssignProgress,
              history.spec().has_base_manifest() ? kMeasureProgress : kClusterProgress};
    case pb::STAGE_STORE_ROWS:
    case pb::STAGE_SEARCH:
    case pb::STAGE_SIZE_LISTS:
    case pb::STAGE_RAISE_PRECISION:
      return {kClusterProgress, kClusterProgress};
    case pb::STAGE_CLUSTER:
      return {kClusterProgress, kTrialProgress};
    case pb::STAGE_PRICE: {
      const double progress = GetStageRange(history, pb::STAGE_TRIAL, 0).begin;
      return {progress, progress};
    }
    case pb::STAGE_TRIAL:
      return get_round_range({kTrialProgress, kSpillProgress}, pb::STAGE_CLUSTER);
    case pb::STAGE_SPILL:
      return {kSpillProgress, kPackProgress};
    case pb::STAGE_PACK:
      return {kPackProgress, kVerifyProgress};
    case pb::STAGE_VERIFY:
      return {kVerifyProgress, kMeasureProgress};
    case pb::STAGE_SHARD:
      return {kMeasureProgress, kMeasureProgress};
    case pb::STAGE_MEASURE:
      return get_round_range({kMeasureProgress, 1}, pb::STAGE_VERIFY);
    default:  // The stages that train the tree in two levels.
      return {kAssignProgress, kAssignProgress};
  }
}

}  // namespace

ProgressRange EstimateProgress(const BuildHistory& history, pb::StageKind kind) {
  if (kind != pb::STAGE_SHUFFLE && kind != pb::STAGE_CALIBRATE) {
    return GetStageRange(history, kind, 0);
  }
  // These count as the end of the stage before them.
  const double progress = GetStageRange(history, history.GetLastStageKind(), 1).end;
  return {progress, progress};
}

}  // namespace flashvec

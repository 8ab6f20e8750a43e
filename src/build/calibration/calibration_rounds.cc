#include "build/calibration/calibration_rounds.h"

#include <algorithm>

namespace flashvec {
namespace {

size_t RoundDownToBlocks(size_t query_count) {
  return std::max<size_t>(query_count / kCalibrationBlockSize, 1) * kCalibrationBlockSize;
}

}  // namespace

size_t GetCalibrationQueryCount(uint64_t vector_count) {
  const size_t min_count = std::clamp<uint64_t>(vector_count / 4, kMinCalibrationQueryCount, 2000);
  return RoundDownToBlocks(
      std::clamp<uint64_t>(vector_count / 50, min_count, kMaxCalibrationQueryCount));
}

QueryRange GetRoundQueries(pb::CalibrationRound round, size_t query_count, uint64_t vector_count) {
  const size_t fit_begin = RoundDownToBlocks(query_count / 15);
  const size_t gate_begin = RoundDownToBlocks(query_count) - RoundDownToBlocks(query_count / 6);
  switch (round) {
    case pb::CALIBRATION_ROUND_PILOT:
      return {0, fit_begin};
    case pb::CALIBRATION_ROUND_FIT:
      return {fit_begin, gate_begin};
    case pb::CALIBRATION_ROUND_EXCLUSIONS:
      // These searches are the costliest, and in a small index a wider margin costs little.
      return {0, RoundDownToBlocks(std::min<uint64_t>({vector_count / 200, 1500, gate_begin}))};
    case pb::CALIBRATION_ROUND_GATE:
      return {gate_begin, query_count};
    default:
      return {query_count, query_count};
  }
}

GroundTruthSpec GetGroundTruthSpec(const pb::RecallPromise& promise, size_t query_index,
                                   size_t query_count, uint64_t vector_count) {
  const auto is_in_round = [&](pb::CalibrationRound round) {
    return GetRoundQueries(round, query_count, vector_count).Contains(query_index);
  };
  const bool is_gate_query = is_in_round(pb::CALIBRATION_ROUND_GATE);
  const bool has_exclusions = is_gate_query || is_in_round(pb::CALIBRATION_ROUND_EXCLUSIONS);
  const uint64_t depth = promise.max_k() + (has_exclusions ? promise.max_excluded_ids() : 0) + 1;
  return {.depth = std::min(vector_count, depth), .skips_denied_ids = is_gate_query};
}

}  // namespace flashvec

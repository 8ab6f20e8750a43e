#include "build/calibration/calibration_rounds.h"

#include <algorithm>
#include <cmath>

#include "build/calibration/exclusion_curve.h"

namespace flashvec {
namespace {

// Fewer cannot establish the tail rule.
constexpr size_t kTailRuleQueryCount = 600;

size_t RoundDownToBlocks(size_t query_count) {
  return std::max<size_t>(query_count / kCalibrationBlockSize, 1) * kCalibrationBlockSize;
}

// The queries whose results at the smallest k have 8 misses at the recall target. With fewer, one
// miss can put the confidence bound of the mean below the target.
uint64_t GetMinRoundQueryCount(const pb::RecallPromise& promise) {
  const double miss_rate = std::max(1 - promise.target(), 0.01);
  return std::llround(8 / (miss_rate * std::max(promise.min_k(), 1U)));
}

// These searches are the costliest. A wider margin costs little in a small index, and the recall of
// one query is noisy only at a small k.
size_t GetExclusionQueryCount(const pb::RecallPromise& promise, uint64_t vector_count) {
  return std::min<uint64_t>(std::max(vector_count / 200, GetMinRoundQueryCount(promise)),
                            promise.min_k() < 100 ? 1500 : kTailRuleQueryCount);
}

}  // namespace

size_t GetCalibrationQueryCount(const pb::RecallPromise& promise, uint64_t vector_count) {
  // Limits the ground truth to about 700 MB.
  constexpr uint64_t kMaxNeighborCount = 60'000'000;
  const size_t min_count =
      std::clamp<uint64_t>(vector_count / 4, kMinCalibrationQueryCount, kTailRuleQueryCount);
  const uint64_t count = std::min(
      std::max(vector_count / 25, std::min(vector_count, 3 * GetMinRoundQueryCount(promise))),
      kMaxNeighborCount / std::max(promise.max_k(), 1U));
  // More queries narrow the margins and tell more kinds of query apart, and add little to a large
  // build.
  const uint64_t max_count = kMaxCalibrationQueryCount * (vector_count >= 10'000'000 ? 2 : 1);
  return RoundDownToBlocks(std::clamp<uint64_t>(count, min_count, max_count));
}

QueryRange GetRoundQueries(const pb::RecallPromise& promise, pb::CalibrationRound round,
                           size_t query_count, uint64_t vector_count) {
  const size_t fit_begin = RoundDownToBlocks(query_count / 15);
  const size_t gate_begin = RoundDownToBlocks(query_count) - RoundDownToBlocks(query_count / 6);
  switch (round) {
    case pb::CALIBRATION_ROUND_PILOT:
      return {0, fit_begin};
    case pb::CALIBRATION_ROUND_FIT:
      return {fit_begin, gate_begin};
    case pb::CALIBRATION_ROUND_EXCLUSIONS:
      return {0, RoundDownToBlocks(
                     std::min(GetExclusionQueryCount(promise, vector_count), gate_begin))};
    case pb::CALIBRATION_ROUND_FILTERS:
      return {0, RoundDownToBlocks(
                     std::min(std::clamp<size_t>(vector_count / 500, 200, 1000), gate_begin))};
    case pb::CALIBRATION_ROUND_GATE:
      return {gate_begin, query_count};
    default:
      return {query_count, query_count};
  }
}

bool HasSampledFilters(size_t query_index, size_t query_count, uint64_t vector_count) {
  const QueryRange fit =
      GetRoundQueries({}, pb::CALIBRATION_ROUND_FILTERS, query_count, vector_count);
  const QueryRange gate =
      GetRoundQueries({}, pb::CALIBRATION_ROUND_GATE, query_count, vector_count);
  return fit.Contains(query_index) ||
         QueryRange{gate.begin, gate.begin + kCalibrationBlockSize}.Contains(query_index);
}

GroundTruthSpec GetGroundTruthSpec(const pb::RecallPromise& promise, size_t query_index,
                                   size_t query_count, uint64_t vector_count) {
  const auto is_in_round = [&](pb::CalibrationRound round) {
    return GetRoundQueries(promise, round, query_count, vector_count).Contains(query_index);
  };
  const bool is_gate_query = is_in_round(pb::CALIBRATION_ROUND_GATE);
  const bool has_exclusions = is_gate_query || is_in_round(pb::CALIBRATION_ROUND_EXCLUSIONS);
  const uint64_t depth =
      promise.max_k() + (has_exclusions ? GetMaxExcludedCount(promise, vector_count) : 0) + 1;
  return {.depth = std::min(vector_count, depth), .skips_denied_ids = is_gate_query};
}

Matrix CollectVectors(std::span<const pb::QuerySample* const> samples) {
  Matrix vectors(0, samples[0]->vector_size());
  for (const pb::QuerySample* sample : samples) vectors.AppendRow(sample->vector());
  return vectors;
}

}  // namespace flashvec

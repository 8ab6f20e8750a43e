#include "index/query/probe_features.h"

#include <algorithm>
#include <cmath>

#include "util/portable_math.h"

namespace flashvec {
namespace {

// The candidates are divided into bands of ranks: the last half, the quarter before it, and so on.
constexpr size_t kBandCount = 7;
static_assert(kProbeFeatureCount == 3 * kBandCount - 1);

// Keeps the logarithm of a gap between equal scores finite and near those of the other gaps.
constexpr double kRelativeScoreFloor = 1.0 / 256;
constexpr double kMinMagnitude = 1e-36;
constexpr double kMaxMagnitude = 1e39;

struct Band {
  double mean_score = 0;
  double mean_primary_count = 0;
};

uint32_t GetPrimaryCount(const ScoredList& list) { return list.primary_count; }
uint32_t GetPrimaryCount(const ScoredGroup& /*group*/) { return 0; }

template <typename Candidate>
Band SummarizeBand(std::span<const Candidate> candidates) {
  double score_sum = 0;
  uint64_t primary_count = 0;
  for (const Candidate& candidate : candidates) {
    score_sum += candidate.score;
    primary_count += GetPrimaryCount(candidate);
  }
  const auto size = static_cast<double>(candidates.size());
  return {score_sum / size, static_cast<double>(primary_count) / size};
}

float ComputeLogMagnitude(double value, double floor) {
  // The argument order maps NaN, which an infinite score can cause, to kMinMagnitude.
  const double magnitude = std::max(kMinMagnitude, std::abs(value) + floor);
  return static_cast<float>(PortableLog2(std::min(magnitude, kMaxMagnitude)));
}

template <typename Candidate>
ProbeFeatures ComputeFeatures(std::span<const Candidate> candidates) {
  std::array<Band, kBandCount> bands;
  for (size_t i = 0; i < kBandCount; ++i) {
    const size_t begin = i == 0 ? 0 : candidates.size() >> (kBandCount - i);
    const size_t end = std::max(begin + 1, candidates.size() >> (kBandCount - i - 1));
    bands[i] = SummarizeBand(candidates.subspan(begin, end - begin));
  }
  const double score_range = bands.back().mean_score - bands.front().mean_score;

  ProbeFeatures features;
  auto feature = features.begin();
  for (size_t i = 0; i < kBandCount; ++i) {
    *feature++ = ComputeLogMagnitude(bands[i].mean_score, score_range);
    *feature++ = ComputeLogMagnitude(bands[i].mean_primary_count, 1);
    if (i == 0) continue;
    *feature++ = ComputeLogMagnitude(bands[i].mean_score - bands[i - 1].mean_score,
                                     kRelativeScoreFloor * score_range);
  }
  return features;
}

}  // namespace

ProbeFeatures ComputeProbeFeatures(std::span<const ScoredList> candidates) {
  return ComputeFeatures(candidates);
}

ProbeFeatures ComputeGroupFeatures(std::span<const ScoredGroup> groups) {
  return ComputeFeatures(groups);
}

}  // namespace flashvec

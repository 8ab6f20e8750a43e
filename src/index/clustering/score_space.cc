#include "index/clustering/score_space.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "index/kernels/selection.h"
#include "index/routing/cell_geometry.h"
#include "util/random.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The scores of a tile of probes against a chunk of vectors stay in the L2 cache.
constexpr size_t kChunkSize = 1024;
constexpr size_t kTileSize = 48;
constexpr size_t kSampleStride = 24;

float ComputeProduct(std::span<const float> left, std::span<const float> right) {
  // Independent partial sums, in a fixed order, let the compiler vectorize the loop.
  std::array<float, 8> sums = {};
  size_t first = 0;
  for (; first + sums.size() <= left.size(); first += sums.size()) {
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += left[first + i] * right[first + i];
  }
  for (; first < left.size(); ++first) sums[0] += left[first] * right[first];
  return std::accumulate(sums.begin(), sums.end(), 0.0F);
}

// The matches of one probe so far.
struct ProbeState {
  float max_score = 0;
  size_t best_count = 0;  // Only for FindBest.
  std::vector<Match> matches;
};

// Replaces the matches in `states`, one for each probe of `tile`, and calls `prune` for a probe
// after each chunk.
void ScanChunks(std::span<const BytePanels> chunks, std::span<const uint32_t> indices,
                const ByteVectors& probes, std::span<const uint32_t> tile, ProbeState* states,
                hwy::AlignedVector<float>& scores, absl::FunctionRef<void(ProbeState&)> prune) {
  std::array<uint32_t, kChunkSize> columns;
  for (size_t i = 0; i < tile.size(); ++i) states[i].matches.clear();
  for (size_t chunk = 0; chunk < chunks.size(); ++chunk) {
    const auto chunk_indices = indices.subspan(chunk * kChunkSize);
    ComputeByteScores(probes, tile, chunks[chunk], scores);
    for (size_t i = 0; i < tile.size(); ++i) {
      const std::span row(&scores[i * chunks[chunk].stride()],
                          std::min(kChunkSize, chunk_indices.size()));
      const size_t count = SelectInRange(row, -HUGE_VALF, states[i].max_score, 0, columns.data());
      for (const uint32_t column : std::span(columns).first(count)) {
        states[i].matches.push_back({row[column], chunk_indices[column]});
      }
      prune(states[i]);
    }
  }
}

std::span<const uint32_t> GetTile(std::span<const uint32_t> probe_indices, size_t first) {
  return probe_indices.subspan(first, std::min(kTileSize, probe_indices.size() - first));
}

}  // namespace

std::vector<uint32_t> MakeIndexRange(size_t count) {
  std::vector<uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

std::vector<uint32_t> ListInlierRows(MatrixView rows) {
  std::vector<uint32_t> indices = MakeIndexRange(rows.row_count());
  if (indices.empty()) return indices;
  std::vector<double> norms(indices.size());
  for (const uint32_t row : indices) norms[row] = std::sqrt(ComputeSquaredNorm(rows.row(row)));
  const double max_norm =
      GetQuantile(norms, 0.5) * std::max(100.0, 0.1 * static_cast<double>(norms.size()));
  if (max_norm > 0) std::erase_if(indices, [&](uint32_t row) { return norms[row] > max_norm; });
  return indices;
}

std::vector<float> ComputeCenter(MatrixView rows) {
  std::vector<float> center(rows.dimension());
  if (const auto inliers = ListInlierRows(rows); inliers.size() < rows.row_count()) {
    ComputeMean(GatherRows(rows, inliers), center);
  } else if (!inliers.empty()) {
    ComputeMean(rows, center);
  }
  return center;
}

pb::QuantizedRows QuantizeRows(MatrixView rows) {
  pb::QuantizedRows result;
  const std::vector<float> center = ComputeCenter(rows);
  result.mutable_center()->Assign(center.begin(), center.end());
  std::string& codes = *result.mutable_codes();
  std::vector<float> residual(rows.dimension());
  for (size_t row = 0; row < rows.row_count(); ++row) {
    std::ranges::transform(rows.row(row), center, residual.begin(), std::minus<>());
    float magnitude = 1e-30F;
    for (const float value : residual) magnitude = std::max(magnitude, std::abs(value));
    const float scale = magnitude / 127;
    result.add_scales(scale);
    for (const float value : residual) {
      codes.push_back(static_cast<char>(static_cast<int>(value / scale + 128.5F) - 128));
    }
  }
  return result;
}

Matrix DecodeRows(const pb::QuantizedRows& rows, std::span<const uint32_t> indices) {
  Matrix result(indices.size(), rows.center_size());
  const float* center = rows.center().data();
  for (size_t row = 0; row < indices.size(); ++row) {
    const std::span<float> values = result.row(row);
    const auto* codes =
        reinterpret_cast<const int8_t*>(&rows.codes()[indices[row] * values.size()]);
    const float scale = rows.scales(indices[row]);
    for (size_t i = 0; i < values.size(); ++i) values[i] = center[i] + scale * codes[i];
  }
  return result;
}

Matrix DecodeRows(const pb::QuantizedRows& rows) {
  return DecodeRows(rows, MakeIndexRange(rows.scales_size()));
}

ScoreSpace::ScoreSpace(Metric metric, std::span<const float> center)
    : is_product_(metric == kInnerProduct), target_center_(center.begin(), center.end()) {
  std::vector<float> buffer;
  const std::span<const float> query = PrepareRoutingQuery(metric, center, buffer);
  query_center_.assign(query.begin(), query.end());
}

// With the centers p and c, -q.x = (p.c - q.c) + (-p.x) - (q - p).(x - c).
void ScoreSpace::AppendQueries(MatrixView queries, ByteVectors& result) const {
  const size_t first = result.size();
  result.Append(queries, query_center_);
  if (!is_product_) return;
  const float center_product = ComputeProduct(query_center_, target_center_);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    result.scales[first + row] /= 2;
    result.constants[first + row] =
        center_product - ComputeProduct(queries.row(row), target_center_);
  }
}

void ScoreSpace::AppendTargets(MatrixView targets, ByteVectors& result) const {
  const size_t first = result.size();
  result.Append(targets, target_center_);
  for (size_t row = 0; is_product_ && row < targets.row_count(); ++row) {
    result.constants[first + row] = -ComputeProduct(query_center_, targets.row(row));
  }
}

float ScoreSpace::EstimateQueryVariance(const ByteVectors& queries,
                                        std::span<const uint32_t> indices) const {
  constexpr size_t kPairCount = 32;
  constexpr std::array kSigns = {1.0F, -1.0F};
  if (indices.empty()) return 0;
  Random random(indices.size());
  float variance = 0;
  std::vector<float> difference;
  for (size_t i = 0; i < kPairCount; ++i) {
    const std::array pair = {indices[random.NextBelow(indices.size())],
                             indices[random.NextBelow(indices.size())]};
    difference.assign(dimension(), 0);
    AddResiduals(queries, pair, kSigns, difference);
    variance += ComputeSquaredNorm(difference) / (2 * kPairCount);
  }
  return is_product_ ? 4 * variance : variance;
}

void ScoreSpace::ConvertToMeanQuery(float total_weight, std::span<float> sum) const {
  const float factor = is_product_ ? 2 : 1;
  for (size_t i = 0; i < sum.size(); ++i) {
    sum[i] = query_center_[i] + sum[i] / total_weight * factor;
  }
}

ByteScanner::ByteScanner(const ByteVectors& vectors, std::vector<uint32_t> indices)
    : indices_(std::move(indices)) {
  for (size_t first = 0; first < indices_.size(); first += kChunkSize) {
    chunks_.emplace_back().Assign(
        vectors, std::span(indices_).subspan(first, std::min(kChunkSize, indices_.size() - first)));
  }
  std::vector<uint32_t> sample(indices_.size() / kSampleStride);
  for (size_t i = 0; i < sample.size(); ++i) sample[i] = indices_[i * kSampleStride];
  sample_.Assign(vectors, sample);
}

void ByteScanner::FindBest(const ByteVectors& probes, std::span<const uint32_t> probe_indices,
                           std::span<const size_t> counts, Visitor visit) const {
  Selector selector;
  std::vector<float> scores;
  std::vector<Match> best;
  const auto keep_best = [&](ProbeState& state) {
    std::vector<Match>& matches = state.matches;
    scores.resize(matches.size());
    std::ranges::transform(matches, scores.begin(), &Match::score);
    best.clear();
    for (const uint32_t i : selector.SelectSmallest(scores, state.best_count)) {
      best.push_back(matches[i]);
    }
    matches.swap(best);
  };
  const auto prune = [&](ProbeState& state) {
    if (state.matches.size() <= 4 * state.best_count) return;
    keep_best(state);
    state.max_score = std::nextafter(state.matches.back().score, -HUGE_VALF);
  };
  const size_t sample_size = indices_.size() / kSampleStride;
  std::array<ProbeState, kTileSize> states;
  hwy::AlignedVector<float> tile_scores;
  for (size_t first = 0; first < probe_indices.size(); first += kTileSize) {
    const auto tile = GetTile(probe_indices, first);
    ComputeByteScores(probes, tile, sample_, tile_scores);
    for (size_t i = 0; i < tile.size(); ++i) {
      states[i].max_score = HUGE_VALF;
      states[i].best_count = counts[first + i];
      // Two standard deviations above the expected number of the best vectors in the sample.
      const double mean_rank = static_cast<double>(states[i].best_count) / kSampleStride;
      const auto sample_rank = static_cast<size_t>(mean_rank + 2 * std::sqrt(mean_rank) + 3);
      if (sample_rank >= sample_size) continue;
      selector.SelectSmallest({&tile_scores[i * sample_.stride()], sample_size}, sample_rank);
      states[i].max_score = selector.smallest_scores().back();
    }
    ScanChunks(chunks_, indices_, probes, tile, states.data(), tile_scores, prune);
    for (size_t i = 0; i < tile.size(); ++i) {
      if (states[i].matches.size() < std::min(states[i].best_count, indices_.size())) {
        states[i].max_score = HUGE_VALF;
        ScanChunks(chunks_, indices_, probes, tile.subspan(i, 1), &states[i], tile_scores, prune);
      }
      keep_best(states[i]);
      visit(first + i, states[i].matches);
    }
  }
}

void ByteScanner::FindNegative(const ByteVectors& probes, std::span<const uint32_t> probe_indices,
                               Visitor visit) const {
  std::array<ProbeState, kTileSize> states;
  states.fill({.max_score = -std::numeric_limits<float>::min()});
  hwy::AlignedVector<float> scores;
  for (size_t first = 0; first < probe_indices.size(); first += kTileSize) {
    const auto tile = GetTile(probe_indices, first);
    ScanChunks(chunks_, indices_, probes, tile, states.data(), scores, [](ProbeState&) {});
    for (size_t i = 0; i < tile.size(); ++i) visit(first + i, states[i].matches);
  }
}

}  // namespace flashvec

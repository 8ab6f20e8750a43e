#include "index/clustering/row_demand.h"

#include <algorithm>

#include "util/portable_math.h"

namespace flashvec {
namespace {

// The best results count most, since a query with a small k needs them in its first few lists.
float GetResultValue(float depth) {
  depth = std::min(depth, 1.5F);
  return depth * (1 + depth * depth * depth);
}

// Returns the factor that gives the results in a ramp the mean value of a linear one, 1/2.
float GetValueScale() {
  float sum = 0;
  for (size_t rank = 1; rank <= kResultRampEnd; ++rank) {
    sum += GetResultValue(GetResultDepth(rank));
  }
  return kResultRampEnd / (2 * sum);
}

}  // namespace

float GetResultDepth(double sampled_rank) {
  return PortableLog2(kResultRampEnd / sampled_rank) /
         PortableLog2(static_cast<double>(kResultRampEnd) / kResultRampStart);
}

float GetRampSlope(const pb::ScoreRamps& ramps, size_t index) {
  return -1 / std::max(ramps.ends(index) - ramps.starts(index), 1e-30F);
}

RowDemand::RowDemand(const ScoreSpace& space, const ReceivedQueries& received) : space_(space) {
  const float weight_scale = received.stride() * GetValueScale();
  for (const auto& [owner, subset] : received.subsets()) {
    const pb::TrainingQueries& source = subset.queries();
    for (int index = 0; index < source.weights_size(); ++index) {
      queries_.push_back({.source = &source,
                          .index = static_cast<uint32_t>(index),
                          .weight = source.weights(index) * weight_scale,
                          .result_end = source.result_ramps().ends(index),
                          .result_slope = GetRampSlope(source.result_ramps(), index)});
    }
    space.AppendQueries(DecodeRows(source.vectors()), vectors_);
  }
  for (size_t i = 0; i < queries_.size(); ++i) vectors_.constants[i] -= queries_[i].result_end;
  scanner_ = ByteScanner(vectors_);
}

void RowDemand::ForEachRow(MatrixView rows,
                           absl::FunctionRef<void(size_t, std::span<const Need>)> visit) const {
  ByteVectors targets;
  space_.AppendTargets(rows, targets);
  std::vector<Need> needs;
  scanner_.FindNegative(targets, MakeIndexRange(targets.size()),
                        [&](size_t row, std::span<const Match> matches) {
                          needs.resize(matches.size());
                          std::ranges::transform(matches, needs.begin(), [&](const Match& match) {
                            const Query& query = queries_[match.index];
                            const float depth = match.score * query.result_slope;
                            return Need{match.index, query.weight * GetResultValue(depth), depth};
                          });
                          visit(row, needs);
                        });
}

double SumQueryWeights(const ReceivedQueries& received) {
  double sum = 0;
  for (const auto& [owner, subset] : received.subsets()) {
    for (const float weight : subset.queries().weights()) sum += weight;
  }
  return sum * received.stride() * (kResultRampStart + kResultRampEnd + 1) / 2;
}

double SumWeights(std::span<const RowDemand::Need> needs) {
  double sum = 0;
  for (const RowDemand::Need& need : needs) sum += need.weight;
  return sum;
}

}  // namespace flashvec

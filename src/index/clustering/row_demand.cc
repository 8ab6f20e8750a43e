#include "index/clustering/row_demand.h"

#include <algorithm>

namespace flashvec {
namespace {

// Beyond this many components in all, a partition uses a sample of its queries.
constexpr size_t kMaxQueryValueCount = 24'000'000;

// `depth` is 0 at the end of a result ramp and 1 at its start. The best results count most, since
// a query with a small k needs them in its first few lists.
float GetResultValue(float depth) {
  depth = std::min(depth, 1.5F);
  return 0.7F * depth * (1 + depth * depth * depth);
}

}  // namespace

float GetRampSlope(const pb::ScoreRamps& ramps, size_t index) {
  return -1 / std::max(ramps.ends(index) - ramps.starts(index), 1e-30F);
}

RowDemand::RowDemand(const ScoreSpace& space, const pb::ListModel& model,
                     const ByPartition<pb::TrainingQueries>& queries)
    : space_(space) {
  size_t value_count = 0;
  for (const pb::QuerySubset& subset : model.query_subsets()) {
    value_count +=
        subset.queries().size() * size_t{1} * queries.at(subset.owner()).vectors().center().size();
  }
  const size_t stride = value_count / kMaxQueryValueCount + 1;
  size_t position = 0;
  for (const pb::QuerySubset& subset : model.query_subsets()) {
    const pb::TrainingQueries& owned = queries.at(subset.owner());
    std::vector<uint32_t> indices;
    for (const uint32_t index : subset.queries()) {
      if (position++ % stride != 0) continue;
      indices.push_back(index);
      queries_.push_back({.owner = subset.owner(),
                          .index = index,
                          .weight = owned.weights(index) * stride,
                          .result_end = owned.result_ramps().ends(index),
                          .result_slope = GetRampSlope(owned.result_ramps(), index)});
    }
    space.AppendQueries(DecodeRows(owned.vectors(), indices), vectors_);
  }
  for (size_t i = 0; i < queries_.size(); ++i) vectors_.constants[i] -= queries_[i].result_end;
  scanner_ = ByteScanner(vectors_);
}

void RowDemand::ForEachRow(MatrixView rows,
                           absl::FunctionRef<void(size_t, std::span<const Need>)> visit) const {
  ByteVectors targets;
  space_.AppendTargets(rows, targets);
  std::vector<Need> needs;
  scanner_.FindNegative(
      targets, MakeIndexRange(targets.size()), [&](size_t row, std::span<const Match> matches) {
        needs.resize(matches.size());
        std::ranges::transform(matches, needs.begin(), [&](const Match& match) {
          const Query& query = queries_[match.index];
          return Need{match.index, query.weight * GetResultValue(match.score * query.result_slope)};
        });
        visit(row, needs);
      });
}

double SumWeights(std::span<const RowDemand::Need> needs) {
  double sum = 0;
  for (const RowDemand::Need& need : needs) sum += need.weight;
  return sum;
}

}  // namespace flashvec

#include "build/writes/removed_groups.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <span>

#include "index/kernels/exact_search.h"

namespace flashvec {
namespace {

// The first rows serve as queries. A group is found if it has one of them.
constexpr size_t kMaxQueryCount = 4096;
constexpr size_t kGroupSize = 16;
constexpr size_t kReferenceNeighborCount = 32;

// The selected rows must be at least `min_count` plus `min_ratio` times the equally dense rows of
// the control.
struct Significance {
  size_t min_count = 0;
  size_t min_ratio = 0;
};
constexpr Significance kDistanceSignificance = {.min_count = 32, .min_ratio = 2};
// A few rows with a large norm are in many groups, and a chance group of them precedes many
// answers.
constexpr Significance kInnerProductSignificance = {.min_count = 64, .min_ratio = 4};

double ComputeMeanDistance(std::span<const ExactNeighbor> neighbors, size_t begin, size_t end) {
  double sum = 0;
  for (size_t rank = begin; rank < end; ++rank) sum += neighbors[rank].distance;
  return sum / static_cast<double>(end - begin);
}

// Returns for each of `rows` the highest density of a group that has it. That is the distance by
// which the group precedes the nearest rows of `reference`, relative to their own spread.
std::vector<double> ComputeGroupDensities(Metric metric, MatrixView rows, MatrixView reference) {
  const MatrixView queries = rows.SliceRows(0, std::min(rows.row_count(), kMaxQueryCount));
  const GroundTruth groups = SearchExactly(metric, rows, queries, kGroupSize);
  const GroundTruth references = SearchExactly(metric, reference, queries, kReferenceNeighborCount);
  std::vector<double> densities(rows.row_count(), -HUGE_VAL);
  for (size_t query = 0; query < groups.size(); ++query) {
    const double near_distance = ComputeMeanDistance(references[query], 0, 8);
    const double spread =
        ComputeMeanDistance(references[query], 16, kReferenceNeighborCount) - near_distance;
    if (!(spread > 0)) continue;
    // Fewer than 5 removed rows do not lower the recall.
    const double density = (near_distance - ComputeMeanDistance(groups[query], 5, 10)) / spread;
    for (const ExactNeighbor& row : groups[query]) {
      densities[row.id] = std::max(densities[row.id], density);
    }
  }
  return densities;
}

}  // namespace

std::vector<uint64_t> FindRemovedGroups(Metric metric, MatrixView removed, MatrixView live,
                                        size_t max_count) {
  const size_t row_count = std::min(removed.row_count(), live.row_count());
  if (row_count < kGroupSize || live.row_count() < kReferenceNeighborCount) return {};
  removed = removed.SliceRows(0, row_count);
  const std::vector<double> densities = ComputeGroupDensities(metric, removed, live);
  // The control exchanges the removed rows with the first live ones.
  Matrix control_reference(removed);
  control_reference.AppendRows(live.SliceRows(row_count, live.row_count() - row_count));
  std::vector<double> control_densities =
      ComputeGroupDensities(metric, live.SliceRows(0, row_count), control_reference);
  std::ranges::sort(control_densities, std::greater());

  std::vector<uint64_t> indices(row_count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(), [&](uint64_t row) { return densities[row]; });
  const auto [min_count, min_ratio] =
      metric == kInnerProduct ? kInnerProductSignificance : kDistanceSignificance;
  for (size_t count = std::min(row_count, max_count); count >= min_count; --count) {
    if (densities[indices[count - 1]] > control_densities[(count - min_count) / min_ratio]) {
      indices.resize(count);
      return indices;
    }
  }
  return {};
}

}  // namespace flashvec

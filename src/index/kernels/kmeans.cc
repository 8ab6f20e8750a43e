#include "index/kernels/kmeans.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <ranges>
#include <utility>

#include <absl/log/check.h>

#include "index/kernels/dense_kernels.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr size_t kMaxBranching = 64;
constexpr int kIterationCount = 8;
// Subdivision fixes the borders between branches. Iterations over all centroids move them, at a
// cost proportional to the number of clusters.
constexpr int kGlobalIterationCount = 2;
constexpr size_t kMaxGlobalClusterCount = 8192;
// The smallest cluster is dissolved to split the largest while their sizes differ by this factor.
constexpr size_t kMaxSizeRatio = 4;

using Members = std::vector<std::vector<uint32_t>>;

using Weights = std::span<const float>;

double SumWeights(Weights weights, std::span<const uint32_t> rows) {
  double sum = 0;
  for (const uint32_t row : rows) sum += weights[row];
  return sum;
}

// k-means++ on a subsample.
Matrix ChooseInitialCentroids(MatrixView points, size_t cluster_count, Random& random) {
  std::vector<uint32_t> rows(points.row_count());
  std::iota(rows.begin(), rows.end(), 0);
  random.Shuffle(rows);
  rows.resize(std::min(rows.size(), 16 * cluster_count));
  const PackedVectors sample(GatherRows(points, rows));

  Matrix centroids(0, points.dimension());
  std::vector<float> nearest(rows.size(), HUGE_VALF);
  std::vector<float> distances(rows.size());
  size_t chosen = 0;
  while (centroids.row_count() < cluster_count) {
    centroids.AppendRow(points.row(rows[chosen]));
    ComputePairs(PairFunction::kSquaredDistance, points.SliceRows(rows[chosen], 1), sample,
                 distances);
    double total = 0;
    for (size_t i = 0; i < rows.size(); ++i) {
      nearest[i] = std::min(nearest[i], distances[i]);
      total += nearest[i];
    }
    double remaining = random.NextUniform() * total;
    for (chosen = 0; chosen + 1 < rows.size() && remaining >= nearest[chosen]; ++chosen) {
      remaining -= nearest[chosen];
    }
  }
  return centroids;
}

// Removes half of `rows` and returns it. The cut is normal to the line between two random members.
std::vector<uint32_t> SplitInHalf(MatrixView points, std::vector<uint32_t>& rows, Random& random) {
  random.Shuffle(rows);
  const Matrix distances =
      ComputePairs(PairFunction::kSquaredDistance, GatherRows(points, rows),
                   PackedVectors(GatherRows(points, std::span(rows).first(2))));
  std::vector<std::pair<float, uint32_t>> order;
  order.reserve(rows.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    order.emplace_back(distances.row(i)[0] - distances.row(i)[1], rows[i]);
  }
  std::ranges::sort(order);
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = order[i].second;
  std::vector<uint32_t> upper_half(rows.begin() + rows.size() / 2, rows.end());
  rows.resize(rows.size() / 2);
  return upper_half;
}

// Gives the centroids of the smallest clusters to halves of the largest. The points of a dissolved
// cluster belong to none afterwards. If `only_empty` is set, no points are affected that way.
void Rebalance(MatrixView points, Weights weights, bool only_empty, Members& members,
               Random& random) {
  std::vector<std::pair<double, uint32_t>> sizes;
  std::priority_queue<std::pair<double, uint32_t>> largest;
  const auto push_if_divisible = [&](uint32_t i) {
    if (members[i].size() > 1) largest.emplace(SumWeights(weights, members[i]), i);
  };
  for (uint32_t i = 0; i < members.size(); ++i) {
    sizes.emplace_back(SumWeights(weights, members[i]), i);
    push_if_divisible(i);
  }
  std::ranges::sort(sizes);
  for (const auto& [size, small] : sizes) {
    if (largest.empty()) break;
    const auto [largest_size, large] = largest.top();
    if (size > 0 && (only_empty || largest_size < kMaxSizeRatio * size)) break;
    largest.pop();
    members[small] = SplitInHalf(points, members[large], random);
    push_if_divisible(small);
    push_if_divisible(large);
  }
}

template <typename Rows, typename GetWeight>
void ComputeMeanOfRows(MatrixView points, const Rows& rows, GetWeight get_weight,
                       std::span<float> mean) {
  std::vector<double> sum(points.dimension());
  double total_weight = 0;
  for (const size_t row : rows) {
    const float* point = points.row(row).data();
    const double weight = get_weight(row);
    for (size_t i = 0; i < sum.size(); ++i) sum[i] += weight * point[i];
    total_weight += weight;
  }
  for (size_t i = 0; i < sum.size(); ++i) mean[i] = static_cast<float>(sum[i] / total_weight);
}

// Lloyd's algorithm. Returns the members whose means are the final `centroids`.
Members Iterate(MatrixView points, Weights weights, int iteration_count, Matrix& centroids,
                Random& random) {
  Members members;
  for (int iteration = 1; iteration <= iteration_count; ++iteration) {
    members = ListClusterMembers(FindNearestColumns(points, PackedVectors(centroids)),
                                 centroids.row_count());
    Rebalance(points, weights, /*only_empty=*/iteration == iteration_count, members, random);
    for (size_t i = 0; i < members.size(); ++i) {
      ComputeMeanOfRows(
          points, members[i], [&](size_t row) { return weights[row]; }, centroids.row(i));
    }
  }
  return members;
}

// Gives each branch one cluster, and each further cluster to the branch whose clusters are largest.
std::vector<size_t> ApportionClusters(const Members& branches, Weights weights,
                                      size_t cluster_count) {
  std::vector<size_t> counts(branches.size(), 1);
  std::vector<double> sizes;
  for (const auto& rows : branches) sizes.push_back(SumWeights(weights, rows));
  std::priority_queue<std::pair<double, size_t>> mean_sizes;
  const auto push_branch = [&](size_t i) {
    if (counts[i] == branches[i].size()) return;
    mean_sizes.emplace(sizes[i] / (counts[i] + 0.5), i);
  };
  for (size_t i = 0; i < branches.size(); ++i) push_branch(i);
  for (size_t assigned = branches.size(); assigned < cluster_count; ++assigned) {
    const size_t branch = mean_sizes.top().second;
    mean_sizes.pop();
    ++counts[branch];
    push_branch(branch);
  }
  return counts;
}

// Appends `cluster_count` centroids to `centroids` and returns their members.
Members Subdivide(MatrixView points, Weights weights, size_t cluster_count, Matrix& centroids,
                  Random& random) {
  const size_t branch_count =
      cluster_count <= kMaxBranching
          ? cluster_count
          : std::min(kMaxBranching, static_cast<size_t>(std::sqrt(cluster_count)));
  Matrix branch_centroids = ChooseInitialCentroids(points, branch_count, random);
  Members branches = Iterate(points, weights, kIterationCount, branch_centroids, random);
  if (branch_count == cluster_count) {
    centroids.AppendRows(branch_centroids);
    return branches;
  }

  const std::vector<size_t> counts = ApportionClusters(branches, weights, cluster_count);
  Members members;
  for (size_t i = 0; i < branch_count; ++i) {
    std::vector<float> branch_weights;
    for (const uint32_t row : branches[i]) branch_weights.push_back(weights[row]);
    for (auto& rows :
         Subdivide(GatherRows(points, branches[i]), branch_weights, counts[i], centroids, random)) {
      for (uint32_t& row : rows) row = branches[i][row];
      members.push_back(std::move(rows));
    }
  }
  return members;
}

}  // namespace

Clustering RunKMeans(MatrixView points, size_t cluster_count, uint64_t seed, Weights weights) {
  const std::vector<float> unit_weights(weights.empty() ? points.row_count() : 0, 1);
  if (weights.empty()) weights = unit_weights;
  CHECK_GE(cluster_count, 1U);
  CHECK_LE(cluster_count, points.row_count());
  Random random(seed);
  Clustering result{Matrix(0, points.dimension()), std::vector<uint32_t>(points.row_count())};
  Members members = Subdivide(points, weights, cluster_count, result.centroids, random);
  if (cluster_count <= kMaxGlobalClusterCount) {
    members = Iterate(points, weights, kGlobalIterationCount, result.centroids, random);
  }
  for (uint32_t cluster = 0; cluster < cluster_count; ++cluster) {
    for (const uint32_t row : members[cluster]) result.assignments[row] = cluster;
  }
  return result;
}

std::vector<std::vector<uint32_t>> ListClusterMembers(std::span<const uint32_t> assignments,
                                                      size_t cluster_count) {
  Members members(cluster_count);
  for (uint32_t row = 0; row < assignments.size(); ++row) members[assignments[row]].push_back(row);
  return members;
}

void ComputeMean(MatrixView points, std::span<float> mean) {
  ComputeMeanOfRows(
      points, std::views::iota(size_t{0}, points.row_count()), [](size_t) { return 1; }, mean);
}

}  // namespace flashvec

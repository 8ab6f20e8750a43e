#include "index/kernels/cluster_refinement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"

namespace flashvec {
namespace {

using Clusters = std::vector<std::vector<uint32_t>>;

constexpr size_t kRoundCount = 4;
constexpr size_t kCandidateCount = 8;

struct RowCandidates {
  uint32_t row = 0;
  // The nearest clusters, nearest first.
  std::array<uint32_t, kCandidateCount> clusters = {};
  // How much farther the others are than the first, in total.
  float regret = 0;
};

RowCandidates SelectCandidates(uint32_t row, std::span<const float> distances) {
  std::array<std::pair<float, uint32_t>, kCandidateCount> nearest;
  nearest.fill({INFINITY, 0});
  for (uint32_t cluster = 0; cluster < distances.size(); ++cluster) {
    if (distances[cluster] >= nearest.back().first) continue;
    size_t rank = kCandidateCount - 1;
    for (; rank > 0 && distances[cluster] < nearest[rank - 1].first; --rank) {
      nearest[rank] = nearest[rank - 1];
    }
    nearest[rank] = {distances[cluster], cluster};
  }
  RowCandidates candidates{.row = row};
  for (size_t rank = 0; rank < std::min(kCandidateCount, distances.size()); ++rank) {
    candidates.clusters[rank] = nearest[rank].second;
    candidates.regret += nearest[rank].first - nearest[0].first;
  }
  return candidates;
}

void ReassignRows(MatrixView points, size_t capacity, Clusters& clusters) {
  Matrix means(clusters.size(), points.dimension());
  for (size_t i = 0; i < clusters.size(); ++i) {
    ComputeMean(GatherRows(points, clusters[i]), means.row(i));
  }
  const PackedVectors columns(means);
  std::vector<RowCandidates> rows;
  for (std::vector<uint32_t>& members : clusters) {
    const Matrix distances =
        ComputePairs(PairFunction::kSquaredDistance, GatherRows(points, members), columns);
    for (size_t i = 0; i < members.size(); ++i) {
      rows.push_back(SelectCandidates(members[i], distances.row(i)));
    }
    members.clear();
  }
  std::ranges::stable_sort(rows, std::greater<>(), &RowCandidates::regret);

  const auto is_full = [&](uint32_t cluster) { return clusters[cluster].size() == capacity; };
  std::vector<uint32_t> remaining_rows;
  for (const RowCandidates& candidates : rows) {
    const auto* cluster = std::ranges::find_if_not(candidates.clusters, is_full);
    (cluster == candidates.clusters.end() ? remaining_rows : clusters[*cluster])
        .push_back(candidates.row);
  }
  std::vector<uint32_t> open_clusters(clusters.size());
  std::iota(open_clusters.begin(), open_clusters.end(), 0);
  for (const uint32_t row : remaining_rows) {
    std::erase_if(open_clusters, is_full);
    const auto get_distance = [&](uint32_t cluster) {
      return ComputeSquaredDistance(points.row(row), means.row(cluster));
    };
    clusters[std::ranges::min(open_clusters, {}, get_distance)].push_back(row);
  }
  std::erase(clusters, std::vector<uint32_t>());
}

}  // namespace

void RefineClusters(MatrixView points, size_t capacity, Clusters& clusters) {
  for (size_t round = 0; round < kRoundCount && clusters.size() > 1; ++round) {
    ReassignRows(points, capacity, clusters);
  }
}

}  // namespace flashvec

// Deterministic Euclidean k-means with clusters of similar size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "util/matrix.h"

namespace flashvec {

struct Clustering {
  Matrix centroids;                   // The mean of each cluster's points.
  std::vector<uint32_t> assignments;  // The cluster of each point.
};

// Divides `points` into `cluster_count` non-empty clusters; `cluster_count` is from 1 to the number
// of points. Oversized clusters are split at the expense of undersized ones, also if their points
// are identical, so few exceed twice the mean size. Large counts are reached by recursive
// subdivision in O(points * log(cluster_count)) time. With `weights`, one positive value for each
// point, the size of a cluster is the sum of its weights, and means are weighted.
Clustering RunKMeans(MatrixView points, size_t cluster_count, uint64_t seed,
                     std::span<const float> weights = {});

// Returns for each cluster the indices of its points in ascending order.
std::vector<std::vector<uint32_t>> ListClusterMembers(std::span<const uint32_t> assignments,
                                                      size_t cluster_count);

// Writes the mean of the non-empty `points`, accumulated in double precision, to `mean`.
void ComputeMean(MatrixView points, std::span<float> mean);

}  // namespace flashvec

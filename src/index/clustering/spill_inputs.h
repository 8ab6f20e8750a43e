// The list centroids and training queries that partitions exchange in order to place copies.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "flashvec/internal/routing.pb.h"
#include "index/clustering/list_clustering.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

// The number of training queries that have a typical vector among their possible results.
inline constexpr size_t kTrainingNeighborCount = 192;

size_t CountLists(const pb::PartitionModel& model);

// Every vector whose row is a multiple of this is a training query.
size_t GetTrainingQueryStride(const ClusteringOptions& options);

// Adds list centroids and training queries to `model`, which has the groups and primary lists of
// the partition's `vectors`.
void AddSpillInputs(const ClusteringOptions& options, MatrixView vectors,
                    pb::PartitionModel& model);

// A probability that falls linearly from 1 at the score `start` to 0 at `end`.
struct Ramp {
  float start = 0;
  float end = 0;

  // The probability at `score`, before clamping, is (score - end) * GetSlope().
  float GetSlope() const { return end - start > 1e-30F ? 1 / (start - end) : 0; }
};

// The decoded contents of a PartitionNeighborhood. The own partition's lists and queries come
// first.
struct SpillInputs {
  // The own partition is not empty. Without states, ramps and prices are zero.
  SpillInputs(const PartitionNeighborhood& neighborhood, size_t dimension);

  Matrix list_centroids;
  std::vector<ListId> list_ids;
  std::vector<float> list_biases;
  std::vector<float> list_prices;

  Matrix queries;  // As base vectors, so not scaled to unit length for inner product.
  std::vector<uint32_t> query_lists;  // The primary list of each, as an index into the above.
  std::vector<Ramp> result_ramps;
  std::vector<Ramp> read_ramps;
};

}  // namespace flashvec

#include "index/clustering/partition_tree.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/kernels/kmeans.h"
#include "index/routing/centroid_tree.h"
#include "index/types.h"
#include "util/byte_io.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kPartitionSize = 40'000;
constexpr uint64_t kMinPartitionSize = 2'000;
// Enough for the cut to follow the geometry. Overlap evens out the sizes, and smaller partitions
// make queries read more lists.
constexpr uint64_t kMinPartitionsPerShard = 5;

// Also the largest number of partitions that share a set of identical vectors.
constexpr size_t kAssignmentCandidateCount = 32;
constexpr size_t kVotingVectorCount = 2'048;
// Seen from a point this many times farther from the origin than any centroid, the order of the
// centroids by distance is nearly that by inner product.
constexpr float kQueryNormRatio = 32;

// Appends to `centroids` one copy of a vector for each `rows_per_partition` of its occurrences in
// `sample`, and returns the rows of all other vectors. k-means would produce slightly different
// centroids for such a set, and the nearest one would receive all of it.
std::vector<uint32_t> SeparateFrequentVectors(MatrixView sample, size_t rows_per_partition,
                                              Matrix& centroids) {
  std::vector<std::pair<uint64_t, uint32_t>> hashes;
  for (uint32_t row = 0; row < sample.row_count(); ++row) {
    const std::span<const float> vector = sample.row(row);
    hashes.emplace_back(
        HashBytes({reinterpret_cast<const char*>(vector.data()), vector.size_bytes()}), row);
  }
  std::ranges::sort(hashes);
  std::vector<uint32_t> other_rows;
  for (size_t first = 0, end = 0; first < hashes.size(); first = end) {
    while (end < hashes.size() && hashes[end].first == hashes[first].first) ++end;
    const size_t copy_count = (end - first) / rows_per_partition;
    for (size_t i = 0; i < copy_count; ++i) centroids.AppendRow(sample.row(hashes[first].second));
    for (size_t i = first + copy_count * rows_per_partition; i < end; ++i) {
      other_rows.push_back(hashes[i].second);
    }
  }
  return other_rows;
}

}  // namespace

uint32_t ChoosePartitionCount(uint64_t vector_count, uint32_t shard_count) {
  const uint64_t for_size = (vector_count + kPartitionSize - 1) / kPartitionSize;
  const uint64_t for_balance = std::min(
      kMinPartitionsPerShard * shard_count,
      std::max(vector_count / kMinPartitionSize, std::min<uint64_t>(vector_count, shard_count)));
  return std::max({for_size, shard_count > 1 ? for_balance : 1, uint64_t{1}});
}

Matrix TrainPartitionCentroids(MatrixView sample, uint32_t partition_count, uint64_t seed) {
  const size_t count = std::min<size_t>(partition_count, sample.row_count());
  CHECK_GT(count, 0U);
  Matrix centroids(0, sample.dimension());
  // Leaves at least one centroid, and one row for each centroid, to k-means.
  const size_t rows_per_partition = sample.row_count() / count + 1;
  std::vector<uint32_t> rows = SeparateFrequentVectors(sample, rows_per_partition, centroids);
  const size_t remaining_count = count - centroids.row_count();
  for (uint32_t row = 0; rows.size() < remaining_count; ++row) rows.push_back(row);
  centroids.AppendRows(RunKMeans(GatherRows(sample, rows), remaining_count, seed).centroids);
  return centroids;
}

std::vector<pb::PartitionEdge> RankPartitions(const PartitionVotes& votes, size_t limit) {
  std::vector<std::pair<uint32_t, uint32_t>> ranked(votes.begin(), votes.end());
  std::ranges::stable_sort(ranked, std::greater<>(), [](const auto& vote) { return vote.second; });
  std::vector<pb::PartitionEdge> edges(std::min(limit, ranked.size()));
  for (size_t i = 0; i < edges.size(); ++i) {
    edges[i].set_partition(ranked[i].first);
    edges[i].set_weight(ranked[i].second);
  }
  return edges;
}

PartitionTree::PartitionTree(size_t dimension, float max_norm,
                             std::shared_ptr<const CentroidTree> tree)
    : dimension_(dimension), max_norm_(max_norm), tree_(std::move(tree)) {}

PartitionTree PartitionTree::Build(MatrixView centroids) {
  CHECK_GT(centroids.row_count(), 0U);
  Cells cells(centroids.dimension());
  cells.centroids.ReserveRows(centroids.row_count());
  float max_squared_norm = 0;
  for (size_t i = 0; i < centroids.row_count(); ++i) {
    cells.Append(centroids.row(i), 0, 0);
    max_squared_norm = std::max(max_squared_norm, ComputeSquaredNorm(centroids.row(i)));
  }
  return {centroids.dimension(), std::sqrt(max_squared_norm),
          std::make_shared<CentroidTree>(PairFunction::kSquaredDistance, cells)};
}

absl::StatusOr<PartitionTree> PartitionTree::Parse(std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const uint16_t dimension, reader.ReadValue<uint16_t>());
  ASSIGN_OR_RETURN(const float max_norm, reader.ReadValue<float>());
  ASSIGN_OR_RETURN(CentroidTree tree,
                   CentroidTree::Read(PairFunction::kSquaredDistance, dimension, reader));
  RETURN_IF_ERROR(reader.ExpectEnd());
  if (tree.leaf_count() == 0) return absl::DataLossError("partition tree has no partitions");
  return PartitionTree(dimension, max_norm, std::make_shared<CentroidTree>(std::move(tree)));
}

std::string PartitionTree::Serialize() const {
  std::string bytes;
  AppendValue<uint16_t>(dimension_, bytes);
  AppendValue(max_norm_, bytes);
  tree_->AppendTo(bytes);
  return bytes;
}

uint32_t PartitionTree::partition_count() const { return tree_->leaf_count(); }

std::vector<uint32_t> PartitionTree::AssignPartitions(MatrixView vectors,
                                                      std::span<const uint64_t> ids) const {
  CHECK_EQ(vectors.row_count(), ids.size());
  CentroidTree::SearchState state;
  std::vector<uint32_t> partitions(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) {
    const auto best = tree_->FindLeaves(vectors.row(row), kAssignmentCandidateCount, state);
    const size_t tie_count = std::ranges::count(best, best[0].score, &ScoredLeaf::score);
    partitions[row] = best[MixBits(ids[row]) % tie_count].leaf;
  }
  return partitions;
}

Matrix PartitionTree::LocateQueries(Metric metric, MatrixView queries) const {
  Matrix points(queries);
  if (metric != kInnerProduct) return points;
  for (float& value : std::span(points.data(), points.row_count() * points.dimension())) {
    value *= kQueryNormRatio * max_norm_;
  }
  return points;
}

std::vector<uint32_t> PartitionTree::SpreadPoints(MatrixView points,
                                                  std::span<const uint64_t> hashes,
                                                  size_t choice_count) const {
  CentroidTree::SearchState state;
  std::vector<uint32_t> partitions(hashes.size());
  for (size_t row = 0; row < hashes.size(); ++row) {
    const auto best = tree_->FindLeaves(points.row(row), kAssignmentCandidateCount, state);
    partitions[row] = best[hashes[row] % std::min(choice_count, best.size())].leaf;
  }
  return partitions;
}

PartitionVotes PartitionTree::VoteForPartitions(MatrixView points, uint32_t vote_count) const {
  CentroidTree::SearchState state;
  PartitionVotes votes;
  const size_t voter_count = std::min(kVotingVectorCount, points.row_count());
  for (size_t voter = 0; voter < voter_count; ++voter) {
    const auto point = points.row(voter * points.row_count() / voter_count);
    uint32_t rank = 0;
    for (const ScoredLeaf& best : tree_->FindLeaves(point, vote_count, state)) {
      votes[best.leaf] += vote_count / ++rank;
    }
  }
  return votes;
}

}  // namespace flashvec

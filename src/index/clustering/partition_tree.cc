#include "index/clustering/partition_tree.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/clustering/score_space.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/centroid_tree.h"
#include "index/types.h"
#include "util/byte_io.h"
#include "util/hash.h"
#include "util/portable_math.h"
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
// Under inner product, a partition's best rows exceed its centroid's product with a unit-length
// query by about this share of its radius. The centroids alone favor narrow partitions: those of
// frequent kinds of row, which a query for a rare kind hardly needs.
constexpr float kBestRowRadiusShare = 0.5F;
// Under inner product a few partitions are the best for most queries, so a query's owner is the
// nearest in direction of this many.
constexpr size_t kOwnerCandidateCount = 16;

// Beyond this many partitions, the results of a frequent kind of inner-product query would lie in
// more than a training query searches.
constexpr double kMaxUnweightedPartitionCount = 50'000;

Matrix AppendComponents(MatrixView vectors, std::span<const float> components) {
  Matrix points(vectors.row_count(), vectors.dimension() + 1);
  for (size_t row = 0; row < points.row_count(); ++row) {
    *std::ranges::copy(vectors.row(row), points.row(row).begin()).out = components[row];
  }
  return points;
}

// Returns `vectors`, or a copy in `buffer` with their weighted norms as one more component.
MatrixView AppendNorms(MatrixView vectors, float norm_weight, Matrix& buffer) {
  if (norm_weight == 0) return vectors;
  std::vector<float> norms(vectors.row_count());
  for (size_t row = 0; row < norms.size(); ++row) {
    norms[row] = std::min(norm_weight * std::sqrt(ComputeSquaredNorm(vectors.row(row))),
                          kMaxComponentMagnitude);
  }
  return buffer = AppendComponents(vectors, norms);
}

// Appends to `cells` one copy of a vector for each `rows_per_partition` of its occurrences in
// `sample`, and returns the rows of all other vectors. k-means would produce slightly different
// centroids for such a set, and the nearest one would receive all of it.
std::vector<uint32_t> SeparateFrequentVectors(MatrixView sample, size_t rows_per_partition,
                                              Cells& cells) {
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
    for (size_t i = 0; i < copy_count; ++i) cells.Append(sample.row(hashes[first].second), 0, 0);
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

float ChooseNormWeight(Metric metric, uint32_t partition_count) {
  if (metric != kInnerProduct || partition_count <= kMaxUnweightedPartitionCount) return 0;
  return PortableLog2(partition_count / kMaxUnweightedPartitionCount) / 2;
}

Cells TrainPartitionCells(MatrixView sample, uint32_t partition_count, uint64_t seed,
                          float norm_weight) {
  const size_t count = std::min<size_t>(partition_count, sample.row_count());
  CHECK_GT(count, 0U);
  Cells cells(sample.dimension());
  // Leaves at least one centroid, and one row for each centroid, to k-means.
  const size_t rows_per_partition = sample.row_count() / count + 1;
  std::vector<uint32_t> rows = SeparateFrequentVectors(sample, rows_per_partition, cells);
  const size_t remaining_count = count - cells.size();
  for (uint32_t row = 0; rows.size() < remaining_count; ++row) rows.push_back(row);
  Matrix points = GatherRows(sample, rows);
  if (const auto inliers = ListInlierRows(points);
      inliers.size() < rows.size() && inliers.size() >= remaining_count) {
    points = GatherRows(points, inliers);
  }
  Matrix buffer;
  const Clustering clustering =
      RunKMeans(AppendNorms(points, norm_weight, buffer), remaining_count, seed);
  for (size_t cluster = 0;
       const auto& members : ListClusterMembers(clustering.assignments, remaining_count)) {
    AppendMeanCell(GatherRows(points, members), cells);
    if (norm_weight > 0) cells.biases.back() = clustering.centroids.row(cluster++).back();
  }
  return cells;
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

std::vector<uint32_t> ListPartitions(std::span<const pb::PartitionEdge> edges) {
  std::vector<uint32_t> partitions(edges.size());
  std::ranges::transform(edges, partitions.begin(), &pb::PartitionEdge::partition);
  return partitions;
}

struct PartitionTree::Trees {
  const CentroidTree& GetQueryTree() const { return by_product ? *by_product : by_distance; }

  uint16_t dimension;
  float max_norm;
  float norm_weight;
  CentroidTree by_distance;
  // Only under inner product, with the norm and the bias of each leaf.
  std::optional<CentroidTree> by_product;
  std::vector<float> norms;
  std::vector<float> biases;
};

PartitionTree::PartitionTree(Trees trees) : trees_(std::make_shared<Trees>(std::move(trees))) {}

PartitionTree PartitionTree::Build(Metric metric, Cells cells, float norm_weight) {
  CHECK_GT(cells.size(), 0U);
  std::vector<float> norms(cells.size());
  for (size_t i = 0; i < norms.size(); ++i) {
    norms[i] = std::sqrt(ComputeSquaredNorm(cells.centroids.row(i)));
  }
  // Without radii, the centroids keep the precision that tells neighbors apart.
  const std::vector<float> radii = std::exchange(cells.radii, std::vector<float>(norms.size()));
  Cells extended(0);
  if (norm_weight > 0) {
    extended.centroids = AppendComponents(cells.centroids, cells.biases);
    extended.radii = extended.biases = cells.radii;
  }
  Trees trees{static_cast<uint16_t>(cells.centroids.dimension()), std::ranges::max(norms),
              norm_weight,
              CentroidTree(PairFunction::kSquaredDistance, norm_weight > 0 ? extended : cells)};
  if (metric == kInnerProduct) {
    for (size_t i = 0; i < norms.size(); ++i) cells.biases[i] = -kBestRowRadiusShare * radii[i];
    trees.by_product.emplace(PairFunction::kNegatedDotProduct, cells);
    trees.norms = std::move(norms);
    trees.biases = std::move(cells.biases);
  }
  return PartitionTree(std::move(trees));
}

absl::StatusOr<PartitionTree> PartitionTree::Parse(std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const uint16_t dimension, reader.ReadValue<uint16_t>());
  ASSIGN_OR_RETURN(const float max_norm, reader.ReadValue<float>());
  ASSIGN_OR_RETURN(const float norm_weight, reader.ReadValue<float>());
  ASSIGN_OR_RETURN(CentroidTree by_distance,
                   CentroidTree::Read(PairFunction::kSquaredDistance,
                                      dimension + (norm_weight == 0 ? 0 : 1), reader));
  const size_t partition_count = by_distance.leaf_count();
  Trees trees{dimension, max_norm, norm_weight, std::move(by_distance)};
  ASSIGN_OR_RETURN(const uint8_t has_products, reader.ReadValue<uint8_t>());
  if (has_products != 0) {
    ASSIGN_OR_RETURN(trees.by_product,
                     CentroidTree::Read(PairFunction::kNegatedDotProduct, dimension, reader));
    ASSIGN_OR_RETURN(trees.norms, reader.ReadArray<float>(partition_count));
    ASSIGN_OR_RETURN(trees.biases, reader.ReadArray<float>(partition_count));
  }
  RETURN_IF_ERROR(reader.ExpectEnd());
  if (partition_count == 0 || trees.GetQueryTree().leaf_count() != partition_count) {
    return absl::DataLossError(
        absl::StrFormat("partition tree has %d leaves for rows and %d for queries", partition_count,
                        trees.GetQueryTree().leaf_count()));
  }
  return PartitionTree(std::move(trees));
}

std::string PartitionTree::Serialize() const {
  std::string bytes;
  AppendValue(trees_->dimension, bytes);
  AppendValue(trees_->max_norm, bytes);
  AppendValue(trees_->norm_weight, bytes);
  trees_->by_distance.AppendTo(bytes);
  AppendValue<uint8_t>(trees_->by_product ? 1 : 0, bytes);
  if (trees_->by_product) trees_->GetQueryTree().AppendTo(bytes);
  AppendArray(trees_->norms, bytes);
  AppendArray(trees_->biases, bytes);
  return bytes;
}

uint32_t PartitionTree::partition_count() const { return trees_->by_distance.leaf_count(); }
float PartitionTree::max_norm() const { return trees_->max_norm; }

std::vector<uint32_t> PartitionTree::AssignPartitions(MatrixView vectors,
                                                      std::span<const uint64_t> ids) const {
  CHECK_EQ(vectors.row_count(), ids.size());
  CentroidTree::SearchState state;
  Matrix buffer;
  const MatrixView points = AppendNorms(vectors, trees_->norm_weight, buffer);
  std::vector<uint32_t> partitions(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) {
    const auto best =
        trees_->by_distance.FindLeaves(points.row(row), kAssignmentCandidateCount, state);
    const size_t tie_count = std::ranges::count(best, best[0].score, &ScoredLeaf::score);
    partitions[row] = best[MixBits(ids[row]) % tie_count].leaf;
  }
  return partitions;
}

std::vector<uint32_t> PartitionTree::AssignQueryOwners(MatrixView queries) const {
  const auto get_negated_cosine = [&](const ScoredLeaf& best) {
    return (best.score - trees_->biases[best.leaf]) / std::max(trees_->norms[best.leaf], 1e-30F);
  };
  CentroidTree::SearchState state;
  std::vector<uint32_t> owners(queries.row_count());
  for (size_t row = 0; row < owners.size(); ++row) {
    const auto best =
        trees_->GetQueryTree().FindLeaves(queries.row(row), kOwnerCandidateCount, state);
    owners[row] =
        (trees_->by_product ? std::ranges::min(best, {}, get_negated_cosine) : best[0]).leaf;
  }
  return owners;
}

std::vector<uint32_t> PartitionTree::FindResultPartitions(std::span<const float> query,
                                                          size_t count) const {
  thread_local CentroidTree::SearchState state;
  const auto leaves = trees_->GetQueryTree().FindLeaves(query, count, state);
  std::vector<uint32_t> partitions(leaves.size());
  std::ranges::transform(leaves, partitions.begin(), &ScoredLeaf::leaf);
  return partitions;
}

PartitionVotes PartitionTree::VoteForPartitions(MatrixView queries, uint32_t vote_count) const {
  PartitionVotes votes;
  const size_t voter_count = std::min(kVotingVectorCount, queries.row_count());
  for (size_t voter = 0; voter < voter_count; ++voter) {
    const auto query = queries.row(voter * queries.row_count() / voter_count);
    for (uint32_t rank = 0; const uint32_t partition : FindResultPartitions(query, vote_count)) {
      votes[partition] += vote_count / ++rank;
    }
  }
  return votes;
}

}  // namespace flashvec

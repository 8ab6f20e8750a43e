// ProposeListEntries of list_clustering.h: spilling by the SOAR loss.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "index/dense_kernels.h"
#include "index/kmeans.h"
#include "index/list_clustering.h"
#include "index/selection.h"

namespace flashvec {
namespace {

constexpr size_t kBatchSize = 256;
constexpr size_t kCoarseGroupCount = 512;
constexpr size_t kVotesPerVector = 12;
constexpr size_t kBatchGroupCount = 96;
constexpr size_t kCandidateListCount = 64;
constexpr float kSoarLambda = 1;
constexpr double kProposalFactor = 1.3;

// The groups of a partition, first, and of its neighbors.
struct NearbyGroups {
  NearbyGroups(const PartitionNeighborhood& neighborhood, size_t dimension)
      : centroids(0, dimension) {
    Append(neighborhood.own);
    for (const pb::PartitionModel* model : neighborhood.neighbors) Append(*model);
  }

  void Append(const pb::PartitionModel& model) {
    const size_t dimension = centroids.dimension();
    uint32_t first_list = 0;
    for (const uint32_t size : model.group_sizes()) {
      first_lists.push_back({model.partition(), first_list});
      lists.emplace_back(model.list_centroids().data() + first_list * dimension, size, dimension);
      centroids.ResizeRows(lists.size());
      ComputeMean(lists.back(), centroids.row(lists.size() - 1));
      first_list += size;
    }
  }

  Matrix centroids;
  std::vector<ListId> first_lists;
  std::vector<MatrixView> lists;
};

// Returns for each vector the nearest list that has room.
std::vector<uint32_t> AssignPrimaries(MatrixView vectors, MatrixView centroids, size_t capacity) {
  const PackedVectors packed(centroids);
  std::vector<uint32_t> lists = FindNearestColumns(vectors, packed);
  std::vector<size_t> sizes(centroids.row_count());
  std::vector<uint32_t> overflow_rows;
  for (uint32_t row = 0; row < lists.size(); ++row) {
    if (++sizes[lists[row]] > capacity) overflow_rows.push_back(row);
  }
  std::vector<float> distances(sizes.size());
  for (const uint32_t row : overflow_rows) {
    ComputePairs(PairFunction::kSquaredDistance, vectors.SliceRows(row, 1), packed, distances);
    for (size_t i = 0; i < sizes.size(); ++i) {
      if (sizes[i] >= capacity) distances[i] = HUGE_VALF;
    }
    lists[row] = FindMinimum(distances);
    ++sizes[lists[row]];
  }
  return lists;
}

// Returns the groups that most of `batch` are near.
std::vector<uint32_t> ChooseGroups(const NearbyGroups& groups, const PackedVectors& packed_groups,
                                   MatrixView batch, Selector& selector) {
  Matrix mean(1, batch.dimension());
  ComputeMean(batch, mean.row(0));
  const Matrix coarse = ComputePairs(PairFunction::kSquaredDistance, mean, packed_groups);
  const auto nearest = selector.SelectSmallest(coarse.row(0), kCoarseGroupCount);
  const std::vector<uint32_t> candidates(nearest.begin(), nearest.end());
  const Matrix distances = ComputePairs(PairFunction::kSquaredDistance, batch,
                                        PackedVectors(GatherRows(groups.centroids, candidates)));
  std::vector<float> votes(candidates.size());
  for (size_t row = 0; row < batch.row_count(); ++row) {
    float rank = 0;
    for (const uint32_t i : selector.SelectSmallest(distances.row(row), kVotesPerVector)) {
      votes[i] -= 1 / ++rank;
    }
  }
  std::vector<uint32_t> chosen;
  for (const uint32_t i : selector.SelectSmallest(votes, kBatchGroupCount)) {
    chosen.push_back(candidates[i]);
  }
  return chosen;
}

}  // namespace

uint32_t GetMaxCopies(const ClusteringOptions& options) {
  return static_cast<uint32_t>(options.copies * kProposalFactor);
}

std::vector<EntryProposal> ProposeListEntries(const ClusteringOptions& options,
                                              const PartitionNeighborhood& neighborhood,
                                              MatrixView vectors) {
  if (vectors.row_count() == 0) return {};
  const size_t dimension = vectors.dimension();
  const pb::PartitionModel& own = neighborhood.own;
  const MatrixView own_lists(own.list_centroids().data(), own.list_centroids_size() / dimension,
                             dimension);
  const std::vector<uint32_t> primaries =
      AssignPrimaries(vectors, own_lists, options.list_capacity);
  std::vector<EntryProposal> proposals;
  for (uint32_t row = 0; row < primaries.size(); ++row) {
    proposals.push_back({row, {own.partition(), primaries[row]}, 0, true});
  }
  if (options.copies == 1) return proposals;

  const NearbyGroups groups(neighborhood, dimension);
  const PackedVectors packed_groups(groups.centroids);
  const size_t batch_count = (vectors.row_count() + kBatchSize - 1) / kBatchSize;
  const size_t copy_count = GetMaxCopies(options);
  Selector selector;
  PackedVectors packed_residuals;
  for (const auto& rows :
       ListClusterMembers(RunKMeans(vectors, batch_count, options.seed).assignments, batch_count)) {
    const Matrix batch = GatherRows(vectors, rows);
    Matrix centroids(0, dimension);
    std::vector<ListId> ids;
    for (const uint32_t group : ChooseGroups(groups, packed_groups, batch, selector)) {
      centroids.AppendRows(groups.lists[group]);
      for (ListId id = groups.first_lists[group]; ids.size() < centroids.row_count(); ++id.index) {
        ids.push_back(id);
      }
    }
    const Matrix distances =
        ComputePairs(PairFunction::kSquaredDistance, batch, PackedVectors(centroids));
    for (size_t i = 0; i < rows.size(); ++i) {
      const auto candidates = selector.SelectSmallest(distances.row(i), kCandidateListCount);
      Matrix residuals = GatherRows(centroids, candidates);
      residuals.AppendRow(own_lists.row(primaries[rows[i]]));
      for (size_t j = 0; j < residuals.row_count(); ++j) {
        std::ranges::transform(residuals.row(j), batch.row(i), residuals.row(j).begin(),
                               std::minus<>());
      }
      packed_residuals.Assign(residuals.view().SliceRows(0, candidates.size()));
      std::vector<float> losses;
      for (const uint32_t candidate : candidates) {
        const bool is_primary = ids[candidate] == proposals[rows[i]].list;
        losses.push_back(is_primary ? HUGE_VALF : distances.row(i)[candidate]);
      }
      const float unit = std::max(distances.row(i)[candidates.back()], 1e-30F);
      std::vector<float> products(candidates.size());
      size_t chosen = candidates.size();
      for (size_t copy = 1; copy < copy_count; ++copy) {
        ComputePairs(PairFunction::kNegatedDotProduct, residuals.view().SliceRows(chosen, 1),
                     packed_residuals, products);
        const float squared_norm = std::max(ComputeSquaredNorm(residuals.row(chosen)), 1e-30F);
        for (size_t j = 0; j < losses.size(); ++j) {
          losses[j] += kSoarLambda * products[j] / squared_norm * products[j];
        }
        chosen = FindMinimum(losses);
        if (losses[chosen] == HUGE_VALF) break;
        proposals.push_back({rows[i], ids[candidates[chosen]], -losses[chosen] / unit, false});
        losses[chosen] = HUGE_VALF;
      }
    }
  }
  std::ranges::stable_sort(proposals, {}, &EntryProposal::row);
  return proposals;
}

}  // namespace flashvec

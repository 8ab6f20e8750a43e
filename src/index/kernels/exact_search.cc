#include "index/kernels/exact_search.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <numeric>

#include <absl/log/check.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/selection.h"

namespace flashvec {
namespace {

// The packed vectors stay in the L2 cache while all queries pass over them.
constexpr size_t kPackedValueCount = size_t{64} * 1024;
constexpr size_t kQueryBatch = 32;

}  // namespace

ExactSearch::ExactSearch(Metric metric, MatrixView queries, size_t k)
    : metric_(metric),
      queries_(queries),
      k_(k),
      candidates_(queries.row_count()),
      bounds_(queries.row_count(), {std::numeric_limits<float>::infinity(), 0}) {
  CHECK_GT(k, 0U);
}

void ExactSearch::SetBounds(std::span<const Neighbor> bounds) {
  CHECK_EQ(bounds.size(), bounds_.size());
  bounds_.assign(bounds.begin(), bounds.end());
}

void ExactSearch::AddVectors(MatrixView vectors, std::span<const uint64_t> ids) {
  CHECK_EQ(vectors.row_count(), ids.size());
  if (ids.empty()) return;
  const PairFunction function = GetPairFunction(metric_);
  const size_t block_size = std::clamp<size_t>(kPackedValueCount / vectors.dimension(), 64, 1024);
  PackedVectors packed;
  Selector selector;
  std::vector<float> distances(kQueryBatch * block_size);
  for (size_t first_row = 0; first_row < ids.size(); first_row += block_size) {
    packed.Assign(vectors.SliceRows(first_row, std::min(block_size, ids.size() - first_row)));
    for (size_t query = 0; query < queries_.row_count(); ++query) {
      if (query % kQueryBatch == 0) {
        const size_t query_count = std::min(kQueryBatch, queries_.row_count() - query);
        ComputePairs(function, queries_.SliceRows(query, query_count), packed, distances);
      }
      const auto row =
          std::span(distances).subspan(query % kQueryBatch * packed.size(), packed.size());
      if (metric_ == kCosine) {
        for (float& distance : row) distance /= 2;
      }
      for (const uint32_t index : selector.SelectAtMost(row, bounds_[query].distance)) {
        const Neighbor neighbor{row[index], ids[first_row + index]};
        if (neighbor <= bounds_[query]) candidates_[query].push_back(neighbor);
      }
      if (candidates_[query].size() > k_ + k_ / 2) DropBeyondK(query);
    }
  }
}

void ExactSearch::AddVectors(MatrixView vectors, uint64_t first_id) {
  std::vector<uint64_t> ids(vectors.row_count());
  std::iota(ids.begin(), ids.end(), first_id);
  AddVectors(vectors, ids);
}

void ExactSearch::DropBeyondK(size_t query_index) {
  std::vector<Neighbor>& candidates = candidates_[query_index];
  std::ranges::nth_element(candidates, candidates.begin() + (k_ - 1), std::less<>());
  candidates.resize(k_);
  bounds_[query_index] = candidates.back();
}

std::vector<std::vector<Neighbor>> ExactSearch::Finish() && {
  for (size_t query = 0; query < candidates_.size(); ++query) {
    std::vector<Neighbor>& neighbors = candidates_[query];
    if (neighbors.size() > k_) DropBeyondK(query);
    std::ranges::sort(neighbors, std::less<>());
    neighbors.shrink_to_fit();
  }
  return std::move(candidates_);
}

std::vector<std::vector<Neighbor>> SearchExactly(Metric metric, MatrixView vectors,
                                                 MatrixView queries, size_t k) {
  ExactSearch search(metric, queries, k);
  search.AddVectors(vectors, uint64_t{0});
  return std::move(search).Finish();
}

}  // namespace flashvec

#include "index/kernels/exact_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include <absl/log/check.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/distance_ties.h"
#include "index/kernels/selection.h"

namespace flashvec {
namespace {

// The packed vectors stay in the L2 cache while all queries pass over them.
constexpr size_t kPackedValueCount = size_t{64} * 1024;
constexpr size_t kQueryBatch = 32;

constexpr ExactNeighbor kNoBound = {std::numeric_limits<double>::infinity(), 0};

// Sums in a fixed order, with independent partial sums that the compiler can vectorize.
template <typename Function>
double SumTerms(std::span<const float> left, std::span<const float> right, Function get_term) {
  constexpr size_t kLaneCount = 8;
  std::array<double, kLaneCount> sums{};
  size_t i = 0;
  for (; i + kLaneCount <= left.size(); i += kLaneCount) {
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      sums[lane] += get_term(left[i + lane], right[i + lane]);
    }
  }
  double sum = std::accumulate(sums.begin(), sums.end(), 0.0);
  for (; i < left.size(); ++i) sum += get_term(left[i], right[i]);
  return sum;
}

double ComputeMaxNorm(MatrixView vectors) {
  double squared_norm = 0;
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    squared_norm = std::max(
        squared_norm, -ComputeExactDistance(kInnerProduct, vectors.row(row), vectors.row(row)));
  }
  return std::sqrt(squared_norm);
}

// The largest result of ComputePairs for `query` and a vector whose norm is at most `max_norm` and
// whose exact distance is at most `distance`.
float GetFloat32Threshold(Metric metric, MatrixView query, double max_norm, double distance) {
  constexpr double kUnderflowError = 1e-30;
  const double relative_error = static_cast<double>(query.dimension() + 4) * 0x1p-23;
  if (metric == kCosine) distance *= 2;
  const double magnitude = metric == kInnerProduct ? ComputeMaxNorm(query) * max_norm : distance;
  return static_cast<float>(distance + relative_error * magnitude + kUnderflowError);
}

}  // namespace

double ComputeExactDistance(Metric metric, std::span<const float> left,
                            std::span<const float> right) {
  if (metric == kInnerProduct) {
    return -SumTerms(left, right, [](double a, double b) { return a * b; });
  }
  const double sum = SumTerms(left, right, [](double a, double b) { return (a - b) * (a - b); });
  return metric == kCosine ? sum / 2 : sum;
}

ExactNeighbor KeepNearest(size_t k, size_t max_tie_count, std::vector<ExactNeighbor>& neighbors) {
  if (neighbors.size() < k) return kNoBound;
  const auto kth = neighbors.begin() + static_cast<ptrdiff_t>(k - 1);
  std::nth_element(neighbors.begin(), kth, neighbors.end());
  const double limit = GetTieLimit(kth->distance);
  const auto is_farther = [limit](const ExactNeighbor& other) { return other.distance > limit; };
  neighbors.erase(std::remove_if(kth + 1, neighbors.end(), is_farther), neighbors.end());
  if (neighbors.size() < k + max_tie_count) return {std::nextafter(limit, kNoBound.distance), 0};
  std::nth_element(kth, kth + static_cast<ptrdiff_t>(max_tie_count), neighbors.end());
  neighbors.resize(k + max_tie_count);
  return neighbors.back();
}

ExactSearch::ExactSearch(Metric metric, MatrixView queries, size_t k, size_t max_tie_count)
    : metric_(metric),
      queries_(queries),
      k_(k),
      max_tie_count_(max_tie_count),
      candidates_(queries.row_count()),
      bounds_(queries.row_count(), kNoBound) {
  CHECK_GT(k, 0U);
}

void ExactSearch::SetBounds(std::span<const ExactNeighbor> bounds) {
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
  std::vector<float> distances(std::min(kQueryBatch, queries_.row_count()) *
                               std::min(block_size, ids.size()));
  for (size_t first_row = 0; first_row < ids.size(); first_row += block_size) {
    const MatrixView block =
        vectors.SliceRows(first_row, std::min(block_size, ids.size() - first_row));
    packed.Assign(block);
    const double max_norm = metric_ == kInnerProduct ? ComputeMaxNorm(block) : 0;
    for (size_t query = 0; query < queries_.row_count(); ++query) {
      if (query % kQueryBatch == 0) {
        const size_t query_count = std::min(kQueryBatch, queries_.row_count() - query);
        ComputePairs(function, queries_.SliceRows(query, query_count), packed, distances);
      }
      const auto row =
          std::span(distances).subspan(query % kQueryBatch * packed.size(), packed.size());
      // The float32 kernel only rules pairs out.
      const float threshold = GetFloat32Threshold(metric_, queries_.SliceRows(query, 1), max_norm,
                                                  bounds_[query].distance);
      for (const uint32_t index : selector.SelectAtMost(row, threshold)) {
        AddCandidate(query, {ComputeExactDistance(metric_, queries_.row(query), block.row(index)),
                             ids[first_row + index]});
      }
    }
  }
}

void ExactSearch::AddVectors(MatrixView vectors, uint64_t first_id) {
  std::vector<uint64_t> ids(vectors.row_count());
  std::iota(ids.begin(), ids.end(), first_id);
  AddVectors(vectors, ids);
}

void ExactSearch::AddCandidate(size_t query_index, const ExactNeighbor& neighbor) {
  if (neighbor > bounds_[query_index]) return;
  std::vector<ExactNeighbor>& candidates = candidates_[query_index];
  candidates.push_back(neighbor);
  if (candidates.size() < candidates.capacity() || candidates.size() <= k_ + k_ / 4) return;
  bounds_[query_index] =
      std::min(bounds_[query_index], KeepNearest(k_, max_tie_count_, candidates));
  candidates.reserve(candidates.size() * 3 / 2 + 1);
}

GroundTruth ExactSearch::Finish() && {
  GroundTruth result = std::move(*this).FinishUnordered();
  for (std::vector<ExactNeighbor>& neighbors : result) std::ranges::sort(neighbors);
  return result;
}

GroundTruth ExactSearch::FinishUnordered() && {
  for (std::vector<ExactNeighbor>& neighbors : candidates_) {
    KeepNearest(k_, max_tie_count_, neighbors);
    neighbors.shrink_to_fit();
  }
  return std::move(candidates_);
}

GroundTruth SearchExactly(Metric metric, MatrixView vectors, MatrixView queries, size_t k,
                          size_t max_tie_count) {
  ExactSearch search(metric, queries, k, max_tie_count);
  search.AddVectors(vectors, uint64_t{0});
  return std::move(search).Finish();
}

}  // namespace flashvec

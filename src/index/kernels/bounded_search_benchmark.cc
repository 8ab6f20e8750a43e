// One batch of the assign stage: 500 queries whose bounds admit 1 in `Arg` of 16,384 vectors.
#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include <benchmark/benchmark.h>

#include "index/kernels/bounded_search.h"
#include "index/kernels/exact_search.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

constexpr size_t kRowCount = 16'384;
constexpr size_t kQueryCount = 500;
constexpr size_t kDimension = 128;

struct Batch {
  explicit Batch(const benchmark::State& state) {
    std::iota(ids.begin(), ids.end(), 0);
    for (const auto& neighbors : SearchExactly(kL2, vectors, queries, kRowCount / state.range(0))) {
      bounds.push_back(neighbors.back());
    }
  }

  Matrix vectors = MakeGaussianMatrix(kRowCount, kDimension, 1);
  Matrix queries = MakeGaussianMatrix(kQueryCount, kDimension, 2);
  std::vector<uint64_t> ids = std::vector<uint64_t>(kRowCount);
  std::vector<ExactNeighbor> bounds;
};

void SearchAllPairs(benchmark::State& state) {
  const Batch batch(state);
  while (state.KeepRunningBatch(kRowCount * kQueryCount)) {
    ExactSearch search(kL2, batch.queries, kRowCount);
    search.SetBounds(batch.bounds);
    search.AddVectors(batch.vectors, batch.ids);
    benchmark::DoNotOptimize(std::move(search).Finish());
  }
}
BENCHMARK(SearchAllPairs)->Arg(2'000)->Arg(200)->Arg(40);

void SearchFilteredPairs(benchmark::State& state) {
  const Batch batch(state);
  const BoundedSearch search(kL2, batch.vectors, batch.ids);
  while (state.KeepRunningBatch(kRowCount * kQueryCount)) {
    benchmark::DoNotOptimize(search.Search(batch.queries, batch.bounds, kRowCount));
  }
}
BENCHMARK(SearchFilteredPairs)->Arg(2'000)->Arg(200)->Arg(40);

}  // namespace
}  // namespace flashvec

#include "index/encoding/pilot_index.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "index/exact_search.h"
#include "index/kmeans.h"
#include "index/list_format.h"
#include "index/merge.h"
#include "index/shard_scanner.h"
#include "util/hash.h"
#include "util/parallel.h"
#include "util/random.h"

namespace flashvec {
namespace {

// These bound the pilot's time to a few seconds.
constexpr size_t kMaxComponentCount = 8'000'000;
constexpr size_t kMaxRowCount = 64'000;
constexpr size_t kMaxQueryCount = 1000;
constexpr size_t kMaxMeasuredK = 1000;

constexpr size_t kMinQueryCount = 100;
constexpr size_t kCellSize = 160;
// A query on a real index reads about this many of a neighbor's copies.
constexpr size_t kCopyCount = 3;

using List = std::vector<char>;

std::vector<uint32_t> ShuffleRowIndices(size_t row_count, uint64_t seed) {
  std::vector<uint32_t> indices(row_count);
  std::iota(indices.begin(), indices.end(), 0);
  Random(seed).Shuffle(indices);
  return indices;
}

std::vector<size_t> ChooseKValues(size_t min_k, size_t max_k, size_t row_count) {
  // The loss falls as k grows, so a smaller k than requested errs toward more precision.
  max_k = std::min({max_k, kMaxMeasuredK, row_count / 20});
  std::vector<size_t> k_values;
  for (size_t k = min_k; k < max_k; k *= 10) k_values.push_back(k);
  k_values.push_back(max_k);
  return k_values;
}

// Encodes `rows` into as few lists as possible, with each row's index as its id.
std::vector<List> EncodeCell(const Codec& codec, MatrixView vectors, uint32_t cell,
                             std::span<const uint32_t> rows) {
  std::vector<List> lists((rows.size() - 1) / codec.list_capacity() + 1, List(codec.list_bytes()));
  for (uint32_t i = 0; i < lists.size(); ++i) {
    std::vector<ListEntry> entries;
    for (size_t j = i; j < rows.size(); j += lists.size()) entries.push_back({rows[j], rows[j]});
    EncodeList(codec, /*list_set_id=*/0, {cell, i}, entries, vectors, lists[i]);
  }
  return lists;
}

}  // namespace

PilotIndex::PilotIndex(MatrixView sample, MatrixView queries, const CodecOptions& options,
                       size_t min_k, size_t max_k)
    : metric_(options.metric), thread_count_(options.thread_count) {
  const std::vector<uint32_t> sample_rows = ShuffleRowIndices(sample.row_count(), options.seed);
  std::span<const uint32_t> rows = sample_rows;
  if (queries.row_count() >= kMinQueryCount) {
    std::vector<uint32_t> query_rows = ShuffleRowIndices(queries.row_count(), options.seed);
    query_rows.resize(std::min(query_rows.size(), kMaxQueryCount));
    query_vectors_ = GatherRows(queries, query_rows);
  } else {
    query_vectors_ = GatherRows(sample, rows.first(std::min(rows.size() / 4, kMaxQueryCount)));
    rows = rows.subspan(query_vectors_.row_count());
  }
  // Row indices serve as ids, so they must not be wider than the real ones.
  const size_t max_row_count = std::min(kMaxRowCount, kMaxComponentCount / sample.dimension());
  const size_t max_row = std::min({rows.size() - 1, max_row_count - 1, options.max_id});
  vectors_ = GatherRows(sample, rows.first(max_row + 1));
  k_values_ = ChooseKValues(min_k, max_k, std::max(vectors_.row_count(), kMinRowCount / 2));
  BuildCells(options.seed);
  FindNeighbors();
}

void PilotIndex::BuildCells(uint64_t seed) {
  const size_t cell_count = (vectors_.row_count() - 1) / kCellSize + 1;
  std::vector<std::vector<uint32_t>> assignments(kCopyCount);
  RunInParallel(kCopyCount, thread_count_, [&](size_t copy) {
    assignments[copy] = RunKMeans(vectors_, cell_count, CombineHashes(seed, copy)).assignments;
  });
  cell_rows_.resize(kCopyCount * cell_count);
  row_cells_.resize(vectors_.row_count());
  for (size_t copy = 0; copy < kCopyCount; ++copy) {
    for (size_t row = 0; row < vectors_.row_count(); ++row) {
      const size_t cell = copy * cell_count + assignments[copy][row];
      cell_rows_[cell].push_back(row);
      row_cells_[row].push_back(cell);
    }
  }
}

void PilotIndex::FindNeighbors() {
  // Vectors somewhat beyond the k-th are the ones that can displace a neighbor.
  const size_t neighbor_count = k_values_.back() * 3 / 2 + 16;
  const auto neighbors = SearchExactly(metric_, vectors_, query_vectors_, neighbor_count);
  queries_.resize(neighbors.size());
  for (size_t i = 0; i < queries_.size(); ++i) {
    Query& query = queries_[i];
    for (const size_t k : k_values_) {
      const uint64_t row = neighbors[i][std::min(k, neighbors[i].size()) - 1].id;
      query.distance_bounds.push_back(
          ComputeDistance(metric_, query_vectors_.row(i), vectors_.row(row)));
    }
    std::vector<bool> is_read(cell_rows_.size());
    for (const Neighbor& neighbor : neighbors[i]) {
      for (const uint32_t cell : row_cells_[neighbor.id]) is_read[cell] = true;
    }
    for (uint32_t cell = 0; cell < is_read.size(); ++cell) {
      if (is_read[cell]) query.cells.push_back(cell);
    }
  }
}

std::vector<double> PilotIndex::MeasureMissRates(const Codec& codec) const {
  std::vector<std::vector<List>> cell_lists(cell_rows_.size());
  RunInParallel(cell_lists.size(), thread_count_, [&](size_t cell) {
    cell_lists[cell] = EncodeCell(codec, vectors_, cell, cell_rows_[cell]);
  });

  std::vector<size_t> miss_counts(k_values_.size());
  ShardScanner scanner;
  ShardResult result;
  MergedResult answer;
  for (size_t i = 0; i < queries_.size(); ++i) {
    scanner.Reset(codec, query_vectors_.row(i), k_values_.back());
    for (const uint32_t cell : queries_[i].cells) {
      for (const List& list : cell_lists[cell]) scanner.Scan(list);
    }
    scanner.Finish(result);
    const ShardResultView view = ShardResultView::Of(result);
    MergeShardResults({&view, 1}, k_values_.back(), [](uint64_t) { return false; }, answer);
    for (size_t rank = 0; rank < answer.ids.size(); ++rank) {
      const float distance =
          ComputeDistance(metric_, query_vectors_.row(i), vectors_.row(answer.ids[rank]));
      for (size_t j = 0; j < k_values_.size(); ++j) {
        miss_counts[j] += rank < k_values_[j] && distance > queries_[i].distance_bounds[j] ? 1 : 0;
      }
    }
  }
  std::vector<double> miss_rates(k_values_.size());
  for (size_t j = 0; j < k_values_.size(); ++j) {
    miss_rates[j] =
        static_cast<double>(miss_counts[j]) / static_cast<double>(k_values_[j] * queries_.size());
  }
  return miss_rates;
}

}  // namespace flashvec

#include "index/codec_selection/sample_index.h"

#include <algorithm>
#include <set>
#include <utility>

#include "index/encoding/index_space.h"
#include "index/encoding/list_format.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "index/scan/shard_scanner.h"
#include "util/hash.h"
#include "util/parallel.h"
#include "util/sampling.h"

namespace flashvec {
namespace {

// These bound ChooseCodec's time to about a second.
constexpr size_t kMaxComponentCount = 4'000'000;
constexpr size_t kMaxRowCount = 32'000;
constexpr size_t kMinQueryCount = 100;
constexpr size_t kMaxQueryCount = 2000;
constexpr size_t kHeldOutRowCount = 1000;
constexpr size_t kNegatedQueryCount = 500;
constexpr size_t kNeighborCount = 20;

constexpr size_t kCellSize = 160;
// A query on a real index reads about this many of a neighbor's copies.
constexpr size_t kCopyCount = 3;

// Encodes `rows` into as few lists as possible, with each row's index as its id.
std::vector<std::vector<char>> EncodeCell(const Codec& codec, MatrixView vectors, uint32_t cell,
                                          std::span<const uint32_t> rows) {
  std::vector lists((rows.size() - 1) / codec.list_capacity() + 1,
                    std::vector<char>(codec.list_bytes()));
  for (uint32_t i = 0; i < lists.size(); ++i) {
    std::vector<ListEntry> entries;
    for (size_t j = i; j < rows.size(); j += lists.size()) entries.push_back({rows[j], rows[j]});
    EncodeList(codec, /*list_set_id=*/0, {cell, i}, entries, vectors, lists[i]);
  }
  return lists;
}

Matrix NegateRows(Matrix rows) {
  for (size_t row = 0; row < rows.row_count(); ++row) {
    for (float& value : rows.row(row)) value = -value;
  }
  return rows;
}

}  // namespace

SampleIndex::SampleIndex(MatrixView sample, MatrixView queries, const CodecOptions& options)
    : metric_(options.metric), thread_count_(options.thread_count) {
  const bool has_queries = queries.row_count() >= kMinQueryCount;
  const size_t held_out_count =
      std::min(sample.row_count() / 4, has_queries ? kHeldOutRowCount : kMaxQueryCount);
  const size_t max_row_count = std::min(kMaxRowCount, kMaxComponentCount / sample.dimension());
  vectors_ = SampleRows(sample, max_row_count + held_out_count, options.seed);
  const size_t row_count = vectors_.row_count() - held_out_count;
  const IndexSpace space = IndexSpace::FromProto(options.index_space, sample.dimension()).value();
  const Matrix held_out_rows =
      space.MakeStandInQueries(vectors_.view().SliceRows(row_count, held_out_count));
  vectors_.ResizeRows(row_count);
  BuildCells(space.MapRoutedRows(vectors_), options.seed);
  sampled_queries_ = CreateQuerySet(
      SampleRows(has_queries ? queries : held_out_rows.view(), kMaxQueryCount, options.seed));
  const MatrixView rows =
      held_out_rows.view().SliceRows(0, std::min(held_out_count, kHeldOutRowCount));
  const size_t cluster_count = std::max<size_t>(1, rows.row_count() / kMinQueryCount);
  const Clustering clustering = RunKMeans(space.MapQueries(rows), cluster_count, options.seed);
  for (const auto& members : ListClusterMembers(clustering.assignments, cluster_count)) {
    if (2 * members.size() < kMinQueryCount) continue;
    unsampled_query_sets_.push_back(CreateQuerySet(GatherRows(rows, members)));
  }
  if (metric_ == kL2) return;
  unsampled_query_sets_.push_back(CreateQuerySet(
      NegateRows(SampleRows(sampled_queries_.vectors, kNegatedQueryCount, options.seed))));
}

SampleIndex::QuerySet SampleIndex::CreateQuerySet(Matrix queries) const {
  GroundTruth neighbors = SearchExactly(metric_, vectors_, queries, kNeighborCount);
  return {std::move(queries), std::move(neighbors)};
}

void SampleIndex::BuildCells(MatrixView points, uint64_t seed) {
  const size_t cell_count = (vectors_.row_count() - 1) / kCellSize + 1;
  std::vector<std::vector<uint32_t>> assignments(kCopyCount);
  RunInParallel(kCopyCount, thread_count_, [&](size_t copy) {
    assignments[copy] = RunKMeans(points, cell_count, CombineHashes(seed, copy)).assignments;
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

MissRatesByQuerySet SampleIndex::MeasureMissRates(const Codec& codec) const {
  std::vector<std::vector<List>> cell_lists(cell_rows_.size());
  RunInParallel(cell_lists.size(), thread_count_, [&](size_t cell) {
    cell_lists[cell] = EncodeCell(codec, vectors_, cell, cell_rows_[cell]);
  });
  const auto measure_rates = [&](const QuerySet& queries) {
    return MissRates{MeasureMissRate(codec, cell_lists, queries, 1),
                     MeasureMissRate(codec, cell_lists, queries, 10)};
  };
  MissRatesByQuerySet result{.sampled = measure_rates(sampled_queries_)};
  for (const QuerySet& queries : unsampled_query_sets_) {
    const MissRates rates = measure_rates(queries);
    result.unsampled = {std::max(result.unsampled.at_k_1, rates.at_k_1),
                        std::max(result.unsampled.at_k_10, rates.at_k_10)};
  }
  return result;
}

double SampleIndex::MeasureMissRate(const Codec& codec,
                                    std::span<const std::vector<List>> cell_lists,
                                    const QuerySet& queries, size_t k) const {
  ShardScanner scanner;
  ShardResult result;
  // Observing no miss does not show that fewer bits would cause none.
  double miss_count = 0.5;
  for (size_t i = 0; i < queries.neighbors.size(); ++i) {
    const std::span<const float> query = queries.vectors.row(i);
    std::set<uint32_t> cells;
    for (const ExactNeighbor& neighbor : queries.neighbors[i]) {
      cells.insert(row_cells_[neighbor.id].begin(), row_cells_[neighbor.id].end());
    }
    scanner.Reset(codec, query, k);
    for (const uint32_t cell : cells) {
      for (const List& list : cell_lists[cell]) scanner.Scan(list);
    }
    scanner.Finish(result);
    const float bound =
        ComputeDistance(metric_, query, vectors_.row(queries.neighbors[i][k - 1].id));
    for (const uint64_t row : result.ids) {
      miss_count += ComputeDistance(metric_, query, vectors_.row(row)) > bound ? 1 : 0;
    }
  }
  return miss_count / static_cast<double>(k * queries.neighbors.size() + 1);
}

}  // namespace flashvec

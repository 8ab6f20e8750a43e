// Measures the search of written rows alone: the cost of insertions and queries, and the share of
// the written rows among the exact k nearest of all rows that it finds.
//
//   written_rows_benchmark METRIC BASE WRITTEN WRITTEN_COUNT QUERIES K SHARD_COUNT RECALL_TARGET
#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>

#include <absl/strings/str_format.h>

#include "dataset/vector_reader.h"
#include "index/delta/row_search.h"
#include "index/kernels/exact_search.h"
#include "util/clock.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMaxQueryCount = 500;

struct Workload {
  Metric metric = kL2;
  size_t k = 0;
  Matrix written_rows;
  Matrix queries;
  GroundTruth base_neighbors;
  GroundTruth written_neighbors;
};

void MeasureQueries(const Workload& workload, std::span<const RowSnapshot> snapshots,
                    double recall_target) {
  const size_t query_count = workload.queries.row_count();
  std::vector<std::vector<Neighbor>> results(query_count);
  RowSearch search;
  size_t cell_count = 0;
  const double start_seconds = GetProcessCpuSeconds();
  for (size_t i = 0; i < query_count; ++i) {
    const auto max_distance = static_cast<float>(workload.base_neighbors[i].back().distance);
    for (const RowSnapshot& snapshot : snapshots) {
      search.Start(snapshot, {.metric = workload.metric,
                              .vector = workload.queries.row(i),
                              .revision = 1,
                              .k = workload.k,
                              .max_distance = max_distance,
                              .recall_target = recall_target});
      while (!search.IsDone()) search.ScanNextCells();
      search.AppendResults(results[i]);
      cell_count += search.scanned_cell_count();
    }
  }
  const double cpu_us = 1e6 * (GetProcessCpuSeconds() - start_seconds);

  double hit_count = 0;
  double expected_count = 0;
  for (size_t i = 0; i < query_count; ++i) {
    for (size_t rank = 0; const ExactNeighbor& neighbor : workload.written_neighbors[i]) {
      if (workload.base_neighbors[i][workload.k - ++rank].distance <= neighbor.distance) break;
      ++expected_count;
      hit_count += std::ranges::count(results[i], neighbor.id, &Neighbor::id);
    }
  }
  absl::PrintF("query %.0f us, %d cells, recall %.3f of %.1f rows\n", cpu_us / query_count,
               cell_count / query_count, hit_count / expected_count, expected_count / query_count);
}

std::vector<RowSnapshot> MeasureInsertions(const Workload& workload, size_t shard_count) {
  const MatrixView rows = workload.written_rows;
  std::vector<RowIndex> indexes;
  while (indexes.size() < shard_count) {
    indexes.emplace_back(GetPairFunction(workload.metric), rows.dimension());
  }
  const double start_seconds = GetProcessCpuSeconds();
  std::vector<RowSnapshot> snapshots(shard_count);
  for (uint64_t id = 0; id < rows.row_count(); ++id) {
    const size_t shard = MixBits(id) % shard_count;
    indexes[shard].InsertRow(id, rows.row(id), /*tuple=*/"", /*revision=*/1);
    snapshots[shard] = indexes[shard].TakeSnapshot();
  }
  size_t byte_count = 0;
  for (const RowIndex& index : indexes) byte_count += index.GetMemoryBytes();
  absl::PrintF("index:    insertion %.1f us, %d bytes, ",
               1e6 * (GetProcessCpuSeconds() - start_seconds) / rows.row_count(),
               byte_count / rows.row_count());
  return snapshots;
}

absl::Status RunBenchmark(std::span<const std::string> arguments) {
  Workload workload{.k = std::stoul(arguments[5])};
  ASSIGN_OR_RETURN(workload.metric, ParseMetric(arguments[0]));
  const auto read_rows = [&](const std::string& path, uint64_t limit) -> absl::StatusOr<Matrix> {
    ASSIGN_OR_RETURN(VectorBatch batch,
                     ReadVectors(MakeLocalFile(path), {.metric = workload.metric}, limit));
    return std::move(batch.vectors);
  };
  ASSIGN_OR_RETURN(const Matrix base_rows, read_rows(arguments[1], UINT64_MAX));
  ASSIGN_OR_RETURN(workload.written_rows, read_rows(arguments[2], std::stoul(arguments[3])));
  ASSIGN_OR_RETURN(workload.queries, read_rows(arguments[4], kMaxQueryCount));
  workload.base_neighbors = SearchExactly(workload.metric, base_rows, workload.queries, workload.k);
  workload.written_neighbors =
      SearchExactly(workload.metric, workload.written_rows, workload.queries, workload.k);
  MeasureQueries(workload, MeasureInsertions(workload, std::stoul(arguments[6])),
                 std::stod(arguments[7]));
  return absl::OkStatus();
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  if (argc < 9) {
    absl::FPrintF(stderr,
                  "usage: %s METRIC BASE WRITTEN WRITTEN_COUNT QUERIES K SHARD_COUNT "
                  "RECALL_TARGET\n",
                  argv[0]);
    return EXIT_FAILURE;
  }
  const absl::Status status =
      flashvec::RunBenchmark(std::vector<std::string>(argv + 1, argv + argc));
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

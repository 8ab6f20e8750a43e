// Trains the lists of a dataset in memory, without codes or calibration, and prints how many lists
// unseen queries need with exact distances:
//
//   list_training_benchmark DATASET_DIRECTORY METRIC LIST_CAPACITY LOGGED_QUERY_COUNT THREAD_COUNT
//
// The directory has base.fbin in random order, learn.fbin, query.fbin and groundtruth.bin.
#include <algorithm>
#include <cstdlib>
#include <map>
#include <numeric>
#include <ranges>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "dataset/ground_truth.h"
#include "dataset/vector_reader.h"
#include "index/testing/clustered_index.h"
#include "util/clock.h"
#include "util/parallel.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kRecall = 0.9;
constexpr size_t kMaxListCount = 3000;

struct Arguments {
  std::string dataset_directory;
  ClusteringOptions options;
  uint64_t logged_query_count = 0;
  size_t thread_count = 1;
};

absl::StatusOr<Matrix> ReadCanonicalVectors(const Arguments& arguments, const std::string& name,
                                            uint64_t max_row_count) {
  ASSIGN_OR_RETURN(
      VectorBatch batch,
      ReadVectors(MakeLocalFile(arguments.dataset_directory + "/" + name), {}, max_row_count));
  for (size_t row = 0; row < batch.vectors.row_count(); ++row) {
    RETURN_IF_ERROR(CanonicalizeVector(arguments.options.metric, batch.vectors.row(row)));
  }
  return std::move(batch.vectors);
}

// Returns the length of the shortest prefix of `route` that has kRecall of `expected`.
size_t CountNeededLists(const ClusteredIndex& index, std::span<const ScoredList> route,
                        std::span<const ExactNeighbor> expected) {
  absl::flat_hash_set<uint32_t> missing_rows;
  for (const ExactNeighbor& neighbor : expected) missing_rows.insert(neighbor.id);
  size_t list_count = 0;
  while (list_count < route.size() && missing_rows.size() > (1 - kRecall) * expected.size()) {
    const ListId id = route[list_count++].id;
    for (const auto& entry : index.lists[id.partition][id.index]) missing_rows.erase(entry.row);
  }
  return list_count;
}

void PrintNeededLists(const ClusteredIndex& index, MatrixView queries, const GroundTruth& expected,
                      size_t group_count, size_t thread_count) {
  absl::PrintF("%5d groups:", group_count);
  for (const size_t k : {10, 100, 1000, 3000}) {
    std::vector<double> counts(queries.row_count());
    RunInParallel(counts.size(), thread_count, [&](size_t i) {
      counts[i] =
          CountNeededLists(index, index.FindLists(queries.row(i), group_count, kMaxListCount),
                           std::span(expected[i]).first(k));
    });
    absl::PrintF("  k %d: %.1f (%.0f, %.0f)", k,
                 std::reduce(counts.begin(), counts.end()) / counts.size(),
                 GetQuantile(counts, 0.5), GetQuantile(counts, 0.99));
  }
  absl::PrintF("\n");
}

absl::Status RunBenchmark(const Arguments& arguments) {
  ASSIGN_OR_RETURN(
      const GroundTruth expected,
      ReadGroundTruth(MakeLocalFile(arguments.dataset_directory + "/groundtruth.bin")));
  ASSIGN_OR_RETURN(const Matrix vectors, ReadCanonicalVectors(arguments, "base.fbin", UINT64_MAX));
  ASSIGN_OR_RETURN(const Matrix logged_queries,
                   ReadCanonicalVectors(arguments, "learn.fbin", arguments.logged_query_count));
  ASSIGN_OR_RETURN(const Matrix queries,
                   ReadCanonicalVectors(arguments, "query.fbin", expected.size()));

  std::map<std::string, double> seconds_by_step;
  double step_start = GetProcessCpuSeconds();
  const auto record_step = [&](std::string_view name) {
    const double start = std::exchange(step_start, GetProcessCpuSeconds());
    seconds_by_step[std::string(name)] += step_start - start;
  };
  const ClusteredIndex index = BuildClusteredIndex(
      arguments.options, vectors, ChoosePartitionCount(vectors.row_count(), /*shard_count=*/1),
      logged_queries, {arguments.thread_count, record_step});

  absl::PrintF("CPU us/vector:");
  for (const auto& [name, seconds] : seconds_by_step) {
    absl::PrintF(" %s %.0f", name, 1e6 * seconds / vectors.row_count());
  }
  SampleMoments sizes;
  for (const auto& entries : index.lists | std::views::join) sizes.AddValue(entries.size());
  absl::PrintF("; %d lists, %.1f%% full\nLists for recall %.2f: mean (median, p99)\n",
               sizes.count(), 100 * sizes.GetMean() / arguments.options.list_capacity, kRecall);
  for (const size_t group_count : {256, 1024, 16'384}) {
    PrintNeededLists(index, queries, expected, group_count, arguments.thread_count);
    if (group_count >= index.router.group_count()) break;
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  flashvec::Arguments arguments;
  if (argc != 6 || !flashvec::ParseMetric(argv[2]).ok() ||
      !absl::SimpleAtoi(argv[3], &arguments.options.list_capacity) ||
      !absl::SimpleAtoi(argv[4], &arguments.logged_query_count) ||
      !absl::SimpleAtoi(argv[5], &arguments.thread_count)) {
    absl::FPrintF(stderr,
                  "usage: %s DATASET_DIRECTORY METRIC LIST_CAPACITY LOGGED_QUERY_COUNT "
                  "THREAD_COUNT\n",
                  argv[0]);
    return EXIT_FAILURE;
  }
  arguments.dataset_directory = argv[1];
  arguments.options.metric = *flashvec::ParseMetric(argv[2]);
  const absl::Status status = flashvec::RunBenchmark(arguments);
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

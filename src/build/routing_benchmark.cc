// Measures routing in the centroid tree of an index far larger than one machine can build. Each
// generated inner-product item stands for the centroid of a list, about 40 indexed vectors. Items
// are noisier than centroids, so the recall is pessimistic.
//
// Usage: routing_benchmark LIST_COUNT THREAD_COUNT
#include <algorithm>
#include <cstdio>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "dataset/generator.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "util/clock.h"
#include "util/parallel.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = GeneratorOptions().dimension;
constexpr size_t kListsPerGroup = 48;
constexpr size_t kListsPerPartition = 1000;
// Only the centroids of one coarse cluster are in memory as float32, for each thread.
constexpr size_t kListsPerCoarseCluster = 250'000;
constexpr size_t kSampleRowsPerCoarseCluster = 256;
constexpr size_t kQueryCount = 300;
// About the number of lists that a query reads, and the candidates that the probe model looks at.
constexpr size_t kBestListCount = 200;
constexpr size_t kCandidateLimit = 800;

using RowSets = std::vector<std::vector<uint32_t>>;

struct Partition {
  std::vector<uint32_t> rows;  // The generator's row of each list.
  std::vector<GroupBlock> groups;
  std::string router_section;
};

struct ScanResult {
  RowSets coarse_clusters;
  GroundTruth best_lists;  // For each query. Ids are rows.
};

RowSets ClusterRows(MatrixView points, size_t mean_size) {
  const size_t count = (points.row_count() + mean_size - 1) / mean_size;
  return ListClusterMembers(RunKMeans(points, count, /*seed=*/1).assignments, count);
}

// Divides the rows into coarse clusters and finds the exact best rows of each query.
ScanResult ScanRows(const EmbeddingGenerator& generator, size_t row_count, MatrixView queries,
                    size_t thread_count) {
  const size_t coarse_cluster_count =
      (row_count + kListsPerCoarseCluster - 1) / kListsPerCoarseCluster;
  const PackedVectors centers(
      RunKMeans(generator.GenerateItems(0, coarse_cluster_count * kSampleRowsPerCoarseCluster),
                coarse_cluster_count,
                /*seed=*/1)
          .centroids);
  std::vector<uint32_t> assignments(row_count);
  ExactSearch search(kInnerProduct, queries, kBestListCount);
  std::mutex search_mutex;
  RunInParallel(coarse_cluster_count, thread_count, [&](size_t chunk) {
    const size_t first_row = chunk * kListsPerCoarseCluster;
    const Matrix items =
        generator.GenerateItems(first_row, std::min(kListsPerCoarseCluster, row_count - first_row));
    std::ranges::copy(FindNearestColumns(items, centers), &assignments[first_row]);
    const std::scoped_lock lock(search_mutex);
    search.AddVectors(items, first_row);
  });
  return {ListClusterMembers(assignments, coarse_cluster_count), std::move(search).Finish()};
}

// `rows` has the generator's row of each of `centroids`.
Partition BuildPartition(uint32_t partition_index, MatrixView centroids,
                         std::span<const uint32_t> rows) {
  constexpr PairFunction kFunction = PairFunction::kNegatedDotProduct;
  Partition partition;
  Cells groups(kDimension);
  for (const std::vector<uint32_t>& members : ClusterRows(centroids, kListsPerGroup)) {
    const ListId first_list{partition_index, static_cast<uint32_t>(partition.rows.size())};
    Cells lists(kDimension);
    for (const uint32_t member : members) {
      lists.Append(centroids.row(member), /*radius=*/0, /*bias=*/0);
      partition.rows.push_back(rows[member]);
    }
    AppendParentCell(kFunction, lists, groups);
    partition.groups.emplace_back(first_list, CentroidBlock(kFunction, lists),
                                  std::vector<uint16_t>(lists.size(), 1));
  }
  partition.router_section =
      EncodeRouterSection(kInnerProduct, groups, std::vector<uint32_t>(groups.size(), 1));
  return partition;
}

std::vector<Partition> BuildPartitions(const EmbeddingGenerator& generator,
                                       const RowSets& coarse_clusters, size_t thread_count) {
  std::vector<size_t> first_partitions = {0};
  for (const std::vector<uint32_t>& rows : coarse_clusters) {
    first_partitions.push_back(first_partitions.back() +
                               (rows.size() + kListsPerPartition - 1) / kListsPerPartition);
  }
  std::vector<Partition> partitions(first_partitions.back());
  RunInParallel(coarse_clusters.size(), thread_count, [&](size_t coarse_cluster) {
    if (coarse_clusters[coarse_cluster].empty()) return;
    Matrix centroids(0, kDimension);
    for (const uint32_t row : coarse_clusters[coarse_cluster]) {
      centroids.AppendRows(generator.GenerateItems(row, 1));
    }
    size_t index = first_partitions[coarse_cluster];
    for (std::vector<uint32_t>& members : ClusterRows(centroids, kListsPerPartition)) {
      const Matrix member_centroids = GatherRows(centroids, members);
      for (uint32_t& member : members) member = coarse_clusters[coarse_cluster][member];
      partitions[index] = BuildPartition(index, member_centroids, members);
      ++index;
    }
  });
  return partitions;
}

void MeasureRouting(const Router& router, std::span<const Partition> partitions, MatrixView queries,
                    std::span<const std::vector<ExactNeighbor>> best_lists, size_t group_count) {
  std::vector<std::vector<ScoredList>> results(queries.row_count());
  std::vector<ScoredGroup> groups;
  std::vector<const GroupBlock*> blocks;
  const uint64_t start_bytes = GetThreadScannedCentroidBytes();
  const double start_seconds = GetProcessCpuSeconds();
  for (size_t i = 0; i < results.size(); ++i) {
    router.FindGroups(queries.row(i), group_count, /*min_primary_count=*/0, groups);
    blocks.clear();
    for (const auto& [score, id] : groups) {
      blocks.push_back(&partitions[id.partition].groups[id.index]);
    }
    ScoreGroups(kInnerProduct, queries.row(i), blocks, kCandidateLimit, results[i]);
  }
  const double cpu_us = 1e6 * (GetProcessCpuSeconds() - start_seconds);
  const double megabytes = (GetThreadScannedCentroidBytes() - start_bytes) / 1e6;

  double hit_count = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    for (const ScoredList& list : results[i]) {
      hit_count += std::ranges::count(
          best_lists[i], partitions[list.id.partition].rows[list.id.index], &ExactNeighbor::id);
    }
  }
  absl::PrintF("%4d groups: %4.0f us, %.2f MB scanned, %.3f of the best %d lists\n", group_count,
               cpu_us / results.size(), megabytes / results.size(),
               hit_count / results.size() / kBestListCount, kBestListCount);
}

void RunBenchmark(size_t list_count, size_t thread_count) {
  const EmbeddingGenerator generator = EmbeddingGenerator::Create({}).value();
  const Matrix queries = generator.GenerateQueries(0, kQueryCount);
  const ScanResult scan = ScanRows(generator, list_count, queries, thread_count);
  std::vector<Partition> partitions =
      BuildPartitions(generator, scan.coarse_clusters, thread_count);
  std::vector<std::string> sections;
  size_t group_bytes = 0;
  for (Partition& partition : partitions) {
    sections.push_back(std::move(partition.router_section));
    for (const GroupBlock& group : partition.groups) group_bytes += group.GetMemoryBytes();
  }
  const Router router = Router::Build(kInnerProduct, kDimension, sections).value();
  absl::PrintF("%d lists, %d groups, %d partitions; router %.0f MB, group blocks %.0f MB\n",
               list_count, router.group_count(), partitions.size(), router.GetMemoryBytes() / 1e6,
               group_bytes / 1e6);
  for (const size_t group_count : {128, 256, 320, 512, 1024}) {
    MeasureRouting(router, partitions, queries, scan.best_lists, group_count);
  }
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  uint32_t list_count = 0;
  size_t thread_count = 0;
  if (argc != 3 || !absl::SimpleAtoi(argv[1], &list_count) || list_count == 0 ||
      !absl::SimpleAtoi(argv[2], &thread_count) || thread_count == 0) {
    std::fputs("Usage: routing_benchmark LIST_COUNT THREAD_COUNT\n", stderr);
    return 2;
  }
  flashvec::RunBenchmark(list_count, thread_count);
  return 0;
}

// Measures the Router of an index far larger than one machine can build. Each input vector stands
// for the centroid of a group, about 1,200 indexed vectors. Vectors are noisier than centroids, so
// the recall is pessimistic.
//
// Usage: routing_benchmark BASE_FILE QUERY_FILE GROUP_COUNT
#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "dataset/input_file.h"
#include "dataset/vector_reader.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "index/routing/centroid_block.h"
#include "index/routing/router.h"
#include "util/clock.h"

namespace flashvec {
namespace {

constexpr size_t kGroupsPerPartition = 34;
constexpr size_t kQueryCount = 500;
// These groups hold most of the lists that a query reads.
constexpr size_t kNearestGroupCount = 32;

using PartitionRows = std::vector<std::vector<uint32_t>>;

Matrix ReadFirstRows(const std::string& path, size_t row_count) {
  return ReadVectors(MakeLocalFile(path), {}, row_count).value().vectors;
}

Router BuildRouter(MatrixView centroids, const PartitionRows& partitions) {
  std::vector<std::string> sections;
  for (const std::vector<uint32_t>& rows : partitions) {
    Cells groups(centroids.dimension());
    for (const uint32_t row : rows) groups.Append(centroids.row(row), /*radius=*/0, /*bias=*/0);
    sections.push_back(EncodeRouterSection(kL2, groups, std::vector<uint32_t>(rows.size(), 1)));
  }
  return Router::Build(kL2, centroids.dimension(), sections).value();
}

void MeasureRouter(MatrixView centroids, MatrixView queries) {
  const size_t partition_count = centroids.row_count() / kGroupsPerPartition + 1;
  const PartitionRows partitions =
      ListClusterMembers(RunKMeans(centroids, partition_count, 1).assignments, partition_count);
  const Router router = BuildRouter(centroids, partitions);
  absl::PrintF("%d groups in %d partitions, %.1f MB\n", router.group_count(), partition_count,
               router.GetMemoryBytes() / 1e6);

  const auto expected = SearchExactly(kL2, centroids, queries, kNearestGroupCount);
  for (const size_t group_count : {64, 128, 256}) {
    std::vector<std::vector<ScoredGroup>> results(queries.row_count());
    const uint64_t start_bytes = GetThreadScannedCentroidBytes();
    const double start_seconds = GetProcessCpuSeconds();
    for (size_t i = 0; i < results.size(); ++i) {
      router.FindGroups(queries.row(i), group_count, 0, results[i]);
    }
    const double cpu_us = 1e6 * (GetProcessCpuSeconds() - start_seconds);
    const uint64_t scanned_bytes = GetThreadScannedCentroidBytes() - start_bytes;
    double hit_count = 0;
    for (size_t i = 0; i < results.size(); ++i) {
      for (const auto& [score, id] : results[i]) {
        hit_count +=
            std::ranges::count(expected[i], partitions[id.partition][id.index], &Neighbor::id);
      }
    }
    absl::PrintF("%3d groups returned: %4.0f us, %4.0f KB scanned, %.3f of the nearest %d\n",
                 group_count, cpu_us / results.size(), scanned_bytes / 1e3 / results.size(),
                 hit_count / results.size() / kNearestGroupCount, kNearestGroupCount);
  }
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  size_t group_count = 0;
  if (argc != 4 || !absl::SimpleAtoi(argv[3], &group_count) || group_count == 0) {
    std::fputs("Usage: routing_benchmark BASE_FILE QUERY_FILE GROUP_COUNT\n", stderr);
    return 2;
  }
  flashvec::MeasureRouter(flashvec::ReadFirstRows(argv[1], group_count),
                          flashvec::ReadFirstRows(argv[2], flashvec::kQueryCount));
  return 0;
}

#include "index/testing/list_fixtures.h"

#include <algorithm>

#include <absl/log/check.h>
#include <gtest/gtest.h>

#include "index/kernels/simd_target.h"
#include "index/scan/shard_scanner.h"
#include "util/random.h"

namespace flashvec {

Matrix MakeAnisotropicVectors(Metric metric, size_t row_count, size_t dimension, uint64_t seed,
                              float scale) {
  Random random(seed);
  Matrix vectors(row_count, dimension);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < dimension; ++i) {
      double value = -3;
      for (int term = 0; term < 3; ++term) value += 2 * random.NextUniform();
      const double position = static_cast<double>(i) / static_cast<double>(dimension);
      vectors.row(row)[i] = static_cast<float>(value * scale / (1 + 3 * position));
    }
    CHECK_OK(CanonicalizeVector(metric, vectors.row(row)));
  }
  return vectors;
}

std::string EncodeTestList(const Codec& codec, ListId list_id, std::span<const ListEntry> entries,
                           MatrixView vectors) {
  std::string list(codec.list_bytes(), 'x');
  EncodeList(codec, kTestListSetId, list_id, entries, vectors, list);
  return list;
}

std::vector<std::string> EncodeRows(const Codec& codec, MatrixView vectors, uint32_t partition) {
  std::vector<std::string> lists;
  std::vector<ListEntry> entries;
  for (uint32_t row = 0; row < vectors.row_count(); ++row) {
    entries.push_back({.id = row, .row = row, .is_primary = true});
    if (entries.size() < codec.list_capacity() && row + 1 < vectors.row_count()) continue;
    const ListId list_id{partition, static_cast<uint32_t>(lists.size())};
    lists.push_back(EncodeTestList(codec, list_id, entries, vectors));
    CHECK_OK(VerifyList(codec, kTestListSetId, list_id, lists.back()));
    entries.clear();
  }
  return lists;
}

std::vector<Neighbor> ScanLists(const Codec& codec, std::span<const float> query,
                                std::span<const std::string> lists, size_t limit) {
  ShardScanner scanner;
  scanner.Reset(codec, query, limit);
  for (const std::string& list : lists) scanner.Scan(list);
  ShardResult result;
  scanner.Finish(result);
  std::vector<Neighbor> neighbors(result.ids.size());
  for (size_t i = 0; i < neighbors.size(); ++i) neighbors[i] = {result.distances[i], result.ids[i]};
  std::ranges::sort(neighbors);
  return neighbors;
}

void ForEachSimdTarget(absl::FunctionRef<void()> body) {
  for (const std::string& target : ListSimdTargets()) {
    SCOPED_TRACE(target);
    CHECK_OK(SetSimdTarget(target));
    body();
  }
  CHECK_OK(SetSimdTarget(""));
}

}  // namespace flashvec

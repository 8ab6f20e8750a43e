#include "index/routing/home_table.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/routing/cell_geometry.h"
#include "index/types.h"
#include "util/byte_io.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint32_t kHomeTableMagic = 0x31485646;  // "FVH1"
// Cells are clusters of queries, so they are Euclidean under every metric.
constexpr PairFunction kCellFunction = PairFunction::kSquaredDistance;

}  // namespace

HomeTable::HomeTable(Metric metric, const Cells& cells)
    : HomeTable(metric, cells.centroids.dimension(), CentroidTree(kCellFunction, cells)) {}

HomeTable::HomeTable(Metric metric, size_t dimension, CentroidTree tree)
    : metric_(metric),
      dimension_(dimension),
      tree_(std::move(tree)),
      homes_(tree_.leaf_count(), {0}) {}

absl::StatusOr<HomeTable> HomeTable::Parse(std::string_view bytes, uint32_t shard_count) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const std::vector<uint32_t> header, reader.ReadArray<uint32_t>(3));
  const uint32_t metric = header[1];
  const uint32_t dimension = header[2];
  if (header[0] != kHomeTableMagic || dimension < 1 || dimension > kMaxDimension ||
      (metric != kL2 && metric != kInnerProduct && metric != kCosine)) {
    return absl::DataLossError(
        absl::StrFormat("home table has an invalid header: magic %#x, metric %d, dimension %d",
                        header[0], metric, dimension));
  }
  ASSIGN_OR_RETURN(CentroidTree tree, CentroidTree::Read(kCellFunction, dimension, reader));
  if (tree.leaf_count() == 0) return absl::DataLossError("home table has no cell");
  HomeTable table(static_cast<Metric>(metric), dimension, std::move(tree));
  for (ShardList& homes : table.homes_) {
    ASSIGN_OR_RETURN(const uint8_t count, reader.ReadValue<uint8_t>());
    ASSIGN_OR_RETURN(const std::vector<uint16_t> shards, reader.ReadArray<uint16_t>(count));
    const auto is_valid = [&](uint16_t shard) {
      return shard < shard_count && std::ranges::count(shards, shard) == 1;
    };
    if (shards.empty() || !std::ranges::all_of(shards, is_valid)) {
      return absl::DataLossError(absl::StrFormat(
          "the homes of a cell are not one or more distinct shards below %d", shard_count));
    }
    homes.assign(shards.begin(), shards.end());
  }
  RETURN_IF_ERROR(reader.ExpectEnd());
  return table;
}

std::string HomeTable::Serialize() const {
  std::string bytes;
  for (const uint32_t word : {kHomeTableMagic, static_cast<uint32_t>(metric_), dimension_}) {
    AppendValue(word, bytes);
  }
  tree_.AppendTo(bytes);
  for (const ShardList& homes : homes_) {
    AppendValue<uint8_t>(homes.size(), bytes);
    for (const uint32_t shard : homes) AppendValue<uint16_t>(shard, bytes);
  }
  return bytes;
}

QueryLocation HomeTable::LocateQuery(std::span<const float> canonical_query) const {
  thread_local std::vector<float> buffer;
  thread_local CentroidTree::SearchState state;
  const std::span<const ScoredLeaf> leaves =
      tree_.FindLeaves(PrepareRoutingQuery(metric_, canonical_query, buffer), 1, state);
  // A parsed tree may have nodes without children.
  const uint32_t cell = leaves.empty() ? 0 : leaves.front().leaf;
  return {.homes = homes_[cell], .region = cell};
}

}  // namespace flashvec

#include "index/routing/router.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/routing/cell_geometry.h"
#include "index/routing/centroid_tree.h"
#include "index/types.h"
#include "util/byte_io.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint32_t kRouterMagic = 0x32525646;  // "FVR2"
// The number of group centroids to scan for each group returned. A router stores its scan ratio,
// because the version's probe model is calibrated with it. See journal/centroid-routing.md.
constexpr uint32_t kScanRatio = 10;
constexpr uint32_t kMaxScanRatio = 1024;
// A router with this magic stores no scan ratio.
constexpr uint32_t kFixedRatioRouterMagic = 0x31525646;  // "FVR1"
constexpr uint32_t kFixedScanRatio = 24;
constexpr size_t kMinPartitionCount = 8;

// The groups of one partition.
struct PartitionGroups {
  static absl::StatusOr<PartitionGroups> Read(size_t dimension, ByteReader& reader) {
    PartitionGroups groups;
    ASSIGN_OR_RETURN(groups.centroids, CentroidBlock::Read(dimension, reader));
    ASSIGN_OR_RETURN(groups.primary_counts, reader.ReadArray<uint32_t>(groups.centroids.size()));
    return groups;
  }

  void AppendTo(std::string& bytes) const {
    centroids.AppendTo(bytes);
    AppendArray(primary_counts, bytes);
  }

  CentroidBlock centroids;
  std::vector<uint32_t> primary_counts;
};

// Reads the end of the section of a partition that has groups.
absl::Status ReadPartitionCell(size_t dimension, ByteReader& reader, Cells& cells) {
  ASSIGN_OR_RETURN(const std::vector<float> values, reader.ReadArray<float>(dimension + 2));
  const auto centroid = std::span(values).first(dimension);
  const auto is_component = [](float value) { return std::abs(value) <= kMaxComponentMagnitude; };
  if (!std::ranges::all_of(centroid, is_component) || !std::isfinite(values[dimension]) ||
      !std::isfinite(values[dimension + 1])) {
    return absl::DataLossError("router section has a partition cell with a value out of range");
  }
  cells.Append(centroid, values[dimension], values[dimension + 1]);
  return absl::OkStatus();
}

absl::StatusOr<uint32_t> ReadScanRatio(uint32_t magic, ByteReader& reader) {
  if (magic == kFixedRatioRouterMagic) return kFixedScanRatio;
  ASSIGN_OR_RETURN(const uint32_t scan_ratio, reader.ReadValue<uint32_t>());
  if (scan_ratio >= 1 && scan_ratio <= kMaxScanRatio) return scan_ratio;
  return absl::DataLossError(
      absl::StrFormat("router has the scan ratio %d; expected 1 to %d", scan_ratio, kMaxScanRatio));
}

struct QueryState {
  std::vector<float> query;
  CentroidTree::SearchState tree;
  std::vector<uint32_t> partitions;
  std::vector<const CentroidBlock*> blocks;
};

}  // namespace

struct Router::Levels {
  Levels(Metric metric, size_t dimension, uint32_t scan_ratio,
         std::vector<PartitionGroups> all_groups, CentroidTree tree)
      : metric(metric),
        dimension(dimension),
        scan_ratio(scan_ratio),
        partitions(std::move(all_groups)),
        tree(std::move(tree)) {
    for (uint32_t i = 0; i < partitions.size(); ++i) {
      if (partitions[i].centroids.size() > 0) leaf_partitions.push_back(i);
      group_count += partitions[i].centroids.size();
    }
  }

  // Returns the `count` best groups of the partitions in `state.partitions`, which it chooses.
  std::span<const ScoredCell> FindBestGroups(std::span<const float> query, size_t count,
                                             QueryState& state) const {
    const double share = static_cast<double>(count * scan_ratio) / group_count;
    const size_t partition_count =
        std::max(kMinPartitionCount, static_cast<size_t>(std::ceil(share * tree.leaf_count())));
    state.partitions.clear();
    state.blocks.clear();
    for (const ScoredLeaf& best : tree.FindLeaves(query, partition_count, state.tree)) {
      state.partitions.push_back(leaf_partitions[best.leaf]);
      state.blocks.push_back(&partitions[state.partitions.back()].centroids);
    }
    return state.tree.scanner.FindBestCells(GetPairFunction(metric), query, state.blocks, count);
  }

  Metric metric;
  size_t dimension;
  uint32_t scan_ratio;
  std::vector<PartitionGroups> partitions;
  CentroidTree tree;  // Over the partitions that have groups.
  std::vector<uint32_t> leaf_partitions;
  uint64_t group_count = 0;
};

std::string EncodeRouterSection(Metric metric, const Cells& groups,
                                std::span<const uint32_t> primary_counts) {
  CHECK_EQ(groups.size(), primary_counts.size());
  const PairFunction function = GetPairFunction(metric);
  std::string bytes;
  PartitionGroups{CentroidBlock(function, groups), {primary_counts.begin(), primary_counts.end()}}
      .AppendTo(bytes);
  if (groups.size() == 0) return bytes;
  Cells partition(groups.centroids.dimension());
  AppendParentCell(function, groups, partition);
  AppendArray(partition.centroids.row(0), bytes);
  AppendValue(partition.radii[0], bytes);
  AppendValue(partition.biases[0], bytes);
  return bytes;
}

Router::Router(std::shared_ptr<const Levels> levels) : levels_(std::move(levels)) {}

absl::StatusOr<Router> Router::Build(Metric metric, size_t dimension,
                                     std::span<const std::string> sections) {
  std::vector<PartitionGroups> partitions;
  Cells cells(dimension);
  for (const std::string& section : sections) {
    ByteReader reader(section);
    ASSIGN_OR_RETURN(PartitionGroups groups, PartitionGroups::Read(dimension, reader));
    if (groups.centroids.size() > 0) RETURN_IF_ERROR(ReadPartitionCell(dimension, reader, cells));
    RETURN_IF_ERROR(reader.ExpectEnd());
    partitions.push_back(std::move(groups));
  }
  return Router(std::make_shared<Levels>(metric, dimension, kScanRatio, std::move(partitions),
                                         CentroidTree(GetPairFunction(metric), cells)));
}

absl::StatusOr<Router> Router::Parse(std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const std::vector<uint32_t> header, reader.ReadArray<uint32_t>(4));
  const uint32_t metric_number = header[1];
  const uint32_t dimension = header[2];
  if ((header[0] != kRouterMagic && header[0] != kFixedRatioRouterMagic) || dimension < 1 ||
      dimension > kMaxDimension ||
      (metric_number != kL2 && metric_number != kInnerProduct && metric_number != kCosine)) {
    return absl::DataLossError(
        absl::StrFormat("router has an invalid header: magic %#x, metric %d, dimension %d",
                        header[0], metric_number, dimension));
  }
  const auto metric = static_cast<Metric>(metric_number);
  ASSIGN_OR_RETURN(const uint32_t scan_ratio, ReadScanRatio(header[0], reader));
  std::vector<PartitionGroups> partitions;
  while (partitions.size() < header[3]) {
    ASSIGN_OR_RETURN(PartitionGroups groups, PartitionGroups::Read(dimension, reader));
    partitions.push_back(std::move(groups));
  }
  ASSIGN_OR_RETURN(CentroidTree tree,
                   CentroidTree::Read(GetPairFunction(metric), dimension, reader));
  RETURN_IF_ERROR(reader.ExpectEnd());
  auto levels = std::make_shared<Levels>(metric, dimension, scan_ratio, std::move(partitions),
                                         std::move(tree));
  if (levels->tree.leaf_count() != levels->leaf_partitions.size()) {
    return absl::DataLossError(
        absl::StrFormat("router has %d tree leaves for %d non-empty partitions",
                        levels->tree.leaf_count(), levels->leaf_partitions.size()));
  }
  return Router(std::move(levels));
}

std::string Router::Serialize() const {
  std::string bytes;
  AppendValue<uint32_t>(kRouterMagic, bytes);
  AppendValue<uint32_t>(metric(), bytes);
  AppendValue<uint32_t>(dimension(), bytes);
  AppendValue<uint32_t>(partition_count(), bytes);
  AppendValue<uint32_t>(levels_->scan_ratio, bytes);
  for (const PartitionGroups& groups : levels_->partitions) groups.AppendTo(bytes);
  levels_->tree.AppendTo(bytes);
  return bytes;
}

Metric Router::metric() const { return levels_->metric; }
size_t Router::dimension() const { return levels_->dimension; }
uint32_t Router::partition_count() const { return levels_->partitions.size(); }
uint64_t Router::group_count() const { return levels_->group_count; }

uint32_t Router::GetGroupCount(uint32_t partition) const {
  return levels_->partitions[partition].centroids.size();
}

std::span<const uint32_t> Router::GetPrimaryCounts(uint32_t partition) const {
  return levels_->partitions[partition].primary_counts;
}

size_t Router::GetMemoryBytes() const {
  size_t bytes = levels_->tree.GetMemoryBytes() +
                 (levels_->leaf_partitions.size() + group_count()) * sizeof(uint32_t);
  for (const PartitionGroups& groups : levels_->partitions) {
    bytes += sizeof(groups) + groups.centroids.GetDataBytes();
  }
  return bytes;
}

void Router::FindGroups(std::span<const float> query, size_t group_count, size_t min_primary_count,
                        std::vector<ScoredGroup>& groups) const {
  thread_local QueryState state;
  groups.clear();
  if (levels_->group_count == 0) return;
  query = PrepareRoutingQuery(metric(), query, state.query);

  for (size_t count = std::clamp<size_t>(group_count, 1, levels_->group_count);; count *= 2) {
    groups.clear();
    size_t primary_count = 0;
    for (const ScoredCell& best : levels_->FindBestGroups(query, count, state)) {
      if (groups.size() >= group_count && primary_count >= min_primary_count) break;
      const uint32_t partition = state.partitions[best.block];
      groups.push_back({best.score, {partition, best.cell}});
      primary_count += levels_->partitions[partition].primary_counts[best.cell];
    }
    const bool is_enough = groups.size() >= group_count && primary_count >= min_primary_count;
    if (is_enough || count >= levels_->group_count) break;
  }
}

}  // namespace flashvec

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

struct Header {
  static absl::StatusOr<Header> Read(ByteReader& reader) {
    ASSIGN_OR_RETURN(const std::vector<uint32_t> words, reader.ReadArray<uint32_t>(4));
    const uint32_t metric_number = words[1];
    const uint32_t dimension = words[2];
    if ((words[0] != kRouterMagic && words[0] != kFixedRatioRouterMagic) || dimension < 1 ||
        dimension > kMaxDimension ||
        (metric_number != kL2 && metric_number != kInnerProduct && metric_number != kCosine)) {
      return absl::DataLossError(
          absl::StrFormat("router has an invalid header: magic %#x, metric %d, dimension %d",
                          words[0], metric_number, dimension));
    }
    ASSIGN_OR_RETURN(const uint32_t scan_ratio, ReadScanRatio(words[0], reader));
    return Header{static_cast<Metric>(metric_number), dimension, words[3], scan_ratio};
  }

  std::string Encode() const {
    std::string bytes;
    for (const uint32_t word :
         {kRouterMagic, static_cast<uint32_t>(metric), dimension, partition_count, scan_ratio}) {
      AppendValue(word, bytes);
    }
    return bytes;
  }

  Metric metric;
  uint32_t dimension;
  uint32_t partition_count;
  uint32_t scan_ratio;
};

struct QueryState {
  std::vector<float> query;
  CentroidTree::SearchState tree;
  std::vector<uint32_t> partitions;
  std::vector<const PartitionGroups*> groups;
  std::vector<const CentroidBlock*> blocks;
};

}  // namespace

struct Router::Levels {
  // `reader` has the tree and nothing after it.
  static absl::StatusOr<std::shared_ptr<Levels>> Read(const Header& header,
                                                      std::vector<uint32_t> group_counts,
                                                      ByteReader& reader) {
    ASSIGN_OR_RETURN(CentroidTree tree,
                     CentroidTree::Read(GetPairFunction(header.metric), header.dimension, reader));
    RETURN_IF_ERROR(reader.ExpectEnd());
    auto levels =
        std::make_shared<Levels>(Levels{header, std::move(tree), std::move(group_counts)});
    for (uint32_t i = 0; i < levels->group_counts.size(); ++i) {
      if (levels->group_counts[i] > 0) levels->leaf_partitions.push_back(i);
      levels->group_count += levels->group_counts[i];
    }
    if (levels->tree.leaf_count() == levels->leaf_partitions.size()) return levels;
    return absl::DataLossError(
        absl::StrFormat("router has %d tree leaves for %d non-empty partitions",
                        levels->tree.leaf_count(), levels->leaf_partitions.size()));
  }

  // Returns the `count` best groups of the partitions in `state.partitions`, which it chooses, or
  // none if `loader` fails.
  std::span<const ScoredCell> FindBestGroups(std::span<const float> query, size_t count,
                                             QueryState& state) const {
    const double share = static_cast<double>(count * header.scan_ratio) / group_count;
    const size_t partition_count =
        std::max(kMinPartitionCount, static_cast<size_t>(std::ceil(share * tree.leaf_count())));
    state.partitions.clear();
    state.groups.clear();
    state.blocks.clear();
    for (const ScoredLeaf& best : tree.FindLeaves(query, partition_count, state.tree)) {
      state.partitions.push_back(leaf_partitions[best.leaf]);
      if (!loader) state.groups.push_back(&partitions[state.partitions.back()]);
    }
    if (loader && !loader(state.partitions, state.groups)) return {};
    for (const PartitionGroups* groups : state.groups) state.blocks.push_back(&groups->centroids);
    return state.tree.scanner.FindBestCells(GetPairFunction(header.metric), query, state.blocks,
                                            count);
  }

  Header header;
  CentroidTree tree;  // Over the partitions that have groups.
  std::vector<uint32_t> group_counts;
  std::vector<uint32_t> leaf_partitions;
  uint64_t group_count = 0;
  // One of these two is empty.
  std::vector<PartitionGroups> partitions;
  GroupLoader loader;
};

absl::StatusOr<PartitionGroups> PartitionGroups::Read(size_t dimension, ByteReader& reader) {
  PartitionGroups groups;
  ASSIGN_OR_RETURN(groups.centroids, CentroidBlock::Read(dimension, reader));
  ASSIGN_OR_RETURN(groups.primary_counts, reader.ReadArray<uint32_t>(groups.centroids.size()));
  return groups;
}

void PartitionGroups::AppendTo(std::string& bytes) const {
  centroids.AppendTo(bytes);
  AppendArray(primary_counts, bytes);
}

std::string EncodeRouterSection(Metric metric, const Cells& groups,
                                std::span<const uint32_t> primary_counts, const Cells* partition) {
  CHECK_EQ(groups.size(), primary_counts.size());
  const PairFunction function = GetPairFunction(metric);
  std::string bytes;
  PartitionGroups{CentroidBlock(function, groups), {primary_counts.begin(), primary_counts.end()}}
      .AppendTo(bytes);
  if (groups.size() == 0) return bytes;
  Cells parent(groups.centroids.dimension());
  AppendParentCell(function, groups, parent);
  const Cells& cell = partition != nullptr ? *partition : parent;
  AppendArray(cell.centroids.row(0), bytes);
  AppendValue(cell.radii[0], bytes);
  AppendValue(cell.biases[0], bytes);
  return bytes;
}

RouterEncoder::RouterEncoder(Metric metric, size_t dimension, uint32_t partition_count)
    : metric_(metric), partition_count_(partition_count), cells_(dimension) {
  cells_.centroids.ReserveRows(partition_count);
}

std::string RouterEncoder::EncodeHeader() const {
  const auto dimension = static_cast<uint32_t>(cells_.centroids.dimension());
  return Header{metric_, dimension, partition_count_, kScanRatio}.Encode();
}

absl::StatusOr<PartitionGroups> RouterEncoder::AddSection(std::string_view section) {
  const size_t dimension = cells_.centroids.dimension();
  ByteReader reader(section);
  ASSIGN_OR_RETURN(PartitionGroups groups, PartitionGroups::Read(dimension, reader));
  if (groups.centroids.size() > 0) RETURN_IF_ERROR(ReadPartitionCell(dimension, reader, cells_));
  RETURN_IF_ERROR(reader.ExpectEnd());
  return groups;
}

std::string RouterEncoder::EncodeTree() const {
  std::string bytes;
  CentroidTree(GetPairFunction(metric_), cells_).AppendTo(bytes);
  return bytes;
}

Router::Router(std::shared_ptr<const Levels> levels) : levels_(std::move(levels)) {}

absl::StatusOr<Router> Router::Build(Metric metric, size_t dimension,
                                     std::span<const std::string> sections) {
  RouterEncoder encoder(metric, dimension, sections.size());
  std::string bytes = encoder.EncodeHeader();
  for (const std::string& section : sections) {
    ASSIGN_OR_RETURN(const PartitionGroups groups, encoder.AddSection(section));
    groups.AppendTo(bytes);
  }
  return Parse(bytes.append(encoder.EncodeTree()));
}

absl::StatusOr<Router> Router::Parse(std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const Header header, Header::Read(reader));
  std::vector<PartitionGroups> partitions;
  std::vector<uint32_t> group_counts;
  while (partitions.size() < header.partition_count) {
    ASSIGN_OR_RETURN(PartitionGroups groups, PartitionGroups::Read(header.dimension, reader));
    group_counts.push_back(groups.centroids.size());
    partitions.push_back(std::move(groups));
  }
  ASSIGN_OR_RETURN(auto levels, Levels::Read(header, std::move(group_counts), reader));
  levels->partitions = std::move(partitions);
  return Router(std::move(levels));
}

absl::StatusOr<Router> Router::ParseUpperLevels(std::string_view header_and_tree,
                                                std::vector<uint32_t> group_counts,
                                                GroupLoader loader) {
  ByteReader reader(header_and_tree);
  ASSIGN_OR_RETURN(const Header header, Header::Read(reader));
  if (group_counts.size() != header.partition_count) {
    return absl::DataLossError(absl::StrFormat("router has %d group counts for %d partitions",
                                               group_counts.size(), header.partition_count));
  }
  ASSIGN_OR_RETURN(auto levels, Levels::Read(header, std::move(group_counts), reader));
  levels->loader = std::move(loader);
  return Router(std::move(levels));
}

std::string Router::Serialize() const {
  std::string bytes = levels_->header.Encode();
  for (const PartitionGroups& groups : levels_->partitions) groups.AppendTo(bytes);
  levels_->tree.AppendTo(bytes);
  return bytes;
}

Metric Router::metric() const { return levels_->header.metric; }
size_t Router::dimension() const { return levels_->header.dimension; }
uint32_t Router::partition_count() const { return levels_->header.partition_count; }
uint32_t Router::nonempty_partition_count() const { return levels_->leaf_partitions.size(); }
uint64_t Router::group_count() const { return levels_->group_count; }

uint32_t Router::GetGroupCount(uint32_t partition) const {
  return levels_->group_counts[partition];
}

size_t Router::GetMemoryBytes() const {
  size_t bytes = levels_->tree.GetMemoryBytes() +
                 (levels_->leaf_partitions.size() + group_count()) * sizeof(uint32_t);
  for (const PartitionGroups& groups : levels_->partitions) {
    bytes += sizeof(groups) + groups.centroids.GetDataBytes();
  }
  return bytes;
}

std::vector<uint32_t> Router::FindPartitions(std::span<const float> query, size_t count) const {
  thread_local QueryState state;
  query = PrepareRoutingQuery(metric(), query, state.query);
  const std::span<const ScoredLeaf> leaves = levels_->tree.FindLeaves(query, count, state.tree);
  std::vector<uint32_t> partitions;
  partitions.reserve(leaves.size());
  for (const ScoredLeaf& best : leaves) partitions.push_back(levels_->leaf_partitions[best.leaf]);
  return partitions;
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
    const std::span<const ScoredCell> best_groups = levels_->FindBestGroups(query, count, state);
    if (best_groups.empty()) {
      groups.push_back({.id = {.partition = state.partitions[0]}});
      return;
    }
    for (const ScoredCell& best : best_groups) {
      if (groups.size() >= group_count && primary_count >= min_primary_count) break;
      groups.push_back({best.score, {state.partitions[best.block], best.cell}});
      primary_count += state.groups[best.block]->primary_counts[best.cell];
    }
    const bool is_enough = groups.size() >= group_count && primary_count >= min_primary_count;
    if (is_enough || count >= levels_->group_count) break;
  }
}

}  // namespace flashvec

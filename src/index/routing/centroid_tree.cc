#include "index/routing/centroid_tree.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "util/byte_io.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMeanNodeSize = 64;
// Scanning a root of this size costs no more than the beam of an additional level would.
constexpr size_t kMaxRootSize = 1024;
// The beam of a level is this many times narrower than that of the level below it.
constexpr size_t kBeamDivisor = 2;
constexpr size_t kMinBeamWidth = 12;
constexpr size_t kMaxDepth = 8;

}  // namespace

void CentroidTree::Level::AppendNode(CentroidBlock node) {
  first_children.push_back(first_children.back() + node.size());
  nodes.push_back(std::move(node));
}

CentroidTree::CentroidTree(PairFunction function, const Cells& leaves) : function_(function) {
  Cells upper_cells(leaves.centroids.dimension());
  const Cells* cells = &leaves;
  while (cells->size() > kMaxRootSize) {
    const size_t node_count = cells->size() / kMeanNodeSize;
    const Clustering clustering = RunKMeans(cells->centroids, node_count, /*seed=*/levels_.size());
    Level& level = levels_.emplace_back();
    Cells parents(leaves.centroids.dimension());
    for (const auto& members : ListClusterMembers(clustering.assignments, node_count)) {
      const Cells children = cells->Gather(members);
      level.AppendNode(CentroidBlock(function, children));
      level.children.insert(level.children.end(), members.begin(), members.end());
      AppendParentCell(function, children, parents);
    }
    upper_cells = std::move(parents);
    cells = &upper_cells;
  }
  Level& root = levels_.emplace_back();
  root.AppendNode(CentroidBlock(function, *cells));
  root.children.resize(cells->size());
  std::iota(root.children.begin(), root.children.end(), 0);
  std::ranges::reverse(levels_);
}

absl::StatusOr<CentroidTree::Level> CentroidTree::ReadLevel(size_t dimension, size_t node_count,
                                                            ByteReader& reader) {
  Level level;
  size_t child_count = 0;
  for (size_t i = 0; i < node_count; ++i) {
    ASSIGN_OR_RETURN(CentroidBlock node, CentroidBlock::Read(dimension, reader));
    child_count += node.size();
    level.AppendNode(std::move(node));
  }
  ASSIGN_OR_RETURN(level.children, reader.ReadArray<uint32_t>(child_count));
  std::vector<bool> has_parent(child_count);
  for (const uint32_t child : level.children) {
    if (child >= child_count || has_parent[child]) {
      return absl::DataLossError(absl::StrFormat(
          "centroid tree child %d is repeated or not below %d", child, child_count));
    }
    has_parent[child] = true;
  }
  return level;
}

absl::StatusOr<CentroidTree> CentroidTree::Read(PairFunction function, size_t dimension,
                                                ByteReader& reader) {
  ASSIGN_OR_RETURN(const uint8_t depth, reader.ReadValue<uint8_t>());
  if (depth < 1 || depth > kMaxDepth) {
    return absl::DataLossError(
        absl::StrFormat("centroid tree depth is %d; expected 1 to %d", depth, kMaxDepth));
  }
  CentroidTree tree(function);
  for (size_t node_count = 1; tree.depth() < depth; node_count = tree.leaf_count()) {
    ASSIGN_OR_RETURN(Level level, ReadLevel(dimension, node_count, reader));
    tree.levels_.push_back(std::move(level));
  }
  return tree;
}

void CentroidTree::AppendTo(std::string& bytes) const {
  AppendValue<uint8_t>(depth(), bytes);
  for (const Level& level : levels_) {
    for (const CentroidBlock& node : level.nodes) node.AppendTo(bytes);
    AppendArray(level.children, bytes);
  }
}

size_t CentroidTree::GetMemoryBytes() const {
  size_t bytes = 0;
  for (const Level& level : levels_) {
    for (const CentroidBlock& node : level.nodes) bytes += sizeof(node) + node.GetDataBytes();
    bytes += (level.first_children.size() + level.children.size()) * sizeof(uint32_t);
  }
  return bytes;
}

// The number of cells of `level` to keep in a search for `count` leaves.
size_t CentroidTree::GetBeamWidth(size_t level, size_t count) const {
  if (count >= leaf_count()) return count;
  for (; level + 1 < depth(); ++level) count = std::max(count / kBeamDivisor, kMinBeamWidth);
  return count;
}

std::span<const ScoredLeaf> CentroidTree::FindLeaves(std::span<const float> query, size_t count,
                                                     SearchState& state) const {
  state.leaves.assign(1, {0, 0});
  for (size_t i = 0; i < depth(); ++i) {
    const Level& level = levels_[i];
    state.nodes.clear();
    state.blocks.clear();
    for (const ScoredLeaf& parent : state.leaves) {
      state.nodes.push_back(parent.leaf);
      state.blocks.push_back(&level.nodes[parent.leaf]);
    }
    state.leaves.clear();
    for (const ScoredCell& best :
         state.scanner.FindBestCells(function_, query, state.blocks, GetBeamWidth(i, count))) {
      const uint32_t first_child = level.first_children[state.nodes[best.block]];
      state.leaves.push_back({best.score, level.children[first_child + best.cell]});
    }
  }
  return state.leaves;
}

}  // namespace flashvec

// Approximate search for the best of many cells, by beam search in a tree of CentroidBlocks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "index/routing/centroid_block.h"

namespace flashvec {

struct ScoredLeaf {
  float score;
  uint32_t leaf;
};

// All leaves are at the same depth, which grows with their number. Immutable and thread-safe.
class CentroidTree {
 public:
  // The buffers of a search. Reusable, by one thread at a time.
  struct SearchState {
    BlockScanner scanner;
    std::vector<const CentroidBlock*> blocks;
    std::vector<uint32_t> nodes;
    std::vector<ScoredLeaf> leaves;
  };

  // Leaf i is cell i of `leaves`, which may be empty.
  CentroidTree(PairFunction function, const Cells& leaves);

  // Consumes what AppendTo wrote. Returns DATA_LOSS for malformed input.
  static absl::StatusOr<CentroidTree> Read(PairFunction function, size_t dimension,
                                           ByteReader& reader);
  void AppendTo(std::string& bytes) const;

  size_t leaf_count() const { return levels_.back().children.size(); }
  size_t depth() const { return levels_.size(); }
  size_t GetMemoryBytes() const;

  // Returns up to `count` of the best leaves, best first, and all leaves if `count` is at least
  // leaf_count(). The beam widens with `count`. The result points into `state`.
  std::span<const ScoredLeaf> FindLeaves(std::span<const float> query, size_t count,
                                         SearchState& state) const;

 private:
  // Cell j of node i stands for children[first_children[i] + j], a node of the next level or, in
  // the last level, a leaf. `children` is a permutation.
  struct Level {
    void AppendNode(CentroidBlock node);

    std::vector<CentroidBlock> nodes;
    std::vector<uint32_t> first_children = {0};
    std::vector<uint32_t> children;
  };

  explicit CentroidTree(PairFunction function) : function_(function) {}
  static absl::StatusOr<Level> ReadLevel(size_t dimension, size_t node_count, ByteReader& reader);
  size_t GetBeamWidth(size_t level, size_t count) const;

  PairFunction function_;
  std::vector<Level> levels_;  // From the root, which is the only node of its level.
};

}  // namespace flashvec

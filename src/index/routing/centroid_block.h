// A set of nearby centroids in the form that routing scans: a node at any level of the centroid
// tree. docs/internals/format.md specifies the bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/selection.h"
#include "util/matrix.h"

namespace flashvec {

class ByteReader;
struct RoundedQuery;

// Regions of space to route to. A cell's score for a query is a PairFunction of the query and the
// cell's centroid, plus the cell's bias. Lower is better.
struct Cells {
  explicit Cells(size_t dimension) : centroids(0, dimension) {}

  size_t size() const { return radii.size(); }
  void Append(std::span<const float> centroid, float radius, float bias);
  Cells Gather(std::span<const uint32_t> indices) const;

  Matrix centroids;
  std::vector<float> radii;  // Root mean square distance of the cell's contents from its centroid.
  std::vector<float> biases;
};

// Stores each centroid as a 4-bit residual from the block's mean, with its own scale. If that
// would blur the cells, as when a block spans several tight clusters, it stores float32 centroids.
// Immutable and thread-safe.
class CentroidBlock {
 public:
  // Score may write this many values past the last centroid's.
  static constexpr size_t kScorePadding = 16;

  // An empty block.
  CentroidBlock() = default;
  // The block must be scored with the same `function`.
  CentroidBlock(PairFunction function, const Cells& cells);

  // Consumes what AppendTo wrote. Returns DATA_LOSS for malformed input, which includes any value
  // that could make a score infinite.
  static absl::StatusOr<CentroidBlock> Read(size_t dimension, ByteReader& reader);
  void AppendTo(std::string& bytes) const;

  size_t size() const { return size_; }
  bool is_quantized() const { return is_quantized_; }
  // The heap memory, all of which Score reads.
  size_t GetDataBytes() const { return data_.size() * sizeof(float); }

  // Returns the centroids as they are stored, [size(), dimension].
  Matrix DecodeCentroids() const;
  // Returns what Score adds to `function` of a query and each of those.
  std::vector<float> DecodeBiases(PairFunction function) const;

  // Writes the score of each cell to `scores`, which has room for size() + kScorePadding values.
  // Bit-identical on every CPU model. Meanwhile loads `prefetch_block`, if not null, into the CPU
  // cache. Calls with the same `function` and `query` may share `rounded`.
  void Score(PairFunction function, std::span<const float> query, RoundedQuery& rounded,
             float* scores, const CentroidBlock* prefetch_block = nullptr) const;

  // Starts the address translation for both ends of the block, which takes longer than its scan.
  void PrefetchPages() const;

 private:
  CentroidBlock(size_t size, size_t dimension, bool is_quantized);
  bool TryQuantize(PairFunction function, const Cells& cells);

  std::vector<float> data_;  // One allocation, so that a scan is one sequential read.
  uint32_t size_ = 0;
  uint16_t dimension_ = 0;
  bool is_quantized_ = false;
};

struct ScoredCell {
  float score;
  uint32_t block;  // Index into the scanned blocks.
  uint32_t cell;   // Index within that block.
};

// Finds the best cells of a set of blocks. Reuses its buffers. Not thread-safe.
class BlockScanner {
 public:
  // Returns the `limit` best cells, ordered by score, block and cell. Valid until the next call.
  // `spread_factors`, one for each block if any, multiply the gaps between its cells and its best
  // one.
  std::span<const ScoredCell> FindBestCells(PairFunction function, std::span<const float> query,
                                            std::span<const CentroidBlock* const> blocks,
                                            size_t limit,
                                            std::span<const float> spread_factors = {});

 private:
  std::vector<float> scores_;
  std::vector<std::pair<uint32_t, uint32_t>> chunk_origins_;  // Block and first cell.
  std::vector<ScoredCell> best_cells_;
  Selector selector_;
};

// The bytes of all blocks that the calling thread's scanners have read so far.
uint64_t GetThreadScannedCentroidBytes();

}  // namespace flashvec

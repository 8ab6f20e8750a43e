#include "index/delta/row_cell.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <new>

#include <absl/base/attributes.h>

#include "index/routing/centroid_kernels.h"
#include "util/prefetch.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr std::array<float, RowCell::kCapacity> kZeroBiases = {};

// The positions of a cell's arrays in its data, in 4-byte words. The scales are first.
struct CellLayout {
  explicit CellLayout(size_t dimension)
      : anchor(codes + RowCell::kCapacity * hwy::DivCeil(dimension, kComponentsPerWord)),
        squared_norms(anchor + dimension) {}

  // The root mean square rounding error of each row's components, as the high half of a float.
  size_t errors = RowCell::kCapacity;
  size_t codes = errors + RowCell::kCapacity / 2;
  size_t anchor;
  size_t squared_norms;
  size_t end = squared_norms + RowCell::kCapacity;
};

// A concurrent scan loads whole SIMD vectors, and discards the lanes that this function writes.
ABSL_ATTRIBUTE_NO_SANITIZE_THREAD void EncodeResidual(std::span<const float> vector, size_t index,
                                                      float* data) {
  const CellLayout layout(vector.size());
  const std::span<const float> anchor(data + layout.anchor, vector.size());
  float magnitude = 1e-30F;
  for (size_t i = 0; i < vector.size(); ++i) {
    magnitude = std::max(magnitude, std::abs(vector[i] - anchor[i]));
  }
  data[index] = magnitude / 8;
  data[layout.squared_norms + index] = ScorePair(PairFunction::kSquaredDistance, vector, anchor);
  auto* codes = reinterpret_cast<uint8_t*>(data + layout.codes + index);
  const float inverse_scale = 8 / magnitude;
  float squared_error = 0;
  for (size_t i = 0; i < vector.size(); ++i) {
    const float level = (vector[i] - anchor[i]) * inverse_scale + 8;
    const int code = std::min(static_cast<int>(level), 15);
    codes[i / kComponentsPerWord * 4 * RowCell::kCapacity + i % 4] |= code << (i & 4);
    const float error = level - static_cast<float>(code) - 0.5F;
    squared_error += error * error;
  }
  const float error = data[index] * std::sqrt(squared_error / static_cast<float>(vector.size()));
  reinterpret_cast<uint16_t*>(data + layout.errors)[index] = std::bit_cast<uint32_t>(error) >> 16;
}

}  // namespace

std::span<const RecordHandle> RowCell::GetRows(RecordHandle last_row) const {
  Extent extent = extent_.load(std::memory_order_acquire);
  if (extent.last_row > last_row) {
    while (extent.size > 0 && rows_[extent.size - 1] > last_row) --extent.size;
  }
  return {rows_.data(), extent.size};
}

void RowCell::AppendRow(RecordHandle row, std::span<const float> vector) {
  const uint32_t index = GetRows().size();
  EncodeResidual(vector, index, GetData());
  rows_[index] = row;
  extent_.store({index + 1, row}, std::memory_order_release);
}

void RowCell::EstimateScores(PairFunction function, std::span<const float> query,
                             RoundedQuery& rounded, size_t row_count, const RowCell* next_cell,
                             Scores& scores) const {
  const bool is_distance = function == PairFunction::kSquaredDistance;
  const CellLayout layout(query.size());
  const float* data = GetData();
  std::span<const float> next_data;
  if (next_cell != nullptr) {
    next_data = {next_cell->GetData(), is_distance ? layout.end : layout.squared_norms};
  }
  ScoreQuantizedCentroids(function, query, rounded,
                          {.count = row_count,
                           .anchor = data + layout.anchor,
                           .codes = reinterpret_cast<const uint8_t*>(data + layout.codes),
                           .scales = data,
                           .biases = is_distance ? data + layout.squared_norms : kZeroBiases.data(),
                           .capacity = kCapacity},
                          next_data, scores.data());
}

RowCell::Scores RowCell::ComputeLowerBounds(PairFunction function, std::span<const float> query,
                                            float query_norm, float error_count,
                                            const Scores& scores) const {
  const CellLayout layout(query.size());
  const std::span anchor(GetData() + layout.anchor, query.size());
  const float factor = error_count * (function == PairFunction::kSquaredDistance
                                          ? 2 * std::sqrt(ScorePair(function, query, anchor))
                                          : query_norm);
  const auto* errors = reinterpret_cast<const uint16_t*>(GetData() + layout.errors);
  Scores bounds;
  for (size_t i = 0; i < kCapacity; ++i) {
    bounds[i] = scores[i] - factor * std::bit_cast<float>(uint32_t{errors[i]} << 16);
  }
  return bounds;
}

std::shared_ptr<RowCell> RowCellPool::CreateCell(std::span<const float> centroid, float radius) {
  const CellLayout layout(centroid.size());
  const size_t byte_count = sizeof(RowCell) + layout.end * sizeof(float);
  std::unique_lock lock(mutex_);
  if (free_cells_.empty()) {
    free_cells_.push_back(
        arena_.GetRecord(arena_.AllocateRecord(hwy::RoundUpTo(byte_count, kCacheLineBytes))));
  }
  auto* cell = new (free_cells_.back()) RowCell;
  free_cells_.pop_back();
  lock.unlock();

  std::memset(cell->GetData(), 0, layout.end * sizeof(float));
  // Dither: the zeros of a sparse vector would otherwise all have the same rounding error.
  Random random(/*seed=*/0);
  const double amplitude = radius / std::sqrt(static_cast<double>(centroid.size()));
  std::ranges::transform(centroid, cell->GetData() + layout.anchor, [&](float component) {
    return static_cast<float>(component + amplitude * (random.NextUniform() - 0.5));
  });
  return {cell, [pool = shared_from_this()](RowCell* unused_cell) {
            const std::lock_guard pool_lock(pool->mutex_);
            pool->free_cells_.push_back(unused_cell);
          }};
}

size_t RowCellPool::GetMemoryBytes() const {
  const std::lock_guard lock(mutex_);
  return arena_.GetMemoryBytes();
}

}  // namespace flashvec

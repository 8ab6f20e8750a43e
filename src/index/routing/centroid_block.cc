#include "index/routing/centroid_block.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include <absl/base/prefetch.h>
#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/kernels/kmeans.h"
#include "index/routing/centroid_kernels.h"
#include "util/byte_io.h"
#include "util/grow_to.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A cell is blurred if its quantization error exceeds this share of both its radius and the
// distance to the next centroid. Typical errors are 0.1 to 0.2 of that distance.
constexpr float kMaxRelativeError = 0.5F;
constexpr double kMaxBlurredShare = 0.2;

// With these bounds no score of a canonical query overflows.
constexpr float kMaxStoredComponent = 4 * kMaxComponentMagnitude;
constexpr float kMaxStoredBias = 1e37F;

// While a block is scored, the one this many positions later is loaded into the CPU cache.
constexpr size_t kPrefetchDistance = 2;

thread_local uint64_t thread_scanned_bytes = 0;

// The positions of a block's arrays in its data, in 4-byte words. A quantized block has anchor,
// codes, scales and biases; any other block has centroids, [dimension, size], and biases.
struct BlockLayout {
  BlockLayout(size_t size, size_t dimension, bool is_quantized)
      : codes(is_quantized ? dimension : dimension * size),
        scales(is_quantized
                   ? codes + (dimension + kComponentsPerWord - 1) / kComponentsPerWord * size
                   : codes),
        biases(is_quantized ? scales + size : scales),
        end(biases + size) {}

  size_t codes;
  size_t scales;
  size_t biases;
  size_t end;
};

uint8_t RoundToCode(float value, float inverse_scale) {
  return static_cast<uint8_t>(std::clamp(value * inverse_scale + 8, 0.0F, 15.0F));
}

// Chooses `codes` and returns the scale that approximate `residual` best.
float QuantizeResidual(std::span<const float> residual, std::span<uint8_t> codes) {
  float magnitude = 0;
  for (const float value : residual) magnitude = std::max(magnitude, std::abs(value));
  std::ranges::fill(codes, 8);
  if (magnitude < 1e-30F) return 0;

  double best_gain = 0;
  float best_inverse_scale = 0;
  float best_scale = 0;
  // Clipping the largest components makes the steps finer for all others.
  for (const float range : {8.0F, 9.0F, 10.5F, 12.5F}) {
    const float inverse_scale = range / magnitude;
    double product = 0;
    double squared_norm = 0;
    for (const float value : residual) {
      const double level = RoundToCode(value, inverse_scale) - 7.5;
      product += level * value;
      squared_norm += level * level;
    }
    if (product * product / squared_norm <= best_gain) continue;
    best_gain = product * product / squared_norm;
    best_inverse_scale = inverse_scale;
    best_scale = static_cast<float>(product / squared_norm);
  }
  for (size_t i = 0; i < residual.size(); ++i) {
    codes[i] = RoundToCode(residual[i], best_inverse_scale);
  }
  return best_scale;
}

bool AreCellsBlurred(const Cells& cells, std::span<const float> squared_errors) {
  const PackedVectors centroids(cells.centroids);
  std::vector<float> distances(cells.size());
  size_t blurred_count = 0;
  for (size_t i = 0; i < cells.size(); ++i) {
    const float tolerance = squared_errors[i] / (kMaxRelativeError * kMaxRelativeError);
    if (cells.radii[i] * cells.radii[i] >= tolerance) continue;
    ComputePairs(PairFunction::kSquaredDistance, cells.centroids.view().SliceRows(i, 1), centroids,
                 distances);
    blurred_count += std::ranges::any_of(
        distances, [&](float distance) { return distance > 0 && distance < tolerance; });
  }
  return blurred_count > kMaxBlurredShare * cells.size();
}

absl::Status CheckMagnitudes(std::span<const float> values, float limit, std::string_view name) {
  for (const float value : values) {
    if (std::abs(value) <= limit) continue;
    return absl::DataLossError(
        absl::StrFormat("centroid block has %s %g; the limit is %g", name, value, limit));
  }
  return absl::OkStatus();
}

}  // namespace

void Cells::Append(std::span<const float> centroid, float radius, float bias) {
  centroids.AppendRow(centroid);
  radii.push_back(radius);
  biases.push_back(bias);
}

Cells Cells::Gather(std::span<const uint32_t> indices) const {
  Cells result(centroids.dimension());
  for (const uint32_t i : indices) result.Append(centroids.row(i), radii[i], biases[i]);
  return result;
}

CentroidBlock::CentroidBlock(size_t size, size_t dimension, bool is_quantized)
    : data_(BlockLayout(size, dimension, is_quantized).end + kScorePadding),
      size_(size),
      dimension_(dimension),
      is_quantized_(is_quantized) {}

CentroidBlock::CentroidBlock(PairFunction function, const Cells& cells)
    : CentroidBlock(cells.size(), cells.centroids.dimension(), /*is_quantized=*/true) {
  if (size_ > 1 && TryQuantize(function, cells)) return;
  *this = CentroidBlock(size_, dimension_, /*is_quantized=*/false);
  for (size_t cell = 0; cell < size_; ++cell) {
    for (size_t i = 0; i < dimension_; ++i) data_[i * size_ + cell] = cells.centroids.row(cell)[i];
  }
  std::ranges::copy(cells.biases, &data_[BlockLayout(size_, dimension_, false).biases]);
}

bool CentroidBlock::TryQuantize(PairFunction function, const Cells& cells) {
  const BlockLayout layout(size_, dimension_, /*is_quantized=*/true);
  const std::span<float> anchor(data_.data(), dimension_);
  ComputeMean(cells.centroids, anchor);
  auto* packed_codes = reinterpret_cast<uint8_t*>(&data_[layout.codes]);
  std::vector<float> residual(dimension_);
  std::vector<float> decoded(dimension_);
  std::vector<uint8_t> codes(dimension_);
  std::vector<float> squared_errors(size_);
  for (size_t cell = 0; cell < size_; ++cell) {
    std::ranges::transform(cells.centroids.row(cell), anchor, residual.begin(), std::minus<>());
    const float scale = QuantizeResidual(residual, codes);
    for (size_t i = 0; i < dimension_; ++i) {
      const size_t word = i / kComponentsPerWord * size_ + cell;
      packed_codes[4 * word + i % 4] |= codes[i] << (i & 4);
      decoded[i] = (codes[i] - 7.5F) * scale;
    }
    squared_errors[cell] = ComputeSquaredDistance(residual, decoded);
    data_[layout.scales + cell] = scale;
    data_[layout.biases + cell] =
        cells.biases[cell] +
        (function == PairFunction::kSquaredDistance ? ComputeSquaredNorm(decoded) : 0);
  }
  return !AreCellsBlurred(cells, squared_errors);
}

absl::StatusOr<CentroidBlock> CentroidBlock::Read(size_t dimension, ByteReader& reader) {
  ASSIGN_OR_RETURN(const uint32_t size, reader.ReadValue<uint32_t>());
  ASSIGN_OR_RETURN(const uint8_t bits, reader.ReadValue<uint8_t>());
  if (bits != 4 && bits != 32) {
    return absl::DataLossError(
        absl::StrFormat("centroid block has %d bits per component; expected 4 or 32", bits));
  }
  const BlockLayout layout(size, dimension, bits == 4);
  ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadBytes(layout.end, sizeof(float)));
  CentroidBlock block(size, dimension, bits == 4);
  bytes.copy(reinterpret_cast<char*>(block.data_.data()), bytes.size());

  const std::span<const float> data = block.data_;
  RETURN_IF_ERROR(CheckMagnitudes(data.first(layout.codes), kMaxStoredComponent, "component"));
  RETURN_IF_ERROR(CheckMagnitudes(data.subspan(layout.scales, layout.biases - layout.scales),
                                  kMaxStoredComponent, "scale"));
  RETURN_IF_ERROR(CheckMagnitudes(data.subspan(layout.biases, size), kMaxStoredBias, "bias"));
  return block;
}

void CentroidBlock::AppendTo(std::string& bytes) const {
  AppendValue<uint32_t>(size_, bytes);
  AppendValue<uint8_t>(is_quantized_ ? 4 : 32, bytes);
  AppendArray(std::span(data_).first(BlockLayout(size_, dimension_, is_quantized_).end), bytes);
}

Matrix CentroidBlock::DecodeCentroids() const {
  const BlockLayout layout(size_, dimension_, is_quantized_);
  const auto* packed_codes = reinterpret_cast<const uint8_t*>(data_.data() + layout.codes);
  Matrix centroids(size_, dimension_);
  for (size_t cell = 0; cell < size_; ++cell) {
    for (size_t i = 0; i < dimension_; ++i) {
      if (!is_quantized_) {
        centroids.row(cell)[i] = data_[i * size_ + cell];
        continue;
      }
      const size_t word = i / kComponentsPerWord * size_ + cell;
      const auto code = static_cast<float>((packed_codes[4 * word + i % 4] >> (i & 4)) & 15);
      centroids.row(cell)[i] = data_[i] + (code - 7.5F) * data_[layout.scales + cell];
    }
  }
  return centroids;
}

std::vector<float> CentroidBlock::DecodeBiases(PairFunction function) const {
  const auto stored =
      std::span(data_).subspan(BlockLayout(size_, dimension_, is_quantized_).biases, size_);
  std::vector<float> biases(stored.begin(), stored.end());
  if (!is_quantized_ || function != PairFunction::kSquaredDistance) return biases;
  const Matrix centroids = DecodeCentroids();
  for (size_t cell = 0; cell < size_; ++cell) {
    biases[cell] -= ComputeSquaredDistance(centroids.row(cell), {data_.data(), dimension_});
  }
  return biases;
}

void CentroidBlock::Score(PairFunction function, std::span<const float> query,
                          RoundedQuery& rounded, float* scores,
                          const CentroidBlock* prefetch_block) const {
  if (size_ == 0) return;
  CHECK_EQ(query.size(), dimension_);
  const BlockLayout layout(size_, dimension_, is_quantized_);
  if (is_quantized_) {
    const QuantizedCentroids centroids{size_, data_.data(),
                                       reinterpret_cast<const uint8_t*>(&data_[layout.codes]),
                                       &data_[layout.scales], &data_[layout.biases]};
    std::span<const float> prefetch_data;
    if (prefetch_block != nullptr) prefetch_data = prefetch_block->data_;
    ScoreQuantizedCentroids(function, query, rounded, centroids, prefetch_data, scores);
    return;
  }
  ComputePairsTransposed(function, query, data_.data(), size_, scores);
  for (size_t i = 0; i < size_; ++i) scores[i] += data_[layout.biases + i];
}

void CentroidBlock::PrefetchPages() const {
  if (data_.empty()) return;
  absl::PrefetchToLocalCache(&data_.front());
  absl::PrefetchToLocalCache(&data_.back());
}

std::span<const ScoredCell> BlockScanner::FindBestCells(
    PairFunction function, std::span<const float> query,
    std::span<const CentroidBlock* const> blocks, size_t limit,
    std::span<const float> spread_factors) {
  // Each block's scores start at a chunk boundary, so that a table maps a score to its cell.
  constexpr uint32_t kChunkSize = 16;
  chunk_origins_.clear();
  size_t cell_count = 0;
  for (uint32_t i = 0; i < blocks.size(); ++i) {
    for (uint32_t cell = 0; cell < blocks[i]->size(); cell += kChunkSize) {
      chunk_origins_.emplace_back(i, cell);
    }
    cell_count += blocks[i]->size();
    thread_scanned_bytes += blocks[i]->GetDataBytes();
    blocks[i]->PrefetchPages();
  }
  const size_t score_count = chunk_origins_.size() * kChunkSize;
  scores_.resize(std::max(scores_.size(), score_count + CentroidBlock::kScorePadding));

  RoundedQuery rounded;
  float* scores = scores_.data();
  for (size_t i = 0; i < blocks.size(); ++i) {
    const size_t size = blocks[i]->size();
    const size_t next = i + kPrefetchDistance;
    blocks[i]->Score(function, query, rounded, scores,
                     next < blocks.size() ? blocks[next] : nullptr);
    if (!spread_factors.empty()) SpreadScores(spread_factors[i], {scores, size});
    std::fill_n(scores + size, kChunkSize, std::numeric_limits<float>::infinity());
    scores += (size + kChunkSize - 1) / kChunkSize * kChunkSize;
  }

  const std::span<const uint32_t> indices =
      selector_.SelectSmallest({scores_.data(), score_count}, std::min(limit, cell_count));
  GrowTo(indices.size(), best_cells_);
  std::ranges::transform(indices, best_cells_.begin(), [this](uint32_t index) {
    const auto [block, first_cell] = chunk_origins_[index / kChunkSize];
    return ScoredCell{scores_[index], block, first_cell + index % kChunkSize};
  });
  return {best_cells_.data(), indices.size()};
}

uint64_t GetThreadScannedCentroidBytes() { return thread_scanned_bytes; }

}  // namespace flashvec

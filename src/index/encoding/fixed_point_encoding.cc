#include "index/encoding/fixed_point_encoding.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <vector>

#include "index/encoding/list_layout.h"

namespace flashvec {
namespace {

constexpr double kMaxCode = (1 << 19) - 1;

// The center consists of stored values and a scale is a power of 2, so components on a coarser
// grid, such as integers, are reproduced exactly and keep their ties.
std::vector<float> ComputeMedians(MatrixView vectors) {
  std::vector<float> medians(vectors.dimension());
  std::vector<float> values(vectors.row_count());
  for (size_t i = 0; i < medians.size(); ++i) {
    for (size_t row = 0; row < values.size(); ++row) values[row] = vectors.row(row)[i];
    std::ranges::nth_element(values, values.begin() + std::ssize(values) / 2);
    // The order of equal values is unspecified, and the sum is never a negative zero.
    medians[i] = values[values.size() / 2] + 0.0F;
  }
  return medians;
}

float ChooseScale(std::span<const float> vector, std::span<const float> center) {
  double max_offset = kMaxCode * std::numeric_limits<float>::min();
  for (size_t i = 0; i < vector.size(); ++i) {
    max_offset = std::max(max_offset, std::abs(double{vector[i]} - center[i]));
  }
  return std::ldexp(1.0F, std::ilogb(max_offset / kMaxCode) + 1);
}

}  // namespace

void EncodeFixedPointEntries(const Codec& codec, MatrixView vectors, char* list) {
  if (vectors.row_count() == 0) return;
  const size_t capacity = codec.list_capacity();
  const FixedPointLayout layout(codec.dimension(), capacity);
  const std::vector<float> center = ComputeMedians(vectors);
  std::memcpy(list + codec.layout().reference_offset, center.data(), center.size() * sizeof(float));
  char* codes = list + ListLayout::kCodesOffset;
  for (size_t entry = 0; entry < vectors.row_count(); ++entry) {
    const std::span<const float> vector = vectors.row(entry);
    const float scale = ChooseScale(vector, center);
    StoreUnaligned(scale, codes + layout.scales_offset + entry * sizeof(float));
    for (size_t i = 0; i < vector.size(); ++i) {
      const int64_t code = std::lround((double{vector[i]} - center[i]) / scale);
      StoreUnaligned(static_cast<int16_t>(code >> 4), codes + 2 * (i * capacity + entry));
      char& nibbles = codes[layout.low_bits_offset + i / 2 * capacity + entry];
      nibbles = static_cast<char>(nibbles | (code & 15) << i % 2 * 4);
    }
  }
}

}  // namespace flashvec

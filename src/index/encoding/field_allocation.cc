#include "index/encoding/field_allocation.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <queue>
#include <utility>

#include <absl/log/check.h>

namespace flashvec {
namespace {

constexpr size_t kBitsPerByte = 8;

// The squared error of a dimension of unit variance, by quad width.
constexpr std::array<float, kMaxQuadWidth + 1> kDistortions = {
    1,     0.32F, 0.089F,  0.024F, 0.0064F, 0.0021F, 6.5e-4F,
    2e-4F, 6e-5F, 2.2e-5F, 7e-6F,  2.2e-6F, 7e-7F};

// kLevelScales[quad width - 1][layer] is a field's scale in standard deviations of its quad. A
// layer that is followed by another spreads its levels more widely than it would alone, because the
// next layer cannot correct a clipped value.
constexpr std::array<std::array<float, kMaxLayerCount>, kMaxQuadWidth> kLevelScales = {{
    {0.0185F},
    {0.0300F},
    {0.0390F},
    {0.0460F},
    {0.049F, 0.0016F},
    {0.051F, 0.0023F},
    {0.054F, 0.0034F},
    {0.058F, 0.0041F},
    {0.062F, 0.0050F, 0.00015F},
    {0.064F, 0.0056F, 0.00025F},
    {0.068F, 0.0062F, 0.00036F},
    {0.072F, 0.0070F, 0.00050F},
}};

// The number of fields of each width. Index 0 is unused.
using WidthCounts = std::array<size_t, kMaxFieldWidth + 1>;

// Whether AssignPositions can fit the fields into `word_count` bytes. A byte holds two fields of 3
// or 4 bits. A pair of 3-bit fields leaves room for one of 2 bits, and each unused half for two.
bool CanPack(const WidthCounts& counts, size_t word_count, size_t max_field_count) {
  const size_t wide_count = counts[3] + counts[4];
  return counts[1] + counts[2] + wide_count <= max_field_count && wide_count <= 2 * word_count &&
         counts[2] <= counts[3] / 2 + 2 * (2 * word_count - wide_count) &&
         counts[1] + 2 * counts[2] + 3 * counts[3] + 4 * counts[4] <= kBitsPerByte * word_count;
}

// Repeatedly gives one bit to the quad where it removes the most error and the fields still fit.
std::vector<size_t> ChooseQuadWidths(std::span<const QuadStatistics> quads, size_t word_count,
                                     size_t max_field_count) {
  std::vector<size_t> widths(quads.size());
  // Whether a bit fits depends only on the width of the field that it extends, 0 for a new field.
  std::array<std::priority_queue<std::pair<float, size_t>>, kMaxFieldWidth> reductions;
  const auto offer_next_bit = [&](size_t i) {
    if (widths[i] == kMaxQuadWidth) return;
    const float reduction = kDistortions[widths[i]] - kDistortions[widths[i] + 1];
    reductions[widths[i] % kMaxFieldWidth].emplace(
        quads[i].importance * quads[i].variance * reduction, i);
  };
  const auto extend_field = [](WidthCounts counts, size_t width) {
    if (width > 0) --counts[width];
    ++counts[width + 1];
    return counts;
  };
  for (size_t i = 0; i < quads.size(); ++i) offer_next_bit(i);
  for (WidthCounts counts{};;) {
    size_t best = kMaxFieldWidth;
    for (size_t width = 0; width < kMaxFieldWidth; ++width) {
      if (reductions[width].empty()) continue;
      if (best < kMaxFieldWidth && reductions[width].top() < reductions[best].top()) continue;
      if (CanPack(extend_field(counts, width), word_count, max_field_count)) best = width;
    }
    if (best == kMaxFieldWidth) return widths;
    const size_t quad = reductions[best].top().second;
    reductions[best].pop();
    counts = extend_field(counts, best);
    ++widths[quad];
    offer_next_bit(quad);
  }
}

struct FieldDraft {
  size_t quad = 0;
  size_t width = 0;
  float scale = 0;
  size_t word = 0;
  size_t shift = 0;
};

// First-fit bin packing, with the 3-bit fields first so that they pair up.
void AssignPositions(std::span<FieldDraft> fields, size_t word_count) {
  std::vector<size_t> used_bits(word_count);
  for (const size_t width : {3, 4, 2, 1}) {
    size_t word = 0;
    for (FieldDraft& field : fields) {
      if (field.width != width) continue;
      while (used_bits[word] + width > kBitsPerByte) CHECK_LT(++word, word_count);
      field.word = word;
      field.shift = used_bits[word];
      used_bits[word] += width;
    }
  }
}

// The bit patterns of floats are linear in the scale code.
uint32_t FindNearestScaleCode(float scale) {
  const auto get_bits = [](float value) { return std::bit_cast<uint32_t>(value); };
  const uint32_t min_bits = get_bits(Field::DecodeScale(0));
  const uint32_t step = get_bits(Field::DecodeScale(1)) - min_bits;
  const uint32_t code = (std::max(get_bits(scale), min_bits) - min_bits + step / 2) / step;
  return std::min(code, Field::kScaleCodeCount - 1);
}

}  // namespace

FieldAllocation AllocateFields(std::span<const QuadStatistics> quads, size_t word_count,
                               size_t max_field_count) {
  const std::vector<size_t> widths = ChooseQuadWidths(quads, word_count, max_field_count);
  FieldAllocation allocation{.max_quad_width = std::ranges::max(widths)};
  // Brings the largest scale near the top of the scale codes' range.
  const float max_variance = std::ranges::max(quads, {}, &QuadStatistics::variance).variance;
  allocation.value_scale = 8 / std::sqrt(max_variance);

  std::vector<FieldDraft> drafts;
  for (size_t layer = 0; layer < kMaxLayerCount; ++layer) {
    const size_t earlier_width = layer * kMaxFieldWidth;
    for (size_t quad = 0; quad < quads.size(); ++quad) {
      if (widths[quad] <= earlier_width) continue;
      const float deviation = std::sqrt(quads[quad].variance) * allocation.value_scale;
      drafts.push_back({quad, std::min(widths[quad] - earlier_width, kMaxFieldWidth),
                        deviation * kLevelScales[widths[quad] - 1][layer]});
      ++allocation.layer_sizes[layer];
    }
  }
  AssignPositions(drafts, word_count);
  for (const FieldDraft& draft : drafts) {
    allocation.fields.emplace_back(draft.quad, draft.word, draft.shift, draft.width,
                                   FindNearestScaleCode(draft.scale));
  }
  return allocation;
}

QuadVariances InferQuadVariances(size_t width, float first_scale) {
  const float deviation = first_scale / kLevelScales[width - 1][0];
  return {.value = deviation * deviation, .error = deviation * deviation * kDistortions[width]};
}

}  // namespace flashvec

#include "index/encoding/direction_quantizer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>
#include <span>
#include <utility>

#include <Eigen/Core>

#include "index/encoding/list_layout.h"
#include "index/encoding/residual_format.h"
#include "index/encoding/trellis.h"

namespace flashvec {
namespace {

// The measured squared error of a dimension of unit variance, by quad width.
constexpr std::array<float, kMaxQuadWidth + 1> kDistortions = {
    1,     0.32F, 0.089F,  0.024F, 0.0064F, 0.0021F, 6.5e-4F,
    2e-4F, 6e-5F, 2.2e-5F, 7e-6F,  2.2e-6F, 7e-7F};

// One row for each quad, in which element 4 * entry + i is the quad's dimension i. This is both the
// order of trellis chains and the order of bytes in a column of code words.
using QuadMatrix = Eigen::Array<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
using Eigen::ArrayXf;

struct Quad {
  size_t width = 0;
  float variance = 0;
  // The expected square of the query's component, which multiplies this quad's errors.
  float importance = 0;
};

QuadMatrix ArrangeByQuad(MatrixView directions) {
  const size_t quad_count = directions.dimension() / kQuadSize;
  QuadMatrix values =
      QuadMatrix::Zero(quad_count, RoundUp(directions.row_count() * kQuadSize, kMaxLaneCount));
  for (size_t entry = 0; entry < directions.row_count(); ++entry) {
    for (size_t quad = 0; quad < quad_count; ++quad) {
      std::copy_n(&directions.row(entry)[quad * kQuadSize], kQuadSize,
                  &values(quad, entry * kQuadSize));
    }
  }
  return values;
}

// Adds the four elements of each entry in a row of a QuadMatrix.
ArrayXf SumByEntry(const ArrayXf& row) {
  return row.reshaped(Eigen::fix<kQuadSize>, row.size() / kQuadSize).colwise().sum();
}

ArrayXf RepeatByEntry(const ArrayXf& values) {
  return values.transpose().replicate<kQuadSize, 1>().reshaped();
}

std::vector<Quad> MeasureQuads(Metric metric, const QuadMatrix& values, size_t entry_count) {
  const float mean_variance = 1 / static_cast<float>(values.rows() * kQuadSize);
  std::vector<Quad> quads(values.rows());
  for (size_t i = 0; i < quads.size(); ++i) {
    const float variance =
        values.row(i).square().sum() / static_cast<float>(entry_count * kQuadSize);
    quads[i].variance = std::max(variance, 1e-12F * mean_variance);
    // Under L2, a query that reads the list is distributed around it like the entries, plus an
    // isotropic part. An inner-product query need not resemble the entries at all.
    quads[i].importance = metric == kInnerProduct ? 1 : variance / mean_variance + 0.3F;
  }
  return quads;
}

// Gives each of `bit_count` bits to the quad where it removes the most error.
void AllocateBits(size_t bit_count, std::span<Quad> quads) {
  std::priority_queue<std::pair<float, size_t>> reductions;
  const auto offer_next_bit = [&](size_t i) {
    const Quad& quad = quads[i];
    if (quad.width == kMaxQuadWidth) return;
    const float reduction = kDistortions[quad.width] - kDistortions[quad.width + 1];
    reductions.emplace(quad.importance * quad.variance * reduction, i);
  };
  for (size_t i = 0; i < quads.size(); ++i) offer_next_bit(i);
  for (; bit_count > 0 && !reductions.empty(); --bit_count) {
    const size_t best = reductions.top().second;
    reductions.pop();
    ++quads[best].width;
    offer_next_bit(best);
  }
}

// Returns the factor for each entry that gives its coded dimensions the list's variances on
// average, since the levels are fixed multiples of those.
ArrayXf ComputeEntryScales(std::span<const Quad> quads, const QuadMatrix& values) {
  ArrayXf energies = ArrayXf::Zero(values.cols());
  float total_weight = 0;
  for (size_t i = 0; i < quads.size(); ++i) {
    const auto weight = static_cast<float>(quads[i].width);
    energies += values.row(i).square().transpose() * (weight / quads[i].variance);
    total_weight += weight * kQuadSize;
  }
  return 1 / (SumByEntry(energies) / total_weight).max(1e-12F).sqrt();
}

// Returns [field count, chain count] codes, and replaces `values` by their quantization errors.
std::vector<uint8_t> QuantizeFields(std::span<const Quad> quads, std::span<const Field> fields,
                                    QuadMatrix& values) {
  const size_t chain_count = values.cols();
  std::vector<uint8_t> codes(fields.size() * chain_count);
  std::vector<TrellisStep> steps;
  steps.reserve(fields.size());
  for (const Field& field : fields) {
    steps.push_back({field.width, field.scale, quads[field.quad].importance, &values(field.quad, 0),
                     &codes[steps.size() * chain_count]});
  }
  for (size_t begin = 0, end = 0; begin < fields.size(); begin = end) {
    while (end < fields.size() && fields[end].layer == fields[begin].layer) ++end;
    const std::span<const TrellisStep> layer(&steps[begin], end - begin);
    if (begin == 0) {
      QuantizeCyclicChains(layer, chain_count);
    } else {
      ExtendChains(layer, chain_count, steps[begin - 1].codes,
                   steps[begin == 1 ? 0 : begin - 2].codes);
    }
  }
  return codes;
}

void PackCodes(std::span<const Field> fields, std::span<const uint8_t> codes, size_t entry_count,
               size_t column_bytes, uint8_t* words) {
  const size_t chain_count = codes.size() / fields.size();
  for (size_t i = 0; i < fields.size(); ++i) {
    const uint8_t* field_codes = &codes[i * chain_count];
    uint8_t* column = words + fields[i].first_bit / 8 * column_bytes;
    const size_t shift = fields[i].first_bit % 8;
    const bool is_split = shift + fields[i].width > 8;
    // Codes do not carry into the neighboring byte once masked, so whole words shift at once.
    const uint32_t low_mask = 0x01010101U * (0xff >> shift);
    for (size_t offset = 0; offset < entry_count * kQuadSize; offset += kQuadSize) {
      const auto word =
          LoadUnaligned<uint32_t>(reinterpret_cast<const char*>(field_codes + offset));
      char* low = reinterpret_cast<char*>(column + offset);
      StoreUnaligned(LoadUnaligned<uint32_t>(low) | (word & low_mask) << shift, low);
      if (is_split) StoreUnaligned((word & ~low_mask) >> (8 - shift), low + column_bytes);
    }
  }
}

std::vector<double> ComputeGains(const QuadMatrix& directions, const QuadMatrix& decoded,
                                 size_t entry_count) {
  const ArrayXf products = SumByEntry((directions * decoded).colwise().sum());
  const ArrayXf norms = SumByEntry(decoded.square().colwise().sum()).sqrt();
  std::vector<double> gains(entry_count);
  for (size_t i = 0; i < entry_count; ++i) {
    // A code that misses its direction must not stretch the range of the list's factors.
    constexpr float kMinCosine = 0.5;
    gains[i] = 1.0 / std::max({products[i], kMinCosine * norms[i], 1e-9F});
  }
  return gains;
}

}  // namespace

std::vector<double> QuantizeDirections(const Codec& codec, MatrixView directions, char* list) {
  const size_t entry_count = directions.row_count();
  const QuadMatrix values = ArrangeByQuad(directions);
  std::vector<Quad> quads = MeasureQuads(codec.metric(), values, entry_count);
  AllocateBits(size_t{8} * codec.ToProto().code_words(), quads);

  char* descriptors = list + codec.layout().quads_offset;
  for (size_t i = 0; i < quads.size(); ++i) {
    StoreUnaligned(QuadDescriptor(quads[i].width, std::sqrt(quads[i].variance)),
                   descriptors + i * sizeof(QuadDescriptor));
  }
  std::vector<Field> fields;
  ForEachField(descriptors, quads.size(), [&](const Field& field) { fields.push_back(field); });

  const ArrayXf scales = RepeatByEntry(ComputeEntryScales(quads, values));
  const QuadMatrix targets = values.rowwise() * scales.transpose();
  QuadMatrix errors = targets;
  const std::vector<uint8_t> codes = QuantizeFields(quads, fields, errors);
  PackCodes(fields, codes, entry_count, codec.list_capacity() * kQuadSize,
            reinterpret_cast<uint8_t*>(list + ListLayout::kCodesOffset));
  return ComputeGains(values, targets - errors, entry_count);
}

}  // namespace flashvec

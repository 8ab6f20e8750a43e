#include "index/encoding/direction_quantizer.h"

#include <algorithm>
#include <cstring>
#include <span>

#include <Eigen/Core>

#include "index/encoding/field_allocation.h"
#include "index/encoding/residual_format.h"
#include "index/encoding/trellis.h"

namespace flashvec {
namespace {

// With a wider quad, rounding the query to int8 weights would add noticeably to the code's error.
constexpr size_t kMaxWidthForByteWeights = 6;

// One row for each quad, in which element 4 * entry + i is the quad's dimension i. This is both the
// order of trellis chains and the order of bytes in a column of code words.
using QuadMatrix = Eigen::Array<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
using Eigen::ArrayXf;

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

std::vector<QuadStatistics> MeasureQuads(Metric metric, const QuadMatrix& values,
                                         size_t entry_count) {
  const float mean_variance = 1 / static_cast<float>(values.rows() * kQuadSize);
  std::vector<QuadStatistics> quads(values.rows());
  for (size_t i = 0; i < quads.size(); ++i) {
    const float variance =
        values.row(i).square().sum() / static_cast<float>(entry_count * kQuadSize);
    quads[i].variance = std::max(variance, 1e-12F * mean_variance);
    quads[i].importance = GetQuadImportance(metric, variance / mean_variance);
  }
  return quads;
}

// Returns the factor for each entry that gives its coded dimensions, on average, the variances for
// which the fields' scales were chosen.
ArrayXf ComputeEntryScales(std::span<const QuadStatistics> quads, const FieldAllocation& allocation,
                           const QuadMatrix& values) {
  ArrayXf energies = ArrayXf::Zero(values.cols());
  float total_weight = 0;
  for (const Field field : allocation.fields) {
    const auto weight = static_cast<float>(field.width());
    energies +=
        values.row(field.quad()).square().transpose() * (weight / quads[field.quad()].variance);
    total_weight += weight * kQuadSize;
  }
  return allocation.value_scale / (SumByEntry(energies) / total_weight).max(1e-12F).sqrt();
}

// Returns [field count, chain count] codes, and replaces `values` by their quantization errors.
std::vector<uint8_t> QuantizeFields(std::span<const QuadStatistics> quads,
                                    const FieldAllocation& allocation, QuadMatrix& values) {
  const size_t chain_count = values.cols();
  std::vector<uint8_t> codes(allocation.fields.size() * chain_count);
  std::vector<TrellisStep> steps;
  steps.reserve(allocation.fields.size());
  for (const Field field : allocation.fields) {
    steps.push_back({field.width(), field.scale(), quads[field.quad()].importance,
                     &values(field.quad(), 0), &codes[steps.size() * chain_count]});
  }
  size_t begin = 0;
  for (const size_t layer_size : allocation.layer_sizes) {
    const auto layer = std::span(steps).subspan(begin, layer_size);
    if (begin == 0) {
      QuantizeCyclicChains(layer, chain_count);
    } else if (layer_size > 0) {
      ExtendChains(layer, chain_count, steps[begin - 1].codes,
                   steps[begin == 1 ? 0 : begin - 2].codes);
    }
    begin += layer_size;
  }
  return codes;
}

void PackCodes(std::span<const Field> fields, std::span<const uint8_t> codes, size_t entry_count,
               size_t column_bytes, char* words) {
  const size_t chain_count = codes.size() / fields.size();
  for (size_t i = 0; i < fields.size(); ++i) {
    const auto* field_codes = reinterpret_cast<const char*>(&codes[i * chain_count]);
    char* column = words + fields[i].word() * column_bytes;
    const uint32_t shift = fields[i].shift();
    // No code crosses into the next byte, so an entry's four codes shift as one word.
    for (size_t offset = 0; offset < entry_count * kQuadSize; offset += kQuadSize) {
      const uint32_t shifted = LoadUnaligned<uint32_t>(field_codes + offset) << shift;
      StoreUnaligned(LoadUnaligned<uint32_t>(column + offset) | shifted, column + offset);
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

std::vector<double> QuantizeDirections(const Codec& codec, MatrixView directions,
                                       ResidualHeader& header, char* list,
                                       std::span<const float> code_scales) {
  const size_t entry_count = directions.row_count();
  const QuadMatrix values = ArrangeByQuad(directions);
  const std::vector<QuadStatistics> quads = MeasureQuads(codec.metric(), values, entry_count);
  const FieldAllocation allocation =
      AllocateFields(quads, codec.ToProto().code_words(), GetMaxFieldCount(codec.ToProto()));
  header.field_count = allocation.fields.size();
  header.first_layer_size = allocation.layer_sizes[0];
  header.needs_wide_weights = allocation.max_quad_width > kMaxWidthForByteWeights ? 1 : 0;
  std::memcpy(list + codec.layout().fields_offset, allocation.fields.data(),
              allocation.fields.size() * sizeof(Field));

  ArrayXf entry_scales = ComputeEntryScales(quads, allocation, values);
  for (Eigen::Index entry = 0; const float scale : code_scales) entry_scales[entry++] *= scale;
  const ArrayXf scales = RepeatByEntry(entry_scales);
  const QuadMatrix targets = values.rowwise() * scales.transpose();
  QuadMatrix errors = targets;
  const std::vector<uint8_t> codes = QuantizeFields(quads, allocation, errors);
  PackCodes(allocation.fields, codes, entry_count, codec.list_capacity() * kQuadSize,
            list + ListLayout::kCodesOffset);
  return ComputeGains(values, targets - errors, entry_count);
}

}  // namespace flashvec

#include "index/encoding/residual_error.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "index/encoding/field_allocation.h"
#include "index/encoding/residual_format.h"

namespace flashvec {
namespace {

// The gain of an entry cancels its error along its own direction. The angle to the query's residual
// is itself an estimate, so at least this share of the variance is assumed to remain.
constexpr double kMinOrthogonalShare = 0.1;

// The 16-bit coefficients of a Transform change a distance by about this share. That error
// differs between transforms, and dominates for rows far from the origin under the inner
// product, and otherwise for queries far from the rows.
constexpr double kRelativeTransformError = 0x1p-16;

double ComputeSquare(double value) { return value * value; }

// Of the inner product of the query's residual r and a code y.
struct ProductStatistics {
  double error_variance = 0;
  double max_square = 0;  // |r|^2 |y|^2
};

ProductStatistics ComputeProductStatistics(const ResidualHeader& header, const char* field_table,
                                           std::span<const float> query_residual) {
  struct Quad {
    size_t width = 0;
    float first_scale = 0;
  };
  thread_local std::vector<Quad> quads;
  quads.assign(query_residual.size() / kQuadSize, {});
  for (size_t i = 0; i < header.field_count; ++i) {
    const Field field = LoadField(field_table, i);
    Quad& quad = quads[field.quad()];
    if (quad.width == 0) quad.first_scale = field.scale();
    quad.width = std::min(quad.width + field.width(), kMaxQuadWidth);
  }
  ProductStatistics statistics;
  double query_square = 0;
  double uncoded_query_square = 0;
  double code_square = 0;
  double min_error_variance = std::numeric_limits<double>::max();
  for (size_t i = 0; i < quads.size(); ++i) {
    double square = 0;
    for (const float value : query_residual.subspan(i * kQuadSize, kQuadSize)) {
      square += ComputeSquare(value);
    }
    query_square += square;
    if (quads[i].width == 0) {
      uncoded_query_square += square;
      continue;
    }
    const QuadVariances variances = InferQuadVariances(quads[i].width, quads[i].first_scale);
    statistics.error_variance += square * variances.error;
    code_square += kQuadSize * double{variances.value};
    min_error_variance = std::min<double>(min_error_variance, variances.error);
  }
  // A quad gets no bits if its variance is below about the error variance of the others.
  statistics.error_variance += uncoded_query_square * min_error_variance;
  statistics.max_square = query_square * code_square;
  return statistics;
}

}  // namespace

void EstimateResidualErrors(const Codec& codec, const char* list,
                            const ResidualScorer::Scratch& scratch,
                            std::span<const float> distances, std::span<float> errors) {
  const ResidualHeader header = LoadUnaligned<ListHeader>(list).residual;
  const ProductStatistics product =
      ComputeProductStatistics(header, list + codec.layout().fields_offset, scratch.query_residual);
  const Metric metric = codec.metric();
  const size_t capacity = codec.list_capacity();
  const size_t factor_bytes = codec.ToProto().factor_bytes();
  const size_t magnitude_bits = GetMagnitudeBits(metric, factor_bytes);
  const auto* columns = reinterpret_cast<const uint8_t*>(list + codec.layout().factors_offset);
  const double distance_scale = metric == kCosine ? 0.5 : 1;
  const double transform_variance =
      metric == kInnerProduct || codec.transforms().size() > 1
          ? ComputeSquare(kRelativeTransformError * scratch.reference_distance)
          : 0;
  for (size_t i = 0; i < distances.size(); ++i) {
    uint32_t factors = 0;
    for (size_t byte = factor_bytes; byte-- > 0;) {
      factors = factors << 8 | columns[byte * capacity + i];
    }
    const uint32_t magnitude_code = factors & ((1U << magnitude_bits) - 1);
    const double rounded_magnitude = DecodeMagnitude(header, magnitude_code);
    const double magnitude_step = DecodeMagnitude(header, magnitude_code + 1) - rounded_magnitude;
    const double magnitude = std::max(rounded_magnitude, magnitude_step / 2);
    const double coefficient =
        header.coefficient_min + double{header.coefficient_step} * (factors >> magnitude_bits);

    // `term` is `gain` * <r, y> in the formulas of residual_format.h.
    double gain = magnitude;
    double term = scratch.reference_distance - distances[i] / distance_scale;
    double rounding_square = 0;
    if (metric == kInnerProduct) {
      term -= coefficient * scratch.radial_component;
      rounding_square = ComputeSquare(term / magnitude * magnitude_step) +
                        ComputeSquare(double{header.coefficient_step} * scratch.radial_component);
    } else {
      gain *= coefficient;
      term += ComputeSquare(rounded_magnitude);
      rounding_square = ComputeSquare((2 * magnitude - term / magnitude) * magnitude_step) +
                        ComputeSquare(term / coefficient * header.coefficient_step);
    }
    // The argument order of std::max discards NaN, which zero factors and malformed lists cause.
    const double orthogonal_square =
        std::max(kMinOrthogonalShare * ComputeSquare(gain),
                 ComputeSquare(gain) - ComputeSquare(term) / product.max_square);
    const double variance = orthogonal_square * product.error_variance +
                            std::max(0.0, rounding_square) / 12 + transform_variance;
    errors[i] = static_cast<float>(std::min<double>(
        kMaxDistance,
        std::max<double>(std::numeric_limits<float>::min(), distance_scale * std::sqrt(variance))));
  }
}

}  // namespace flashvec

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

// A quad gets no bits if its variance is below this multiple of the error variance of every other,
// each times its importance. Its first bit would then remove less error than their last ones.
constexpr double kMaxUncodedErrorRatio = 4;

double ComputeSquare(double value) { return value * value; }

using ProductStatistics = ResidualErrorModel::ProductStatistics;

ProductStatistics ComputeProductStatistics(Metric metric, const ResidualHeader& header,
                                           const char* field_table,
                                           std::span<const float> query_residual) {
  struct Quad {
    size_t width = 0;
    float first_scale = 0;
    QuadVariances variances;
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
    const QuadVariances variances = quads[i].variances =
        InferQuadVariances(quads[i].width, quads[i].first_scale);
    statistics.error_variance += square * variances.error;
    code_square += kQuadSize * double{variances.value};
  }
  // The list does not store the variance of a quad without bits, so this is its upper bound.
  const double mean_variance = code_square / static_cast<double>(query_residual.size());
  double min_weighted_error = std::numeric_limits<float>::max();
  for (const Quad& quad : quads) {
    if (quad.width == 0) continue;
    const auto relative_variance = static_cast<float>(quad.variances.value / mean_variance);
    min_weighted_error = std::min<double>(
        min_weighted_error, GetQuadImportance(metric, relative_variance) * quad.variances.error);
  }
  statistics.uncoded_variance = uncoded_query_square * kMaxUncodedErrorRatio * min_weighted_error /
                                GetQuadImportance(metric, 0);
  statistics.error_variance += statistics.uncoded_variance;
  statistics.max_square = query_square * code_square;
  return statistics;
}

}  // namespace

void ReadResidualFactors(const Codec& codec, const char* list, std::span<uint32_t> factors) {
  const auto* columns = reinterpret_cast<const uint8_t*>(list + codec.layout().factors_offset);
  std::ranges::fill(factors, 0);
  for (size_t byte = codec.ToProto().factor_bytes(); byte-- > 0;) {
    const uint8_t* column = columns + byte * codec.list_capacity();
    for (size_t i = 0; i < factors.size(); ++i) factors[i] = factors[i] << 8 | column[i];
  }
}

ResidualErrorModel::ResidualErrorModel(const Codec& codec, const char* list,
                                       const ResidualScorer::Scratch& scratch)
    : header_(LoadUnaligned<ListHeader>(list).residual),
      product_(ComputeProductStatistics(
          codec.metric(), header_, list + codec.layout().fields_offset, scratch.query_residual)),
      metric_(codec.metric()),
      has_transform_error_(metric_ == kInnerProduct || codec.transforms().size() > 1),
      magnitude_bits_(GetMagnitudeBits(metric_, codec.ToProto().factor_bytes())),
      reference_distance_(scratch.reference_distance),
      radial_component_(scratch.radial_component) {}

DistanceError ResidualErrorModel::EstimateError(uint32_t factors, float distance) const {
  const double distance_scale = metric_ == kCosine ? 0.5 : 1;
  const double transform_variance =
      has_transform_error_ ? ComputeSquare(kRelativeTransformError * reference_distance_) : 0;
  const uint32_t magnitude_code = factors & ((1U << magnitude_bits_) - 1);
  const double rounded_magnitude = DecodeMagnitude(header_, magnitude_code);
  const double magnitude_step = DecodeMagnitude(header_, magnitude_code + 1) - rounded_magnitude;
  const double magnitude = std::max(rounded_magnitude, magnitude_step / 2);
  const double coefficient =
      header_.coefficient_min + double{header_.coefficient_step} * (factors >> magnitude_bits_);

  // `term` is `gain` * <r, y> in the formulas of residual_format.h.
  double gain = magnitude;
  double term = reference_distance_ - distance / distance_scale;
  double rounding_square = 0;
  if (metric_ == kInnerProduct) {
    term -= coefficient * radial_component_;
    rounding_square = ComputeSquare(term / magnitude * magnitude_step) +
                      ComputeSquare(double{header_.coefficient_step} * radial_component_);
  } else {
    gain *= coefficient;
    term += ComputeSquare(rounded_magnitude);
    rounding_square = ComputeSquare((2 * magnitude - term / magnitude) * magnitude_step) +
                      ComputeSquare(term / coefficient * header_.coefficient_step);
  }
  // The argument order of std::max discards NaN, which zero factors and malformed lists cause.
  const double orthogonal_square =
      std::max(kMinOrthogonalShare * ComputeSquare(gain),
               ComputeSquare(gain) - ComputeSquare(term) / product_.max_square);
  const double variance = orthogonal_square * product_.error_variance +
                          std::max(0.0, rounding_square) / 12 + transform_variance;
  const auto get_error = [distance_scale](double square) {
    return static_cast<float>(std::min<double>(
        kMaxDistance,
        std::max<double>(std::numeric_limits<float>::min(), distance_scale * std::sqrt(square))));
  };
  return {get_error(variance), get_error(orthogonal_square * product_.uncoded_variance)};
}

}  // namespace flashvec

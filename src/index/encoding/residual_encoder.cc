#include "index/encoding/residual_encoder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include <Eigen/Core>

#include "index/encoding/direction_quantizer.h"
#include "index/encoding/index_space.h"
#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

using Eigen::VectorXf;

Eigen::Map<const VectorXf> MapVector(std::span<const float> values) {
  return {values.data(), std::ssize(values)};
}

template <typename T>
T FindMedian(std::vector<T> values) {
  std::ranges::nth_element(values, values.begin() + values.size() / 2);
  return values[values.size() / 2];
}

// Returns the mean of the vectors without outliers, one of which would otherwise lengthen every
// residual. Single precision suffices, since residuals are taken to the point as it is stored.
VectorXf ComputeTrimmedMean(MatrixView vectors) {
  constexpr float kMaxSquaredDistanceInMedians = 64;
  std::vector<size_t> rows(vectors.row_count());
  std::iota(rows.begin(), rows.end(), 0);
  for (;;) {
    VectorXf mean = VectorXf::Zero(std::ssize(vectors.row(0)));
    for (const size_t row : rows) mean += MapVector(vectors.row(row));
    mean /= static_cast<float>(rows.size());
    std::vector<float> distances;
    distances.reserve(rows.size());
    for (const size_t row : rows) {
      distances.push_back((MapVector(vectors.row(row)) - mean).squaredNorm());
    }
    const float max_distance = kMaxSquaredDistanceInMedians * FindMedian(distances);
    std::vector<size_t> inliers;
    for (size_t i = 0; i < rows.size(); ++i) {
      if (distances[i] <= max_distance) inliers.push_back(rows[i]);
    }
    if (inliers.size() == rows.size()) return mean;
    rows = std::move(inliers);
  }
}

// Scales `vector` to unit length without underflow and returns its length, or 0 if that is too
// small to invert.
float Normalize(VectorXf& vector) {
  const float max_component = vector.cwiseAbs().maxCoeff();
  if (!std::isnormal(max_component)) return 0;
  vector *= 1 / max_component;
  const float norm = vector.norm();
  vector *= 1 / norm;
  return max_component * norm;
}

uint32_t FindNearestTransform(std::span<const Transform> transforms, const VectorXf& point) {
  std::vector<float> distances;
  distances.reserve(transforms.size());
  for (const Transform& transform : transforms) {
    distances.push_back((MapVector(transform.center()) - point).squaredNorm());
  }
  return std::ranges::min_element(distances) - distances.begin();
}

// Writes `mean` as int16 components, and returns the point that a scorer will decode.
VectorXf WriteReference(const VectorXf& mean, ResidualHeader& header, char* output) {
  header.reference_scale = mean.cwiseAbs().maxCoeff() / INT16_MAX;
  VectorXf reference = VectorXf::Zero(mean.size());
  std::fill_n(output, mean.size() * sizeof(int16_t), 0);
  if (!std::isnormal(header.reference_scale)) return reference;
  for (Eigen::Index i = 0; i < mean.size(); ++i) {
    const auto code = static_cast<int16_t>(std::lround(mean[i] / header.reference_scale));
    StoreUnaligned(code, output + i * sizeof(code));
    reference[i] = static_cast<float>(code) * header.reference_scale;
  }
  return reference;
}

struct Residuals {
  // Unit vectors, except where the norm is zero.
  Matrix directions;
  std::vector<double> norms;
  // Inner product only: the components along the reference point, which `directions` exclude.
  std::vector<double> radial_components;
};

Residuals ComputeResiduals(Metric metric, Matrix transformed, const VectorXf& reference) {
  Residuals residuals{.directions = std::move(transformed)};
  VectorXf radial_axis = reference;
  Normalize(radial_axis);
  VectorXf residual(reference.size());
  for (size_t row = 0; row < residuals.directions.row_count(); ++row) {
    const std::span<float> direction = residuals.directions.row(row);
    residual = MapVector(direction) - reference;
    if (metric == kInnerProduct) {
      const float radial_component = residual.dot(radial_axis);
      residual -= radial_component * radial_axis;
      residuals.radial_components.push_back(radial_component);
    }
    residuals.norms.push_back(Normalize(residual));
    std::copy_n(residual.data(), direction.size(), direction.data());
  }
  return residuals;
}

// The smallest norm whose distances must be precise: that of the list's shortest vector, unless
// most vectors of the index are longer.
double FindMinRelevantNorm(const Codec& codec, MatrixView vectors) {
  const double median_norm = codec.ToProto().median_norm();
  if (!(median_norm > 0)) return HUGE_VAL;
  double min_norm = HUGE_VAL;
  for (size_t row = 0; row < vectors.row_count() && min_norm > median_norm; ++row) {
    min_norm = std::min(min_norm, MapVector(vectors.row(row)).cast<double>().norm());
  }
  return std::max(min_norm, median_norm);
}

// Inner product only. The radial components have a linear scale, whose step one very long vector
// can make larger than the error of a code for a whole typical vector. Many such vectors also move
// the reference point far from the others.
bool IsReferenceTooCoarse(const Codec& codec, const Residuals& residuals, const VectorXf& reference,
                          double min_norm) {
  constexpr double kMaxNormRatio = 8;
  const size_t factor_bytes = codec.ToProto().factor_bytes();
  const size_t bits = 8 * factor_bytes - GetMagnitudeBits(kInnerProduct, factor_bytes);
  const auto [min, max] = std::ranges::minmax(residuals.radial_components);
  const double typical_norm = reference.cast<double>().norm() + FindMedian(residuals.norms);
  return typical_norm > kMaxNormRatio * min_norm ||
         (max - min) / ((1U << bits) - 1) >
             typical_norm * PortableExp2(-codec.GetBitsPerDimension());
}

// Quantizes the bit pattern of magnitude + median, which is nearly logarithmic. Unlike a linear
// scale, it keeps its precision for typical entries in a list that also holds an outlier.
// `max_median` replaces a larger median.
std::vector<uint32_t> QuantizeMagnitudes(const std::vector<double>& magnitudes, double max_median,
                                         size_t bits, ResidualHeader& header) {
  // The lower bound limits the range to 16 octaves if most magnitudes are zero, or are the rounding
  // error of the reference point.
  const double max_magnitude = std::ranges::max(magnitudes);
  const double median = std::min(FindMedian(magnitudes), max_median);
  const bool has_lower_bound = median == 0 || header.reference_scale > 0;
  header.magnitude_offset =
      static_cast<float>(has_lower_bound ? std::max(median, max_magnitude / 65536) : median);
  const auto get_position = [&header](double magnitude) {
    return std::bit_cast<uint32_t>(static_cast<float>(magnitude) + header.magnitude_offset) -
           std::bit_cast<uint32_t>(header.magnitude_offset);
  };
  header.magnitude_step = get_position(max_magnitude) / ((1U << bits) - 1) + 1;
  std::vector<uint32_t> codes;
  codes.reserve(magnitudes.size());
  for (const double magnitude : magnitudes) {
    codes.push_back((get_position(magnitude) + header.magnitude_step / 2) / header.magnitude_step);
  }
  return codes;
}

std::vector<uint32_t> QuantizeCoefficients(std::span<const double> coefficients, size_t bits,
                                           ResidualHeader& header) {
  const auto [min, max] = std::ranges::minmax(coefficients);
  const double step = (max - min) / ((1U << bits) - 1);
  header.coefficient_min = static_cast<float>(min);
  header.coefficient_step = static_cast<float>(step);
  std::vector<uint32_t> codes;
  codes.reserve(coefficients.size());
  for (const double coefficient : coefficients) {
    codes.push_back(step > 0 ? std::lround((coefficient - min) / step) : 0);
  }
  return codes;
}

// `gains` scale each code so that its inner product with its own direction is 1, which makes the
// estimate unbiased (Gao and Long, RaBitQ, 2024). Returns each magnitude divided by its rounded
// value.
std::vector<float> WriteFactors(const Codec& codec, const Residuals& residuals,
                                std::span<const double> gains, double max_median_norm,
                                ResidualHeader& header, char* output) {
  std::vector<double> magnitudes = residuals.norms;
  std::vector<double> coefficients = residuals.radial_components;
  for (size_t i = 0; i < gains.size(); ++i) {
    if (codec.metric() == kInnerProduct) {
      magnitudes[i] *= gains[i];
    } else {
      coefficients.push_back(2 * gains[i]);
    }
  }
  const size_t factor_bytes = codec.ToProto().factor_bytes();
  const size_t low_bits = GetMagnitudeBits(codec.metric(), factor_bytes);
  const auto low_codes =
      QuantizeMagnitudes(magnitudes, max_median_norm * std::ranges::max(gains), low_bits, header);
  const auto high_codes = QuantizeCoefficients(coefficients, 8 * factor_bytes - low_bits, header);
  for (size_t byte = 0; byte < factor_bytes; ++byte) {
    char* column = output + byte * codec.list_capacity();
    for (size_t i = 0; i < gains.size(); ++i) {
      column[i] = static_cast<char>((high_codes[i] << low_bits | low_codes[i]) >> 8 * byte);
    }
  }
  std::vector<float> ratios(gains.size(), 1);
  for (size_t i = 0; i < gains.size(); ++i) {
    const float rounded = DecodeMagnitude(header, low_codes[i]);
    if (rounded > 0) ratios[i] = static_cast<float>(magnitudes[i] / rounded);
  }
  return ratios;
}

}  // namespace

ResidualHeader EncodeResidualEntries(const Codec& codec, MatrixView rows, char* list) {
  const Matrix vectors = codec.index_space().MapRows(rows);
  const ListLayout& layout = codec.layout();
  ResidualHeader header;
  const VectorXf mean = ComputeTrimmedMean(vectors);
  header.transform_index = FindNearestTransform(codec.transforms(), mean);
  const Transform& transform = codec.transforms()[header.transform_index];
  Matrix transformed(vectors.row_count(), RoundUp(codec.dimension(), kQuadSize));
  transform.Apply(vectors, transformed.data());
  VectorXf transformed_mean(transformed.dimension());
  transform.Apply({mean.data(), 1, codec.dimension()}, transformed_mean.data());

  const VectorXf reference =
      WriteReference(transformed_mean, header, list + layout.reference_offset);
  Residuals residuals = ComputeResiduals(codec.metric(), transformed, reference);
  const bool is_inner_product = codec.metric() == kInnerProduct;
  const double min_norm = is_inner_product ? FindMinRelevantNorm(codec, vectors) : HUGE_VAL;
  const bool uses_origin =
      is_inner_product && IsReferenceTooCoarse(codec, residuals, reference, min_norm);
  if (uses_origin) {
    // Without a reference point, the lengths are all in the magnitudes, whose scale is logarithmic.
    const VectorXf origin =
        WriteReference(VectorXf::Zero(reference.size()), header, list + layout.reference_offset);
    residuals = ComputeResiduals(kInnerProduct, std::move(transformed), origin);
  }
  const std::vector<double> gains = QuantizeDirections(codec, residuals.directions, header, list);
  const std::vector<float> ratios =
      WriteFactors(codec, residuals, gains, uses_origin ? min_norm : HUGE_VAL, header,
                   list + layout.factors_offset);
  if (uses_origin) {
    // The steps of such a wide scale exceed the error of a code, so the codes absorb the rounding.
    std::fill(list + ListLayout::kCodesOffset, list + layout.factors_offset, 0);
    QuantizeDirections(codec, residuals.directions, header, list, ratios);
  }
  return header;
}

}  // namespace flashvec

#include "index/encoding/residual_encoder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <span>
#include <vector>

#include <Eigen/Core>

#include "index/encoding/direction_quantizer.h"
#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"

namespace flashvec {
namespace {

using Eigen::VectorXd;

Eigen::Map<const Eigen::VectorXf> MapVector(std::span<const float> values) {
  return {values.data(), std::ssize(values)};
}

VectorXd ComputeMean(MatrixView vectors) {
  VectorXd sum = VectorXd::Zero(static_cast<Eigen::Index>(vectors.dimension()));
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    sum += MapVector(vectors.row(row)).cast<double>();
  }
  return sum / static_cast<double>(vectors.row_count());
}

uint32_t FindNearestTransform(std::span<const Transform> transforms, const VectorXd& point) {
  std::vector<double> distances;
  distances.reserve(transforms.size());
  for (const Transform& transform : transforms) {
    distances.push_back((MapVector(transform.center()).cast<double>() - point).squaredNorm());
  }
  return std::ranges::min_element(distances) - distances.begin();
}

// Writes `mean` as int16 components, and returns the point that a scorer will decode.
VectorXd WriteReference(const VectorXd& mean, ResidualHeader& header, char* output) {
  header.reference_scale = static_cast<float>(mean.cwiseAbs().maxCoeff() / INT16_MAX);
  VectorXd reference = VectorXd::Zero(mean.size());
  if (!std::isnormal(header.reference_scale)) return reference;
  for (Eigen::Index i = 0; i < mean.size(); ++i) {
    const auto code = static_cast<int16_t>(std::lround(mean[i] / header.reference_scale));
    StoreUnaligned(code, output + i * sizeof(code));
    reference[i] = static_cast<float>(code) * header.reference_scale;
  }
  return reference;
}

struct Residuals {
  // Unit vectors, or zero where the norm is zero.
  Matrix directions;
  std::vector<double> norms;
  // Inner product only: the components along the reference point, which `directions` exclude.
  std::vector<double> radial_components;
};

Residuals ComputeResiduals(Metric metric, Matrix transformed, const VectorXd& reference) {
  Residuals residuals{.directions = std::move(transformed)};
  const VectorXd radial_axis = reference.normalized();
  VectorXd residual(reference.size());
  for (size_t row = 0; row < residuals.directions.row_count(); ++row) {
    Eigen::Map<Eigen::VectorXf> direction(residuals.directions.row(row).data(), reference.size());
    residual = direction.cast<double>() - reference;
    if (metric == kInnerProduct) {
      residuals.radial_components.push_back(residual.dot(radial_axis));
      residual -= residuals.radial_components.back() * radial_axis;
    }
    const double norm = residual.norm();
    direction = (residual * (norm > 0 ? 1 / norm : 0)).cast<float>();
    residuals.norms.push_back(norm);
  }
  return residuals;
}

// Quantizes the bit pattern of magnitude + mean, which is nearly logarithmic. Unlike a linear
// scale, it keeps its precision for typical entries in a list that also holds an outlier.
std::vector<uint32_t> QuantizeMagnitudes(std::span<const double> magnitudes, size_t bits,
                                         ResidualHeader& header) {
  const Eigen::Map<const VectorXd> values(magnitudes.data(), std::ssize(magnitudes));
  header.magnitude_offset = static_cast<float>(values.mean());
  const auto get_position = [&header](double magnitude) {
    return std::bit_cast<uint32_t>(static_cast<float>(magnitude) + header.magnitude_offset) -
           std::bit_cast<uint32_t>(header.magnitude_offset);
  };
  header.magnitude_step = get_position(values.maxCoeff()) / ((1U << bits) - 1) + 1;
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
// estimate unbiased (Gao and Long, RaBitQ, 2024).
void WriteFactors(const Codec& codec, const Residuals& residuals, std::span<const double> gains,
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
  const auto low_codes = QuantizeMagnitudes(magnitudes, low_bits, header);
  const auto high_codes = QuantizeCoefficients(coefficients, 8 * factor_bytes - low_bits, header);
  for (size_t byte = 0; byte < factor_bytes; ++byte) {
    char* column = output + byte * codec.list_capacity();
    for (size_t i = 0; i < gains.size(); ++i) {
      column[i] = static_cast<char>((high_codes[i] << low_bits | low_codes[i]) >> 8 * byte);
    }
  }
}

}  // namespace

ResidualHeader EncodeResidualEntries(const Codec& codec, MatrixView vectors, char* list) {
  const ListLayout& layout = codec.layout();
  ResidualHeader header;
  header.transform_index = FindNearestTransform(codec.transforms(), ComputeMean(vectors));
  Matrix transformed(vectors.row_count(), RoundUp(codec.dimension(), kQuadSize));
  codec.transforms()[header.transform_index].Apply(vectors, transformed.data());

  const VectorXd reference =
      WriteReference(ComputeMean(transformed), header, list + layout.reference_offset);
  const Residuals residuals = ComputeResiduals(codec.metric(), std::move(transformed), reference);
  const std::vector<double> gains = QuantizeDirections(codec, residuals.directions, list);
  WriteFactors(codec, residuals, gains, header, list + layout.factors_offset);
  return header;
}

}  // namespace flashvec

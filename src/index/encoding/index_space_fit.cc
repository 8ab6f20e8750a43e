#include "index/encoding/index_space_fit.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <Eigen/Core>
#include <Eigen/Eigenvalues>

#include "util/sample_statistics.h"
#include "util/sampling.h"

namespace flashvec {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;
using EigenSolver = Eigen::SelfAdjointEigenSolver<MatrixXd>;

constexpr size_t kMaxSampledComponentCount = size_t{1} << 21;
// Every manifest holds two dense matrices, 512 KiB at this dimension. Longer rows are only
// centered.
constexpr size_t kMaxMatrixDimension = 256;
constexpr int kCenterIterationCount = 8;
constexpr int kMatrixIterationCount = 3;
// The share of each side's second moments that is added to the other's. A direction in which the
// sample has no queries is then scaled by its fourth root, and later queries may still use it.
constexpr double kSharedMomentWeight = 0.02;

// Returns the sampled vectors as columns.
MatrixXd SampleColumns(MatrixView vectors) {
  const Matrix sample =
      SampleRows(vectors, kMaxSampledComponentCount / vectors.dimension(), /*seed=*/0);
  return Eigen::Map<const Eigen::MatrixXf>(sample.data(), sample.dimension(), sample.row_count())
      .cast<double>();
}

double ComputeMedian(const VectorXd& values) {
  return GetQuantile(std::vector<double>(values.begin(), values.end()), 0.5);
}

// 0 for a zero column.
VectorXd ComputeInverseNorms(const MatrixXd& points) {
  const VectorXd norms = points.colwise().norm();
  return (norms.array() > 0).select(norms.cwiseInverse(), 0);
}

// Weiszfeld's algorithm. Unlike the mean, the result ignores the lengths of a minority of points.
VectorXd ComputeGeometricMedian(const MatrixXd& points) {
  VectorXd center(points.rows());
  for (Eigen::Index i = 0; i < center.size(); ++i) center[i] = ComputeMedian(points.row(i));
  for (int iteration = 0; iteration < kCenterIterationCount; ++iteration) {
    const MatrixXd offsets = points.colwise() - center;
    const VectorXd distances = offsets.colwise().norm();
    // Points at the center would have an infinite weight.
    const double min_distance = ComputeMedian(distances) / 16;
    if (min_distance == 0) break;
    const VectorXd weights = distances.cwiseMax(min_distance).cwiseInverse();
    center += offsets * weights / weights.sum();
  }
  return center;
}

// The components are multiples of a power of 2 near an eighth of the rows' spread. Subtracting them
// is then exact for small integers, and changes nothing for rows that are centered already.
VectorXd ChooseCenter(const MatrixXd& rows) {
  VectorXd center = ComputeGeometricMedian(rows);
  const double spread =
      ComputeMedian((rows.colwise() - center).colwise().norm()) / std::sqrt(center.size());
  const double step = spread > 0 ? std::ldexp(1.0, std::ilogb(spread / 8)) : 0;
  for (double& value : center) {
    if (step > 0) value = std::round(value / step) * step;
    value = std::clamp(static_cast<float>(value), -kMaxComponentMagnitude, kMaxComponentMagnitude);
  }
  return center;
}

// The second moments of `points`, each scaled so that `matrix` maps it to unit length. The result
// has a trace of about 1, and is positive definite.
MatrixXd ComputeMoments(const MatrixXd& points, const MatrixXd& matrix) {
  const MatrixXd scaled = points * ComputeInverseNorms(matrix * points).asDiagonal();
  MatrixXd moments = scaled * scaled.transpose();
  if (const double trace = moments.trace(); trace > 0) moments /= trace;
  moments.diagonal().array() += 1e-4 / static_cast<double>(points.rows());
  return moments;
}

void StoreSymmetricMatrix(const MatrixXd& matrix, google::protobuf::RepeatedField<float>& field) {
  const Eigen::MatrixXf values = ((matrix + matrix.transpose()) / 2).cast<float>();
  field.Assign(values.data(), values.data() + values.size());
}

// Solves A R A = A^-1 Q A^-1 for the symmetric A, given the moments R of the rows and Q of the
// queries: A^2 = Q^(1/2) (Q^(1/2) R Q^(1/2))^(-1/2) Q^(1/2).
void FitMatrices(const MatrixXd& rows, const MatrixXd& queries, pb::IndexSpace& space) {
  const Eigen::Index dimension = rows.rows();
  // The moments of a small sample are mostly noise. With a weight of 1, A is the identity.
  const double shared_weight =
      std::min(1.0, kSharedMomentWeight +
                        static_cast<double>(dimension) / std::min(rows.cols(), queries.cols()));
  MatrixXd row_matrix = MatrixXd::Identity(dimension, dimension);
  MatrixXd query_matrix = row_matrix;
  for (int iteration = 0; iteration < kMatrixIterationCount; ++iteration) {
    const MatrixXd row_moments = ComputeMoments(rows, row_matrix);
    const MatrixXd query_moments = ComputeMoments(queries, query_matrix);
    const MatrixXd root = EigenSolver(query_moments + shared_weight * row_moments).operatorSqrt();
    const MatrixXd product = root * (row_moments + shared_weight * query_moments) * root;
    const EigenSolver square(root * EigenSolver(product).operatorInverseSqrt() * root);
    // With a largest eigenvalue of 1, no mapped row or stand-in query is longer than its offset.
    const double scale = std::sqrt(square.eigenvalues().maxCoeff());
    row_matrix = square.operatorSqrt() / scale;
    query_matrix = square.operatorInverseSqrt() * scale;
  }
  StoreSymmetricMatrix(row_matrix, *space.mutable_row_matrix());
  StoreSymmetricMatrix(query_matrix, *space.mutable_query_matrix());
}

}  // namespace

pb::IndexSpace FitIndexSpace(Metric metric, MatrixView rows, MatrixView queries) {
  pb::IndexSpace space;
  if (metric != kInnerProduct || rows.row_count() == 0) return space;
  const MatrixXd sampled_rows = SampleColumns(rows);
  const VectorXd center = ChooseCenter(sampled_rows);
  for (const double value : center) space.add_center(static_cast<float>(value));
  space.set_are_queries_rows(queries.row_count() == 0);
  if (!space.are_queries_rows() && rows.dimension() <= kMaxMatrixDimension) {
    FitMatrices(sampled_rows.colwise() - center, SampleColumns(queries), space);
  }
  return space;
}

}  // namespace flashvec

#include "index/encoding/transform_training.h"

#include <algorithm>
#include <cmath>
#include <string>

#include <Eigen/Core>
#include <Eigen/Eigenvalues>

#include "index/encoding/list_layout.h"
#include "index/encoding/transform.h"
#include "index/kernels/kmeans.h"
#include "util/parallel.h"
#include "util/sampling.h"

namespace flashvec {
namespace {

using Eigen::MatrixXd;

// Every node holds all transforms, and a query multiplies by those that its lists use.
constexpr size_t kMaxTransformCount = 64;
constexpr size_t kMaxTotalBasisBytes = size_t{4} << 20;

// The sample rows that estimate one covariance matrix, as multiples of its size.
constexpr size_t kMinRowsPerDimension = 10;
constexpr size_t kMaxRowsPerDimension = 32;

// Applies an orthonormal Hadamard transform to each quad of columns. It equalizes the variances
// within the quad, which has one set of levels, and brings the coefficients nearer to Gaussian.
void MixAxes(MatrixXd& axes) {
  const Eigen::Matrix4d hadamard{{1, 1, 1, 1}, {1, -1, 1, -1}, {1, 1, -1, -1}, {1, -1, -1, 1}};
  for (Eigen::Index first = 0; first < axes.cols(); first += kQuadSize) {
    axes.middleCols<kQuadSize>(first) *= hadamard / 2;
  }
}

// Returns the axes, as columns, for the `size` padded dimensions from `first`.
MatrixXd FitBlock(MatrixView points, std::span<const float> center, size_t first, size_t size) {
  MatrixXd residuals = MatrixXd::Zero(size, points.row_count());
  for (size_t row = 0; row < points.row_count(); ++row) {
    for (size_t i = first; i < std::min(first + size, center.size()); ++i) {
      residuals(i - first, row) = double{points.row(row)[i]} - center[i];
    }
  }
  // Only directions are quantized, and a few long residuals must not determine the axes.
  for (auto residual : residuals.colwise()) residual.normalize();
  MatrixXd covariance = MatrixXd::Zero(size, size);
  covariance.selfadjointView<Eigen::Lower>().rankUpdate(residuals);
  MatrixXd axes =
      Eigen::SelfAdjointEigenSolver<MatrixXd>(covariance).eigenvectors().rowwise().reverse();
  MixAxes(axes);
  return axes;
}

pb::Transform FitTransform(MatrixView points, std::span<const float> center) {
  pb::Transform transform;
  transform.mutable_center()->Assign(center.begin(), center.end());
  const size_t padded_dimension = RoundUp(center.size(), kQuadSize);
  const size_t block_size = GetTransformBlockSize(padded_dimension);
  for (size_t first = 0; first < padded_dimension; first += block_size) {
    const MatrixXd axes =
        FitBlock(points, center, first, std::min(block_size, padded_dimension - first));
    const Eigen::Array<int16_t, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor> block =
        (axes.array() * double{kBasisUnit}).round().cast<int16_t>();
    transform.mutable_basis()->append(reinterpret_cast<const char*>(block.data()),
                                      block.size() * sizeof(int16_t));
  }
  return transform;
}

}  // namespace

std::vector<pb::Transform> TrainTransforms(MatrixView sample, uint64_t seed, size_t thread_count) {
  const size_t padded_dimension = RoundUp(sample.dimension(), kQuadSize);
  const size_t block_size = GetTransformBlockSize(padded_dimension);
  const size_t transform_count = std::max<size_t>(
      1, std::min({kMaxTransformCount, kMaxTotalBasisBytes / GetBasisBytes(padded_dimension),
                   sample.row_count() / (kMinRowsPerDimension * block_size)}));
  const Matrix points =
      SampleRows(sample, transform_count * kMaxRowsPerDimension * block_size, seed);
  const Clustering clustering = RunKMeans(points, transform_count, seed);
  const auto members = ListClusterMembers(clustering.assignments, transform_count);

  std::vector<pb::Transform> transforms(transform_count);
  RunInParallel(transform_count, thread_count, [&](size_t i) {
    transforms[i] = FitTransform(GatherRows(points, members[i]), clustering.centroids.row(i));
  });
  return transforms;
}

}  // namespace flashvec

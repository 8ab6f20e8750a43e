#include "index/routing/cell_geometry.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "index/kernels/selection.h"
#include "index/types.h"

namespace flashvec {
namespace {

// A list's score is a weighted sum of the query's squared distances from three points, and a bias.
// See journal/list-ranking.md.
struct ListScoreWeights {
  // Of the mean of the entries, and of the local mean. The mean of the primaries has the rest of 1.
  float entry_mean = 0;
  float local_mean = 0;
  // Of the squared radii.
  float primary_radius = 0;
  float entry_radius = 0;
};

// A negative weight of the local mean favors lists at the edge of a query's region, whose entries
// its other lists repeat least.
constexpr ListScoreWeights kFinishedWeights = {
    .entry_mean = 0.35F, .local_mean = -0.48F, .primary_radius = 0.27F, .entry_radius = 0.2F};
constexpr ListScoreWeights kTrainingWeights = {.local_mean = -0.3F, .primary_radius = 0.4F};

// Under inner product, a cold list's score is this many standard deviations above its mean product.
constexpr float kColdListZScore = 2;
// Relative to the longest partition centroid. With less, queries read cold lists that they do not
// need.
constexpr float kHotListNorm = 1.3F;

// The local mean of a list is that of this many nearest lists, itself included.
constexpr size_t kLocalListCount = 16;
// A list further away than this many radii belongs to another cluster and says nothing about this
// one.
constexpr float kMaxLocalDistance = 2.5F;

// The best of the children's inner products lies about this many standard deviations above their
// mean.
constexpr float kMaxChildZScore = 3.5F;
// A wide cell has fewer lists near a query than its centroid suggests. Its squared distance is
// raised by this share of its variance.
constexpr float kParentVarianceWeight = 0.25F;

// Returns weights that sum to 1. Under inner product queries mostly read the lists of the longest
// vectors, so a child's weight grows with the 8th power of its best product with any query.
std::vector<double> GetChildWeights(PairFunction function, const Cells& children) {
  std::vector<double> weights(children.size(), 1);
  for (size_t i = 0; function == PairFunction::kNegatedDotProduct && i < weights.size(); ++i) {
    // The lower bound keeps the sum positive.
    const double product = std::max(
        std::sqrt(ComputeSquaredNorm(children.centroids.row(i))) - children.biases[i], 1e-15F);
    const double square = product * product;
    weights[i] = square * square * square * square;
  }
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= total;
  return weights;
}

// Weighted means over some cells.
struct CellMoments {
  std::vector<float> centroid;
  double centroid_variance = 0;
  double variance = 0;  // Of the contents of the cells.
  double bias = 0;
};

// `weights` are those of the first `cells`, and sum to 1.
CellMoments ComputeMoments(const Cells& cells, std::span<const double> weights) {
  std::vector<double> mean(cells.centroids.dimension());
  for (size_t cell = 0; cell < weights.size(); ++cell) {
    for (size_t i = 0; i < mean.size(); ++i) {
      mean[i] += weights[cell] * cells.centroids.row(cell)[i];
    }
  }
  CellMoments moments{.centroid = {mean.begin(), mean.end()}};
  for (size_t cell = 0; cell < weights.size(); ++cell) {
    moments.centroid_variance +=
        weights[cell] * ComputeSquaredDistance(cells.centroids.row(cell), moments.centroid);
    moments.variance += weights[cell] * cells.radii[cell] * cells.radii[cell];
    moments.bias += weights[cell] * cells.biases[cell];
  }
  moments.variance += moments.centroid_variance;
  return moments;
}

// Returns for each of `primaries` the mean of the nearest centroids. Those beyond kMaxLocalDistance
// times its element of `radii` count as its own centroid.
Matrix ComputeLocalMeans(const Cells& primaries, std::span<const float> radii) {
  const MatrixView centroids = primaries.centroids;
  const PackedVectors packed(centroids);
  Matrix local_means(primaries.size(), centroids.dimension());
  std::vector<float> distances(primaries.size());
  std::vector<uint32_t> neighbors;
  Selector selector;
  for (uint32_t list = 0; list < primaries.size(); ++list) {
    ComputePairs(PairFunction::kSquaredDistance, centroids.SliceRows(list, 1), packed, distances);
    neighbors.clear();
    for (const uint32_t neighbor : selector.SelectSmallest(distances, kLocalListCount)) {
      const bool is_local = std::sqrt(distances[neighbor]) <= kMaxLocalDistance * radii[list];
      neighbors.push_back(is_local ? neighbor : list);
    }
    ComputeMean(GatherRows(centroids, neighbors), local_means.row(list));
  }
  return local_means;
}

// A weighted sum of squared distances from several points equals that from their weighted mean,
// plus their own weighted squared distances from that mean.
Cells CombineCells(const ListScoreWeights& weights, const Cells& primaries, const Cells& entries) {
  const size_t dimension = primaries.centroids.dimension();
  const Matrix local_means = ComputeLocalMeans(primaries, entries.radii);
  Cells cells(dimension);
  std::vector<float> centroid(dimension);
  for (size_t list = 0; list < primaries.size(); ++list) {
    const std::span<const float> primary_mean = primaries.centroids.row(list);
    const std::span<const float> entry_mean = entries.centroids.row(list);
    const std::span<const float> local_mean = local_means.row(list);
    for (size_t i = 0; i < dimension; ++i) {
      const float shift = weights.entry_mean * (entry_mean[i] - primary_mean[i]) +
                          weights.local_mean * (local_mean[i] - primary_mean[i]);
      centroid[i] =
          std::clamp(primary_mean[i] + shift, -kMaxComponentMagnitude, kMaxComponentMagnitude);
    }
    const float primary_radius = primaries.radii[list];
    const float entry_radius = entries.radii[list];
    const float bias = weights.entry_mean * ComputeSquaredDistance(entry_mean, primary_mean) +
                       weights.local_mean * ComputeSquaredDistance(local_mean, primary_mean) -
                       ComputeSquaredDistance(centroid, primary_mean) +
                       weights.primary_radius * primary_radius * primary_radius +
                       weights.entry_radius * entry_radius * entry_radius;
    cells.Append(centroid, entry_radius, bias);
  }
  return cells;
}

Cells MakeMeanCells(MatrixView points, ListRows lists) {
  Cells cells(points.dimension());
  for (const auto& rows : lists) AppendMeanCell(GatherRows(points, rows), cells);
  return cells;
}

// Returns cells that are scored by squared distance.
Cells MakeDistanceCells(MatrixView points, ListRows primaries, ListRows entries) {
  const Cells means = MakeMeanCells(points, primaries);
  return entries.empty() ? CombineCells(kTrainingWeights, means, means)
                         : CombineCells(kFinishedWeights, means, MakeMeanCells(points, entries));
}

float GetHotListNorm(float max_centroid_norm) {
  return std::min(kHotListNorm * max_centroid_norm, kMaxComponentMagnitude / 4);
}

}  // namespace

std::span<const float> PrepareRoutingQuery(Metric metric, std::span<const float> query,
                                           std::vector<float>& buffer) {
  if (metric != kInnerProduct) return query;
  double squared_norm = 0;
  for (const double value : query) squared_norm += value * value;
  if (squared_norm == 0) return query;
  const double inverse_norm = 1 / std::sqrt(squared_norm);
  buffer.clear();
  for (const float value : query) buffer.push_back(static_cast<float>(value * inverse_norm));
  return buffer;
}

void AppendMeanCell(MatrixView points, Cells& cells) {
  std::vector<float> mean(points.dimension());
  // Only lost proposals leave a list empty. Verification reports them.
  if (points.row_count() > 0) ComputeMean(points, mean);
  double sum = 0;
  for (size_t i = 0; i < points.row_count(); ++i) {
    sum += ComputeSquaredDistance(points.row(i), mean);
  }
  // Bessel's correction: the mean of few points is nearer to them than to others like them.
  const double variance = sum / (std::max<size_t>(2, points.row_count()) - 1);
  cells.Append(mean, static_cast<float>(std::sqrt(variance)), /*bias=*/0);
}

Matrix MakeRoutingQueries(Metric metric, MatrixView vectors) {
  Matrix queries(0, vectors.dimension());
  queries.ReserveRows(vectors.row_count());
  std::vector<float> buffer;
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    queries.AppendRow(PrepareRoutingQuery(metric, vectors.row(row), buffer));
  }
  return queries;
}

Cells MakeHotListCells(Metric metric, float max_centroid_norm, MatrixView vectors,
                       ListRows primaries, ListRows entries) {
  if (metric != kInnerProduct) return MakeDistanceCells(vectors, primaries, entries);
  Cells cells = MakeDistanceCells(MakeRoutingQueries(metric, vectors), primaries, entries);
  // For a unit-length query, a squared distance d becomes the score norm * (d / 2 - 1).
  const float norm = GetHotListNorm(max_centroid_norm);
  for (size_t list = 0; list < cells.size(); ++list) {
    const std::span<float> centroid = cells.centroids.row(list);
    cells.biases[list] = norm * (ComputeSquaredNorm(centroid) + cells.biases[list] - 1) / 2;
    cells.radii[list] *= norm;
    for (float& value : centroid) value *= norm;
  }
  return cells;
}

void MoveHotListCell(Metric metric, float max_centroid_norm, std::span<const float> offset,
                     std::span<const float> query, size_t list, Cells& cells) {
  const std::span<float> centroid = cells.centroids.row(list);
  const auto compute_score = [&] {
    return ComputeDistance(metric == kInnerProduct ? kInnerProduct : kL2, query, centroid);
  };
  const float score = compute_score();
  const float scale = metric == kInnerProduct ? GetHotListNorm(max_centroid_norm) : 1;
  for (size_t i = 0; i < centroid.size(); ++i) {
    centroid[i] = std::clamp(centroid[i] + scale * offset[i], -kMaxComponentMagnitude,
                             kMaxComponentMagnitude);
  }
  cells.biases[list] += score - compute_score();
}

float GetHotListScoreGradient(Metric metric, float max_centroid_norm) {
  return metric == kInnerProduct ? GetHotListNorm(max_centroid_norm) : 2;
}

Cells MakeColdListCells(Metric metric, MatrixView vectors, ListRows primaries, ListRows entries) {
  if (metric != kInnerProduct) return MakeDistanceCells(vectors, primaries, entries);
  Cells cells = MakeMeanCells(vectors, primaries);
  for (size_t list = 0; list < cells.size(); ++list) {
    cells.biases[list] =
        -kColdListZScore * cells.radii[list] / std::sqrt(static_cast<float>(vectors.dimension()));
  }
  return cells;
}

void AppendParentCell(PairFunction function, const Cells& children, Cells& parents) {
  const CellMoments moments = ComputeMoments(children, GetChildWeights(function, children));
  const double bias = function == PairFunction::kSquaredDistance
                          ? kParentVarianceWeight * moments.variance
                          : moments.bias - kMaxChildZScore * std::sqrt(moments.centroid_variance /
                                                                       moments.centroid.size());
  parents.Append(moments.centroid, std::sqrt(moments.variance), bias);
}

void AppendMeanScoreCell(PairFunction function, const Cells& children,
                         std::span<const double> weights, Cells& parents) {
  const CellMoments moments = ComputeMoments(children, weights);
  const bool is_distance = function == PairFunction::kSquaredDistance;
  parents.Append(moments.centroid, std::sqrt(moments.variance),
                 moments.bias + (is_distance ? moments.centroid_variance : 0));
}

}  // namespace flashvec

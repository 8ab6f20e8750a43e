#include "build/space/space_change.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_format.h>

#include "build/space/live_rows.h"
#include "build/space/row_sample.h"
#include "flashvec/internal/snapshot.pb.h"
#include "index/kernels/dense_kernels.h"
#include "index/kernels/exact_search.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/store_index_source.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMinSharedIdCount = 16;
constexpr size_t kMaxSharedIdCount = 256;
// At this displacement, a query of one version keeps about half of its neighbors in the other.
constexpr double kMaxDisplacement = 0.3;
// Two samples of one distribution have an overlap of 1.
constexpr double kMinOverlap = 0.3;
constexpr size_t kSearchedRowCount = 64;

std::string DescribeDimensions(uint32_t served_dimension, uint32_t dimension) {
  return absl::StrFormat("the dimension is %d instead of %d", dimension, served_dimension);
}

Matrix ComputeSquaredDistances(MatrixView rows, MatrixView columns) {
  return ComputePairs(PairFunction::kSquaredDistance, rows, PackedVectors(columns));
}

// The median of the squared distance between row i of `left` and row i of `right`, relative to the
// mean over all rows of `right`: 0 for equal matrices, and about 1 for unrelated ones.
double MeasureDisplacement(MatrixView left, MatrixView right) {
  const Matrix distances = ComputeSquaredDistances(left, right);
  std::vector<double> ratios(left.row_count());
  for (size_t row = 0; row < ratios.size(); ++row) {
    const std::span<const float> values = distances.row(row);
    const double mean = std::accumulate(values.begin(), values.end(), 0.0) / values.size();
    ratios[row] = mean == 0 ? 0 : values[row] / mean;
  }
  return GetQuantile(std::move(ratios), 0.5);
}

// The correlation between the cosines of the pairs of rows in `left` and those of the same pairs in
// `right`. A rotation leaves it at 1, and a permutation of the rows makes it 0.
double CorrelateSimilarities(MatrixView left, MatrixView right) {
  const Matrix left_rows = NormalizeRows(left);
  const Matrix right_rows = NormalizeRows(right);
  const Matrix left_distances = ComputeSquaredDistances(left_rows, left_rows);
  const Matrix right_distances = ComputeSquaredDistances(right_rows, right_rows);
  SampleMoments left_moments;
  SampleMoments right_moments;
  SampleMoments products;
  for (size_t row = 0; row < left.row_count(); ++row) {
    for (size_t column = 0; column < row; ++column) {
      const double left_value = left_distances.row(row)[column];
      const double right_value = right_distances.row(row)[column];
      left_moments.AddValue(left_value);
      right_moments.AddValue(right_value);
      products.AddValue(left_value * right_value);
    }
  }
  const double scale = std::sqrt(left_moments.GetVariance() * right_moments.GetVariance());
  if (scale == 0) return 0;
  return (products.GetMean() - left_moments.GetMean() * right_moments.GetMean()) / scale;
}

// The share of `rows` whose nearest neighbor is in `other` and not in `rows`, relative to the share
// that is expected if both are samples of one distribution.
double MeasureOverlap(MatrixView rows, MatrixView other) {
  const auto own_neighbors = SearchExactly(kL2, rows, rows, 2);
  const auto other_neighbors = SearchExactly(kL2, other, rows, 1);
  double count = 0;
  for (size_t row = 0; row < rows.row_count(); ++row) {
    count += other_neighbors[row][0].distance <= own_neighbors[row][1].distance;
  }
  return count / rows.row_count() * (rows.row_count() + other.row_count()) / other.row_count();
}

std::string CompareDistributions(MatrixView left, MatrixView right) {
  if (std::min(left.row_count(), right.row_count()) < kMinDistributionRowCount) return "";
  // The maximum stays high when one side gains or loses whole categories.
  const double overlap = std::max(MeasureOverlap(left, right), MeasureOverlap(right, left));
  if (overlap >= kMinOverlap) return "";
  return absl::StrFormat("the overlap of their distributions is %.2f, below the limit of %.2f",
                         overlap, kMinOverlap);
}

// In one space, a search for the vector of a shared id returns that id.
absl::StatusOr<std::string> SearchForRows(ObjectStore& store, const pb::VersionManifest& version,
                                          const pb::RowSample& sample) {
  // At most 2% of the searches return a given id by chance.
  const size_t k = std::min<size_t>(1000, version.vector_count() / 50);
  if (k == 0 || ViewRows(sample).row_count() < kSearchedRowCount) return "";
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(store, version, size_t{64} << 20));
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(version.probe_model()));
  LocalSearcher searcher = source->CreateSearcher();

  Matrix rows =
      version.metric() == kCosine ? NormalizeRows(ViewRows(sample)) : Matrix(ViewRows(sample));
  // In one space, the version must be denser than the sample.
  rows.ResizeRows(
      std::clamp<size_t>(version.vector_count() / 8, kSearchedRowCount, rows.row_count()));
  std::vector<size_t> order(rows.row_count());
  std::iota(order.begin(), order.end(), 0);
  if (version.metric() == kInnerProduct) {
    // Only a long vector is among its own nearest neighbors.
    std::ranges::stable_sort(order, std::greater<>(),
                             [&](size_t row) { return ComputeSquaredNorm(rows.row(row)); });
  }
  order.resize(kSearchedRowCount);
  const auto sample_neighbors = SearchExactly(version.metric(), rows, GatherRows(rows, order), 2);

  size_t found_count = 0;
  size_t isolated_count = 0;
  for (size_t query = 0; query < order.size(); ++query) {
    const size_t row = order[query];
    ASSIGN_OR_RETURN(const LocalAnswer answer,
                     searcher.Search(model, {.vector = rows.row(row), .k = k}));
    found_count += std::ranges::count(answer.ids, sample.ids(static_cast<int>(row)));
    const auto& neighbor = sample_neighbors[query][sample_neighbors[query][0].id == row ? 1 : 0];
    isolated_count += answer.distances[0] > neighbor.distance;
  }
  if (found_count >= kSearchedRowCount / 8) return "";
  pb::Snapshot snapshot;
  RETURN_IF_ERROR(ReadMessageWithRetries(store, version.snapshot(), snapshot));
  const bool has_stable_ids = snapshot.has_ids() && sample.has_explicit_ids();
  if (!has_stable_ids && isolated_count < kSearchedRowCount * 3 / 4) return "";
  return absl::StrFormat("only %d of %d sampled rows are found by a search of version %d",
                         found_count, kSearchedRowCount, version.version());
}

absl::StatusOr<pb::RowSample> ReadRowSample(ObjectStore& store,
                                            const pb::VersionManifest& version) {
  pb::RowSample sample;
  RETURN_IF_ERROR(ReadMessageWithRetries(store, version.row_sample(), sample));
  return sample;
}

}  // namespace

std::string FindSpaceChange(const pb::RowSample& served, const pb::RowSample& sample) {
  if (served.dimension() != sample.dimension()) {
    return DescribeDimensions(served.dimension(), sample.dimension());
  }
  // Only under l2 does a change of scale change the answers.
  const auto copy_rows = [&](const pb::RowSample& source) {
    return served.metric() == kL2 && sample.metric() == kL2 ? Matrix(ViewRows(source))
                                                            : NormalizeRows(ViewRows(source));
  };
  const Matrix served_rows = copy_rows(served);
  const Matrix rows = copy_rows(sample);

  absl::flat_hash_map<uint64_t, int> served_row_by_id;
  for (int row = 0; row < served.ids_size(); ++row) {
    // A zero vector stands for a missing embedding in any space.
    if (ComputeSquaredNorm(served_rows.row(row)) > 0) served_row_by_id[served.ids(row)] = row;
  }
  Matrix old_vectors(0, sample.dimension());
  Matrix new_vectors(0, sample.dimension());
  for (int row = 0; row < sample.ids_size() && new_vectors.row_count() < kMaxSharedIdCount; ++row) {
    const auto match = served_row_by_id.find(sample.ids(row));
    if (match == served_row_by_id.end()) continue;
    old_vectors.AppendRow(served_rows.row(match->second));
    new_vectors.AppendRow(rows.row(row));
  }

  const size_t shared_count = new_vectors.row_count();
  if (shared_count < kMinSharedIdCount) return CompareDistributions(served_rows, rows);
  const double displacement = MeasureDisplacement(old_vectors, new_vectors);
  if (displacement <= kMaxDisplacement) return "";
  // A row index denotes the same item in both samples only if the rows have kept their similarities
  // to each other better than their positions explain, by four standard errors.
  const bool has_stable_ids = (served.has_explicit_ids() && sample.has_explicit_ids()) ||
                              CorrelateSimilarities(old_vectors, new_vectors) >
                                  std::max(0.0, 1 - displacement) + 4 / std::sqrt(shared_count);
  if (!has_stable_ids) return CompareDistributions(served_rows, rows);
  return absl::StrFormat(
      "the vectors of %d sampled ids have a median displacement of %.2f, where unrelated vectors "
      "have 1 and the limit is %.2f",
      shared_count, displacement, kMaxDisplacement);
}

absl::StatusOr<std::string> FindSpaceChange(ObjectStore& store, const pb::VersionManifest& served,
                                            const pb::RowSample& sample, uint64_t revision) {
  if (served.dimension() != sample.dimension()) {
    return DescribeDimensions(served.dimension(), sample.dimension());
  }
  if (!served.has_row_sample()) return SearchForRows(store, served, sample);
  ASSIGN_OR_RETURN(const LiveRows rows, EstimateLiveRows(store, served, revision, sample.ids()));
  return FindSpaceChange(rows.sample, sample);
}

absl::StatusOr<std::string> FindSpaceChange(ObjectStore& store, const pb::VersionManifest& served,
                                            const pb::VersionManifest& version) {
  if (served.dimension() != version.dimension()) {
    return DescribeDimensions(served.dimension(), version.dimension());
  }
  const bool has_sample = version.has_row_sample();
  if (!has_sample && !served.has_row_sample()) {
    if (served.model_tag() == version.model_tag()) return "";
    return absl::NotFoundError(absl::StrFormat(
        "versions %d and %d have different model tags, and format 1 or 2 stores no row sample",
        served.version(), version.version()));
  }
  const bool is_newer = has_sample && version.base_revision() >= served.base_revision();
  const pb::VersionManifest& sampled = is_newer || !served.has_row_sample() ? version : served;
  ASSIGN_OR_RETURN(const pb::RowSample sample, ReadRowSample(store, sampled));
  return FindSpaceChange(store, &sampled == &version ? served : version, sample,
                         sampled.base_revision());
}

absl::Status MakeSpaceChangeError(uint64_t served_version, std::string_view evidence) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "the vectors are not in the embedding space of the served version %d: %s; build them with a "
      "new --model-tag, or pass --allow-space-change if all callers switch models with this "
      "version",
      served_version, evidence));
}

}  // namespace flashvec

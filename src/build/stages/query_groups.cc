#include "build/stages/query_groups.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <numeric>
#include <utility>

#include <hwy/base.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "index/kernels/selection.h"
#include "index/query/query_anchors.h"
#include "util/parallel.h"

namespace flashvec {
namespace {

// Above `max_user_share`, the limit of the squared radius is halved, so that ordinary topics still
// train the lists.
constexpr GapRule kNearDuplicateRule = {.max_squared_radius_share = 0.5,
                                        .gap_bin_count = 8,
                                        .max_user_share = 0.01,
                                        .min_query_count = 2};
// The gap multiplies the number of queries by at most this. For independent queries of intrinsic
// dimension d, the factor of 8 bins is 1.19^d.
constexpr double kMaxGapGrowth = 1.5;
constexpr size_t kMeanDistanceRowCount = 1024;

// Mean shift moves a center to the mean of its nearest queries, among those nearest to its start.
constexpr size_t kLocalMeanQueryCount = 8;
constexpr size_t kMeanShiftCandidateCount = 128;
constexpr int kMeanShiftIterationCount = 3;
// A query with two others within this share of its mean squared distance is in no wide group.
constexpr double kMinWideSquaredDistanceShare = 0.2;
constexpr GapRule kWideGroupRule = {.max_squared_radius_share = 0.8,
                                    .gap_bin_count = 4,
                                    .max_user_share = 0.05,
                                    .min_query_count = kLocalMeanQueryCount + 1};
// Topics put up to half of an ordinary log in wide groups.
constexpr double kMinWideGroupShare = 0.6;

// The packed rows stay in the L2 cache while a batch of centers passes over them.
constexpr size_t kPackedValueCount = size_t{64} * 1024;
constexpr size_t kCenterBatchSize = 512;
constexpr size_t kKernelBatchSize = 32;
constexpr size_t kSearchBatchSize = 4096;
// The build has no other task while it compares its calibration queries with the whole log.
constexpr size_t kMaxThreadCount = 8;

template <typename Value>
std::span<const Value> GetBatch(std::span<const Value> values, size_t first, size_t max_size) {
  return values.subspan(first, std::min(max_size, values.size() - first));
}

void ApplyMeanShift(MatrixView candidates, std::span<float> center) {
  for (int iteration = 0; iteration < kMeanShiftIterationCount; ++iteration) {
    const GroundTruth nearest =
        SearchExactly(kL2, candidates, {center.data(), 1, center.size()}, kLocalMeanQueryCount);
    Matrix members(0, center.size());
    for (const ExactNeighbor& neighbor : nearest[0]) members.AppendRow(candidates.row(neighbor.id));
    ComputeMean(members, center);
  }
}

// Counts the squared distances from one center, in 16 bins for each power of 2.
class DistanceHistogram {
 public:
  DistanceHistogram(const GapRule& rule, double mean_distance)
      : rule_(rule),
        first_bin_(std::max(0, GetBin(static_cast<float>(std::min(
                                   rule.max_squared_radius_share * mean_distance, kRadiusLimit))) +
                                   rule.gap_bin_count + 1 - kBinCount)) {}

  float GetMaxDistance() const { return GetUpperBound(kBinCount - 1); }

  // `distance` is at most GetMaxDistance.
  void AddDistance(float distance) { ++counts_[std::max(0, GetBin(distance) - first_bin_)]; }

  GroupRadii FindRadii(double max_user_size) const {
    std::array<uint32_t, kBinCount> totals;
    std::partial_sum(counts_.begin(), counts_.end(), totals.begin());
    GroupRadii radii;
    uint32_t previous_count = 1;
    for (int bin = 0; bin + rule_.gap_bin_count < kBinCount; previous_count = totals[bin++]) {
      const uint32_t count = totals[bin];
      if (count == previous_count || count < rule_.min_query_count ||
          totals[bin + rule_.gap_bin_count] > kMaxGapGrowth * count) {
        continue;
      }
      if (count <= max_user_size) {
        radii.user = radii.region = GetUpperBound(bin);
      } else if (bin + rule_.gap_bin_count + kBinsPerOctave < kBinCount) {
        radii.region = GetUpperBound(bin);
      }
    }
    return radii;
  }

 private:
  static constexpr int kBinCount = 512;
  static constexpr int kBinShift = 19;
  static constexpr int kBinsPerOctave = 1 << (23 - kBinShift);
  // Keeps the bounds of all bins finite.
  static constexpr double kRadiusLimit = std::numeric_limits<float>::max() / 4;

  static int GetBin(float distance) { return std::bit_cast<int32_t>(distance) >> kBinShift; }

  float GetUpperBound(int bin) const {
    return std::bit_cast<float>(((first_bin_ + bin + 1) << kBinShift) - 1);
  }

  GapRule rule_;
  int first_bin_;
  std::array<uint32_t, kBinCount> counts_{};
};

}  // namespace

Matrix QueryGroupFinder::GatherNormalizedRows(std::span<const uint32_t> rows) const {
  Matrix result = GatherRows(queries_, rows);
  for (size_t row = 0; row < rows.size(); ++row) NormalizeQuery(metric_, result.row(row));
  return result;
}

void QueryGroupFinder::VisitDistances(MatrixView centers, std::span<const uint32_t> rows,
                                      DistanceVisitor visit) const {
  if (centers.row_count() == 0) return;
  const size_t block_size = std::clamp<size_t>(kPackedValueCount / queries_.dimension(), 64, 1024);
  std::vector<float> distances(kKernelBatchSize * block_size);
  PackedVectors block;
  for (size_t first_row = 0; first_row < rows.size(); first_row += block_size) {
    block.Assign(GatherNormalizedRows(GetBatch(rows, first_row, block_size)));
    for (size_t center = 0; center < centers.row_count(); ++center) {
      const size_t offset = center % kKernelBatchSize;
      if (offset == 0) {
        const size_t count = std::min(kKernelBatchSize, centers.row_count() - center);
        ComputePairs(PairFunction::kSquaredDistance, centers.SliceRows(center, count), block,
                     distances);
      }
      visit(center, first_row, std::span(distances).subspan(offset * block.size(), block.size()));
    }
  }
}

std::vector<double> QueryGroupFinder::ComputeMeanDistances(
    MatrixView centers, std::span<const uint32_t> distinct_rows) const {
  std::vector<uint32_t> spaced_rows(std::min(kMeanDistanceRowCount, distinct_rows.size()));
  for (size_t i = 0; i < spaced_rows.size(); ++i) {
    spaced_rows[i] = distinct_rows[i * distinct_rows.size() / spaced_rows.size()];
  }
  std::vector<double> means(centers.row_count());
  VisitDistances(
      centers, spaced_rows, [&](size_t center, size_t, std::span<const float> distances) {
        means[center] = std::accumulate(distances.begin(), distances.end(), means[center]);
      });
  for (double& mean : means) mean /= static_cast<double>(spaced_rows.size());
  return means;
}

std::vector<GroupRadii> QueryGroupFinder::FindRadii(MatrixView centers,
                                                    std::span<const uint32_t> distinct_rows,
                                                    const GapRule& rule) const {
  std::vector<DistanceHistogram> histograms;
  histograms.reserve(centers.row_count());
  for (const double mean : ComputeMeanDistances(centers, distinct_rows)) {
    histograms.emplace_back(rule, mean);
  }
  Selector selector;
  VisitDistances(
      centers, distinct_rows, [&](size_t center, size_t, std::span<const float> distances) {
        DistanceHistogram& histogram = histograms[center];
        for (const uint32_t i : selector.SelectAtMost(distances, histogram.GetMaxDistance())) {
          histogram.AddDistance(distances[i]);
        }
      });
  std::vector<GroupRadii> radii(histograms.size());
  std::ranges::transform(histograms, radii.begin(), [&](const DistanceHistogram& histogram) {
    return histogram.FindRadii(rule.max_user_share * static_cast<double>(distinct_rows.size()));
  });
  return radii;
}

std::vector<QueryGroup> QueryGroupFinder::FindGroups(
    std::span<const uint32_t> center_rows, std::span<const uint32_t> distinct_rows) const {
  std::vector<QueryGroup> groups(center_rows.size());
  const size_t batch_count = hwy::DivCeil(center_rows.size(), kCenterBatchSize);
  const size_t thread_count = std::min(kMaxThreadCount, GetAvailableCpuCount());
  RunInParallel(batch_count, thread_count, [&](size_t batch) {
    size_t index = batch * kCenterBatchSize;
    const Matrix centers = GatherNormalizedRows(GetBatch(center_rows, index, kCenterBatchSize));
    for (const GroupRadii& radii : FindRadii(centers, distinct_rows, kNearDuplicateRule)) {
      groups[index] = {center_rows[index], radii};
      ++index;
    }
  });
  return groups;
}

bool QueryGroupFinder::HasMostlyWideGroups(std::span<const uint32_t> distinct_rows) const {
  const Matrix centers = GatherNormalizedRows(GetBatch(distinct_rows, 0, kCenterBatchSize));
  ExactSearch search(kL2, centers, kMeanShiftCandidateCount);
  for (size_t first = 0; first < distinct_rows.size(); first += kSearchBatchSize) {
    search.AddVectors(GatherNormalizedRows(GetBatch(distinct_rows, first, kSearchBatchSize)),
                      first);
  }
  const GroundTruth neighbors = std::move(search).Finish();
  Matrix local_means(centers.view());
  for (size_t i = 0; i < neighbors.size(); ++i) {
    std::vector<uint32_t> rows;
    for (const ExactNeighbor& neighbor : neighbors[i]) rows.push_back(distinct_rows[neighbor.id]);
    ApplyMeanShift(GatherNormalizedRows(rows), local_means.row(i));
  }
  const std::vector<GroupRadii> radii = FindRadii(local_means, distinct_rows, kWideGroupRule);
  const std::vector<double> mean_distances = ComputeMeanDistances(centers, distinct_rows);
  double member_count = 0;
  for (size_t i = 0; i < neighbors.size(); ++i) {
    // The first neighbor is the center itself.
    if (neighbors[i][2].distance > kMinWideSquaredDistanceShare * mean_distances[i] &&
        ComputeDistance(kL2, centers.row(i), local_means.row(i)) < radii[i].user) {
      ++member_count;
    }
  }
  return member_count >= kMinWideGroupShare * static_cast<double>(neighbors.size());
}

void QueryGroupFinder::VisitMembers(std::span<const QueryGroup> groups, float GroupRadii::* radius,
                                    std::span<const uint32_t> rows,
                                    absl::FunctionRef<void(size_t, size_t)> visit) const {
  std::vector<size_t> group_indices;
  std::vector<uint32_t> center_rows;
  for (size_t i = 0; i < groups.size(); ++i) {
    if (groups[i].radii.*radius == 0) continue;
    group_indices.push_back(i);
    center_rows.push_back(groups[i].center_row);
  }
  Selector selector;
  VisitDistances(
      GatherNormalizedRows(center_rows), rows,
      [&](size_t center, size_t first_row, std::span<const float> distances) {
        const size_t group = group_indices[center];
        for (const uint32_t i : selector.SelectAtMost(distances, groups[group].radii.*radius)) {
          visit(group, first_row + i);
        }
      });
}

}  // namespace flashvec

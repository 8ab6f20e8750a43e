#include "build/stages/query_groups.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <numeric>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/selection.h"
#include "index/query/query_anchors.h"

namespace flashvec {
namespace {

// A group's squared radius is at most this share of the mean squared distance of its center from
// all queries. Above kMaxUserShare it is half of that, so that ordinary topics still train the
// lists.
constexpr double kMaxSquaredRadiusShare = 0.5;
constexpr size_t kMeanDistanceRowCount = 1024;
// A group ends where kGapBinCount more bins, a factor of 1.19 in distance, multiply the number of
// queries by at most kMaxGapGrowth. For independent queries of intrinsic dimension d, that factor
// is 1.19^d.
constexpr int kGapBinCount = 8;
constexpr double kMaxGapGrowth = 1.5;
constexpr double kMaxUserShare = 0.01;

// The packed rows stay in the L2 cache while a batch of centers passes over them.
constexpr size_t kPackedValueCount = size_t{64} * 1024;
constexpr size_t kCenterBatchSize = 512;
constexpr size_t kKernelBatchSize = 32;

template <typename Value>
std::span<const Value> GetBatch(std::span<const Value> values, size_t first, size_t max_size) {
  return values.subspan(first, std::min(max_size, values.size() - first));
}

// Counts the squared distances from one center, in 16 bins for each power of 2.
class DistanceHistogram {
 public:
  explicit DistanceHistogram(double max_radius)
      : first_bin_(std::max(0, GetBin(static_cast<float>(std::min(max_radius, kRadiusLimit))) +
                                   kGapBinCount + 1 - kBinCount)) {}

  float GetMaxDistance() const { return GetUpperBound(kBinCount - 1); }

  // `distance` is at most GetMaxDistance.
  void AddDistance(float distance) { ++counts_[std::max(0, GetBin(distance) - first_bin_)]; }

  GroupRadii FindRadii(double max_user_size) const {
    std::array<uint32_t, kBinCount> totals;
    std::partial_sum(counts_.begin(), counts_.end(), totals.begin());
    GroupRadii radii;
    uint32_t previous_count = 1;
    for (int bin = 0; bin + kGapBinCount < kBinCount; previous_count = totals[bin++]) {
      const uint32_t count = totals[bin];
      if (count == previous_count || totals[bin + kGapBinCount] > kMaxGapGrowth * count) continue;
      if (count <= max_user_size) {
        radii.user = radii.region = GetUpperBound(bin);
      } else if (bin + kGapBinCount + kBinsPerOctave < kBinCount) {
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

  int first_bin_;
  std::array<uint32_t, kBinCount> counts_{};
};

}  // namespace

Matrix QueryGroupFinder::GatherNormalizedRows(std::span<const uint32_t> rows) const {
  Matrix result = GatherRows(queries_, rows);
  for (size_t row = 0; row < rows.size(); ++row) NormalizeQuery(metric_, result.row(row));
  return result;
}

void QueryGroupFinder::VisitDistances(std::span<const uint32_t> center_rows,
                                      std::span<const uint32_t> rows, DistanceVisitor visit) const {
  if (center_rows.empty()) return;
  const Matrix centers = GatherNormalizedRows(center_rows);
  const size_t block_size = std::clamp<size_t>(kPackedValueCount / queries_.dimension(), 64, 1024);
  std::vector<float> distances(kKernelBatchSize * block_size);
  PackedVectors block;
  for (size_t first_row = 0; first_row < rows.size(); first_row += block_size) {
    block.Assign(GatherNormalizedRows(GetBatch(rows, first_row, block_size)));
    for (size_t center = 0; center < center_rows.size(); ++center) {
      const size_t offset = center % kKernelBatchSize;
      if (offset == 0) {
        const size_t count = std::min(kKernelBatchSize, center_rows.size() - center);
        ComputePairs(PairFunction::kSquaredDistance, centers.view().SliceRows(center, count), block,
                     distances);
      }
      visit(center, first_row, std::span(distances).subspan(offset * block.size(), block.size()));
    }
  }
}

std::vector<QueryGroup> QueryGroupFinder::FindGroups(
    std::span<const uint32_t> center_rows, std::span<const uint32_t> distinct_rows) const {
  std::vector<uint32_t> spaced_rows(std::min(kMeanDistanceRowCount, distinct_rows.size()));
  for (size_t i = 0; i < spaced_rows.size(); ++i) {
    spaced_rows[i] = distinct_rows[i * distinct_rows.size() / spaced_rows.size()];
  }
  const double max_user_size = kMaxUserShare * static_cast<double>(distinct_rows.size());
  std::vector<QueryGroup> groups;
  Selector selector;
  for (size_t first = 0; first < center_rows.size(); first += kCenterBatchSize) {
    const auto batch = GetBatch(center_rows, first, kCenterBatchSize);
    std::vector<double> sums(batch.size());
    VisitDistances(
        batch, spaced_rows, [&](size_t center, size_t, std::span<const float> distances) {
          sums[center] = std::accumulate(distances.begin(), distances.end(), sums[center]);
        });
    std::vector<DistanceHistogram> histograms;
    histograms.reserve(batch.size());
    for (const double sum : sums) {
      histograms.emplace_back(kMaxSquaredRadiusShare * sum /
                              static_cast<double>(spaced_rows.size()));
    }
    VisitDistances(
        batch, distinct_rows, [&](size_t center, size_t, std::span<const float> distances) {
          DistanceHistogram& histogram = histograms[center];
          for (const uint32_t i : selector.SelectAtMost(distances, histogram.GetMaxDistance())) {
            histogram.AddDistance(distances[i]);
          }
        });
    for (size_t center = 0; center < batch.size(); ++center) {
      groups.push_back({batch[center], histograms[center].FindRadii(max_user_size)});
    }
  }
  return groups;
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
      center_rows, rows, [&](size_t center, size_t first_row, std::span<const float> distances) {
        const size_t group = group_indices[center];
        for (const uint32_t i : selector.SelectAtMost(distances, groups[group].radii.*radius)) {
          visit(group, first_row + i);
        }
      });
}

}  // namespace flashvec

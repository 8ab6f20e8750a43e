#include "build/stages/query_split.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "build/calibration/calibration_rounds.h"
#include "util/random.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Some independent queries are near each other by chance. A sample that would keep this share of
// its queries is therefore neither merged nor drawn again.
constexpr double kSufficientShare = 0.75;
// A query whose weight is at least this multiple of the mean is repeated.
constexpr double kFrequentQueryWeight = 4;
constexpr double kMaxRepeatsPerQuery = 0.5;

bool IsSufficient(size_t count, size_t full_count) {
  return static_cast<double>(count) >= kSufficientShare * static_cast<double>(full_count);
}

CalibrationSample SelectQueries(const CalibrationSample& sample, std::span<const size_t> indices) {
  CalibrationSample result{.drawn_count = sample.drawn_count};
  double total_weight = 0;
  for (const size_t i : indices) total_weight += sample.weights[i];
  for (const size_t i : indices) {
    result.groups.push_back(sample.groups[i]);
    result.weights.push_back(
        static_cast<float>(sample.weights[i] / total_weight * static_cast<double>(indices.size())));
  }
  return result;
}

// Returns for each query the index of the most frequent query of its user.
std::vector<size_t> FindRepresentatives(const QueryGroupFinder& finder,
                                        const CalibrationSample& sample) {
  std::vector<size_t> representatives(sample.groups.size());
  std::iota(representatives.begin(), representatives.end(), 0);
  const auto get_priority = [&](size_t i) { return std::pair(sample.weights[i], i); };
  finder.VisitMembers(sample.groups, &GroupRadii::user, sample.ListRows(),
                      [&](size_t center, size_t member) {
                        representatives[center] =
                            std::ranges::max(representatives[center], member, {}, get_priority);
                        representatives[member] =
                            std::ranges::max(representatives[member], center, {}, get_priority);
                      });
  for (size_t& representative : representatives) {
    while (representatives[representative] != representative) {
      representative = representatives[representative];
    }
  }
  return representatives;
}

// Keeps one query of each user that has no trained query, with the weight of all of the user's. A
// user in both the fit and the gate would make the margins too narrow and the gate too lenient.
CalibrationSample RemoveNearDuplicates(CalibrationSample sample,
                                       std::span<const size_t> representatives,
                                       const std::vector<bool>& is_near_trained) {
  std::vector<size_t> kept;
  std::vector<size_t> duplicates;
  std::vector<size_t> near_trained;
  for (size_t i = 0; i < representatives.size(); ++i) {
    if (is_near_trained[i] || is_near_trained[representatives[i]]) {
      near_trained.push_back(i);
    } else {
      (representatives[i] == i ? kept : duplicates).push_back(i);
    }
  }
  const auto fill_sample = [&](std::vector<size_t>& source, size_t min_count) {
    for (; kept.size() < min_count && !source.empty(); source.pop_back()) {
      kept.push_back(source.back());
    }
  };
  const size_t untrained_count = kept.size() + duplicates.size();
  // Chance alone does not put half of a sample near trained queries.
  if (2 * untrained_count < kMinCalibrationQueryCount) return SelectQueries(sample, {});
  fill_sample(duplicates, IsSufficient(kept.size(), untrained_count) ? untrained_count
                                                                     : kMinCalibrationQueryCount);
  fill_sample(near_trained, kMinCalibrationQueryCount);
  for (const size_t i : duplicates) sample.weights[representatives[i]] += sample.weights[i];
  std::ranges::sort(kept);
  // The representative of an active user tends to have a high index.
  if (!duplicates.empty()) Random(/*seed=*/1).Shuffle(kept);
  return SelectQueries(sample, kept);
}

// Keeps the frequent queries and a random part of the others.
CalibrationSample LimitQueryCount(CalibrationSample sample, size_t max_count) {
  const size_t count = sample.groups.size();
  if (count <= max_count) return sample;
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  const auto others = std::ranges::stable_partition(
      indices, [&](size_t i) { return sample.weights[i] >= kFrequentQueryWeight; });
  const float scale =
      static_cast<float>(others.size()) / static_cast<float>(others.size() + max_count - count);
  for (const size_t i : others) sample.weights[i] *= scale;
  indices.resize(max_count);
  Random(/*seed=*/1).Shuffle(indices);
  return SelectQueries(sample, indices);
}

CalibrationSample RepeatFrequentQueries(CalibrationSample sample) {
  const auto count = static_cast<double>(sample.groups.size());
  double frequent_weight = 0;
  for (const float weight : sample.weights) {
    if (weight >= kFrequentQueryWeight) frequent_weight += weight;
  }
  const double copy_weight = std::max(1.0, frequent_weight / (kMaxRepeatsPerQuery * count));
  Random random(/*seed=*/1);
  std::vector<std::pair<double, size_t>> positions_and_indices;
  for (size_t i = 0; i < sample.groups.size(); ++i) {
    if (sample.weights[i] < kFrequentQueryWeight) {
      positions_and_indices.emplace_back(static_cast<double>(i) / count, i);
      continue;
    }
    const auto copy_count = static_cast<int>(std::lround(sample.weights[i] / copy_weight));
    sample.weights[i] /= static_cast<float>(copy_count);
    for (int copy = 0; copy < copy_count; ++copy) {
      positions_and_indices.emplace_back((copy + random.NextUniform()) / copy_count, i);
    }
  }
  std::ranges::sort(positions_and_indices);
  std::vector<size_t> indices(positions_and_indices.size());
  std::ranges::transform(positions_and_indices, indices.begin(),
                         &std::pair<double, size_t>::second);
  return SelectQueries(sample, indices);
}

}  // namespace

std::vector<uint32_t> CalibrationSample::ListRows() const {
  std::vector<uint32_t> rows(groups.size());
  std::ranges::transform(groups, rows.begin(), &QueryGroup::center_row);
  return rows;
}

QuerySplitter::QuerySplitter(Metric metric, const WeightedRows& log,
                             std::span<const uint64_t> trained_hashes)
    : log_(log),
      finder_(metric, log.rows),
      hashes_(log.weights.size()),
      distinct_rows_(log.weights.size()) {
  for (size_t row = 0; row < hashes_.size(); ++row) hashes_[row] = HashRow(log.rows.row(row));
  const auto get_hash = [&](uint32_t row) { return hashes_[row]; };
  std::iota(distinct_rows_.begin(), distinct_rows_.end(), 0);
  std::ranges::stable_sort(distinct_rows_, {}, get_hash);
  distinct_rows_.erase(std::ranges::unique(distinct_rows_, {}, get_hash).begin(),
                       distinct_rows_.end());
  for (const uint32_t row : distinct_rows_) {
    (std::ranges::binary_search(trained_hashes, hashes_[row]) ? trained_rows_ : untrained_rows_)
        .push_back(row);
  }
}

absl::StatusOr<WeightedRows> QuerySplitter::DrawRows(std::span<const uint32_t> rows,
                                                     size_t max_count) const {
  absl::flat_hash_set<uint64_t> hashes;
  for (const uint32_t row : rows) hashes.insert(hashes_[row]);
  const auto read_rows = [&](RowConsumer consume) {
    for (size_t row = 0; row < hashes_.size(); ++row) {
      if (log_.weights[row] > 0 && hashes.contains(hashes_[row])) {
        consume(log_.rows.row(row), log_.weights[row]);
      }
    }
    return absl::OkStatus();
  };
  return SampleWeightedRows(read_rows, log_.rows.dimension(), max_count);
}

absl::StatusOr<CalibrationSample> QuerySplitter::DrawIndependentQueries(size_t max_count) const {
  ASSIGN_OR_RETURN(WeightedRows drawn, DrawRows(untrained_rows_, max_count));
  std::vector<uint32_t> rows(drawn.weights.size());
  if (rows.size() < kMinCalibrationQueryCount) return CalibrationSample{.drawn_count = rows.size()};
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[i] = *std::ranges::lower_bound(distinct_rows_, HashRow(drawn.rows.row(i)), {},
                                        [&](uint32_t row) { return hashes_[row]; });
  }
  const CalibrationSample sample{finder_.FindGroups(rows, distinct_rows_), std::move(drawn.weights),
                                 rows.size()};
  std::vector<bool> is_near_trained(rows.size());
  finder_.VisitMembers(sample.groups, &GroupRadii::user, trained_rows_,
                       [&](size_t group, size_t) { is_near_trained[group] = true; });
  return RemoveNearDuplicates(sample, FindRepresentatives(finder_, sample), is_near_trained);
}

absl::StatusOr<CalibrationSample> QuerySplitter::DrawCalibrationSample(size_t max_count) const {
  ASSIGN_OR_RETURN(CalibrationSample sample, DrawIndependentQueries(max_count));
  if (sample.drawn_count == max_count && !IsSufficient(sample.groups.size(), max_count)) {
    ASSIGN_OR_RETURN(sample, DrawIndependentQueries(2 * max_count));
  }
  if (sample.groups.empty()) return sample;
  return RepeatFrequentQueries(LimitQueryCount(std::move(sample), max_count));
}

std::vector<uint32_t> QuerySplitter::ListRowsOutside(std::span<const QueryGroup> groups,
                                                     float GroupRadii::* radius) const {
  std::vector<bool> is_member(hashes_.size());
  for (const QueryGroup& group : groups) is_member[group.center_row] = true;
  finder_.VisitMembers(groups, radius, distinct_rows_,
                       [&](size_t, size_t i) { is_member[distinct_rows_[i]] = true; });
  std::vector<uint32_t> rows = distinct_rows_;
  std::erase_if(rows, [&](uint32_t row) { return is_member[row]; });
  return rows;
}

std::vector<uint32_t> QuerySplitter::ListTrainingRows(std::span<const QueryGroup> groups) const {
  // A single wide group cannot be distinguished from a topic, so the decision is for the whole log.
  if (finder_.HasMostlyWideGroups(distinct_rows_)) return {};
  return ListRowsOutside(groups, &GroupRadii::region);
}

}  // namespace flashvec

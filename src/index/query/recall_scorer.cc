#include "index/query/recall_scorer.h"

#include <algorithm>

#include "index/kernels/distance_ties.h"

namespace flashvec {

RecallScorer::RecallScorer(std::span<const ExactNeighbor> exact_neighbors,
                           absl::FunctionRef<bool(uint64_t)> is_eligible) {
  index_by_id_.reserve(exact_neighbors.size());
  for (const ExactNeighbor& neighbor : exact_neighbors) {
    if (is_eligible(neighbor.id) && index_by_id_.emplace(neighbor.id, distances_.size()).second) {
      distances_.push_back(neighbor.distance);
    }
  }
  if (exact_neighbors.size() <= kMaxTieCount) return;
  const double distance = exact_neighbors[exact_neighbors.size() - kMaxTieCount - 1].distance;
  if (const ExactNeighbor& last = exact_neighbors.back(); last.distance <= GetTieLimit(distance)) {
    truncated_ties_ = {.last_neighbor = last, .is_uniform_sample = last.distance == distance};
  }
}

double RecallScorer::ComputeRecall(std::span<const uint64_t> ids, size_t k) const {
  k = std::min(k, distances_.size());
  if (k == 0) return 1;
  ids = ids.first(std::min(k, ids.size()));
  const double kth_distance = distances_[k - 1];
  const TieGroup ties = FindTieGroup(k);
  double hit_count = 0;
  double farther_tie_count = 0;
  auto missing_tie_count = static_cast<double>(k - ties.begin);
  for (const uint64_t id : ids) {
    const auto entry = index_by_id_.find(id);
    if (entry == index_by_id_.end() || entry->second >= ties.end) continue;
    if (distances_[entry->second] > kth_distance) {
      ++farther_tie_count;
    } else {
      ++hit_count;
      if (entry->second >= ties.begin) --missing_tie_count;
    }
  }
  if (truncated_ties_ && ties.end == UINT32_MAX) {
    const bool is_farther = truncated_ties_->last_neighbor.distance > kth_distance;
    (is_farther ? farther_tie_count : hit_count) += EstimateUnlistedTieCount(*truncated_ties_, ids);
  }
  hit_count += std::clamp(missing_tie_count, 0.0, farther_tie_count);
  return hit_count / static_cast<double>(k);
}

RecallScorer::TieGroup RecallScorer::FindTieGroup(size_t k) const {
  k = std::min(k, distances_.size());
  if (k == 0) return {};
  const double limit = GetTieLimit(distances_[k - 1]);
  const auto begin = std::ranges::lower_bound(distances_, distances_[k - 1], {}, GetTieLimit);
  const auto end = std::ranges::upper_bound(distances_, limit);
  const bool is_truncated = truncated_ties_ && truncated_ties_->last_neighbor.distance <= limit;
  return {static_cast<uint32_t>(begin - distances_.begin()),
          is_truncated ? UINT32_MAX : static_cast<uint32_t>(end - distances_.begin())};
}

double RecallScorer::EstimateUnlistedTieCount(const TruncatedTies& ties,
                                              std::span<const uint64_t> ids) const {
  const ExactNeighbor& last = ties.last_neighbor;
  double tie_count = 0;
  double miss_count = 0;
  double undecided_count = 0;
  for (const uint64_t id : ids) {
    if (const auto entry = index_by_id_.find(id); entry != index_by_id_.end()) {
      tie_count += distances_[entry->second] == last.distance ? 1 : 0;
    } else if (ties.is_uniform_sample && ExactNeighbor{last.distance, id} <= last) {
      ++miss_count;
    } else {
      ++undecided_count;
    }
  }
  return miss_count == 0 ? undecided_count : undecided_count * tie_count / (tie_count + miss_count);
}

}  // namespace flashvec

#include "index/query/recall_scorer.h"

#include <algorithm>

namespace flashvec {

RecallScorer::RecallScorer(std::span<const ExactNeighbor> exact_neighbors,
                           absl::FunctionRef<bool(uint64_t)> is_eligible) {
  rank_by_id_.reserve(exact_neighbors.size());
  size_t first_tie_index = 0;
  uint32_t rank = 0;
  for (size_t i = 0; i < exact_neighbors.size(); ++i) {
    if (exact_neighbors[i].distance != exact_neighbors[first_tie_index].distance) {
      first_tie_index = i;
      rank = rank_by_id_.size();
    }
    if (is_eligible(exact_neighbors[i].id)) rank_by_id_.emplace(exact_neighbors[i].id, rank);
  }
  if (exact_neighbors.size() - first_tie_index > kMaxTieCount) {
    sampled_ties_ = SampledTies{rank, exact_neighbors.back()};
  }
}

double RecallScorer::ComputeRecall(std::span<const uint64_t> ids, size_t k) const {
  k = std::min(k, rank_by_id_.size());
  if (k == 0) return 1;
  ids = ids.first(std::min(k, ids.size()));
  double hit_count = 0;
  for (const uint64_t id : ids) {
    const auto entry = rank_by_id_.find(id);
    hit_count += entry != rank_by_id_.end() && entry->second < k ? 1 : 0;
  }
  if (sampled_ties_ && sampled_ties_->rank < k) {
    hit_count += EstimateUnlistedTieCount(*sampled_ties_, ids);
  }
  return hit_count / static_cast<double>(k);
}

RecallScorer::TieGroup RecallScorer::FindTieGroup(size_t k) const {
  TieGroup group;
  for (const auto& [id, rank] : rank_by_id_) {
    if (rank >= k) continue;
    group.begin = std::max(group.begin, rank);
    ++group.end;
  }
  if (sampled_ties_ && sampled_ties_->rank < k) group.end = UINT32_MAX;
  return group;
}

double RecallScorer::EstimateUnlistedTieCount(const SampledTies& ties,
                                              std::span<const uint64_t> ids) const {
  double tie_count = 0;
  double miss_count = 0;
  double undecided_count = 0;
  for (const uint64_t id : ids) {
    if (const auto entry = rank_by_id_.find(id); entry != rank_by_id_.end()) {
      tie_count += entry->second == ties.rank ? 1 : 0;
    } else if (ExactNeighbor{ties.last_neighbor.distance, id} <= ties.last_neighbor) {
      ++miss_count;
    } else {
      ++undecided_count;
    }
  }
  return miss_count == 0 ? undecided_count : undecided_count * tie_count / (tie_count + miss_count);
}

}  // namespace flashvec

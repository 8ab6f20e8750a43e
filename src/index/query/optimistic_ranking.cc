#include "index/query/optimistic_ranking.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// A query ranks one group for each list, and a group has about this many.
constexpr size_t kCandidatesPerList = 32;
// About 1 MB in the response of a shard.
constexpr size_t kMaxFurtherCandidateCount = 65'536;
// Lists with consecutive indices are neighbors. Longer runs more often span two groups.
constexpr uint32_t kNeighborhoodSize = 8;
// About the expected minimum of a list's rows, in standard deviations below their mean.
constexpr double kDeviationCount = 2;

uint64_t GetNeighborhoodKey(ListId id) {
  return ListId{id.partition, id.index / kNeighborhoodSize}.Pack();
}

}  // namespace

size_t GetOptimisticCandidateLimit(size_t list_count) {
  return std::min(kCandidatesPerList * list_count, list_count + kMaxFurtherCandidateCount);
}

std::vector<uint32_t> InterleaveOptimisticLists(std::span<const ScoredList> candidates,
                                                size_t list_count) {
  list_count = std::min(list_count, candidates.size());
  absl::flat_hash_map<uint64_t, SampleMoments> gaps_by_neighborhood;
  for (const ScoredList& list : candidates) {
    gaps_by_neighborhood[GetNeighborhoodKey(list.id)].AddValue(list.score - candidates[0].score);
  }
  std::vector<std::pair<double, size_t>> optimistic_order;
  optimistic_order.reserve(candidates.size());
  for (size_t rank = 0; const ScoredList& list : candidates) {
    const double variance = gaps_by_neighborhood[GetNeighborhoodKey(list.id)].GetVariance();
    optimistic_order.emplace_back(list.score - kDeviationCount * std::sqrt(variance), rank++);
  }
  std::ranges::partial_sort(optimistic_order,
                            optimistic_order.begin() + static_cast<ptrdiff_t>(list_count));

  std::vector<uint32_t> ranks;
  std::vector<bool> is_chosen(candidates.size());
  for (size_t turn = 0; ranks.size() < list_count; ++turn) {
    const size_t rank = turn % 2 == 0 ? turn / 2 : optimistic_order[turn / 2].second;
    if (!is_chosen[rank]) ranks.push_back(rank);
    is_chosen[rank] = true;
  }
  return ranks;
}

}  // namespace flashvec

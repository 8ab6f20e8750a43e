#include "index/delta/list_overflow.h"

#include <algorithm>
#include <cmath>

#include "index/routing/centroid_kernels.h"
#include "util/prefetch.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kGroupCount = 32;
constexpr size_t kCandidateCount = 64;
constexpr size_t kListsPerRow = 12;
constexpr float kDiversityWeight = 0.6F;

float ComputeDotProduct(std::span<const float> left, std::span<const float> right) {
  return -ScorePair(PairFunction::kNegatedDotProduct, left, right);
}

}  // namespace

// Routes the row as a query. Each chosen list penalizes the others on the same side of the row.
absl::Status ListOverflow::InsertRow(std::span<const float> vector) {
  std::vector<ScoredGroup> groups;
  router_.FindGroups(vector, kGroupCount, /*min_primary_count=*/0, groups);
  std::vector<GroupId> group_ids(groups.size());
  std::ranges::transform(groups, group_ids.begin(), &ScoredGroup::id);
  ASSIGN_OR_RETURN(const auto blocks, source_.GetGroupBlocks(group_ids));
  for (const GroupBlock* block : blocks) {
    if (centroids_.contains(block->first_list())) continue;
    const Matrix centroids = block->centroids().DecodeCentroids();
    for (size_t i = 0; i < centroids.row_count(); ++i) {
      centroids_[ListId::Unpack(block->first_list().Pack() + i)].assign(centroids.row(i).begin(),
                                                                        centroids.row(i).end());
    }
  }
  std::vector<ScoredList> lists;
  ScoreGroups(router_.metric(), vector, blocks, kCandidateCount, lists);

  std::vector<float> direction(vector.begin(), vector.end());
  CanonicalizeVector(kCosine, direction).IgnoreError();
  const float spread = lists.back().score - lists[std::min<size_t>(3, lists.size() - 1)].score;
  Matrix sides(0, vector.size());
  std::vector<float> costs;
  for (const ScoredList& list : lists) {
    sides.AppendRow(centroids_.at(list.id));
    const std::span<float> side = sides.row(costs.size());
    const float projection = ComputeDotProduct(side, direction);
    for (size_t i = 0; i < side.size(); ++i) side[i] -= projection * direction[i];
    CanonicalizeVector(kCosine, side).IgnoreError();
    costs.push_back((list.score - lists[0].score) / std::max(spread, 1e-20F));
  }
  for (size_t count = 0; count < std::min(kListsPerRow, lists.size()); ++count) {
    const size_t best = FindMinimum(costs);
    rows_by_list_[lists[best].id].push_back(vectors_.row_count());
    costs[best] = HUGE_VALF;
    for (size_t i = 0; i < costs.size(); ++i) {
      costs[i] += kDiversityWeight * ComputeDotProduct(sides.row(i), sides.row(best));
    }
  }
  vectors_.AppendRow(vector);
  is_visited_.push_back(false);
  return absl::OkStatus();
}

size_t ListOverflow::ScanLists(std::span<const float> query, std::span<const ListId> lists,
                               float max_distance, std::vector<Neighbor>& results) {
  std::vector<uint32_t> rows;
  for (const ListId list : lists) {
    for (const uint32_t row : rows_by_list_[list]) {
      if (!is_visited_[row]) rows.push_back(row);
      is_visited_[row] = true;
    }
  }
  const float scale = router_.metric() == kCosine ? 0.5F : 1;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i + 8 < rows.size()) Prefetch(vectors_.row(rows[i + 8]).data(), query.size_bytes());
    is_visited_[rows[i]] = false;
    const float distance =
        scale * ScorePair(GetPairFunction(router_.metric()), query, vectors_.row(rows[i]));
    if (distance <= max_distance) results.push_back({distance, rows[i]});
  }
  return rows.size();
}

}  // namespace flashvec

#include "index/query/filtered_search.h"

#include <algorithm>
#include <cmath>

#include "index/attributes/group_summary.h"

namespace flashvec {
namespace {

// Eligible entries that all follow many ineligible ones are like the results after exclusions: the
// copies were not placed for them, so they need up to this many times more lists in addition.
constexpr double kDisplacementFactor = 2;

// The share of the answer that only the second half of the lists may hold, relative to the allowed
// miss rate. The lists that were not read hold less than half as many results.
constexpr double kLateSharePerMissRate = 1.4;
// That relation does not hold for a higher miss rate.
constexpr double kMaxMissRate = 0.1;

// The factors by which an insufficient list count grows.
constexpr double kMinGrowth = 1.25;
constexpr double kMaxGrowth = 3;

// Bounds the memory of a scan, and how long it occupies a serving thread at once.
constexpr size_t kMaxListsPerStep = 2048;

// Returns how many of the `candidates` with eligible entries to read, or 0 if all are too few.
// They must hold as many eligible entries as the unfiltered query scans.
size_t PredictListCount(std::span<const FilteredSearch::Candidate> candidates,
                        size_t unfiltered_list_count) {
  double list_count = 0;
  double share_sum = 0;
  double weighted_rank_sum = 0;
  double rank = 0;
  for (const FilteredSearch::Candidate& candidate : candidates) {
    ++rank;
    if (candidate.eligible_share == kNoEligibleEntry) continue;
    ++list_count;
    share_sum += candidate.eligible_share;
    weighted_rank_sum += candidate.eligible_share * (rank - 0.5);
    const double entry_ratio = share_sum / static_cast<double>(unfiltered_list_count);
    if (entry_ratio < 1) continue;
    // 0 if the eligible entries are spread evenly over the ranks, and 1 if all are at the last.
    const double displacement = std::max(0.0, 2 * weighted_rank_sum / share_sum / rank - 1);
    if (entry_ratio >= 1 + kDisplacementFactor * displacement) {
      return static_cast<size_t>(list_count);
    }
  }
  return 0;
}

}  // namespace

void FilteredSearch::SetCandidates(std::span<const Candidate> candidates, bool is_complete) {
  lists_.clear();
  for (const Candidate& candidate : candidates) {
    if (candidate.eligible_share != kNoEligibleEntry) lists_.push_back(candidate.list);
  }
  is_complete_ = is_complete;
  if (planned_list_count_ > 0) return;
  planned_list_count_ = PredictListCount(candidates, unfiltered_list_count_);
  if (planned_list_count_ == 0 && is_complete) planned_list_count_ = lists_.size();
}

bool FilteredSearch::NeedsMoreCandidates() const {
  return !is_complete_ && (planned_list_count_ == 0 || planned_list_count_ > lists_.size());
}

size_t FilteredSearch::CountPendingLists() const {
  if (planned_list_count_ == 0) return lists_.size();
  const size_t list_count = std::min(planned_list_count_, lists_.size());
  return list_count - std::min(list_count, list_ranks_.size());
}

std::vector<ScoredList> FilteredSearch::TakeLists() {
  const size_t count = std::min(CountPendingLists(), kMaxListsPerStep);
  std::vector<ScoredList> lists;
  for (auto list = lists_.begin(); lists.size() < count; ++list) {
    if (list_ranks_.emplace(list->id, list_ranks_.size()).second) lists.push_back(*list);
  }
  return lists;
}

void FilteredSearch::AddResult(std::span<const ListId> lists, const ShardResult& result,
                               const ResultSources& sources) {
  rows_by_id_.reserve(result.ids.size());
  for (size_t i = 0; i < result.ids.size(); ++i) {
    Row& row = rows_by_id_[result.ids[i]];
    row.distance_sum += double{result.distances[i]} * sources.copy_counts[i];
    row.copy_count += sources.copy_counts[i];
    row.first_list_rank =
        std::min(row.first_list_rank, list_ranks_.at(lists[sources.first_list_indices[i]]));
  }
}

ShardResult FilteredSearch::CombineResults() const {
  ShardResult result;
  for (const auto& [id, row] : rows_by_id_) {
    result.ids.push_back(id);
    result.distances.push_back(static_cast<float>(row.distance_sum / row.copy_count));
  }
  return result;
}

void FilteredSearch::CheckAnswer(std::span<const uint64_t> answer_ids, size_t k) {
  if (list_ranks_.size() < planned_list_count_) return;
  const auto late_count = std::ranges::count_if(answer_ids, [this](uint64_t id) {
    return rows_by_id_.at(id).first_list_rank >= planned_list_count_ / 2;
  });
  const double miss_rate = std::min(1 - recall_target_, kMaxMissRate);
  const double excess = static_cast<double>(late_count) /
                        (kLateSharePerMissRate * miss_rate * static_cast<double>(k));
  if (answer_ids.size() == k && excess <= 1) return;
  const double growth =
      answer_ids.size() < k ? kMaxGrowth : std::clamp(excess, kMinGrowth, kMaxGrowth);
  planned_list_count_ = std::ceil(growth * static_cast<double>(planned_list_count_));
}

void FilteredSearch::DiscardResults() {
  list_ranks_.clear();
  rows_by_id_.clear();
}

}  // namespace flashvec

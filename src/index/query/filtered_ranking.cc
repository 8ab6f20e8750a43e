#include "index/query/filtered_ranking.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include <absl/container/flat_hash_map.h>
#include <hwy/contrib/sort/vqsort.h>

#include "index/attributes/code_filter.h"
#include "index/kernels/sort_key.h"
#include "index/query/miss_estimate.h"
#include "index/query/optimistic_ranking.h"
#include "index/recall_promise.h"

namespace flashvec {
namespace {

// The first ranking, as multiples of the unfiltered query's candidates and groups.
constexpr size_t kInitialWidthRatio = 4;
constexpr size_t kMinGroupRatio = 2;
// The best candidates of a wide ranking come from many groups.
constexpr size_t kCandidatesPerGroup = 8;
// A partition's value lists count as this many candidates. Only the eligible ones are returned.
constexpr size_t kCandidatesPerValuePartition = 64;
constexpr double kMinWidthGrowth = 2;
constexpr double kMaxWidthGrowth = 8;

// Lists beyond the ranking would precede its last ones, so it has a multiple of the mass to read.
// That of value lists is larger, since it chooses whole partitions.
constexpr double kRankedMassRatio = 2;
constexpr double kRankedValueMassRatio = 5;
// The features describe the ranking for this multiple of the unfiltered query's mass.
constexpr double kFeatureMassRatio = 1.5;

// Below this multiple of its share of all rows, a filter avoids the query's nearest lists.
constexpr double kMinLocalShareRatio = 0.5;

// The budget is fitted to all queries together, and the unfiltered list count to each kind of
// query. A filter reads at least this multiple of that count, or as many entries if that takes
// fewer lists.
constexpr double kMinListRatio = 1.5;

constexpr double kToleratedMissRatio = 2.75;
// The tail rule begins at a ratio of 2.
constexpr double kToleratedTailMissRatio = 1.4;
// Below this multiple of the expected matches, the estimated shares were wrong.
constexpr double kMinConfirmedShare = 0.65;

}  // namespace

void FilteredRanking::Start(const RoutingData& routing, const Query& query) {
  routing_ = routing;
  query_ = query;
  width_ = std::min(kInitialWidthRatio * routing.probe_model->GetCandidateLimit(query.probe_k),
                    kMaxRankedListCount);
  uses_value_lists_ = false;
  unfiltered_mass_ = 0;
  has_features_ = false;
}

RankingOptions FilteredRanking::GetOptions() const {
  if (uses_value_lists_) {
    return {.group_count = hwy::DivCeil(width_, kCandidatesPerValuePartition),
            .candidate_limit = std::numeric_limits<uint32_t>::max(),
            .value_group_mask = query_.filter->value_group_mask()};
  }
  if (unfiltered_mass_ == 0 && query_.filter->value_group_share() < kMaxShareForValueLists) {
    // This ranking will probably only show that the query should use value lists.
    return {.group_count = query_.group_count, .candidate_limit = width_ / kInitialWidthRatio};
  }
  return {
      .group_count = std::max(kMinGroupRatio * query_.group_count, width_ / kCandidatesPerGroup),
      .candidate_limit = width_};
}

bool FilteredRanking::AddRanking(ListRanking& ranking, size_t unfiltered_list_count,
                                 bool is_outlier, bool is_optimistic) {
  is_outlier_ = is_outlier;
  // Value lists with consecutive indices are no neighbors.
  is_optimistic_ = is_optimistic && !uses_value_lists_;
  OrderLists(ranking);
  if (unfiltered_mass_ == 0) {
    unfiltered_mass_ = static_cast<double>(unfiltered_list_count);
    local_share_ = ComputeLocalShare();
    uses_value_lists_ =
        query_.filter->value_group_mask() != 0 && local_share_ < kMaxShareForValueLists;
    if (uses_value_lists_ || query_.filter->value_group_share() < kMaxShareForValueLists) {
      return false;
    }
  }
  if (!has_features_) {
    const double ranked_mass = GetRankedMass(kFeatureMassRatio * unfiltered_mass_);
    if (!is_complete_ && GetTotalMass() < ranked_mass) {
      Widen(ranked_mass);
      return false;
    }
    if (lists_.empty()) return true;
    features_ =
        ComputeFilterFeatures({.k = query_.probe_k,
                               .candidates = ranking.candidates(),
                               .shares = shares_,
                               .lists = std::span(eligible_lists_).first(CountLists(ranked_mass)),
                               .unfiltered_list_count = unfiltered_mass_,
                               .local_share = local_share_,
                               .mass_per_group = GetTotalMass() / ranking.groups().size()});
    has_features_ = true;
  }
  if (query_.budget == 0) {
    query_.budget =
        PredictFilterBudget(routing_.probe_model->proto(), *query_.filter, uses_value_lists_,
                            query_.probe_k, features_, AvoidsNearestLists());
    if (is_outlier) query_.budget = 2 * std::min(query_.budget, kUnlimitedFilterBudget / 2);
    if (!uses_value_lists_) {
      const double count = unfiltered_mass_ / std::max(local_share_, 1 / kMinListRatio);
      query_.min_list_count = std::max(query_.min_list_count, static_cast<size_t>(count));
    }
    // EstimateMissRates cannot detect a shortfall in fewer lists.
    if (!IsBudgetReliable() || uses_value_lists_) {
      query_.min_list_count = std::max(query_.min_list_count, GetMinSampleSize(*routing_.promise));
    }
  }
  return WidenForBudget();
}

double FilteredRanking::GetRowShare() const { return query_.filter->EstimateRowShare(); }

bool FilteredRanking::HasSeveralRanges() const {
  return std::ranges::any_of(query_.filter->conditions(),
                             [](const ColumnFilter& column) { return column.ranges.size() > 1; });
}

bool FilteredRanking::AvoidsNearestLists() const {
  return local_share_ < kMinLocalShareRatio * GetRowShare();
}

bool FilteredRanking::IsCalibrated() const {
  return !query_.filter->IsFragmented() &&
         IsWithinCalibration(routing_.probe_model->proto(), *query_.filter, uses_value_lists_,
                             query_.probe_k, features_);
}

bool FilteredRanking::MayLeaveOnlyDistantRows() const {
  // The sampled entries cannot tell a small local share of a fragmented filter from 0.
  return AvoidsNearestLists() ||
         (query_.filter->IsFragmented() && local_share_ < kMaxShareForValueLists);
}

double FilteredRanking::GetToleratedMissRatio(size_t k) const {
  // The recall of value lists has a long tail, of which calibration sees only a few queries.
  if (k < kTailRuleMinK || !uses_value_lists_) return kToleratedMissRatio;
  // The estimate is too high only while most lists are unread.
  return GetUnreadListRatio() < 1 ? 1 : kToleratedTailMissRatio;
}

double FilteredRanking::GetUnreadListRatio() const {
  if (!is_complete_ || lists_.empty()) return 1;
  return static_cast<double>(lists_.size()) / static_cast<double>(GetLists(budget()).size()) - 1;
}

bool FilteredRanking::LacksMatches(std::span<const ShardTask> scans) const {
  absl::flat_hash_map<ListId, float> measured_shares;
  for (const ShardTask& scan : scans) {
    for (size_t i = 0; i < scan.lists.size(); ++i) {
      measured_shares[scan.lists[i]] = scan.statistics.measured_shares[i];
    }
  }
  const size_t list_count = GetLists(budget()).size();
  double confirmed_mass = 0;
  for (size_t i = 0; i < list_count; ++i) {
    confirmed_mass += std::min(measured_shares[lists_[i].id], eligible_lists_[i].share);
  }
  return list_count > 0 && confirmed_mass < kMinConfirmedShare * masses_[list_count - 1];
}

bool FilteredRanking::RaiseListCount(size_t min_list_count) {
  query_.min_list_count = std::max(query_.min_list_count, min_list_count);
  return WidenForBudget();
}

bool FilteredRanking::WidenForBudget() {
  if (IsWideEnough(query_.budget)) return true;
  Widen(GetNeededMass(query_.budget));
  return false;
}

double FilteredRanking::GetMass(uint32_t budget) const {
  const double mass = unfiltered_mass_ * budget / kUnitFilterBudget;
  const size_t count = std::min(query_.min_list_count, masses_.size());
  if (count == 0) return mass;
  return std::max(mass, masses_[count - 1] * (static_cast<double>(query_.min_list_count) / count));
}

std::span<const ScoredList> FilteredRanking::GetLists(uint32_t budget) const {
  if (needs_all_lists_ || query_.min_list_count >= lists_.size()) return lists_;
  return std::span(lists_).first(std::max(CountLists(GetMass(budget)), query_.min_list_count));
}

bool FilteredRanking::IsWideEnough(uint32_t budget) const {
  return is_complete_ || GetTotalMass() >= GetNeededMass(budget);
}

// The results in a list grow with its share, and fall about as its rank to the power of 1.5.
void FilteredRanking::OrderLists(ListRanking& ranking) {
  const std::span<const ScoredList> candidates = ranking.candidates();
  // The candidates of each task are a subsequence of the merged ones.
  std::vector<const float*> next_shares(size_t{2} * routing_.shard_map->shard_count());
  const auto get_task_index = [](const auto& item) {
    return 2 * item.shard + (item.is_home ? 1 : 0);
  };
  for (const ShardTask& task : ranking.tasks()) {
    next_shares[get_task_index(task)] = task.eligible_shares.data();
  }
  shares_.resize(candidates.size());
  std::vector<uint64_t> keys;
  std::vector<uint32_t> optimistic_ranks;
  if (is_optimistic_) {
    optimistic_ranks.resize(candidates.size());
    for (uint32_t index = 0;
         const uint32_t rank : InterleaveOptimisticLists(candidates, candidates.size())) {
      optimistic_ranks[rank] = index++;
    }
  }
  for (uint32_t rank = 0; rank < candidates.size(); ++rank) {
    shares_[rank] = *next_shares[get_task_index(candidates[rank])]++;
    const auto position = static_cast<float>((is_optimistic_ ? optimistic_ranks[rank] : rank) + 1);
    if (shares_[rank] == 0) continue;
    keys.push_back(MakeSortKey(position * std::sqrt(position) / shares_[rank], rank));
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());

  lists_.clear();
  eligible_lists_.clear();
  masses_.clear();
  double eligible_row_count = 0;
  for (const uint64_t key : keys) {
    const uint32_t rank = GetSortKeyIndex(key);
    eligible_lists_.push_back({rank, shares_[rank]});
    lists_.push_back(candidates[rank]);
    masses_.push_back(GetTotalMass() + shares_[rank]);
    eligible_row_count += double{shares_[rank]} * candidates[rank].primary_count;
  }
  is_complete_ = ranking.IsComplete();
  needs_all_lists_ =
      is_complete_ && !uses_value_lists_ && eligible_row_count < 1.5 * query_.probe_k + 32;
}

double FilteredRanking::GetRankedMass(double mass) const {
  return mass * (uses_value_lists_ ? kRankedValueMassRatio : kRankedMassRatio);
}

double FilteredRanking::GetNeededMass(uint32_t budget) const {
  const double mass = GetMass(budget);
  if (!is_optimistic_ || lists_.empty()) return GetRankedMass(mass);
  const size_t list_count = CountLists(mass);
  return std::max(GetRankedMass(mass),
                  mass * static_cast<double>(GetOptimisticCandidateLimit(list_count)) /
                      static_cast<double>(list_count));
}

double FilteredRanking::ComputeLocalShare() const {
  double mass = 0;
  for (const auto [rank, share] : eligible_lists_) mass += rank < unfiltered_mass_ ? share : 0;
  return mass / unfiltered_mass_;
}

void FilteredRanking::Widen(double needed_mass) {
  const double growth = std::clamp(1.25 * needed_mass / std::max(GetTotalMass(), 1e-9),
                                   kMinWidthGrowth, kMaxWidthGrowth);
  const auto width = static_cast<size_t>(growth * static_cast<double>(width_));
  width_ = width_ < kMaxRankedListCount ? std::min(width, kMaxRankedListCount) : width;
}

size_t FilteredRanking::CountLists(double mass) const {
  return std::min<size_t>(std::ranges::lower_bound(masses_, mass) - masses_.begin() + 1,
                          masses_.size());
}

}  // namespace flashvec

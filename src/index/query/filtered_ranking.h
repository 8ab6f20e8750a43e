// Chooses the lists of a query with a filter, before any read; see journal/attribute-filters.md.
//
// The *mass* of some lists is the sum of their eligible shares: their eligible entries, in full
// lists. The ranking widens until it has several times the mass of the unfiltered query. Its lists
// are reordered by their expected results, and the query reads the mass that its budget stands for.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/query/filter_model.h"
#include "index/query/list_ranking.h"

namespace flashvec {

// The most lists that a filtered query ranks, which bounds its memory and its messages.
inline constexpr size_t kMaxRankedListCount = 500'000;

// Usage: Start, and then rank with GetOptions() until AddRanking returns true. Not thread-safe.
class FilteredRanking {
 public:
  struct Query {
    const CodeFilter* filter = nullptr;
    size_t probe_k = 0;
    // That of the query without the filter.
    size_t group_count = 0;
    // If positive, replaces the prediction.
    uint32_t budget = 0;
    // Applies whatever the budget.
    size_t min_list_count = 0;
  };

  // What `routing` and `query` point to must stay alive until the last call.
  void Start(const RoutingData& routing, const Query& query);

  RankingOptions GetOptions() const;
  // The lists that GetOptions() covers, approximately.
  size_t width() const { return width_; }

  // `ranking` has merged its candidates, of which the unfiltered query would read
  // `unfiltered_list_count`. The mean of the sample does not cover a query with `is_outlier`, so it
  // gets twice the budget. For `is_optimistic`, see optimistic_ranking.h. Returns whether the lists
  // are chosen.
  bool AddRanking(ListRanking& ranking, size_t unfiltered_list_count, bool is_outlier,
                  bool is_optimistic);

  // The rest is valid once the lists are chosen.
  uint32_t budget() const { return query_.budget; }
  const FilterFeatures& features() const { return features_; }
  bool uses_value_lists() const { return uses_value_lists_; }
  // The share of all rows that the filter accepts, if its conditions are independent.
  double GetRowShare() const;
  // Whether the filter accepts several ranges of an attribute.
  bool HasSeveralRanges() const;
  // Whether the query's nearest lists have far fewer matches than the average list.
  bool AvoidsNearestLists() const;
  // Whether calibration has shown that the budget suffices for queries and filters like these.
  bool IsBudgetReliable() const { return !is_outlier_ && IsCalibrated() && !AvoidsNearestLists(); }
  // If so, the multiple of the allowed miss rate at which an estimate overrules it.
  double GetToleratedMissRatio(size_t k) const;
  // Whether the results may be far from the query. The codes are not sized for such results.
  bool MayLeaveOnlyDistantRows() const;
  // See MissEstimateInputs::unread_list_ratio.
  double GetUnreadListRatio() const;

  // Whether the finished `scans` have clearly fewer matches than the estimated shares.
  bool LacksMatches(std::span<const ShardTask> scans) const;

  // Returns whether the lists are still chosen. If not, continue to rank.
  bool RaiseListCount(size_t min_list_count);

  // Best first. Empty only if no row is eligible.
  std::span<const ScoredList> GetLists(uint32_t budget) const;
  // Whether a query with `budget` would need no wider ranking.
  bool IsWideEnough(uint32_t budget) const;
  // Whether the lists of `budget` hold every eligible row of the version.
  bool IsExhaustive(uint32_t budget) const {
    return is_complete_ && GetLists(budget).size() == lists_.size();
  }

 private:
  // Whether calibration has measured filters like this one.
  bool IsCalibrated() const;
  void OrderLists(ListRanking& ranking);
  double ComputeLocalShare() const;
  // The mass that a ranking needs if a query reads `mass`.
  double GetRankedMass(double mass) const;
  // The same for `budget`, with the further candidates of an optimistic ranking.
  double GetNeededMass(uint32_t budget) const;
  void Widen(double needed_mass);
  // Returns whether the ranking was wide enough already.
  bool WidenForBudget();
  double GetMass(uint32_t budget) const;
  double GetTotalMass() const { return masses_.empty() ? 0 : masses_.back(); }
  // The shortest prefix of `lists_` with `mass`, or all.
  size_t CountLists(double mass) const;

  RoutingData routing_;
  Query query_;
  size_t width_ = 0;
  bool uses_value_lists_ = false;
  bool is_outlier_ = false;
  bool is_optimistic_ = false;
  // 0 before the first ranking.
  double unfiltered_mass_ = 0;
  // The eligible share of the lists that the unfiltered query reads.
  double local_share_ = 0;
  bool has_features_ = false;
  FilterFeatures features_ = {};

  // The ranking has every list of the version.
  bool is_complete_ = false;
  // So few rows are eligible that the answer needs most of them.
  bool needs_all_lists_ = false;
  // The eligible share of each candidate.
  std::vector<float> shares_;
  // The candidates that may have eligible entries, best first, and the mass through each.
  std::vector<EligibleList> eligible_lists_;
  std::vector<ScoredList> lists_;
  std::vector<double> masses_;
};

}  // namespace flashvec

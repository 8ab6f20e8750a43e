// Chooses the lists of one query vector from RAM. It sees no scan, so the lists of several vectors
// can be read together.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/query/filtered_ranking.h"
#include "index/query/list_ranking.h"
#include "index/query/query_spec.h"

namespace flashvec {

struct ListDemand {
  // The k given to the probe model.
  size_t probe_k = 0;
  // The ranked groups hold at least this many rows.
  size_t row_count = 0;
  // If positive, the query does not rely on calibration for its groups either: it ranks one more
  // for each of these lists, in all shards.
  size_t min_list_count = 0;
  // See RankingOptions.
  bool may_defer_shards = true;
  // Chooses exactly `min_list_count` of the precise lists.
  bool uses_precise_lists = false;
};

// Usage: after Start or Replan, fill the outputs of tasks() and call AddScores while is_ranking().
// Not thread-safe. Keeps its buffers between queries.
class ListPlanner {
 public:
  // `routing` and `query` must stay alive until the last call. Raises the `demand` of an outlier.
  void Start(const RoutingData& routing, const QuerySpec& query, const ListDemand& demand);
  void Replan(const ListDemand& demand);

  bool is_ranking() const { return is_ranking_; }
  std::span<ShardTask> tasks() { return ranking_.tasks(); }
  void AddScores();
  // Whether tasks() must be refused; see kMaxRankedListCount.
  bool ExceedsRankingLimit() const;

  // QueryLocation::region.
  uint64_t region() const { return region_; }
  // The result of FindNearestGroups.
  std::span<const ScoredGroup> nearest_groups() const { return nearest_groups_; }
  const ListRanking& ranking() const { return ranking_; }
  // Only for a query with a filter.
  const FilteredRanking& filtered_ranking() const { return filtered_ranking_; }

  // The rest is valid once the lists are chosen.
  const ListDemand& demand() const { return demand_; }
  // Best first, including those of earlier plans. The deferred tasks of ranking() select more.
  std::span<const ScoredList> lists() const { return lists_; }
  // Whether the lists hold every row that meets the filter.
  bool is_exhaustive() const { return is_exhaustive_; }
  // Whether calibration has seen no query like this one.
  bool IsUnsampled() const { return sample_coverage_ == SampleCoverage::kNone; }
  // See FindShortfallStrictness; 0 outside the regions.
  uint32_t GetShortfallStrictness() const { return shortfall_strictness_.value_or(0); }
  // Whether the query has no filter, and the model cannot predict its list count. That count is
  // then a power of 2, which further plans should double.
  bool doubles_lists() const { return doubles_lists_; }
  // This query's count for a result of ProbeModel::CountPreciseLists.
  size_t ScalePreciseListCount(size_t typical_count) const;
  // Whether the lists are those of filtered_ranking().
  bool UsesFilteredRanking() const {
    return query_->filter != nullptr && !demand_.uses_precise_lists;
  }

 private:
  void StartRanking(const ShardList& homes);
  RankingOptions GetPreciseOptions() const;
  SampleCoverage FindSampleCoverage() const;
  // Returns whether the groups must be scored again.
  bool RaiseOutlierDemand();
  // Whether a limit of the model below `max_limit` may have cut its predicted list count.
  bool ReachesCandidateLimit(size_t max_limit) const;
  size_t PredictListCount() const;
  // The same with the correction for a pooled query.
  size_t PredictCorrectedListCount() const;
  void ChooseFilteredLists(bool is_ranking_sufficient);
  void ChoosePreciseLists();
  // See optimistic_ranking.h.
  bool UsesOptimisticRanking() const { return IsUnsampled() && !query_->fixed_probe_k; }
  void ChooseFirstLists(size_t count, bool is_ranking_complete);
  void SetLists(std::span<const ScoredList> lists, bool is_exhaustive);

  const RoutingData* routing_ = nullptr;
  const QuerySpec* query_ = nullptr;
  ListDemand demand_;
  uint64_t region_ = 0;

  // The inputs of the probe model.
  std::vector<ScoredGroup> nearest_groups_;
  double difficulty_ = 1;
  std::vector<float> affinities_;
  float anchor_distance_ = 0;
  // See PooledQueryModel.
  double log_pooling_factor_ = 0;
  std::optional<uint32_t> shortfall_strictness_;
  // Set by the first ranking, which is never of value lists.
  std::optional<SampleCoverage> sample_coverage_;
  bool doubles_lists_ = false;
  // The fewest lists of a query with SampleCoverage::kSparse.
  size_t sparse_list_count_ = 0;
  size_t precise_partition_count_ = 0;

  ListRanking ranking_;
  FilteredRanking filtered_ranking_;
  bool is_ranking_ = false;
  // The limit of `ranking_` without the candidates that only an optimistic ranking needs.
  size_t max_list_count_ = 0;
  std::vector<ScoredList> interleaved_lists_;
  std::span<const ScoredList> lists_;
  bool is_exhaustive_ = false;
};

}  // namespace flashvec

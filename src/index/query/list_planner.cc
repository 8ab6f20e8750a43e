#include "index/query/list_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "index/attributes/code_filter.h"
#include "index/query/miss_estimate.h"
#include "index/query/optimistic_ranking.h"
#include "index/query/query_anchors.h"
#include "index/query/shortfall_regions.h"

namespace flashvec {
namespace {

// An outlier reads up to this multiple of its predicted lists in the first batch.
constexpr size_t kOutlierListFactor = 4;
// Beyond kAffordableListCount, the multiple starts at this one; see journal/outlier-margins.md.
constexpr double kMinOutlierListFactor = 1.5;
// Nearly all queries like the sample have a smaller ProbeModel::GetOutlierExcess. Up to it, a limit
// of the model beyond kAffordableListCount suffices without a check.
constexpr double kMaxUncheckedExcess = 0.5;

// An easy query may skip at most twice the manifest's `home_skipped_share`.
constexpr double kMinSkipDifficulty = 0.5;

// Precise lists are ranked by whole partitions: this many times those of the query's nearest groups
// and last lists, and of those that its next lists would fill.
constexpr size_t kPrecisePartitionFactor = 4;
// The centroids of a partition have about the size of three lists.
constexpr size_t kMaxPreciseListsPerPartition = 8;

// `excess` is the result of ProbeModel::GetOutlierExcess.
size_t AddOutlierMargin(size_t count, double excess) {
  const double min_factor = std::lerp(kMinOutlierListFactor, kOutlierListFactor, excess);
  return std::min(std::max(kAffordableListCount, static_cast<size_t>(min_factor * count)),
                  kOutlierListFactor * count);
}

}  // namespace

void ListPlanner::Start(const RoutingData& routing, const QuerySpec& query,
                        const ListDemand& demand) {
  routing_ = &routing;
  query_ = &query;
  demand_ = demand;
  sample_coverage_.reset();
  sparse_list_count_ = 0;
  doubles_lists_ = false;
  precise_partition_count_ = 0;
  const ProbeModel& model = *routing.probe_model;
  FindNearestGroups(*routing.router, routing.MapQuery(query.vector), nearest_groups_);
  difficulty_ = model.PredictDifficulty(nearest_groups_);
  anchor_distance_ = ComputeAffinities(model.proto().anchors(), routing.router->metric(),
                                       query.vector, affinities_);
  shortfall_strictness_ =
      FindShortfallStrictness(model.proto(), routing.router->metric(), query.vector);
  log_pooling_factor_ = 0;
  if (model.proto().has_pooled_queries() && !nearest_groups_.empty()) {
    const pb::PooledQueryModel& pooled = model.proto().pooled_queries();
    log_pooling_factor_ = PredictLogPoolingFactor(
        pooled,
        ComputePoolingFeatures(model.proto().anchors(), pooled.sample_mean(),
                               routing.router->metric(), query.vector, affinities_,
                               anchor_distance_),
        ComputeGroupFeatures(nearest_groups_));
  }
  if (query.filter != nullptr && query.filter->IsFragmented()) {
    demand_.probe_k = std::max(demand_.probe_k, GetMinSampleSize(*routing.promise));
  }

  auto [homes, region] = routing.shard_map->LocateQuery(query.vector, nearest_groups_, query.k);
  region_ = region;
  if (query.is_shard_local) std::ranges::partition(homes, query.is_shard_local);
  StartRanking(homes);
  if (query.filter != nullptr && query.filter->IsUnsatisfiable()) {
    SetLists({}, /*is_exhaustive=*/true);
  }
}

void ListPlanner::Replan(const ListDemand& demand) {
  const bool has_same_probe_k = demand.probe_k == demand_.probe_k;
  demand_ = demand;
  if (UsesFilteredRanking() && has_same_probe_k) {
    return ChooseFilteredLists(filtered_ranking_.RaiseListCount(demand.min_list_count));
  }
  if (demand.uses_precise_lists) {
    absl::flat_hash_set<uint32_t> partitions;
    for (const ScoredGroup& group : nearest_groups_) partitions.insert(group.id.partition);
    for (const ScoredList& list : lists_) partitions.insert(list.id.partition);
    precise_partition_count_ = std::max(precise_partition_count_, partitions.size());
  }
  StartRanking(ranking_.homes());
}

bool ListPlanner::ExceedsRankingLimit() const {
  return is_ranking_ && (UsesFilteredRanking() ? filtered_ranking_.width()
                                               : demand_.min_list_count) > kMaxRankedListCount;
}

void ListPlanner::StartRanking(const ShardList& homes) {
  const ProbeModel& model = *routing_->probe_model;
  const size_t probe_k = demand_.probe_k;
  RankingOptions options = {
      .group_count = model.GetGroupCount(probe_k, difficulty_),
      .min_primary_count = demand_.row_count,
      .candidate_limit = std::max(demand_.min_list_count, model.GetCandidateLimit(probe_k))};
  if (demand_.uses_precise_lists) {
    options = GetPreciseOptions();
  } else if (query_->filter != nullptr) {
    filtered_ranking_.Start(*routing_, {.filter = query_->filter,
                                        .probe_k = probe_k,
                                        .group_count = options.group_count,
                                        .budget = query_->fixed_filter_budget,
                                        .min_list_count = demand_.min_list_count});
    options = filtered_ranking_.GetOptions();
  } else if (demand_.min_list_count > 0) {
    options.group_count = 2 * options.group_count + demand_.min_list_count;
  } else {
    options.may_defer_shards = demand_.may_defer_shards && model.proto().uses_score_threshold();
    SkipLimits& limits = options.skip_limits = routing_->skip_limits;
    limits.max_skipped_share *= model.GetSkipScale(probe_k);
    limits.home_skipped_share *= model.GetSkipScale(probe_k);
    // More lists make up for the groups that an easy query skips, but not for those of a hard one.
    limits.home_skipped_share /= std::max(difficulty_, kMinSkipDifficulty);
  }
  max_list_count_ = options.candidate_limit;
  if (UsesOptimisticRanking() && !UsesFilteredRanking()) {
    options.candidate_limit =
        std::max(max_list_count_, GetOptimisticCandidateLimit(demand_.min_list_count));
  }
  ranking_.Start(*routing_, query_->vector, homes, options);
  is_ranking_ = true;
}

RankingOptions ListPlanner::GetPreciseOptions() const {
  const size_t row_count = demand_.min_list_count * routing_->precise_codec->list_capacity();
  const size_t filled_count = 1 + row_count * routing_->router->nonempty_partition_count() /
                                      std::max<uint64_t>(routing_->vector_count, 1);
  return {.group_count =
              std::max(kPrecisePartitionFactor * std::max(precise_partition_count_, filled_count),
                       demand_.min_list_count / kMaxPreciseListsPerPartition),
          .candidate_limit = demand_.min_list_count,
          .value_group_mask = 1U << routing_->precise_group};
}

size_t ListPlanner::ScalePreciseListCount(size_t typical_count) const {
  const double factor = sample_coverage_ == SampleCoverage::kDense
                            ? ClampPoolingFactor(log_pooling_factor_)
                            : kOutlierListFactor;
  return std::min<size_t>(std::llround(factor * ScaleGroupCount(typical_count, difficulty_)),
                          kMaxRankedListCount);
}

void ListPlanner::AddScores() {
  if (demand_.uses_precise_lists) return ChoosePreciseLists();
  ranking_.MergeCandidates();
  if (!sample_coverage_.has_value()) {
    sample_coverage_ = FindSampleCoverage();
    if (query_->filter == nullptr && !query_->fixed_probe_k && RaiseOutlierDemand()) {
      return StartRanking(ranking_.homes());
    }
  }
  if (query_->filter != nullptr) {
    // No other queries average out the misses of a frequent one under its filter.
    const bool is_outlier = sample_coverage_ != SampleCoverage::kDense ||
                            IsFrequentQuery(routing_->probe_model->proto().anchors(),
                                            routing_->router->metric(), query_->vector);
    return ChooseFilteredLists(filtered_ranking_.AddRanking(
        ranking_, PredictCorrectedListCount() << GetShortfallStrictness(), is_outlier,
        UsesOptimisticRanking()));
  }
  ChooseFirstLists(
      std::max({PredictCorrectedListCount(), sparse_list_count_, demand_.min_list_count}),
      ranking_.IsComplete());
}

SampleCoverage ListPlanner::FindSampleCoverage() const {
  const ProbeModel& model = *routing_->probe_model;
  if (log_pooling_factor_ > model.proto().pooled_queries().max_log_factor() ||
      shortfall_strictness_.has_value()) {
    return SampleCoverage::kNone;
  }
  const double min_ratio = model.proto().sample_bounds().min_center_distance_ratio();
  // Many lists are equidistant from the center of a cluster, so their scores predict little.
  const bool is_at_center =
      min_ratio > 0 &&
      ComputeCenterDistanceRatio(model.proto().anchors(), routing_->router->metric(),
                                 query_->vector, affinities_, anchor_distance_) < min_ratio;
  return is_at_center ? SampleCoverage::kNone
                      : model.GetSampleCoverage(anchor_distance_, ranking_.candidates());
}

bool ListPlanner::RaiseOutlierDemand() {
  const std::span<const ScoredList> candidates = ranking_.candidates();
  if (candidates.empty()) return false;
  if (sample_coverage_ != SampleCoverage::kDense) {
    const size_t count = PredictListCount();
    const double excess = routing_->probe_model->GetOutlierExcess(anchor_distance_, candidates);
    if (IsUnsampled() ||
        ReachesCandidateLimit(excess > kMaxUncheckedExcess ? SIZE_MAX : kAffordableListCount)) {
      // Nothing but this power of 2 depends on k, so a larger k never stops at fewer lists.
      doubles_lists_ = true;
      demand_ = {.probe_k = 1,
                 .min_list_count = std::max(std::bit_floor(AddOutlierMargin(count, /*excess=*/0)),
                                            std::bit_ceil(GetMinSampleSize(*routing_->promise)))
                                   << GetShortfallStrictness()};
      return true;
    }
    sparse_list_count_ = std::min(AddOutlierMargin(count, excess), candidates.size());
  }
  const double factor =
      routing_->probe_model->GetOutlierFactor(demand_.probe_k, candidates[0].score);
  demand_.probe_k = static_cast<size_t>(factor * static_cast<double>(demand_.probe_k));
  if (log_pooling_factor_ <= 0) return factor > 1;
  const size_t corrected_count = PredictCorrectedListCount();
  if (corrected_count <= candidates.size()) return factor > 1;
  demand_.min_list_count = std::max(demand_.min_list_count, corrected_count);
  return true;
}

// Tests every knot up to the probe k, so that a larger k never reads fewer lists.
bool ListPlanner::ReachesCandidateLimit(size_t max_limit) const {
  const ProbeModel& model = *routing_->probe_model;
  const size_t max_k = std::max<size_t>(demand_.probe_k, model.proto().knots(0).k());
  return std::ranges::any_of(model.proto().knots(), [&](const pb::ProbeKnot& knot) {
    const size_t limit = model.GetCandidateLimit(knot.k());
    return knot.k() <= max_k && limit < max_limit &&
           model.CountLists(knot.k(), ranking_.candidates(), affinities_) >= limit;
  });
}

size_t ListPlanner::PredictListCount() const {
  const ProbeModel& model = *routing_->probe_model;
  const std::span<const ScoredList> candidates = ranking_.candidates();
  const size_t limit = std::min(candidates.size(), model.GetCandidateLimit(demand_.probe_k));
  return model.CountLists(demand_.probe_k, candidates.first(limit), affinities_);
}

size_t ListPlanner::PredictCorrectedListCount() const {
  const size_t count = PredictListCount();
  return std::min<size_t>(std::llround(ClampPoolingFactor(log_pooling_factor_) * count),
                          routing_->probe_model->GetPooledListLimit(demand_.probe_k));
}

void ListPlanner::ChooseFilteredLists(bool is_ranking_sufficient) {
  const uint32_t budget = filtered_ranking_.budget();
  if (is_ranking_sufficient) {
    return SetLists(filtered_ranking_.GetLists(budget), filtered_ranking_.IsExhaustive(budget));
  }
  ranking_.Start(*routing_, query_->vector, ranking_.homes(), filtered_ranking_.GetOptions());
  is_ranking_ = true;
}

void ListPlanner::ChoosePreciseLists() {
  const bool is_complete = ranking_.IsComplete();
  if (query_->filter != nullptr) ranking_.RemoveIneligibleLists();
  ranking_.MergeCandidates();
  ChooseFirstLists(max_list_count_, is_complete);
}

void ListPlanner::ChooseFirstLists(size_t count, bool is_ranking_complete) {
  const std::span<const ScoredList> candidates = ranking_.candidates();
  count = std::min({count, max_list_count_, candidates.size()});
  std::span<const ScoredList> lists = candidates.first(count);
  if (UsesOptimisticRanking()) {
    interleaved_lists_.clear();
    for (const uint32_t rank : InterleaveOptimisticLists(candidates, count)) {
      interleaved_lists_.push_back(candidates[rank]);
    }
    lists = interleaved_lists_;
  }
  SetLists(lists, count == candidates.size() && is_ranking_complete);
}

void ListPlanner::SetLists(std::span<const ScoredList> lists, bool is_exhaustive) {
  lists_ = lists;
  is_exhaustive_ = is_exhaustive;
  is_ranking_ = false;
}

}  // namespace flashvec

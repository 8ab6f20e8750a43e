// The steps of a QueryPlan whose query has a filter. FilteredSearch makes the decisions.
#include <algorithm>
#include <utility>

#include "index/attributes/code_filter.h"
#include "index/query/query_plan.h"

namespace flashvec {
namespace {

// Multiples of the groups and lists of the unfiltered query.
constexpr size_t kInitialRankingScale = 2;
constexpr size_t kRankingScaleGrowth = 4;

// Above this eligible share of the nearest lists, their copies save more reads than value lists do.
constexpr double kMaxShareForValueLists = 0.25;
// For each unit of the ranking scale, and the value lists that they have at most, approximately.
constexpr size_t kValuePartitionCount = 8;
constexpr size_t kValueListCount = 256 * kValuePartitionCount;

// A task returns more ids than the answer needs, so that the mean distance of an id near the k-th
// also includes the tasks that overestimate it.
size_t GetTaskLimit(size_t result_count) { return result_count + result_count / 2 + 100; }

}  // namespace

void QueryPlan::StartFiltered() {
  ranking_scale_ = kInitialRankingScale;
  answer_ = {};
  uses_value_lists_ = false;
  // The groups that a shard lacks may have all eligible rows.
  routing_.skip_limits.max_skipped_share = 0;
  routing_.skip_limits.home_skipped_share = 0;
  PlanFilteredScoring(routing_.probe_model->GetCandidateLimit(probe_k_));
  if (query_.filter->IsUnsatisfiable()) step_ = Step::kDone;
}

void QueryPlan::PlanFilteredScoring(size_t unscaled_list_count) {
  if (uses_value_lists_) {
    SelectValueGroups();
  } else {
    SelectGroups(routing_.probe_model->GetGroupCount(probe_k_, difficulty_) * ranking_scale_);
  }
  for (ShardTask& task : active_tasks()) {
    task.limit = std::min(unscaled_list_count * ranking_scale_, kMaxRankedListCount);
  }
  EnterStep(Step::kScoreGroups);
}

void QueryPlan::SelectValueGroups() {
  const Router& router = *routing_.router;
  groups_.clear();
  for (const uint32_t partition :
       router.FindPartitions(query_.vector, kValuePartitionCount * ranking_scale_)) {
    groups_.push_back({.id = {partition, router.GetGroupCount(partition)}});
  }
  const ShardMap& map = *routing_.shard_map;
  AssignGroups(map.shard_count() == 1 ? ShardCover{.homes = homes_}
                                      : map.FindCover(homes_, groups_, routing_.skip_limits));
}

void QueryPlan::AdvanceFiltered() {
  if (step_ == Step::kScoreGroups) {
    MergeFilteredCandidates();
  } else {
    MergeFilteredResults();
  }
  if (filtered_search_->NeedsMoreCandidates()) {
    const size_t list_count =
        uses_value_lists_ ? kValueListCount : filtered_search_->unfiltered_list_count();
    exceeds_ranking_limit_ = list_count * ranking_scale_ >= kMaxRankedListCount;
    if (exceeds_ranking_limit_) return;
    ranking_scale_ *= kRankingScaleGrowth;
    return PlanFilteredScoring(list_count);
  }
  active_task_count_ = 0;
  for (const ScoredList& list : filtered_search_->TakeLists()) {
    GetTask(list.shard).lists.push_back(list.id);
  }
  for (ShardTask& task : active_tasks()) task.limit = GetTaskLimit(result_count_);
  EnterStep(active_task_count_ > 0 ? Step::kScanLists : Step::kDone);
}

void QueryPlan::MergeFilteredCandidates() {
  using Candidate = FilteredSearch::Candidate;
  std::vector<Candidate> merged;
  for (ShardTask& task : active_tasks()) {
    for (size_t i = 0; i < task.candidates.size(); ++i) {
      merged.emplace_back(task.candidates[i], task.eligible_shares[i]).list.shard = task.shard;
    }
    std::ranges::inplace_merge(merged, merged.end() - std::ssize(task.candidates), {},
                               &Candidate::list);
  }
  if (filtered_search_ == nullptr) {
    MergeCandidates();
    const size_t list_count = CountListsToScan();
    double share_sum = 0;
    for (size_t i = 0; i < list_count; ++i) share_sum += std::max(0.0F, merged[i].eligible_share);
    uses_value_lists_ = query_.filter->can_use_value_lists() &&
                        share_sum < kMaxShareForValueLists * static_cast<double>(list_count);
    // The distance of a single copy is less precise, which leaves routing half of the misses.
    const double target = routing_.recall_target;
    filtered_search_ =
        std::make_unique<FilteredSearch>(list_count, uses_value_lists_ ? (1 + target) / 2 : target);
    if (uses_value_lists_) return;
  }
  const size_t limit = tasks_.front().limit;
  const bool has_all_groups = uses_value_lists_
                                  ? groups_.size() < kValuePartitionCount * ranking_scale_
                                  : groups_.size() == routing_.router->group_count();
  const bool is_complete = has_all_groups && merged.size() < limit;
  if (!is_complete) {
    // Groups that were not scored would have many of the later ranks.
    const size_t reliable_count = uses_value_lists_
                                      ? merged.size() / 2
                                      : filtered_search_->unfiltered_list_count() * ranking_scale_;
    merged.resize(std::min({merged.size(), limit, reliable_count}));
  }
  filtered_search_->SetCandidates(merged, is_complete);
}

void QueryPlan::MergeFilteredResults() {
  for (const ShardTask& task : active_tasks()) {
    filtered_search_->AddResult(task.lists, task.result, task.sources);
  }
  const ShardResult combined = filtered_search_->CombineResults();
  result_views_ = {ShardResultView::FromResult(combined)};
  MergeResultViews();
  if (const size_t needed_count = query_.k + answer_.excluded_count; needed_count > result_count_) {
    // More denied ids than the tasks' limits allowed for.
    result_count_ = 2 * needed_count;
    filtered_search_->DiscardResults();
  } else {
    filtered_search_->CheckAnswer(answer_.ids, query_.k);
  }
}

}  // namespace flashvec

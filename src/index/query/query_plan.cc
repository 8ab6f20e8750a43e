#include "index/query/query_plan.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <limits>
#include <utility>

#include <absl/log/check.h>

#include "index/query/query_anchors.h"

namespace flashvec {
namespace {

// A shard that holds the share s of the rank-weighted lists returns at most
// kLimitPerShare * s * k + kLimitSlack results. A result has several copies, so a shard sees more
// than its share of them. See journal/query-protocol.md.
constexpr size_t kLimitPerShare = 4;
constexpr size_t kLimitSlack = 96;

// One denied id among this many results lowers recall by less than the margin of calibration, and
// causes no additional reads.
constexpr size_t kResultsPerToleratedDenial = 50;

// An easy query may skip at most twice the manifest's `home_skipped_share`.
constexpr double kMinSkipDifficulty = 0.5;

// The lists of a home with a smaller share of the groups say too little about the others.
constexpr double kMinHomeShareForThreshold = 0.2;
// The `shard` of a placeholder for one list of a deferred shard, and for all remaining ones.
constexpr uint32_t kOneDeferredList = std::numeric_limits<uint32_t>::max() - 1;
constexpr uint32_t kAllDeferredLists = kOneDeferredList + 1;

size_t ComputeShardLimit(size_t result_count, uint64_t weight, uint64_t total_weight) {
  return std::min(result_count,
                  kLimitPerShare * (result_count * weight / total_weight) + kLimitSlack);
}

// The denied ids that the shards' limits allow for among the `k` nearest: twice their expected
// number, plus slack for takedowns of similar items.
size_t EstimateDeniedResults(size_t k, size_t denied_count, uint64_t vector_count) {
  const uint64_t expected_count = k * denied_count / std::max<uint64_t>(vector_count, 1);
  return std::min<uint64_t>(denied_count, 2 * std::min<uint64_t>(expected_count, k) + k / 50 + 8);
}

}  // namespace

void ShardTask::SelectLists() {
  std::vector<ListId> selected_lists;
  for (const ScoredList& list : candidates) {
    if (list.score <= threshold->max_score) selected_lists.push_back(list.id);
  }
  SetSelectedLists(std::move(selected_lists));
}

void ShardTask::SetSelectedLists(std::vector<ListId> selected_lists) {
  lists = std::move(selected_lists);
  if (std::isfinite(threshold->max_score)) {
    limit = ComputeShardLimit(limit, lists.size(), threshold->max_list_count);
  }
  threshold.reset();
}

ShardCover FindCandidateGroups(const RoutingData& routing, std::span<const float> query,
                               const ShardList& homes, size_t group_count, size_t min_primary_count,
                               std::vector<ScoredGroup>& groups) {
  const ShardMap& map = *routing.shard_map;
  routing.router->FindGroups(query, group_count, min_primary_count, groups);
  if (map.shard_count() == 1) return {.homes = homes};
  const bool is_exhaustive = groups.size() == routing.router->group_count();
  ShardCover cover =
      map.FindCover(homes, groups, is_exhaustive ? SkipLimits() : routing.skip_limits);
  std::erase_if(groups, [&](const ScoredGroup& group) { return !map.FindShard(cover, group.id); });
  return cover;
}

void QueryPlan::Start(const RoutingData& routing, QuerySpec query) {
  Reset(routing, std::move(query));
  FindNearestGroups(*routing.router, query_.vector, nearest_groups_);
  homes_ = routing.shard_map->FindHomes(query_.vector, nearest_groups_, query_.k);
  if (query_.is_shard_local) std::ranges::partition(homes_, query_.is_shard_local);
  difficulty_ = routing.probe_model->PredictDifficulty(nearest_groups_);
  const ProbeModel& model = *routing.probe_model;
  ComputeAffinities(model.proto().anchors(), routing.router->metric(), query_.vector, affinities_);
  probe_k_ = query_.fixed_probe_k.value_or(model.GetProbeK(query_.k, planned_excluded_count_));
  if (UsesFormat2Rules(model.proto())) {
    const size_t denied_count =
        EstimateDeniedResults(query_.k, query_.denied_count, routing.vector_count);
    probe_k_ += denied_count;
    planned_excluded_count_ += denied_count;
  }
  result_count_ = std::max(result_count_, model.GetMinResultCount(probe_k_));
  has_fixed_lists_ = query_.fixed_probe_k.has_value();
  routing_.skip_limits.max_skipped_share *= model.GetSkipScale(probe_k_);
  routing_.skip_limits.home_skipped_share *= model.GetSkipScale(probe_k_);
  // More lists make up for the groups that an easy query skips, but not for those of a hard one.
  routing_.skip_limits.home_skipped_share /= std::max(difficulty_, kMinSkipDifficulty);
  if (query_.filter != nullptr) return StartFiltered();
  PlanScoring();
}

void QueryPlan::StartWithLists(const RoutingData& routing, QuerySpec query,
                               std::span<const ScoredList> lists) {
  Reset(routing, std::move(query));
  has_fixed_lists_ = true;
  PlanScans(lists);
}

void QueryPlan::Advance() {
  CHECK(step_ != Step::kDone);
  if (query_.filter != nullptr) {
    AdvanceFiltered();
  } else if (step_ == Step::kScoreGroups) {
    MergeCandidates();
    const std::span<const ScoredList> lists = candidates().first(CountListsToScan());
    if (previous_lists_.empty()) {
      PlanScans(lists);
    } else {
      PlanAdditionalScans(lists);
    }
  } else {
    MergeResults();
    ChooseStepAfterScan();
  }
  if (step_ == Step::kDone && !routing_.distance_origin.empty()) {
    const float offset = ComputeDistance(kInnerProduct, query_.vector, routing_.distance_origin);
    for (float& distance : answer_.distances) distance += offset;
  }
}

void QueryPlan::Reset(const RoutingData& routing, QuerySpec query) {
  routing_ = routing;
  query_ = std::move(query);
  exclude_ids_.clear();
  exclude_ids_.insert(query_.exclude_ids.begin(), query_.exclude_ids.end());
  const size_t denied_count =
      EstimateDeniedResults(query_.k, query_.denied_count, routing.vector_count);
  planned_excluded_count_ = exclude_ids_.size();
  result_count_ = query_.k + exclude_ids_.size() + denied_count + (query_.own_id ? 1 : 0);
  previous_lists_.clear();
  min_primary_count_ = 0;
  has_fixed_lists_ = false;
  scanned_list_count_ = 0;
  scan_step_count_ = 0;
  filtered_search_.reset();
  exceeds_ranking_limit_ = false;
}

void QueryPlan::SelectGroups(size_t group_count) {
  const ShardCover cover = FindCandidateGroups(
      routing_, query_.vector, homes_, group_count,
      std::max(min_primary_count_, query_.k + planned_excluded_count_), groups_);
  AssignGroups(cover);
}

void QueryPlan::AssignGroups(const ShardCover& cover) {
  homes_ = cover.homes;
  active_task_count_ = 0;
  for (const ScoredGroup& group : groups_) {
    GetTask(routing_.shard_map->FindShard(cover, group.id).value_or(home()))
        .groups.push_back(group.id);
  }
  deferred_groups_.clear();
}

void QueryPlan::PlanScoring() {
  const ProbeModel& model = *routing_.probe_model;
  SelectGroups(model.GetGroupCount(probe_k_, difficulty_));
  const size_t limit = min_primary_count_ > 0 ? std::numeric_limits<uint32_t>::max()
                                              : model.GetCandidateLimit(probe_k_);
  for (ShardTask& task : active_tasks()) task.limit = limit;
  if (model.proto().uses_score_threshold() && scan_step_count_ == 0 && active_task_count_ > 1) {
    DeferOtherShards();
  }
  EnterStep(Step::kScoreGroups);
}

void QueryPlan::DeferOtherShards() {
  const auto home_task = std::ranges::find(active_tasks(), home(), &ShardTask::shard);
  if (home_task == active_tasks().end()) return;
  uint64_t home_weight = 0;
  uint64_t total_weight = 0;
  // The home's groups are a subsequence of all.
  for (size_t rank = 0, home_rank = 0; rank < groups_.size(); ++rank) {
    const uint64_t weight = GetGroupWeight(rank, groups_.size());
    total_weight += weight;
    if (home_rank < home_task->groups.size() && home_task->groups[home_rank] == groups_[rank].id) {
      home_weight += weight;
      ++home_rank;
    }
  }
  home_share_ = static_cast<double>(home_weight) / static_cast<double>(total_weight);
  if (home_share_ < kMinHomeShareForThreshold) return;
  std::iter_swap(home_task, active_tasks().begin());
  for (const ShardTask& task : active_tasks().subspan(1)) {
    deferred_groups_.emplace_back(task.shard, task.groups);
  }
  active_task_count_ = 1;
}

void QueryPlan::MergeCandidates() {
  candidates_.clear();
  for (ShardTask& task : active_tasks()) {
    for (ScoredList& list : task.candidates) list.shard = task.shard;
    merge_buffer_.resize(candidates_.size() + task.candidates.size());
    std::ranges::merge(candidates_, task.candidates, merge_buffer_.begin());
    merge_buffer_.resize(std::min(merge_buffer_.size(), task.limit));
    candidates_.swap(merge_buffer_);
  }
  if (!deferred_groups_.empty()) InsertPlaceholders(tasks_.front().limit);
}

// Assumes that the deferred shards' scores are distributed like the home's.
void QueryPlan::InsertPlaceholders(size_t limit) {
  merge_buffer_.clear();
  for (size_t rank = 0; rank < candidates_.size() && merge_buffer_.size() < limit; ++rank) {
    merge_buffer_.push_back(candidates_[rank]);
    while (static_cast<double>(merge_buffer_.size() + 1) * home_share_ <=
           static_cast<double>(rank + 1)) {
      merge_buffer_.emplace_back(candidates_[rank]).shard = kOneDeferredList;
    }
  }
  merge_buffer_.emplace_back(candidates_.empty() ? ScoredList() : candidates_.back()).shard =
      kAllDeferredLists;
  merge_buffer_.resize(std::min(merge_buffer_.size(), limit));
  candidates_.swap(merge_buffer_);
}

size_t QueryPlan::CountListsToScan() const {
  const ProbeModel& model = *routing_.probe_model;
  const size_t model_limit = std::min(candidates_.size(), model.GetCandidateLimit(probe_k_));
  const size_t model_count =
      model.CountLists(probe_k_, candidates().first(model_limit), affinities_);
  size_t count = 0;
  for (size_t primary_count = 0;
       primary_count < min_primary_count_ && count < candidates_.size();) {
    primary_count += candidates_[count++].primary_count;
  }
  return std::max(count, model_count);
}

void QueryPlan::PlanScans(std::span<const ScoredList> lists) {
  CHECK(!lists.empty());
  active_task_count_ = 0;
  scanned_primary_count_ = 0;
  uint64_t total_weight = 0;
  for (size_t rank = 0; rank < lists.size(); ++rank) {
    const uint64_t weight = GetRankWeight(rank, lists.size());
    total_weight += weight;
    if (lists[rank].shard >= kOneDeferredList) continue;
    ShardTask& task = GetTask(lists[rank].shard);
    task.lists.push_back(lists[rank].id);
    // Until the loop below, `limit` holds the shard's weight.
    task.limit += weight;
    scanned_primary_count_ += lists[rank].primary_count;
  }
  for (ShardTask& task : active_tasks()) {
    task.limit = ComputeShardLimit(result_count_, task.limit, total_weight);
  }
  PlanDeferredScans(lists);
  EnterStep(Step::kScanLists);
}

void QueryPlan::PlanDeferredScans(std::span<const ScoredList> lists) {
  ScoreThreshold threshold{lists.back().score, static_cast<uint32_t>(lists.size())};
  if (lists.back().shard == kAllDeferredLists) {
    threshold = {std::numeric_limits<float>::infinity(), std::numeric_limits<uint32_t>::max()};
  }
  for (const auto& [shard, groups] : deferred_groups_) {
    ShardTask& task = GetTask(shard);
    task.groups = groups;
    task.limit = result_count_;
    task.threshold = threshold;
  }
}

void QueryPlan::PlanAdditionalScans(std::span<const ScoredList> lists) {
  merge_buffer_.clear();
  std::ranges::copy_if(lists, std::back_inserter(merge_buffer_), [this](const ScoredList& list) {
    return !std::ranges::binary_search(previous_lists_, list.id);
  });
  if (merge_buffer_.empty()) {
    step_ = Step::kDone;
  } else {
    PlanScans(merge_buffer_);
  }
}

void QueryPlan::MergeResults() {
  result_views_.clear();
  for (const ShardTask& task : active_tasks()) {
    result_views_.push_back(ShardResultView::FromResult(task.result));
  }
  if (!previous_lists_.empty()) {
    result_views_.push_back(ShardResultView::FromResult(previous_answer_));
  }
  MergeResultViews();
}

void QueryPlan::MergeResultViews() {
  ++scan_step_count_;
  for (const ShardTask* task : pending_tasks_) scanned_list_count_ += task->lists.size();
  bool has_own_id = false;
  const auto is_excluded = [&](uint64_t id) {
    has_own_id |= id == query_.own_id;
    return id == query_.own_id || exclude_ids_.contains(id) ||
           (query_.denied_count > 0 && query_.is_denied(id));
  };
  MergeShardResults(result_views_, query_.k, is_excluded, answer_);
  if (has_own_id) --answer_.excluded_count;
}

void QueryPlan::ChooseStepAfterScan() {
  // More denied ids than allowed for: both the shards' limits and the probe count were too low.
  const size_t needed_count = query_.k + answer_.excluded_count;
  const bool is_underestimated = needed_count > result_count_;
  if (!is_underestimated && !answer_.unproven_shards.empty()) {
    pending_tasks_.clear();
    for (const size_t index : answer_.unproven_shards) {
      ShardTask& task = tasks_[index];
      task.limit = std::max(result_count_, 2 * task.limit);
      pending_tasks_.push_back(&task);
    }
    return;
  }

  const bool is_short =
      answer_.ids.size() < query_.k && scanned_primary_count_ < routing_.vector_count;
  const bool needs_more_lists =
      previous_lists_.empty() &&
      answer_.excluded_count > planned_excluded_count_ + query_.k / kResultsPerToleratedDenial;
  if (has_fixed_lists_ || !(is_underestimated || is_short || needs_more_lists)) {
    step_ = Step::kDone;
    return;
  }
  planned_excluded_count_ = std::max(planned_excluded_count_, answer_.excluded_count);
  probe_k_ = routing_.probe_model->GetProbeK(query_.k, planned_excluded_count_);
  previous_lists_.clear();
  if (!is_underestimated && !is_short) {
    // The answer is final for the lists that were read, so only further lists need a scan.
    for (const ShardTask& task : active_tasks()) {
      previous_lists_.insert(previous_lists_.end(), task.lists.begin(), task.lists.end());
    }
    std::ranges::sort(previous_lists_);
    previous_answer_.ids = answer_.ids;
    previous_answer_.distances = answer_.distances;
    PlanScoring();
    return;
  }
  if (is_underestimated) result_count_ = 2 * needed_count;
  // Lists with result_count_ primaries cannot be short unless the count was underestimated, which
  // at least doubles it, so the plan terminates.
  min_primary_count_ = result_count_;
  routing_.skip_limits = {};
  PlanScoring();
}

void QueryPlan::EnterStep(Step step) {
  step_ = step;
  pending_tasks_.clear();
  for (ShardTask& task : active_tasks()) pending_tasks_.push_back(&task);
}

ShardTask& QueryPlan::GetTask(uint32_t shard) {
  // A query touches few shards, and the first ones most often.
  for (ShardTask& task : active_tasks()) {
    if (task.shard == shard) return task;
  }
  if (active_task_count_ == tasks_.size()) tasks_.emplace_back();
  ShardTask& task = tasks_[active_task_count_++];
  task.shard = shard;
  task.groups.clear();
  task.lists.clear();
  task.limit = 0;
  task.filter = query_.filter;
  task.threshold.reset();
  return task;
}

}  // namespace flashvec

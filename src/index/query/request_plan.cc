#include "index/query/request_plan.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <absl/log/check.h>

namespace flashvec {
namespace {

// The k of a plan is this multiple of its expected depth, which makes a further batch rare.
constexpr double kDepthMargin = 1.2;
// The first batch of several vectors is for this part of an even share of k. Shares are usually
// very uneven, so most vectors need no more.
constexpr double kFirstShare = 0.5;
// The margin of calibration covers depths of this multiple of the plans' k.
constexpr double kToleratedDepthRatio = 1.02;
// The first scans of a capped request yield this multiple of its k, and later scans this multiple
// of their plan's k. A deeper answer reads their lists again.
constexpr double kFirstCandidateRatio = 4;
constexpr double kLaterCandidateRatio = 1.5;
constexpr double kMaxDepthGrowth = 16;
// Vectors whose plans miss the target may together lower the recall by this share of the allowed
// miss rate, which the margin of calibration covers.
constexpr double kToleratedMissShare = 0.05;
// The same for RequestAnswer::cap_miss_rate, which overstates the misses of ordinary groups.
constexpr double kToleratedCapMissShare = 0.15;

}  // namespace

void RequestPlan::Start(const RoutingData& routing, RequestSpec request) {
  request_ = std::move(request);
  recall_target_ = routing.promise->target();
  scan_step_count_ = 0;
  exceeds_depth_limit_ = false;
  eligibility_.Reset(request_.query);
  const size_t vector_count = request_.vector_count;
  while (plans_.size() < vector_count) plans_.push_back(std::make_unique<QueryPlan>());

  QuerySpec query = request_.query;
  query.shared_eligibility = &eligibility_;
  query.needs_errors = request_.max_per_group > 0;
  if (request_.k_per_vector > 0) {
    query.k = request_.max_per_group > 0 ? request_.k_per_vector
                                         : std::min(request_.k_per_vector, query.k);
  } else if (MergesResults()) {
    const double share = vector_count == 1 ? kDepthMargin : kFirstShare / vector_count;
    // A smaller k would read the same lists, or too few to estimate from.
    const size_t min_k =
        std::max<size_t>(routing.promise->min_k(), GetMinSampleSize(*routing.promise));
    query.k = std::max<size_t>(std::llround(share * query.k), std::min(query.k, min_k));
  }
  if (MergesResults()) query.candidate_count = GetCandidateCount(query.k);
  const size_t dimension = request_.query.vector.size() / vector_count;
  for (size_t i = 0; i < vector_count; ++i) {
    query.vector = request_.query.vector.subspan(i * dimension, dimension);
    plans_[i]->Start(routing, query);
  }
  EnterNextStep();
}

size_t RequestPlan::GetCandidateCount(size_t k) const {
  if (request_.k_per_vector > 0) return k;
  const bool has_cap = request_.max_per_group > 0;
  if (scan_step_count_ == 0) {
    return std::llround((has_cap ? kFirstCandidateRatio : 1) * request_.query.k);
  }
  const size_t count = std::llround(kLaterCandidateRatio * k);
  return has_cap ? count : std::min(count, request_.query.k);
}

void RequestPlan::Advance() {
  CHECK(step_ != Step::kDone);
  if (step_ == Step::kScanLists) ++scan_step_count_;
  for (QueryPlan* plan : active_plans_) plan->Advance();
  EnterNextStep();
}

void RequestPlan::EnterNextStep() {
  const auto find_step = [this] {
    return std::ranges::min(GetPlans() | std::views::transform(&QueryPlan::step));
  };
  while ((step_ = find_step()) == Step::kAwaitDepth && !exceeds_depth_limit_) {
    MergeResults();
    ResumePlans();
  }
  if (exceeds_depth_limit_) step_ = Step::kDone;
  if (step_ == Step::kDone && !MergesResults()) MergeResults();
  active_plans_.clear();
  pending_tasks_.clear();
  for (QueryPlan& plan : GetPlans()) {
    if (plan.step() != step_) continue;
    active_plans_.push_back(&plan);
    pending_tasks_.insert(pending_tasks_.end(), plan.tasks().begin(), plan.tasks().end());
  }
}

void RequestPlan::MergeResults() {
  attributes_.Reset(request_.query);
  vector_results_.clear();
  for (const QueryPlan& plan : GetPlans()) {
    attributes_.AddResults(plan);
    vector_results_.push_back({&plan.candidates(), plan.GetDistanceOffset(),
                               request_.k_per_vector > 0 ? plan.k() : SIZE_MAX});
  }
  if (!MergesResults()) return;
  const auto get_group_key = [this](uint64_t id) { return attributes_.GetKey(id, 0); };
  MergeVectorResults(vector_results_, request_.query.k, {request_.max_per_group, get_group_key},
                     answer_);
}

float RequestPlan::GetRadius(size_t vector_index) const {
  const VectorResults& vector = vector_results_[vector_index];
  if (request_.k_per_vector == 0)
    return static_cast<float>(answer_.radius - vector.distance_offset);
  const std::vector<float>& distances = vector.results->distances;
  return distances.size() < vector.max_depth ? HUGE_VALF : distances[vector.max_depth - 1];
}

void RequestPlan::ResumePlans() {
  bool lacks_written_rows = false;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    lacks_written_rows |= plans_[i]->ExtendWrittenRows(GetRadius(i));
  }
  if (lacks_written_rows) return;

  const double cap_miss_rate = answer_.cap_miss_rate > kToleratedCapMissShare * (1 - recall_target_)
                                   ? answer_.cap_miss_rate
                                   : 0;
  const bool is_covered = AreDepthsCovered();
  for (size_t i = 0; i < request_.vector_count; ++i) {
    QueryPlan& plan = *plans_[i];
    const size_t depth = vector_results_[i].depth;
    size_t k = plan.k();
    if (request_.k_per_vector == 0) {
      // A plan whose k exceeds its candidates scans again.
      if (plan.MayOmitCandidates(GetRadius(i))) k = std::max(k, depth + 1);
      if (!is_covered) k = std::max(k, std::min(PredictDepth(i), kMaxCappedDepth));
    }
    exceeds_depth_limit_ |= depth >= kMaxCappedDepth;
    plan.ResumeWithK(k, GetCandidateCount(k), depth > 0 ? cap_miss_rate : 0);
  }
}

// The misses in unread lists grow about in proportion to the depth of a vector over its k.
bool RequestPlan::AreDepthsCovered() const {
  if (answer_.ids.size() < request_.query.k) return false;
  double ratio_sum = 0;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    const VectorResults& vector = vector_results_[i];
    ratio_sum += static_cast<double>(vector.answer_count * vector.depth) / plans_[i]->k();
  }
  return ratio_sum <= kToleratedDepthRatio * static_cast<double>(request_.query.k);
}

size_t RequestPlan::PredictDepth(size_t vector_index) const {
  const auto k = static_cast<double>(request_.query.k);
  const auto found_count = static_cast<double>(vector_results_[vector_index].depth);
  const auto answer_size = static_cast<double>(answer_.ids.size());
  const double growth = std::min(k / std::max(answer_size, 1.0), kMaxDepthGrowth);
  // A vector that has found more rows than its k has also missed more, by the same proportion.
  const double found_share =
      1 - (1 - recall_target_) * (found_count / plans_[vector_index]->k() - 1);
  const double depth = growth * std::min(found_count / std::max(found_share, 1 / kMaxDepthGrowth),
                                         answer_size + answer_.capped_count);
  const double limit = kDepthMargin * depth + 2 * std::sqrt(depth) + 1;
  return std::llround(request_.max_per_group > 0 ? limit : std::min(limit, k));
}

std::span<const uint64_t> RequestPlan::GetIds() const {
  return MergesResults() ? answer_.ids : plans_[0]->answer().ids;
}

std::span<const float> RequestPlan::GetDistances() const {
  return MergesResults() ? answer_.distances : plans_[0]->answer().distances;
}

bool RequestPlan::IsBelowTarget() const {
  if (!MergesResults()) return plans_[0]->IsBelowTarget();
  return EstimateRecall() < recall_target_ - kToleratedMissShare * (1 - recall_target_);
}

double RequestPlan::EstimateRecall() const {
  if (!MergesResults() || answer_.ids.empty()) return plans_[0]->EstimateRecall();
  double hit_count = 0;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    hit_count += std::min(plans_[i]->EstimateRecall(), recall_target_) *
                 static_cast<double>(vector_results_[i].answer_count);
  }
  return hit_count / static_cast<double>(answer_.ids.size());
}

size_t RequestPlan::CountRemovedIds() const {
  size_t count = 0;
  for (const QueryPlan& plan : GetPlans()) count = std::max(count, plan.answer().excluded_count);
  return count;
}

size_t RequestPlan::CountScannedLists() const {
  size_t count = 0;
  for (const QueryPlan& plan : GetPlans()) count += plan.scanned_list_count();
  return count;
}

}  // namespace flashvec

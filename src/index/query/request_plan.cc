#include "index/query/request_plan.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <absl/log/check.h>

#include "index/query/depth_prediction.h"

namespace flashvec {
namespace {

// The k of a plan is this multiple of its expected depth, which makes a further batch rare.
constexpr double kDepthMargin = 1.2;
// The first batch of several vectors is for this part of an even share of k. Shares are usually
// very uneven, so most vectors need no more.
constexpr double kFirstShare = 0.5;
// The margin of calibration covers depths of this multiple of the plans' k.
constexpr double kMaxCoveredDepthRatio = 1.02;
// The first scans of a vector yield this multiple of an even share of k, and later scans this
// multiple of their plan's k. A deeper answer reads their lists again.
constexpr double kFirstCandidateRatio = 3;
constexpr size_t kMinCandidateCount = 512;
constexpr double kLaterCandidateRatio = 1.5;
// If each vector has at least this even share of k, the first batch only shows the depths, and has
// this share of its lists. Most vectors then often prove to need no more.
constexpr size_t kMinProbedShare = 100;
constexpr double kProbedListShare = 0.5;
// A vector with under this part of an even share can hardly change the recall of the answer. While
// the depths are predictions, that must also hold for an answer this many times as deep.
constexpr double kNegligibleShare = 0.15;
constexpr double kNegligibleDepthMargin = 2;
// Vectors that were predicted to be negligible cause a third batch only if they have this share of
// the answer together.
constexpr double kToleratedProvisionalShare = 0.06;
// Shares of the allowed miss rate. The margin of calibration covers the first, whether it comes
// from a cap or from vectors whose plans miss the target. Unread lists cause about the second, so
// further lists can make up for a cap that adds up to three quarters of it.
constexpr double kToleratedMissShare = 0.05;
constexpr double kUnreadMissShare = 0.4;
constexpr double kMaxCapDepthFactor = 4;
// A partial answer has at least this many capped rows for each of its own.
constexpr size_t kMinCappedRatio = 16;

}  // namespace

void RequestPlan::Start(const RoutingData& routing, RequestSpec request) {
  request_ = std::move(request);
  metric_ = routing.router->metric();
  recall_target_ = routing.promise->target();
  scan_step_count_ = 0;
  exceeds_depth_limit_ = has_predicted_depths_ = is_partial_ = false;
  eligibility_.Reset(request_.query);
  const size_t vector_count = request_.vector_count;
  while (plans_.size() < vector_count) plans_.push_back(std::make_unique<QueryPlan>());

  QuerySpec query = request_.query;
  query.shared_eligibility = &eligibility_;
  const bool may_remove_rows =
      query.filter != nullptr ||
      query.k + eligibility_.GetMaxRemovedCount() > kToleratedDepthRatio * query.k;
  query.needs_errors = request_.max_per_group > 0 || (vector_count > 1 && may_remove_rows);
  if (request_.k_per_vector > 0) {
    if (request_.max_per_group == 0) {
      request_.k_per_vector = std::min(request_.k_per_vector, query.k);
    }
    query.k = request_.k_per_vector;
  } else if (MergesResults()) {
    const double share = vector_count == 1 ? kDepthMargin : kFirstShare / vector_count;
    // A smaller k would read the same lists, or too few to estimate from.
    const size_t min_k =
        std::max<size_t>(routing.promise->min_k(), GetMinSampleSize(*routing.promise));
    query.k = std::max<size_t>(std::llround(share * query.k), std::min(query.k, min_k));
  }
  if (IsProbed()) query.first_list_share = kProbedListShare;
  if (MergesResults()) query.candidate_count = GetCandidateCount(query.k);
  const size_t dimension = request_.query.vector.size() / vector_count;
  for (size_t i = 0; i < vector_count; ++i) {
    query.vector = request_.query.vector.subspan(i * dimension, dimension);
    plans_[i]->Start(routing, query);
  }
  EnterNextStep();
}

bool RequestPlan::IsProbed() const {
  return request_.vector_count > 1 && request_.k_per_vector == 0 &&
         request_.query.k >= kMinProbedShare * request_.vector_count;
}

size_t RequestPlan::GetCandidateCount(size_t k) const {
  if (request_.k_per_vector > 0) return k;
  const double share = static_cast<double>(request_.query.k) / request_.vector_count;
  const size_t count = std::max<size_t>(
      kMinCandidateCount, std::llround(scan_step_count_ == 0 ? kFirstCandidateRatio * share
                                                             : kLaterCandidateRatio * k));
  return request_.max_per_group > 0 ? count : std::min(count, request_.query.k);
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
    StopAtFullGroups();
    ResumePlans();
  }
  if (exceeds_depth_limit_) step_ = Step::kDone;
  if (step_ == Step::kDone) FinishAnswer();
  active_plans_.clear();
  pending_tasks_.clear();
  for (QueryPlan& plan : GetPlans()) {
    if (plan.step() != step_) continue;
    active_plans_.push_back(&plan);
    pending_tasks_.insert(pending_tasks_.end(), plan.tasks().begin(), plan.tasks().end());
  }
}

void RequestPlan::StopAtFullGroups() {
  const size_t row_count = answer_.ids.size();
  if (row_count == request_.query.k ||
      answer_.capped_count < std::max(request_.max_capped_count, kMinCappedRatio * row_count)) {
    return;
  }
  is_partial_ = true;
  request_.query.k = row_count;
  MergeResults();
}

void RequestPlan::FinishAnswer() {
  if (!MergesResults()) return MergeResults();
  if (request_.vector_count == 1 || exceeds_depth_limit_) return;
  if (request_.k_per_vector == 0) {
    const auto get_group_key = [this](uint64_t id) { return attributes_.GetKey(id, 0); };
    ReduceDistances(vector_results_, {request_.max_per_group, get_group_key}, answer_);
  }
  if (metric_ == kInnerProduct) return;
  // An estimated reduction can exceed the distance.
  for (float& distance : answer_.distances) distance = std::max(distance, 0.0F);
  SortTiedIds(answer_.distances, answer_.ids);
}

void RequestPlan::MergeResults() {
  attributes_.Reset(request_.query);
  vector_results_.clear();
  union_rows_.resize(request_.vector_count);
  for (size_t i = 0; const QueryPlan& plan : GetPlans()) {
    attributes_.AddResults(plan);
    const MergedResult* results = &plan.candidates();
    if (request_.k_per_vector > 0 && MergesResults()) {
      results = &(union_rows_[i++] = SelectUnionRows(plan, request_.k_per_vector));
    }
    vector_results_.push_back({&plan, results, plan.GetDistanceOffset()});
  }
  if (!MergesResults()) return;
  const auto get_group_key = [this](uint64_t id) { return attributes_.GetKey(id, 0); };
  MergeVectorResults(vector_results_, request_.query.k, {request_.max_per_group, get_group_key},
                     answer_);
}

float RequestPlan::GetRadius(size_t vector_index) const {
  const size_t depth = request_.k_per_vector;
  if (depth == 0) {
    return static_cast<float>(answer_.radius - vector_results_[vector_index].distance_offset);
  }
  const std::vector<float>& distances = plans_[vector_index]->candidates().distances;
  return distances.size() < depth ? HUGE_VALF : distances[depth - 1];
}

void RequestPlan::ResumePlans() {
  bool lacks_written_rows = false;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    lacks_written_rows |= plans_[i]->ExtendWrittenRows(GetRadius(i));
  }
  if (lacks_written_rows) return;

  // The misses in unread lists grow about in proportion to the depth of a vector over its k.
  const double cap_miss_share = answer_.cap_miss_rate / (1 - recall_target_) - kToleratedMissShare;
  const double unread_share = 1 - std::max(0.0, cap_miss_share) / kUnreadMissShare;
  const bool needs_precision = unread_share * kMaxCapDepthFactor < 1;
  const double depth_factor = needs_precision ? 1 : 1 / unread_share;
  const double added_miss_rate =
      (needs_precision ? answer_.cap_miss_rate : 0) + EstimateDisplacedMissRate();
  const bool is_covered = AreDepthsCovered(depth_factor);
  const double negligible_depth =
      kNegligibleShare * static_cast<double>(answer_.ids.size()) / request_.vector_count;
  const bool predicts_depths =
      !is_covered && request_.k_per_vector == 0 &&
      (!std::exchange(has_predicted_depths_, true) || answer_.ids.size() < request_.query.k);
  const std::vector<double> depths = predicts_depths ? PredictDepths(1) : std::vector<double>();
  const std::vector<double> max_depths =
      predicts_depths ? PredictDepths(kNegligibleDepthMargin) : depths;
  size_t provisional_count = 0;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    if (plans_[i]->is_provisional()) provisional_count += vector_results_[i].answer_count;
  }
  const bool accepts_provisional_plans =
      scan_step_count_ > 1 && provisional_count < kToleratedProvisionalShare * answer_.ids.size();
  for (size_t i = 0; i < request_.vector_count; ++i) {
    QueryPlan& plan = *plans_[i];
    const size_t found_depth = vector_results_[i].depth;
    exceeds_depth_limit_ |= found_depth >= kMaxCappedDepth;
    const double depth = predicts_depths ? depths[i] : found_depth;
    // A plan whose k exceeds its candidates scans again.
    const bool may_omit_rows =
        !predicts_depths && request_.k_per_vector == 0 && plan.MayOmitCandidates(GetRadius(i));
    size_t k = may_omit_rows ? std::max(plan.k(), found_depth + 1) : plan.k();
    if (!is_covered) {
      const double limit = request_.max_per_group > 0 ? kMaxCappedDepth : request_.query.k;
      // The depth of a minor vector is far less certain than that of a dominant one.
      const double count =
          kDepthMargin * depth_factor * vector_results_[i].rank_factor *
          (predicts_depths ? std::max(depth, max_depths[i] / kNegligibleDepthMargin) : depth);
      k = std::max<size_t>(k, std::llround(std::min(count + 2 * std::sqrt(count), limit)));
    }
    const bool is_negligible =
        (accepts_provisional_plans && plan.is_provisional()) ||
        (predicts_depths ? max_depths[i] : vector_results_[i].answer_count) < negligible_depth;
    if (is_negligible && !may_omit_rows && std::isfinite(answer_.radius) && added_miss_rate == 0 &&
        (plan.step() == Step::kDone || !plan.MayBeDisplaced())) {
      plan.AcceptCandidates();
    } else {
      plan.ResumeWithK(k, GetCandidateCount(k), added_miss_rate);
    }
  }
  // The found depths must confirm a prediction.
  if (predicts_depths && answer_.ids.size() == request_.query.k &&
      std::ranges::min(GetPlans() | std::views::transform(&QueryPlan::step)) == Step::kDone) {
    ResumePlans();
  }
}

// The rows of one vector compete with those of all, so rows that are removed from any vector make
// the answer too dense for the codes of every vector.
double RequestPlan::EstimateDisplacedMissRate() const {
  const double allowed_rate = 1 - recall_target_;
  if (request_.vector_count == 1 ||
      answer_.code_miss_rate <= (1 - kUnreadMissShare) * allowed_rate) {
    return 0;
  }
  size_t plan_k_sum = 0;
  size_t removed_count = 0;
  bool is_displaced = false;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    plan_k_sum += plans_[i]->k();
    is_displaced =
        is_displaced || (request_.query.filter != nullptr && plans_[i]->MayBeDisplaced());
    const float radius = static_cast<float>(answer_.radius - vector_results_[i].distance_offset);
    for (const ShardTask& scan : plans_[i]->scans()) {
      for (size_t j = 0; j < scan.result.ids.size(); ++j) {
        removed_count +=
            scan.result.distances[j] <= radius && eligibility_.RemovesId(scan.result.ids[j]);
      }
    }
  }
  // Each plan overlooks a displacement of a part of its own k.
  const auto depth = static_cast<double>(answer_.ids.size() + answer_.capped_count);
  is_displaced |= request_.query.filter != nullptr && plan_k_sum > 2 * depth;
  is_displaced |= depth + removed_count > kToleratedDepthRatio * depth;
  return is_displaced ? answer_.code_miss_rate - kUnreadMissShare * allowed_rate : 0;
}

bool RequestPlan::AreDepthsCovered(double depth_factor) const {
  if (request_.k_per_vector == 0 && answer_.ids.size() < request_.query.k) return false;
  if (IsProbed() && !has_predicted_depths_) return false;
  double ratio_sum = 0;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    const VectorResults& vector = vector_results_[i];
    ratio_sum += vector.rank_factor * static_cast<double>(vector.answer_count * vector.depth) /
                 plans_[i]->k();
  }
  const double max_ratio = scan_step_count_ < 2 ? kMaxCoveredDepthRatio : kDepthMargin;
  return depth_factor * ratio_sum <= max_ratio * static_cast<double>(answer_.ids.size());
}

std::vector<double> RequestPlan::PredictDepths(double factor) const {
  double total_depth = 0;
  std::vector<DepthCurve> curves;
  for (size_t i = 0; i < request_.vector_count; ++i) {
    total_depth += static_cast<double>(vector_results_[i].depth);
    curves.emplace_back(vector_results_[i], plans_[i]->k());
  }
  return SplitDepth(curves, factor * PredictTotalDepth(request_.query.k, answer_, total_depth));
}

const QueryPlan& RequestPlan::FindResultPlan(size_t result_index) const {
  size_t i = 0;
  while (i + 1 < request_.vector_count && result_index >= vector_results_[i].answer_count) {
    result_index -= vector_results_[i++].answer_count;
  }
  return *plans_[i];
}

std::optional<size_t> RequestPlan::FindNeededDepth(const QueryPlan& plan) const {
  // Written rows are searched only up to GetRadius.
  const bool lacks_written_rows =
      request_.query.writes.written_count > 0 && request_.k_per_vector == 0;
  if (!MergesResults() || (!plan.is_provisional() && !lacks_written_rows)) return std::nullopt;
  const auto entry = std::ranges::find(plans_, &plan, &std::unique_ptr<QueryPlan>::get);
  return vector_results_[entry - plans_.begin()].depth;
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

// The logic of a request with several vectors or a group cap, without I/O.
// See journal/request-plan.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "index/query/query_plan.h"
#include "index/query/request_merge.h"
#include "index/query/result_attributes.h"

namespace flashvec {

// The results of a scan this deep fit in one message with their group keys.
inline constexpr size_t kMaxCappedDepth = 250'000;

struct RequestSpec {
  // Its `vector` holds `vector_count` vectors, one after another. Several vectors need to be its
  // `request_vectors` too.
  QuerySpec query;
  size_t vector_count = 1;
  // If positive, the answer has only rows that are among this many nearest of some vector.
  size_t k_per_vector = 0;
  // If positive, the most rows with one value of the first of QuerySpec::attribute_columns.
  size_t max_per_group = 0;
  // The answer may be partial once the cap has removed this many rows; see is_partial().
  size_t max_capped_count = SIZE_MAX;
};

// Runs one QueryPlan for each vector, and is used like one. Their steps run together, so one batch
// has the scans of all vectors, and a list that several of them need can be read once.
//
// The answer reaches some depth among the nearest rows of each vector; see VectorResults. It keeps
// the recall promise if each plan has that depth as its k. The first batch shows the depths, and a
// second one reads the lists that they add. A request with one vector and no cap is just its plan.
//
// Not thread-safe. It keeps its buffers, and must not be moved between Start and its last step.
class RequestPlan {
 public:
  using Step = QueryPlan::Step;

  // Everything that `routing` and `request` point to must stay alive until the last call.
  void Start(const RoutingData& routing, RequestSpec request);

  // Never kAwaitDepth.
  Step step() const { return step_; }
  // The tasks of the plans at step(). The pointers are valid until Advance.
  std::span<ShardTask* const> tasks() const { return pending_tasks_; }
  // The plans at step(), in the order of their vectors.
  std::span<QueryPlan* const> active_plans() const { return active_plans_; }
  void Advance();
  const QueryPlan& GetVectorPlan(size_t vector_index) const { return *plans_[vector_index]; }
  // Whether the answer is not simply that of the only plan.
  bool MergesResults() const { return request_.vector_count > 1 || request_.max_per_group > 0; }

  // The rest is valid once the plan is done.
  std::span<const uint64_t> GetIds() const;
  std::span<const float> GetDistances() const;
  const ResultAttributes& attributes() const { return attributes_; }
  // For a uniformly random `result_index`, each plan is as likely as its share of the answer.
  const QueryPlan& FindResultPlan(size_t result_index) const;
  // For one of the plans. Returns nullopt if its answer is that of a plain request for its k, and
  // otherwise the number of its results that this request needed.
  std::optional<size_t> FindNeededDepth(const QueryPlan& plan) const;
  // Whether the answer is incomplete, because it needs more than kMaxCappedDepth rows of a vector.
  bool exceeds_depth_limit() const { return exceeds_depth_limit_; }
  // Whether the answer is that for a smaller k, because the cap removes nearly all further rows.
  bool is_partial() const { return is_partial_; }
  // See QueryPlan.
  bool IsBelowTarget() const;
  double EstimateRecall() const;
  // The most removed ids before the last result of one vector.
  size_t CountRemovedIds() const;
  // Counts a list once for each vector that scans it.
  size_t CountScannedLists() const;
  size_t scan_step_count() const { return scan_step_count_; }

 private:
  auto GetPlans() const {
    return std::span(plans_).first(request_.vector_count) |
           std::views::transform([](const auto& plan) -> QueryPlan& { return *plan; });
  }
  // Whether the first batch only serves to predict the depths.
  bool IsProbed() const;
  // The results that a vector's scans must yield while its plan has `k`.
  size_t GetCandidateCount(size_t k) const;

  // Enters the earliest step of any plan.
  void EnterNextStep();
  void MergeResults();
  // Lowers k to the rows that were found, if the cap has removed enough others.
  void StopAtFullGroups();
  void FinishAnswer();
  // Lets the plans continue from kAwaitDepth.
  void ResumePlans();
  // The misses of the codes beyond those that the plans allow for, or 0 if there are none.
  double EstimateDisplacedMissRate() const;
  bool AreDepthsCovered(double depth_factor) const;
  // The depth of each vector in an exact answer that is `factor` times as deep as the request's.
  std::vector<double> PredictDepths(double factor) const;
  // The scan distance up to which the rows of a vector can change the answer.
  float GetRadius(size_t vector_index) const;

  RequestSpec request_;
  Metric metric_ = kL2;
  double recall_target_ = 0;
  Eligibility eligibility_;
  // At least one for each vector.
  std::vector<std::unique_ptr<QueryPlan>> plans_;
  // With `k_per_vector`, the result of SelectUnionRows for each vector.
  std::vector<MergedResult> union_rows_;
  std::vector<VectorResults> vector_results_;
  ResultAttributes attributes_;
  RequestAnswer answer_;

  Step step_ = Step::kDone;
  std::vector<QueryPlan*> active_plans_;
  std::vector<ShardTask*> pending_tasks_;
  size_t scan_step_count_ = 0;
  bool has_predicted_depths_ = false;
  bool exceeds_depth_limit_ = false;
  bool is_partial_ = false;
};

}  // namespace flashvec

// Decides whether audited answers break the recall promise beyond sampling noise.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "flashvec/internal/audit_service.pb.h"
#include "flashvec/internal/probe_model.pb.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

struct AuditedAnswer {
  std::vector<float> query;
  uint32_t k = 0;
  uint32_t excluded_id_count = 0;
  uint32_t list_count = 0;
  double recall = 0;
  bool is_near_denied_ids = false;
  // See SampledAnswer.is_below_target.
  bool is_flagged = false;
  // See AnswerScore.
  uint32_t written_neighbor_count = 0;
  uint32_t written_hit_count = 0;
};

// Among the written rows alone. Returns nullopt if no answer needed one.
std::optional<double> ComputeWrittenRowRecall(std::span<const AuditedAnswer> answers);

// A shortfall among the answers that the nodes took to reach the target.
struct SilentShortfall {
  pb::LiveQueries queries;
  bool concerns_frequent_queries = false;
};

struct RecallViolation {
  // For the log, such as "the 80 queries with the largest k have a mean recall of 0.812".
  std::string description;
  // The queries of the kind that misses the target. Empty if the traffic as a whole does.
  pb::LiveQueries queries;
  // See DriftCorrection.missed_request. Its k is 0 if there is none.
  pb::ExclusionLimit missed_request;
  // See DriftCorrection.misses_mean_below_range.
  bool misses_mean_below_range = false;
  // See DriftCorrection.queries_below_range.
  std::vector<float> queries_below_range;
  // See DriftCorrection.min_healthy_k.
  uint32_t min_healthy_k = 0;
  // Says nothing about other queries than `queries`, which are frequent ones.
  bool concerns_frequent_queries = false;
  // The traffic has too few distinct queries to show a shortfall of the model.
  bool lacks_distinct_queries = false;
  std::optional<SilentShortfall> silent_shortfall;
  // The written rows miss the target, which no list count changes.
  bool concerns_written_rows = false;
};

// Checks the mean among the written rows, that over all requests, the 1% rule, the promised
// quantile, and the mean of each kind of query. A kind is 2%, 5% or 20% of the distinct queries:
// those nearest to a query with a low recall, or those at one end of the order by k, by exclusions,
// by lists read or by the distance from other queries. One query with 2% of the requests is also a
// kind if its recall is exceptional or makes the mean miss the target. The mean and the shares
// count both distinct queries and requests. `answers` must be in an order that does not depend on
// their recall. The queries near denied ids are a kind, however few they are, and so are all
// queries of traffic that repeats a few.
std::optional<RecallViolation> FindRecallViolation(std::span<const AuditedAnswer> answers,
                                                   const v1::VersionSummary& version);

}  // namespace flashvec

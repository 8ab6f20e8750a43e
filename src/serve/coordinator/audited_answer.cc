#include "serve/coordinator/audited_answer.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "index/bounding_ids.h"
#include "rpc/query_vectors.h"

namespace flashvec {
namespace {

// Those that precede the last result. Rows that writes have hidden do not count.
size_t CountDeniedIds(const Denylist& denylist, const QueryPlan& plan) {
  const MergedResult& answer = plan.answer();
  const float max_distance =
      answer.ids.size() < plan.k() ? HUGE_VALF : answer.distances.back() - plan.GetDistanceOffset();
  absl::flat_hash_set<uint64_t> ids;
  for (const ShardTask& scan : plan.scans()) {
    for (size_t i = 0; i < scan.result.ids.size(); ++i) {
      const uint64_t id = scan.result.ids[i];
      if (scan.result.distances[i] <= max_distance && denylist.Contains(id)) ids.insert(id);
    }
  }
  return ids.size();
}

// A correction adds bits only for queries without a filter and with a k in the range.
bool IsNearDeniedIds(const Query& query, const QueryPlan& plan) {
  const Denylist& denylist = *query.pinned.index->denylist;
  return denylist.size() > plan.k() &&
         plan.answer().excluded_count > query.request.exclude_ids_size() + plan.k() &&
         query.filter == nullptr && plan.k() >= query.pinned.data().manifest().promise().min_k() &&
         CountDeniedIds(denylist, plan) > plan.k();
}

pb::MergedAnswer CreateMergedAnswer(const Query& query, const RequestPlan& plan) {
  const v1::SearchRequest& request = query.request;
  pb::MergedAnswer merged;
  merged.set_k(request.k());
  merged.set_k_per_vector(request.k_per_vector());
  merged.set_max_per_group(request.max_per_group());
  if (request.max_per_group() > 0) merged.set_group_column(query.attribute_columns.front());
  *merged.mutable_ids() = query.response.ids();
  for (size_t i = 0; i < GetVectorCount(request); ++i) {
    const QueryPlan& vector_plan = plan.GetVectorPlan(i);
    pb::MergedAnswer::Vector& vector = *merged.add_vectors();
    vector.mutable_query()->Assign(vector_plan.vector().begin(), vector_plan.vector().end());
    const std::span<const uint64_t> ids = vector_plan.candidates().ids;
    const std::span last_ids =
        GetBoundingIds(ids.first(std::min<size_t>(ids.size(), request.k_per_vector())));
    vector.mutable_last_ids()->Assign(last_ids.begin(), last_ids.end());
  }
  return merged;
}

}  // namespace

void RecordAuditedAnswer(const Query& query, const RequestPlan& plan,
                         TrafficSampler::Recorder& recorder) {
  const pb::VersionManifest& manifest = query.pinned.data().manifest();
  const auto provide_answer = [&](TrafficSampler::Recorder::AnswerConsumer consume_answer,
                                  Random& random) {
    const QueryPlan& vector_plan = plan.FindResultPlan(
        query.request.vector_count() > 1 ? random.NextBelow(plan.GetIds().size()) : 0);
    const bool is_near_denied_ids = IsNearDeniedIds(query, vector_plan);
    if (!plan.MergesResults() && vector_plan.k() == query.request.k()) {
      return consume_answer(query.request, query.response, is_near_denied_ids, /*merged=*/nullptr);
    }
    // The version promises nothing for a plain request with such a k.
    if (vector_plan.k() > manifest.promise().max_k() ||
        vector_plan.k() <= manifest.recall_report().max_refused_k()) {
      return;
    }
    v1::SearchRequest request;
    request.mutable_query()->Assign(vector_plan.vector().begin(), vector_plan.vector().end());
    request.set_k(vector_plan.k());
    *request.mutable_exclude_ids() = query.request.exclude_ids();
    if (query.filter != nullptr) *request.mutable_filter() = query.request.filter();
    v1::SearchResponse response;
    query.pinned.DescribeAnswer(response);
    response.set_is_below_target(query.response.is_below_target());
    const std::vector<uint64_t>& ids = vector_plan.answer().ids;
    response.mutable_ids()->Assign(ids.begin(), ids.end());
    response.mutable_cost()->set_lists_scanned(vector_plan.scanned_list_count());
    std::optional<pb::MergedAnswer> merged;
    if (plan.MergesResults()) {
      merged = CreateMergedAnswer(query, plan);
      if (const auto depth = plan.FindNeededDepth(vector_plan)) merged->set_needed_depth(*depth);
    }
    consume_answer(request, response, is_near_denied_ids, merged ? &*merged : nullptr);
  };
  recorder.RecordAnswer(manifest, provide_answer);
}

}  // namespace flashvec

#include "serve/coordinator/audited_answer.h"

#include <vector>

namespace flashvec {
namespace {

// A correction adds bits only for queries without a filter and with a k in the range.
bool IsNearDeniedIds(const Query& query, const QueryPlan& plan) {
  return query.pinned.index->denylist->size() > plan.k() &&
         plan.answer().excluded_count > query.request.exclude_ids_size() + plan.k() &&
         query.filter == nullptr && plan.k() >= query.pinned.data().manifest().promise().min_k();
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
      return consume_answer(query.request, query.response, is_near_denied_ids);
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
    const std::vector<uint64_t>& ids = vector_plan.answer().ids;
    response.mutable_ids()->Assign(ids.begin(), ids.end());
    response.mutable_cost()->set_lists_scanned(vector_plan.scanned_list_count());
    consume_answer(request, response, is_near_denied_ids);
  };
  recorder.RecordAnswer(manifest, provide_answer);
}

}  // namespace flashvec

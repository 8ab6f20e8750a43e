#include "serve/coordinator/coordinator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_format.h>

#include "rpc/query_vectors.h"
#include "rpc/retryable.h"
#include "serve/coordinator/audited_answer.h"
#include "serve/coordinator/query_executor.h"
#include "serve/coordinator/query_forwarder.h"
#include "serve/coordinator/query_refusals.h"
#include "serve/coordinator/request_spec.h"
#include "serve/coordinator/request_validation.h"
#include "serve/coordinator/rows_by_id.h"
#include "serve/coordinator/updated_rows.h"
#include "serve/coordinator/written_rows.h"

namespace flashvec {
namespace {

constexpr Duration kVersionPollInterval = std::chrono::milliseconds(1);
// The node that forwarded the query has the version, and can coordinate instead.
constexpr Duration kMaxForwardedVersionWait = std::chrono::milliseconds(2);
constexpr Duration kBlockCopyTimeout = std::chrono::milliseconds(500);
constexpr Duration kTimingScanTimeout = std::chrono::milliseconds(100);

// That of indexing the excluded ids, and of ranking the list groups for each vector.
Duration EstimateStartTime(const v1::SearchRequest& request) {
  constexpr Duration kTimePerExcludedId = std::chrono::nanoseconds(30);
  constexpr Duration kTimePerVector = std::chrono::microseconds(100);
  return request.exclude_ids_size() * kTimePerExcludedId +
         static_cast<int64_t>(GetVectorCount(request)) * kTimePerVector;
}

// The estimate of a round may rest on a few of the answer's rows, so one search decides whether to
// refuse. It may exceed kMaxCappedDepth, so a request that accepts a flag keeps its rounds.
bool NeedsSingleSearch(const RequestPlan& plan, const Query& query) {
  return plan.IsBelowTarget() && !query.request.allow_below_target() &&
         (plan.is_partial() || query.full_groups.row_count() > 0);
}

// The plan of such a request is not pooled, because it would keep up to hundreds of MB.
bool NeedsLargeBuffers(const v1::SearchRequest& request) {
  constexpr size_t kMaxPooledResultCount = 50'000;
  const size_t depth = request.k_per_vector() + request.exclude_ids_size();
  return request.k() + GetVectorCount(request) * depth > kMaxPooledResultCount;
}

absl::Status StartNextRound(const RequestPlan& plan, Query& query) {
  query.needs_next_round = true;
  if (NeedsSingleSearch(plan, query)) {
    query.full_groups.DiscardRounds(query.request);
    query.may_be_partial = false;
  } else if (!query.full_groups.AddRound(plan, query.attribute_columns.size(), query.request)) {
    query.may_be_partial = false;
    return absl::OkStatus();
  }
  query.updated_rows = nullptr;
  ASSIGN_OR_RETURN(query.filter, query.pinned.CompileFilter(query.request.filter()));
  return absl::OkStatus();
}

void WriteZeroResponse(const PinnedVersion& pinned, uint32_t k, v1::SearchResponse& response) {
  response.Clear();
  pinned.DescribeAnswer(response);
  response.mutable_ids()->Resize(static_cast<int>(k), 0);
  response.mutable_distances()->Resize(static_cast<int>(k), 0);
}

}  // namespace

SearchTask Coordinator::Search(Query query) {
  ++running_query_count_;
  const absl::Cleanup decrement_count = [this] { --running_query_count_; };
  const bool is_batch = query.priority == Priority::kBatch;
  absl::Status status = co_await AnswerQuery(query);

  const TimePoint now = context_.loop.GetTime();
  if (status.ok() && now > query.deadline) {
    status = absl::DeadlineExceededError("the answer was complete only after the deadline");
  }
  if (!query.is_forwarded) {
    // Only names from the catalog become labels, so a client cannot create series.
    const PinnedVersion& pinned = query.pinned;
    context_.counters.RecordQuery(
        pinned.index != nullptr ? pinned.index->name : std::string_view(),
        pinned.version != nullptr ? pinned.data().manifest().model_tag() : std::string_view(),
        is_batch, status.code(), now - query.arrival_time);
  }
  v1::SearchResponse response = std::move(query.response);
  if (query.timing_scan) {
    timing_scans_.AddTask(RunTimingScan(std::move(query)));
  } else if (query.updated_rows != nullptr && query.updated_rows->lacks_rows &&
             row_lookups_.GetRunningCount() == 0) {
    row_lookups_.AddTask(CacheUpdatedRows(searcher_, std::move(query)));
  } else if (query.is_hot && query.lacks_blocks && block_copies_.GetRunningCount() == 0) {
    block_copies_.AddTask(CopyBlocks(std::move(query)));
  }
  CO_RETURN_IF_ERROR(status);
  co_return response;
}

Task<> Coordinator::CopyBlocks(Query query) {
  query.copies_blocks = true;
  query.deadline = context_.loop.GetTime() + kBlockCopyTimeout;
  const absl::Status status = co_await ExecuteQuery(query, /*may_forward=*/false);
  if (status.ok()) context_.counters.RecordEvent(Event::kRegionCopied);
}

Task<> Coordinator::RunTimingScan(Query query) {
  ShardTask task = query.timing_scan.value_or(ShardTask());
  task.vector = GetQueryVector(query.request, 0);
  query.deadline = context_.loop.GetTime() + kTimingScanTimeout;
  AdmissionTicket ticket(context_.admission, query.priority, query.deadline);
  ticket.StartReading(task.lists.size() * query.pinned.data().codec().list_bytes());
  // A scan that misses its deadline also yields a sample.
  ShardTask* const tasks[] = {&task};
  (co_await searcher_.ScanLists(query.CreateScope(task.shard), tasks, ticket)).IgnoreError();
}

Task<absl::Status> Coordinator::AnswerQuery(Query& query) {
  CO_RETURN_IF_ERROR(co_await WaitForVersion(query));
  const VersionData& version = query.pinned.data();
  if (query.request.has_query_id()) {
    CO_RETURN_IF_ERROR(co_await ResolveQueryId(searcher_, query));
  } else {
    CO_RETURN_IF_ERROR(ValidateSearchRequest(version.manifest(), query.request));
  }
  for (size_t i = 0; i < GetVectorCount(query.request); ++i) {
    CO_RETURN_IF_ERROR(version.distance_resolution().CheckQuery(GetQueryVector(query.request, i)));
  }
  CO_ASSIGN_OR_RETURN(query.attribute_columns,
                      FindAttributeColumns(version.manifest(), query.request));
  query.returned_columns.assign(
      query.attribute_columns.end() - query.request.return_attributes_size(),
      query.attribute_columns.end());
  CO_ASSIGN_OR_RETURN(query.filter, query.pinned.CompileFilter(query.request.filter()));
  if (query.request.skip_search()) {
    WriteZeroResponse(query.pinned, query.request.k(), query.response);
    co_return absl::OkStatus();
  }

  // A client that routes has nearly always chosen well, so its query is admitted first, and a
  // refusal costs no routing. For any other query, this node chooses the replica.
  const bool is_routed = query.request.candidate_node_count() > 0;
  if (!is_routed && !query.is_forwarded) {
    const bool is_busy = std::max(query.admission.expected_wait, context_.admission.GetLoad()) >
                         (query.deadline - query.arrival_time) / 2;
    const auto status = co_await TryForward(context_, cache_replicas_, query, is_busy);
    if (status) co_return *status;
  }
  co_return co_await ExecuteQuery(query, /*may_forward=*/is_routed && !query.is_forwarded);
}

Task<absl::Status> Coordinator::ExecuteQuery(Query& query, bool may_forward) {
  absl::Status status;
  do {
    status = co_await ExecutePlan(query, std::exchange(may_forward, false));
    // The scans return the attributes of all candidates, which may be far more than the answer's.
    if (query.has_oversized_scan && query.CanLookUpAttributes()) {
      query.has_oversized_scan = false;
      query.needs_next_round = query.looks_up_attributes = true;
      query.attribute_columns.resize(query.attribute_columns.size() -
                                     query.returned_columns.size());
    }
  } while (std::exchange(query.needs_next_round, false));
  if (!query.has_oversized_scan) co_return status;
  co_return MarkNotRetryable(absl::ResourceExhaustedError(
      "the candidates of one vector in one shard exceed the limit of 16 MiB with their values of "
      "group_by or return_attributes; lower k, exclude fewer ids or raise max_per_group"));
}

Task<absl::Status> Coordinator::ExecutePlan(Query& query, bool may_forward) {
  CO_RETURN_IF_ERROR(query.admission.status);
  AdmissionTicket ticket(context_.admission, query.priority, query.deadline);
  const Task<absl::Status> admission = query.copies_blocks
                                           ? ticket.AdmitQuery()
                                           : ticket.AdmitQueuedQuery(query.admission.queue_time);
  CO_RETURN_IF_ERROR(co_await admission);
  query.timer.EndPhase(v1::SEARCH_PHASE_QUEUE);

  const VersionData& version = query.pinned.data();
  auto plan = plans_.AcquireObject();
  const absl::Cleanup discard_large_plan = [&plan, is_large = NeedsLargeBuffers(query.request)] {
    if (is_large) delete plan.release();
  };
  const auto start_plan = [&] { plan->Start(version.GetRoutingData(), CreateRequestSpec(query)); };
  CO_RETURN_IF_ERROR(co_await offloader().RunComputation(start_plan, query.priority, query.deadline,
                                                         EstimateStartTime(query.request)));
  // The first vector locates a request.
  const QueryPlan& first_plan = plan->GetVectorPlan(0);
  const uint64_t region = CombineHashes(version.shard_ids().front(), first_plan.region());
  const double region_rate =
      searcher_.lists().HasCache() ? hot_regions_.RecordQuery(region, context_.loop.GetTime()) : 0;
  query.is_hot = region_rate > 0;
  QueryExecutor executor(searcher_, query, *plan, ticket);
  if (may_forward && !executor.IsShardLocal(first_plan.home())) {
    ticket.ReleaseBytes();
    const auto status = co_await TryForward(context_, cache_replicas_, query);
    if (status) co_return *status;
  }

  while (plan->step() != QueryPlan::Step::kDone) {
    CO_RETURN_IF_ERROR(CheckRankingLimit(*plan, query));
    if (query.filter != nullptr && !plan->tasks().empty()) {
      CO_RETURN_IF_ERROR(CheckFilterCost(
          *plan, searcher_.GetScanTimeEstimator(version.codec(), *plan->tasks().front()),
          context_.loop.GetTime(), query));
    }
    if (plan->step() == QueryPlan::Step::kScanLists && plan->scan_step_count() > 0) {
      context_.counters.RecordEvent(Event::kRepeatedScan);
    }
    const bool is_routing = plan->step() == QueryPlan::Step::kScoreGroups;
    CO_RETURN_IF_ERROR(co_await executor.RunStep());
    query.timer.EndPhase(is_routing ? v1::SEARCH_PHASE_ROUTING : v1::SEARCH_PHASE_MERGE);
  }
  if (query.copies_blocks) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(CheckDepthLimit(*plan, query));
  if (plan->is_partial() || NeedsSingleSearch(*plan, query)) {
    co_return StartNextRound(*plan, query);
  }
  CO_RETURN_IF_ERROR(co_await executor.WriteResponse());
  if (plan->IsBelowTarget()) context_.counters.RecordEvent(Event::kImpreciseAnswer);
  // The client spreads the region's queries over its candidates, so each one stands for that many.
  const Duration service_time = context_.admission.EstimateServiceTime(
      plan->CountScannedLists() * version.codec().list_bytes());
  const NodeKeys keys = ChooseCacheReplicas(
      context_.peers, region,
      region_rate * ToSeconds(service_time) * query.request.candidate_node_count(),
      query.CreateScope(first_plan.home()).route().replicas);
  query.response.mutable_cache_replica_keys()->Assign(keys.begin(), keys.end());
  if (!keys.empty()) context_.counters.RecordEvent(Event::kHotRegion);
  const auto& current_versions = query.pinned.index->current_versions;
  const auto current = current_versions.find(version.manifest().model_tag());
  if (current != current_versions.end() && current->second == version.version() &&
      query.full_groups.row_count() == 0) {
    RecordAuditedAnswer(query, *plan, recorder_);
  }
  // The audit has the answer even if it is refused, and so corrects the version.
  co_return CheckEstimatedRecall(*plan, query);
}

Task<absl::Status> Coordinator::WaitForVersion(Query& query) {
  Duration max_wait = query.GetMaxCatchUpWait();
  if (query.is_forwarded) max_wait = std::min(max_wait, kMaxForwardedVersionWait);
  absl::Status status = PinVersion(query);
  while (absl::IsUnavailable(status) && context_.loop.GetTime() < query.arrival_time + max_wait &&
         running_query_count_ <= AdmissionQueue::kMaxWaitingCount) {
    co_await context_.loop.SleepFor(kVersionPollInterval);
    status = PinVersion(query);
  }
  co_return status;
}

absl::Status Coordinator::PinVersion(Query& query) const {
  const v1::SearchRequest& request = query.request;
  PinnedVersion& pinned = query.pinned = {.view = context_.peers.view()};
  RETURN_IF_ERROR(pinned.view->CheckLease());
  ASSIGN_OR_RETURN(pinned.index, pinned.view->FindIndex(request.index()));
  if (pinned.index->epoch < request.min_epoch()) {
    return absl::UnavailableError(
        absl::StrFormat("the node is at epoch %d of index \"%s\", behind the client",
                        pinned.index->epoch, request.index()));
  }
  ASSIGN_OR_RETURN(pinned.version,
                   pinned.index->SelectVersion(request.model_tag(), request.version()));
  return PinRevision(query);
}

}  // namespace flashvec

#include "serve/coordinator/coordinator.h"

#include <algorithm>
#include <chrono>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_format.h>

#include "index/metric.h"
#include "serve/coordinator/filter_cost.h"
#include "serve/coordinator/query_executor.h"
#include "serve/coordinator/request_validation.h"

namespace flashvec {
namespace {

constexpr Duration kVersionPollInterval = std::chrono::milliseconds(1);
// The node that forwarded the query has the version, and can coordinate instead.
constexpr Duration kMaxForwardedVersionWait = std::chrono::milliseconds(2);
// For a request without a priority.
constexpr Duration kMaxInteractiveTimeout = std::chrono::milliseconds(250);

TimePoint ComputeDeadline(const v1::SearchRequest& request, TimePoint transport_deadline,
                          TimePoint now) {
  Duration timeout = std::chrono::microseconds(request.timeout_us());
  if (request.timeout_us() == 0) {
    timeout = transport_deadline == TimePoint::max() ? kDefaultSearchTimeout : kMaxSearchTimeout;
  }
  return std::min(transport_deadline, now + std::min(timeout, kMaxSearchTimeout));
}

Priority GetPriority(const v1::SearchRequest& request, Duration timeout) {
  const bool is_batch = request.priority() == v1::PRIORITY_UNSPECIFIED
                            ? timeout > kMaxInteractiveTimeout
                            : request.priority() == v1::PRIORITY_BATCH;
  return is_batch ? Priority::kBatch : Priority::kInteractive;
}

QuerySpec CreateQuerySpec(const Query& query) {
  const Denylist* denylist = query.pinned.index->denylist.get();
  return {.vector = query.request.query(),
          .k = query.request.k(),
          .exclude_ids = query.request.exclude_ids(),
          .denied_count = denylist->size(),
          .is_denied = [denylist](uint64_t id) { return denylist->Contains(id); },
          .is_shard_local = [version = query.pinned.version](
                                uint32_t shard) { return version->shards[shard].local != nullptr; },
          .filter = query.filter.get()};
}

void WriteZeroResponse(const PinnedVersion& pinned, uint32_t k, v1::SearchResponse& response) {
  response.Clear();
  response.set_version(pinned.data().version());
  response.set_epoch(pinned.index->epoch);
  response.mutable_ids()->Resize(static_cast<int>(k), 0);
  response.mutable_distances()->Resize(static_cast<int>(k), 0);
}

}  // namespace

SearchTask Coordinator::Search(v1::SearchRequest request, SearchOptions options) {
  Query query{.request = std::move(request),
              .arrival_time = loop_.GetTime(),
              .is_forwarded = options.is_forwarded};
  query.deadline = ComputeDeadline(query.request, options.deadline, query.arrival_time);
  query.priority = GetPriority(query.request, query.deadline - query.arrival_time);
  ++running_query_count_;
  const absl::Cleanup decrement_count = [this] { --running_query_count_; };
  absl::Status status = co_await AnswerQuery(query);

  const TimePoint now = loop_.GetTime();
  if (status.ok() && now > query.deadline) {
    status = absl::DeadlineExceededError("the answer was complete only after the deadline");
  }
  if (!query.is_forwarded) {
    // Only names from the catalog become labels, so a client cannot create series.
    const PinnedVersion& pinned = query.pinned;
    counters_.RecordQuery(
        pinned.index != nullptr ? pinned.index->name : std::string_view(),
        pinned.version != nullptr ? pinned.data().manifest().model_tag() : std::string_view(),
        status.code(), now - query.arrival_time);
  }
  CO_RETURN_IF_ERROR(status);
  co_return std::move(query.response);
}

Task<absl::Status> Coordinator::AnswerQuery(Query& query) {
  CO_RETURN_IF_ERROR(co_await WaitForVersion(query));
  const VersionData& version = query.pinned.data();
  const std::vector<ShardRoute>& shards = query.pinned.version->shards;
  const bool may_forward = !query.is_forwarded && (shards.size() > 1 || shards[0].local == nullptr);
  if (may_forward && version.manifest().metric() == kCosine) {
    query.original_vector.assign(query.request.query().begin(), query.request.query().end());
  }
  CO_RETURN_IF_ERROR(ValidateSearchRequest(version.manifest(), query.request));
  CO_ASSIGN_OR_RETURN(query.filter, version.CompileFilter(query.request.filter()));
  if (query.request.skip_search()) {
    WriteZeroResponse(query.pinned, query.request.k(), query.response);
    co_return absl::OkStatus();
  }

  // A client that routes has nearly always chosen well, so its query is admitted first, and a
  // refusal costs no routing. Any other query is probably another node's.
  const bool is_routed = query.request.candidate_node_count() > 0;
  if (may_forward && !is_routed) {
    if (const auto status = co_await forwarder_.TryForward(query)) co_return *status;
  }
  AdmissionTicket ticket(admission_, query.priority);
  CO_RETURN_IF_ERROR(co_await ticket.AdmitQuery(query.deadline));

  const auto plan = plans_.AcquireObject();
  plan->Start(version.GetRoutingData(), CreateQuerySpec(query));
  QueryExecutor executor(loop_, peers_, searcher_, query, *plan, ticket);
  if (may_forward && is_routed && !executor.IsShardLocal(plan->home())) {
    ticket.ReleaseBytes();
    if (const auto status = co_await forwarder_.TryForward(query, plan->homes())) co_return *status;
  }

  for (; plan->step() != QueryPlan::Step::kDone; plan->Advance()) {
    if (query.filter != nullptr) {
      CO_RETURN_IF_ERROR(CheckFilterCost(*plan, version.codec().list_bytes(), admission_,
                                         query.deadline - loop_.GetTime()));
    }
    if (plan->step() == QueryPlan::Step::kScanLists) {
      if (plan->scan_step_count() == 0 && query.filter == nullptr) RecordHotRegion(query, *plan);
      if (plan->scan_step_count() > 0) counters_.RecordEvent(Event::kRepeatedScan);
    }
    CO_RETURN_IF_ERROR(co_await executor.RunStep());
  }
  executor.WriteResponse();
  if (observer_ && query.request.version() == 0) observer_(version, query.request, query.response);
  co_return absl::OkStatus();
}

// A node is usually only milliseconds behind. The wait leaves the client time for another node.
Task<absl::Status> Coordinator::WaitForVersion(Query& query) {
  Duration max_wait = (query.deadline - query.arrival_time) / 4;
  if (query.is_forwarded) max_wait = std::min(max_wait, kMaxForwardedVersionWait);
  absl::Status status = PinVersion(query);
  while (absl::IsUnavailable(status) && loop_.GetTime() < query.arrival_time + max_wait &&
         running_query_count_ <= AdmissionQueue::kMaxWaitingCount) {
    co_await loop_.SleepFor(kVersionPollInterval);
    status = PinVersion(query);
  }
  co_return status;
}

absl::Status Coordinator::PinVersion(Query& query) const {
  const v1::SearchRequest& request = query.request;
  PinnedVersion& pinned = query.pinned = {.view = peers_.view()};
  RETURN_IF_ERROR(pinned.view->CheckLease());
  ASSIGN_OR_RETURN(pinned.index, pinned.view->FindIndex(request.index()));
  if (pinned.index->epoch < request.min_epoch()) {
    return absl::UnavailableError(
        absl::StrFormat("the node is at epoch %d of index \"%s\", behind the client",
                        pinned.index->epoch, request.index()));
  }
  ASSIGN_OR_RETURN(pinned.version,
                   pinned.index->SelectVersion(request.model_tag(), request.version()));
  return absl::OkStatus();
}

void Coordinator::RecordHotRegion(Query& query, const QueryPlan& plan) {
  if (!searcher_.lists().HasCache()) return;
  size_t byte_count = 0;
  for (const ShardTask* task : plan.tasks()) {
    byte_count += task->lists.size() * query.pinned.data().codec().list_bytes();
  }
  const std::vector<uint64_t> keys =
      hot_regions_.RecordQuery(query.pinned,
                               {.query = {query.request.query(), query.request.k()},
                                .home = plan.home(),
                                .groups = plan.groups(),
                                .service_time = admission_.EstimateServiceTime(byte_count),
                                .candidate_node_count = query.request.candidate_node_count()},
                               loop_.GetTime());
  query.response.mutable_cache_replica_keys()->Assign(keys.begin(), keys.end());
}

}  // namespace flashvec

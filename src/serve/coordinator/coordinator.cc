#include "serve/coordinator/coordinator.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include <absl/strings/str_format.h>
#include <asio/post.hpp>

#include "serve/coordinator/query_execution.h"
#include "serve/coordinator/request_validation.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMaxIdleQueryCount = 64;

TimePoint ComputeDeadline(const v1::SearchRequest& request, TimePoint transport_deadline,
                          TimePoint now) {
  Duration timeout = std::chrono::microseconds(request.timeout_us());
  if (request.timeout_us() == 0) {
    timeout = transport_deadline == TimePoint::max() ? kDefaultSearchTimeout : kMaxSearchTimeout;
  }
  return std::min(transport_deadline, now + std::min(timeout, kMaxSearchTimeout));
}

}  // namespace

class Coordinator::Query final : private TickListener {
 public:
  explicit Query(Coordinator& coordinator)
      : TickListener(coordinator.context_.ticker),
        execution(coordinator.context_, coordinator.takeover_, coordinator.hot_regions_,
                  {.on_planned = [this](size_t bytes) { coordinator_.RecordPlan(*this, bytes); },
                   .on_done =
                       [this](absl::Status status) {
                         coordinator_.FinishQuery(*this, std::move(status));
                       }}),
        coordinator_(coordinator) {}

  Duration GetTimeout() const { return options.deadline - arrival_time; }
  bool UsesBulkQueue() const { return priority == Priority::kBulk; }
  // Leaves the query half of its timeout to run.
  BulkQueue::Entry GetQueueEntry() const {
    const Duration max_wait = GetTimeout() / 2;
    return {.expiry_time = arrival_time + max_wait, .max_wait = max_wait, .id = id};
  }

  // Tries to accept the query again on the next tick.
  void Postpone() { StartTicks(); }

  void Reset() {
    StopTicks();
    execution.Reset();
    on_done = nullptr;
    options = {};
    admission_time.reset();
    pinned = {};
  }

  QueryId id = 0;
  v1::SearchRequest request;
  SearchOptions options;
  SearchCallback on_done;
  TimePoint arrival_time;
  std::optional<TimePoint> admission_time;
  PinnedVersion pinned;
  Priority priority = Priority::kBulk;
  bool is_unplanned = false;
  QueryExecution execution;

 private:
  void OnTick(TimePoint /*tick_time*/) override {
    StopTicks();
    coordinator_.AcceptQuery(*this, Clock::now());
  }

  Coordinator& coordinator_;
};

Coordinator::Coordinator(ThreadContext& context, QueryObserver observer)
    : TickListener(context.ticker),
      context_(context),
      observer_(std::move(observer)),
      takeover_(context) {}

Coordinator::~Coordinator() = default;

Coordinator::QueryId Coordinator::Search(v1::SearchRequest request, SearchOptions options,
                                         SearchCallback on_done) {
  const QueryId id = ++last_query_id_;
  Query& query = *queries_.emplace(id, AcquireQuery()).first->second;
  query.id = id;
  query.arrival_time = Clock::now();
  query.request = std::move(request);
  query.options = std::move(options);
  query.options.deadline =
      ComputeDeadline(query.request, query.options.deadline, query.arrival_time);
  query.priority = context_.backlog.RecordRequest(query.GetTimeout(), query.arrival_time);
  query.on_done = std::move(on_done);
  AcceptQuery(query, query.arrival_time);
  return id;
}

void Coordinator::Cancel(QueryId id) {
  if (const auto entry = queries_.find(id); entry != queries_.end()) ReleaseQuery(*entry->second);
}

void Coordinator::FailAll(const absl::Status& error) {
  while (!queries_.empty()) FinishQuery(*queries_.begin()->second, error);
}

std::unique_ptr<Coordinator::Query> Coordinator::AcquireQuery() {
  if (idle_queries_.empty()) return std::make_unique<Query>(*this);
  std::unique_ptr<Query> query = std::move(idle_queries_.back());
  idle_queries_.pop_back();
  return query;
}

// `query` stays alive, because its own methods may be on the stack.
void Coordinator::ReleaseQuery(Query& query) {
  if (query.admission_time) {
    const TimePoint now = Clock::now();
    concurrency_limit_.ReleaseSlot(query.GetTimeout(), now - *query.admission_time, now);
  }
  if (query.UsesBulkQueue()) {
    bulk_queue_.RemoveQuery(query.GetQueueEntry());
    // Posted, because the next query may end, and so call this method, as it starts.
    if (bulk_queue_.HasWaitingQueries()) asio::post(context_.io, [this] { DispatchBulkQueries(); });
  }
  SetUnplanned(query, false);
  query.Reset();
  if (idle_queries_.size() == kMaxIdleQueryCount) idle_queries_.erase(idle_queries_.begin());
  idle_queries_.push_back(std::move(queries_.extract(query.id).mapped()));
}

absl::StatusOr<PinnedVersion> Coordinator::PinVersion(const v1::SearchRequest& request) const {
  RETURN_IF_ERROR(context_.view->CheckLease());
  ASSIGN_OR_RETURN(const IndexView* index, context_.view->FindIndex(request.index()));
  if (index->epoch < request.min_epoch()) {
    return absl::UnavailableError(
        absl::StrFormat("the node is at epoch %d of index \"%s\", behind the client", index->epoch,
                        request.index()));
  }
  ASSIGN_OR_RETURN(const LoadedVersion* version,
                   index->SelectVersion(request.model_tag(), request.version()));
  return PinnedVersion{.view = context_.view, .index = index, .version = version};
}

// Judges by this thread's load alone, so that a refusal costs no routing. Each shard's load is
// checked once the lists are chosen.
absl::Status Coordinator::Admit(const Query& query, TimePoint now) {
  const Backlog& backlog = context_.backlog;
  const int unplanned_count =
      query.priority == Priority::kInteractive ? unplanned_interactive_count_ : unplanned_count_;
  const Duration query_time = backlog.EstimateServiceTime(static_cast<size_t>(mean_query_bytes_));
  const Duration load = backlog.GetLoad(query.priority, now) + query_time * unplanned_count;
  RETURN_IF_ERROR(CheckAdmission(load, query_time, query.options.deadline - now));
  return concurrency_limit_.AcquireSlot(query.GetTimeout(), now);
}

void Coordinator::AcceptQuery(Query& query, TimePoint now) {
  absl::StatusOr<PinnedVersion> pinned = PinVersion(query.request);
  // A node is usually only milliseconds behind. The wait leaves the client time for another node.
  if (absl::IsUnavailable(pinned.status()) && queries_.size() <= ConcurrencyLimit::kMaxLimit &&
      now - query.arrival_time < query.GetTimeout() / 4) {
    return query.Postpone();
  }
  absl::Status status = pinned.status();
  if (status.ok()) status = ValidateSearchRequest(pinned->data().manifest(), query.request);
  if (!status.ok()) return FinishQuery(query, std::move(status));

  query.pinned = *std::move(pinned);
  if (!query.UsesBulkQueue()) return StartQuery(query, now);
  bulk_queue_.AddQuery(query.GetQueueEntry());
  DispatchBulkQueries();
}

void Coordinator::StartQuery(Query& query, TimePoint now) {
  if (absl::Status status = Admit(query, now); !status.ok()) {
    return FinishQuery(query, std::move(status));
  }
  query.admission_time = now;
  SetUnplanned(query, true);
  query.execution.Start(
      {.pinned = query.pinned, .request = &query.request, .deadline = query.options.deadline});
}

void Coordinator::DispatchBulkQueries() {
  const TimePoint now = Clock::now();
  while (const std::optional<QueryId> id = bulk_queue_.PopExpiredQuery(now)) {
    Query& query = *queries_.at(*id);
    FinishQuery(query, absl::ResourceExhaustedError(absl::StrFormat(
                           "overloaded: the query did not start within %d ms",
                           (now - query.arrival_time) / std::chrono::milliseconds(1))));
  }
  while (const std::optional<QueryId> id = bulk_queue_.PopStartableQuery(now)) {
    StartQuery(*queries_.at(*id), now);
  }
  if (bulk_queue_.HasWaitingQueries()) StartTicks();
}

void Coordinator::OnTick(TimePoint /*tick_time*/) {
  StopTicks();
  DispatchBulkQueries();
}

void Coordinator::SetUnplanned(Query& query, bool is_unplanned) {
  if (std::exchange(query.is_unplanned, is_unplanned) == is_unplanned) return;
  const int change = is_unplanned ? 1 : -1;
  unplanned_count_ += change;
  if (query.priority == Priority::kInteractive) unplanned_interactive_count_ += change;
}

void Coordinator::RecordPlan(Query& query, size_t byte_count) {
  if (!query.is_unplanned) return;
  SetUnplanned(query, false);
  mean_query_bytes_ += (static_cast<double>(byte_count) - mean_query_bytes_) / 64;
}

void Coordinator::FinishQuery(Query& query, absl::Status status) {
  const TimePoint now = Clock::now();
  if (status.ok() && now > query.options.deadline) {
    status = absl::DeadlineExceededError("the answer was complete only after the deadline");
  }
  if (status.ok()) {
    query.execution.WriteResponse(response_);
    context_.counters.RecordAnswer(now - query.arrival_time);
    if (observer_ && query.request.version() == 0) {
      observer_(query.pinned.data(), query.request, response_);
    }
  } else {
    context_.counters.RecordRefusal(status.code());
  }
  SearchCallback on_done = std::move(query.on_done);
  ReleaseQuery(query);
  if (status.ok()) {
    on_done(&response_);
  } else {
    on_done(std::move(status));
  }
}

}  // namespace flashvec

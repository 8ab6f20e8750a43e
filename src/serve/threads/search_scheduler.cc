#include "serve/threads/search_scheduler.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "util/hash.h"

namespace flashvec {
namespace {

constexpr Duration kDefaultSearchTimeout = std::chrono::seconds(1);
constexpr Duration kMaxSearchTimeout = std::chrono::minutes(1);

// A cached list is not read, and has at least one page.
uint64_t EstimateListBytes(const v1::SearchCost& cost) {
  return std::max(cost.drive_bytes_read(), cost.lists_scanned() * uint64_t{4096});
}

}  // namespace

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

struct SearchScheduler::PendingSearch : QueuedQuery {
  SearchScheduler* receiver = nullptr;
  v1::SearchRequest request;
  bool is_forwarded = false;
  NodeAdmission admission;
  absl::StatusOr<v1::SearchResponse> response;
  // Confined to the thread that runs the search.
  TaskId task_id = 0;
  // Confined to the receiver. Null once it has stopped waiting.
  Signal* finished = nullptr;
};

SearchScheduler::SearchScheduler(std::shared_ptr<Group> group, size_t thread_index,
                                 ThreadContext& context, Coordinator& coordinator, TaskGroup& tasks)
    : group_(std::move(group)),
      thread_index_(thread_index),
      context_(context),
      coordinator_(coordinator),
      tasks_(tasks) {
  group_->schedulers[thread_index] = this;
  context_.node_queue = &group_->queue;
}

SearchTask SearchScheduler::Search(v1::SearchRequest request, SearchOptions options) {
  const auto search = std::make_shared<PendingSearch>();
  search->arrival_time = context_.loop.GetTime();
  search->deadline = ComputeDeadline(request, options.deadline, search->arrival_time);
  search->priority = GetPriority(request, search->deadline - search->arrival_time);
  search->index_key = HashBytes(request.index());
  search->receiver = this;
  search->request = std::move(request);
  search->is_forwarded = options.is_forwarded;

  NodeQueue& queue = group_->queue;
  const NodeQueue::Decision decision = queue.AddQuery(
      search, thread_index_, /*is_receiver_free=*/running_count_ == 0, context_.admission);
  if (!decision.status.ok() || decision.thread_index == thread_index_) {
    search->admission = {.status = decision.status, .expected_wait = decision.expected_wait};
    co_return co_await RunSearch(*search);
  }

  Signal finished(context_.loop);
  search->finished = &finished;
  if (decision.thread_index) {
    SearchScheduler* runner = group_->schedulers[*decision.thread_index];
    asio::post(*runner->context_.io, [runner, search] { runner->StartSearch(search); });
  }
  const absl::Cleanup cancel_search = [&] {
    if (std::exchange(search->finished, nullptr) == nullptr || queue.RemoveQuery(*search)) return;
    // The task has started by then: a context runs the handlers that one thread posts in order, and
    // none between TakeQuery and StartSearch.
    SearchScheduler* runner = group_->schedulers[search->thread_index];
    asio::post(*runner->context_.io, [runner, search] {
      runner->coordinator_.offloader().CancelTask(runner->tasks_, search->task_id);
    });
  };
  if (!co_await finished.WaitUntil(search->GetStartDeadline())) {
    if (queue.RemoveQuery(*search)) {
      search->finished = nullptr;
      search->admission.status =
          CreateStartTimeoutError(search->GetStartDeadline() - search->arrival_time);
      co_return co_await RunSearch(*search);
    }
    co_await finished.WaitUntil(TimePoint::max());
  }
  co_return std::move(search->response);
}

void SearchScheduler::RunEventLoop() {
  asio::io_context& io = *context_.io;
  AdmissionQueue& admission = context_.admission;
  const auto work_guard = asio::make_work_guard(io);
  while (!io.stopped()) {
    if (admission.HasWork()) group_->queue.MarkThreadBusy(thread_index_);
    const bool has_started = StartNextSearch(/*would_block=*/false);
    if (io.poll_one() > 0 || has_started || io.stopped()) continue;
    if (StartNextSearch(/*would_block=*/true)) continue;
    if (admission.HasThrottledRequest()) {
      admission.StartThrottledRequest();
    } else if (admission.HasWork() || group_->queue.MarkThreadIdle(thread_index_)) {
      io.run_one();
    }
  }
}

bool SearchScheduler::StartNextSearch(bool would_block) {
  const auto query = group_->queue.TakeQuery(thread_index_, context_.admission, would_block,
                                             context_.loop.GetTime());
  if (query != nullptr) StartSearch(std::static_pointer_cast<PendingSearch>(query));
  return query != nullptr;
}

void SearchScheduler::StartSearch(const std::shared_ptr<PendingSearch>& search) {
  search->admission.queue_time = context_.loop.GetTime() - search->arrival_time;
  search->task_id = tasks_.AddTask(RunAndNotifyReceiver(search));
}

Task<> SearchScheduler::RunAndNotifyReceiver(std::shared_ptr<PendingSearch> search) {
  search->response = co_await RunSearch(*search);
  const auto notify_receiver = [search] {
    if (Signal* finished = std::exchange(search->finished, nullptr)) finished->Notify();
  };
  if (search->receiver == this) {
    notify_receiver();
  } else {
    asio::post(*search->receiver->context_.io, notify_receiver);
  }
}

SearchTask SearchScheduler::RunSearch(PendingSearch& search) {
  ++running_count_;
  const absl::Cleanup decrement_count = [this] { --running_count_; };
  const SearchTask task = coordinator_.Search({.request = std::move(search.request),
                                               .arrival_time = search.arrival_time,
                                               .deadline = search.deadline,
                                               .priority = search.priority,
                                               .admission = search.admission,
                                               .is_forwarded = search.is_forwarded});
  absl::StatusOr<v1::SearchResponse> response = co_await task;
  if (search.admission.status.ok()) {
    group_->queue.RecordWork(search, response.ok() ? EstimateListBytes(response->cost()) : 0);
  }
  co_return response;
}

}  // namespace flashvec

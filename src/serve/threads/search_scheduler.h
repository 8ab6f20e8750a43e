// Runs a node's searches on whichever serving thread is free first. See journal/node-queue.md.
#pragma once

#include <memory>
#include <vector>

#include "dispatch/async/task_group.h"
#include "dispatch/node_queue.h"
#include "serve/coordinator/coordinator.h"

namespace flashvec {

struct SearchOptions {
  // The transport's deadline. The request's `timeout_us` may shorten it.
  TimePoint deadline = TimePoint::max();
  // Another node received the query and chose this one.
  bool is_forwarded = false;
};

// Of a request that arrives at `now`.
TimePoint ComputeDeadline(const v1::SearchRequest& request, TimePoint transport_deadline,
                          TimePoint now);
Priority GetPriority(const v1::SearchRequest& request, Duration timeout);

// One thread's access to the NodeQueue, confined to that thread. The schedulers of a group post to
// each other, so none may be destroyed until all of their contexts have stopped.
class SearchScheduler {
 public:
  struct Group {
    explicit Group(size_t thread_count) : queue(thread_count), schedulers(thread_count) {}

    NodeQueue queue;
    std::vector<SearchScheduler*> schedulers;
  };

  // The searches that this thread takes from the queue run in `tasks`.
  SearchScheduler(std::shared_ptr<Group> group, size_t thread_index, ThreadContext& context,
                  Coordinator& coordinator, TaskGroup& tasks);

  // Runs Coordinator::Search on any thread of the group, and returns its result on this one.
  SearchTask Search(v1::SearchRequest request, SearchOptions options);

  // Runs the handlers of the thread's context, and starts searches between them, until it stops.
  void RunEventLoop();

  Duration GetLoad() const { return group_->queue.GetLoad(context_.admission); }

 private:
  struct PendingSearch;

  bool StartNextSearch(bool would_block);
  void StartSearch(const std::shared_ptr<PendingSearch>& search);
  Task<> RunAndNotifyReceiver(std::shared_ptr<PendingSearch> search);
  SearchTask RunSearch(PendingSearch& search);

  const std::shared_ptr<Group> group_;
  const size_t thread_index_;
  ThreadContext& context_;
  Coordinator& coordinator_;
  TaskGroup& tasks_;
  size_t running_count_ = 0;
};

}  // namespace flashvec

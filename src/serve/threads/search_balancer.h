// Spreads a node's searches over its serving threads, whichever thread receives them. Otherwise a
// connection could use only one core, and searches would queue behind a hard one while other
// threads are idle. See journal/thread-balancing.md.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "dispatch/async/task_group.h"
#include "serve/coordinator/coordinator.h"

namespace flashvec {

// One for each serving thread, and confined to that thread. Siblings post to each other, so none
// may be destroyed until all of their contexts have stopped.
class SearchBalancer {
 public:
  // The searches that siblings transfer to this thread run in `tasks`.
  SearchBalancer(ThreadContext& context, Coordinator& coordinator, TaskGroup& tasks)
      : context_(context), coordinator_(coordinator), tasks_(tasks) {}

  // Must precede the first search.
  void AddSibling(SearchBalancer& sibling) { siblings_.push_back(&sibling); }

  // Runs Coordinator::Search on this thread or a less loaded one.
  SearchTask Search(v1::SearchRequest request, SearchOptions options);

 private:
  struct Transfer;

  SearchTask SearchOnThisThread(v1::SearchRequest request, SearchOptions options);
  SearchTask SearchOnSibling(SearchBalancer& sibling, std::shared_ptr<Transfer> transfer);
  Task<> RunTransfer(SearchBalancer& origin, std::shared_ptr<Transfer> transfer);
  void PublishLoad();

  ThreadContext& context_;
  Coordinator& coordinator_;
  TaskGroup& tasks_;
  std::vector<SearchBalancer*> siblings_;
  size_t next_sibling_index_ = 0;
  Duration published_admission_load_{0};

  // `published_admission_load_`, plus kLoadPerSearch for each search that runs on this thread or is
  // posted to it.
  alignas(ABSL_CACHELINE_SIZE) std::atomic<Duration::rep> load_ticks_ = 0;
};

}  // namespace flashvec

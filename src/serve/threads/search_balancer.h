// Spreads a node's searches over its serving threads, whichever thread receives them. Otherwise a
// connection could use only one core, and the slowest thread would limit a client's throughput. See
// journal/thread-balancing.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include <absl/base/optimization.h>
#include <absl/container/flat_hash_map.h>
#include <asio/io_context.hpp>

#include "serve/coordinator/coordinator.h"
#include "serve/coordinator/search.h"

namespace flashvec {

// One for each serving thread, and confined to that thread. Siblings post to each
// other, so none may be destroyed until all of their contexts have stopped.
class SearchBalancer {
 public:
  using SearchId = uint64_t;

  SearchBalancer(asio::io_context& context, Coordinator& coordinator)
      : context_(context), coordinator_(coordinator) {}

  // `siblings` are the balancers of all threads of the node. Must precede the first search.
  void SetSiblings(std::vector<SearchBalancer*> siblings) { siblings_ = std::move(siblings); }

  // Runs a search on this thread or a less busy one. `on_done` runs on this thread, exactly once
  // unless the search is cancelled, possibly before Search returns.
  SearchId Search(v1::SearchRequest request, SearchOptions options, SearchCallback on_done);

  // Does nothing for a finished search.
  void Cancel(SearchId id);

  // Finishes every unfinished call of Search with `error`.
  void FailAll(const absl::Status& error);

  // Returns the number of unfinished calls of Search.
  size_t GetPendingCount() const { return searches_.size(); }

 private:
  struct PendingSearch {
    SearchBalancer* target = nullptr;
    // The pointee is confined to the thread of `target`.
    std::shared_ptr<Coordinator::QueryId> query_id;
    SearchCallback on_done;
  };

  // Chooses the balancer that runs the next search, and increments its `assigned_count_`.
  SearchBalancer& AssignTarget();
  // Starts a search that AssignTarget assigned to this balancer.
  Coordinator::QueryId StartAssigned(v1::SearchRequest request, SearchOptions options,
                                     SearchCallback on_done);
  // Returns the callback by which another thread finishes search `id`.
  SearchCallback CreateRemoteCallback(SearchId id);
  void Finish(SearchId id, absl::StatusOr<v1::SearchResponse*> response);

  asio::io_context& context_;
  Coordinator& coordinator_;
  std::vector<SearchBalancer*> siblings_;
  absl::flat_hash_map<SearchId, PendingSearch> searches_;
  SearchId last_search_id_ = 0;
  size_t next_sibling_index_ = 0;

  // The searches that run on this thread or are posted to it.
  alignas(ABSL_CACHELINE_SIZE) std::atomic<uint32_t> assigned_count_ = 0;
};

}  // namespace flashvec

#include "serve/threads/search_balancer.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <asio/post.hpp>

namespace flashvec {
namespace {

// Reading a sibling's count is a cache miss, so a choice compares only this many.
constexpr size_t kMaxComparedSiblingCount = 4;

}  // namespace

SearchBalancer::SearchId SearchBalancer::Search(v1::SearchRequest request, SearchOptions options,
                                                SearchCallback on_done) {
  const SearchId id = ++last_search_id_;
  SearchBalancer& target = AssignTarget();
  const auto query_id = std::make_shared<Coordinator::QueryId>();
  searches_[id] = {.target = &target, .query_id = query_id, .on_done = std::move(on_done)};
  if (&target == this) {
    *query_id = StartAssigned(std::move(request), options,
                              [this, id](auto response) { Finish(id, std::move(response)); });
  } else {
    asio::post(target.context_, [&target, query_id, options, request = std::move(request),
                                 on_done = CreateRemoteCallback(id)]() mutable {
      *query_id = target.StartAssigned(std::move(request), options, std::move(on_done));
    });
  }
  return id;
}

void SearchBalancer::Cancel(SearchId id) {
  const auto entry = searches_.extract(id);
  if (!entry) return;
  // A context runs the handlers that one thread posts in order, so the query has started by then.
  asio::post(entry.mapped().target->context_,
             [target = entry.mapped().target, query_id = entry.mapped().query_id] {
               target->coordinator_.Cancel(*query_id);
             });
}

void SearchBalancer::FailAll(const absl::Status& error) {
  while (!searches_.empty()) Finish(searches_.begin()->first, error);
}

// A transfer costs two wake-ups, so it needs a sibling with fewer than half as many searches. That
// is any idle sibling of a busy thread, but rarely one of equally loaded threads.
SearchBalancer& SearchBalancer::AssignTarget() {
  SearchBalancer* target = this;
  uint32_t count_limit = (assigned_count_.load(std::memory_order_relaxed) + 1) / 2;
  for (size_t i = std::min(siblings_.size(), kMaxComparedSiblingCount); i > 0 && count_limit > 0;
       --i) {
    SearchBalancer* sibling = siblings_[next_sibling_index_++ % siblings_.size()];
    const uint32_t count = sibling->assigned_count_.load(std::memory_order_relaxed);
    if (count < count_limit) {
      target = sibling;
      count_limit = count;
    }
  }
  target->assigned_count_.fetch_add(1, std::memory_order_relaxed);
  return *target;
}

Coordinator::QueryId SearchBalancer::StartAssigned(v1::SearchRequest request, SearchOptions options,
                                                   SearchCallback on_done) {
  // The coordinator destroys the callback of a finished query and of a cancelled one.
  absl::Cleanup decrement = [this] { assigned_count_.fetch_sub(1, std::memory_order_relaxed); };
  return coordinator_.Search(std::move(request), options,
                             [decrement = std::move(decrement), on_done = std::move(on_done)](
                                 auto response) mutable { on_done(std::move(response)); });
}

SearchCallback SearchBalancer::CreateRemoteCallback(SearchId id) {
  return [this, id](const absl::StatusOr<v1::SearchResponse*>& response) {
    v1::SearchResponse message;
    if (response.ok()) message.Swap(*response);
    asio::post(context_,
               [this, id, status = response.status(), message = std::move(message)]() mutable {
                 if (status.ok()) {
                   Finish(id, &message);
                 } else {
                   Finish(id, std::move(status));
                 }
               });
  };
}

void SearchBalancer::Finish(SearchId id, absl::StatusOr<v1::SearchResponse*> response) {
  if (auto entry = searches_.extract(id)) entry.mapped().on_done(std::move(response));
}

}  // namespace flashvec

#include "serve/threads/search_balancer.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <asio/post.hpp>

namespace flashvec {
namespace {

// Reading a sibling's load is a cache miss, so a choice compares only this many.
constexpr size_t kMaxComparedSiblingCount = 8;
// Accounts for what AdmissionQueue::GetLoad omits: batch searches, and those not yet started.
constexpr Duration kLoadPerSearch = std::chrono::microseconds(250);
// A transfer costs two wake-ups, so the sibling must have half of the load, or this much less.
constexpr Duration kMinLoadDifference = std::chrono::milliseconds(2);

}  // namespace

struct SearchBalancer::Transfer {
  v1::SearchRequest request;
  SearchOptions options;
  std::optional<absl::StatusOr<v1::SearchResponse>> response;
  // Confined to the thread that runs the search.
  TaskId task_id = 0;
  // Confined to the thread that received the search. Null once it has stopped waiting.
  Signal* finished = nullptr;
};

SearchTask SearchBalancer::Search(v1::SearchRequest request, SearchOptions options) {
  SearchBalancer* target = this;
  const Duration own_load(load_ticks_.load(std::memory_order_relaxed));
  Duration load_limit = std::max(own_load / 2, own_load - kMinLoadDifference);
  for (size_t i = std::min(siblings_.size(), kMaxComparedSiblingCount);
       i > 0 && load_limit > Duration::zero(); --i) {
    SearchBalancer* sibling = siblings_[next_sibling_index_++ % siblings_.size()];
    const Duration load(sibling->load_ticks_.load(std::memory_order_relaxed));
    if (load < load_limit) target = sibling;
    load_limit = std::min(load_limit, load);
  }
  target->load_ticks_ += kLoadPerSearch.count();
  if (target == this) return SearchOnThisThread(std::move(request), options);
  return SearchOnSibling(*target, std::make_shared<Transfer>(std::move(request), options));
}

SearchTask SearchBalancer::SearchOnThisThread(v1::SearchRequest request, SearchOptions options) {
  const absl::Cleanup remove_load = [this] {
    load_ticks_ -= kLoadPerSearch.count();
    PublishLoad();
  };
  // A search usually chooses its lists before it first suspends.
  const SearchTask search = coordinator_.Search(std::move(request), options);
  PublishLoad();
  co_return co_await search;
}

SearchTask SearchBalancer::SearchOnSibling(SearchBalancer& sibling,
                                           std::shared_ptr<Transfer> transfer) {
  Signal finished(context_.loop);
  transfer->finished = &finished;
  asio::post(*sibling.context_.io, [this, &sibling, transfer] {
    transfer->task_id = sibling.tasks_.AddTask(sibling.RunTransfer(*this, transfer));
  });
  // A context runs the handlers that one thread posts in order, so the task has started by then.
  const absl::Cleanup cancel_search = [&] {
    if (std::exchange(transfer->finished, nullptr) == nullptr) return;
    asio::post(*sibling.context_.io,
               [&sibling, transfer] { sibling.tasks_.CancelTask(transfer->task_id); });
  };
  co_await finished.WaitUntil(TimePoint::max());
  co_return *std::move(transfer->response);
}

Task<> SearchBalancer::RunTransfer(SearchBalancer& origin, std::shared_ptr<Transfer> transfer) {
  transfer->response = co_await SearchOnThisThread(std::move(transfer->request), transfer->options);
  asio::post(*origin.context_.io, [transfer] {
    if (Signal* finished = std::exchange(transfer->finished, nullptr)) finished->Notify();
  });
}

void SearchBalancer::PublishLoad() {
  const Duration load = context_.admission.GetLoad();
  load_ticks_ += (load - std::exchange(published_admission_load_, load)).count();
}

}  // namespace flashvec

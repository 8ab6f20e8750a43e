#include "client/client.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <optional>
#include <stdexcept>
#include <thread>
#include <utility>

#include <absl/status/status.h>

#include "client/client_thread.h"
#include "client/route_directory.h"
#include "client/search_messages.h"
#include "rpc/security.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The longest timeout that a request can carry is 71 minutes.
constexpr std::chrono::microseconds kMaxTimeout = std::chrono::hours(1);

TimePoint GetDeadline(const SearchQuery& query) {
  return Clock::now() + std::clamp(query.timeout, std::chrono::microseconds(0), kMaxTimeout);
}

bool PollUntil(const std::function<bool()>& condition, std::chrono::milliseconds timeout) {
  const TimePoint start = Clock::now();
  while (!condition()) {
    if (std::chrono::floor<std::chrono::milliseconds>(Clock::now() - start) >= timeout) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

}  // namespace

struct Client::State {
  absl::Status StartThreads(const ClientOptions& options) {
    if (options.addresses.empty()) return absl::InvalidArgumentError("addresses is empty");
    if (options.thread_count == 0 || options.thread_count > options.max_pending_query_count) {
      return absl::InvalidArgumentError("thread_count must be from 1 to max_pending_query_count");
    }
    ASSIGN_OR_RETURN(const auto security,
                     Security::Load({.tls_ca_file = options.tls_ca_file,
                                     .query_token = options.token,
                                     .allow_insecure = options.allow_insecure}));
    routes.emplace(options, security);
    while (threads.size() < options.thread_count) {
      ASSIGN_OR_RETURN(auto thread, ClientThread::Start(options, security, *routes));
      threads.push_back(std::move(thread));
    }
    return absl::OkStatus();
  }

  void StartSearch(v1::SearchRequest request, TimePoint deadline,
                   ClientThread::ResultCallback on_result) {
    Route route = routes->RouteRequest(request);
    threads[next_thread++ % threads.size()]->Search(std::move(request), std::move(route), deadline,
                                                    std::move(on_result));
  }

  // A callback may start a query on any thread, so none may exit before all have cancelled theirs.
  ~State() {
    for (const auto& thread : threads) thread->CancelQueries();
  }

  std::optional<RouteDirectory> routes;
  std::vector<std::unique_ptr<ClientThread>> threads;
  std::atomic<size_t> next_thread = 0;
};

std::string GetErrorCodeName(ErrorCode code) {
  return absl::StatusCodeToString(static_cast<absl::StatusCode>(code));
}

Client::Client(const ClientOptions& options) : state_(std::make_unique<State>()) {
  const absl::Status status = state_->StartThreads(options);
  if (!status.ok()) throw std::invalid_argument(std::string(status.message()));
}

Client::~Client() = default;

bool Client::WaitUntilConnected(std::chrono::milliseconds timeout) {
  return PollUntil(
      [&] { return std::ranges::all_of(state_->threads, &ClientThread::IsFullyConnected); },
      timeout);
}

bool Client::IsConnecting() const {
  return std::ranges::any_of(state_->threads, &ClientThread::IsConnecting);
}

bool Client::WaitUntilRoutesLoaded(std::string_view index, std::string_view model_tag,
                                   std::chrono::milliseconds timeout, uint64_t version) {
  const VersionSelector selector{std::string(index), std::string(model_tag), version};
  state_->routes->RequestRefresh(selector);
  return PollUntil(
      [&] {
        return std::ranges::all_of(state_->threads, &ClientThread::AreNodesIdentified) &&
               state_->routes->IsLoaded(selector);
      },
      timeout);
}

SearchResult Client::Search(const SearchQuery& query) {
  const TimePoint deadline = GetDeadline(query);
  const auto promise = std::make_shared<std::promise<SearchResult>>();
  std::future<SearchResult> future = promise->get_future();
  SearchAsync(query, [promise](SearchResult result) { promise->set_value(std::move(result)); });
  SearchResult result = future.get();
  // This thread may have been woken late.
  if (!result.ok() || Clock::now() <= deadline) return result;
  return {.code = ErrorCode::kDeadlineExceeded,
          .error_message = "no answer within the timeout",
          .attempt_count = result.attempt_count};
}

void Client::SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) {
  const TimePoint deadline = GetDeadline(query);
  state_->StartSearch(CreateSearchRequest(query), deadline, std::move(on_result));
}

void Client::SearchSerialized(std::string_view request,
                              std::function<void(SearchResult)> on_result) {
  const TimePoint start_time = Clock::now();
  v1::SearchRequest message;
  if (!message.ParseFromString(request)) {
    on_result(CreateErrorResult(absl::InvalidArgumentError("request is not a SearchRequest")));
    return;
  }
  const TimePoint deadline = start_time + std::chrono::microseconds(message.timeout_us());
  state_->StartSearch(std::move(message), deadline, std::move(on_result));
}

}  // namespace flashvec

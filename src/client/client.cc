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
#include "client/error_result.h"
#include "client/get_messages.h"
#include "client/request_size.h"
#include "client/route_directory.h"
#include "client/search_messages.h"
#include "client/write_messages.h"
#include "client/write_sender.h"
#include "rpc/security.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The longest timeout that a request can carry is 71 minutes.
constexpr std::chrono::microseconds kMaxTimeout = std::chrono::hours(1);

TimePoint GetDeadline(std::chrono::microseconds timeout) {
  return Clock::now() + std::clamp(timeout, std::chrono::microseconds(0), kMaxTimeout);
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

absl::StatusOr<std::shared_ptr<const Security>> LoadSecurity(const ClientOptions& options,
                                                             const std::string& token) {
  return Security::Load({.tls_ca_file = options.tls_ca_file,
                         .query_token = token,
                         .allow_insecure = options.allow_insecure});
}

// Passes a callback to `start_call`, and returns the result that it receives.
template <typename Result, typename Function>
Result WaitForResult(Function start_call) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  start_call([promise](Result result) { promise->set_value(std::move(result)); });
  return future.get();
}

WriteResult WaitForWrite(Client& client, WriteOperation operation, const WriteBatch& batch) {
  return WaitForResult<WriteResult>(
      [&](auto on_result) { client.WriteAsync(operation, batch, std::move(on_result)); });
}

}  // namespace

struct Client::State {
  absl::Status StartThreads(const ClientOptions& options) {
    if (options.addresses.empty()) return absl::InvalidArgumentError("addresses is empty");
    if (options.thread_count == 0 || options.thread_count > options.max_pending_query_count) {
      return absl::InvalidArgumentError("thread_count must be from 1 to max_pending_query_count");
    }
    ASSIGN_OR_RETURN(
        const auto security,
        LoadSecurity(options, options.token.empty() ? options.write_token : options.token));
    auto write_security = security;
    if (!options.write_token.empty()) {
      ASSIGN_OR_RETURN(write_security, LoadSecurity(options, options.write_token));
    }
    routes.emplace(options, security);
    while (threads.size() < options.thread_count) {
      ASSIGN_OR_RETURN(auto thread, ClientThread::Start(options, security, write_security, *routes,
                                                        /*reports_addresses=*/threads.empty()));
      threads.push_back(std::move(thread));
    }
    write_sender = std::make_unique<WriteSender>(options, write_security, *routes);
    return absl::OkStatus();
  }

  ClientThread& ChooseThread() { return *threads[next_thread++ % threads.size()]; }

  void StartSearch(v1::SearchRequest request, TimePoint deadline,
                   ClientThread::ResultCallback on_result) {
    Route route = routes->RouteRequest(request);
    ChooseThread().Search(std::move(request), std::move(route), deadline, std::move(on_result));
  }

  // A callback may start a call on any thread, so none may exit before all have cancelled theirs.
  ~State() {
    for (const auto& thread : threads) thread->CancelQueries();
    if (write_sender != nullptr) write_sender->CancelWrites();
  }

  std::optional<RouteDirectory> routes;
  std::vector<std::unique_ptr<ClientThread>> threads;
  std::unique_ptr<WriteSender> write_sender;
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
  const TimePoint deadline = GetDeadline(query.timeout);
  auto result = WaitForResult<SearchResult>(
      [&](auto on_result) { SearchAsync(query, std::move(on_result)); });
  // This thread may have been woken late.
  if (!result.ok() || Clock::now() <= deadline) return result;
  return {.code = ErrorCode::kDeadlineExceeded,
          .error_message = "no answer within the timeout",
          .is_retryable = true,
          .attempt_count = result.attempt_count};
}

void Client::SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) {
  const TimePoint deadline = GetDeadline(query.timeout);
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

GetResult Client::Get(const GetQuery& query) {
  return WaitForResult<GetResult>([&](auto on_result) { GetAsync(query, std::move(on_result)); });
}

void Client::GetAsync(const GetQuery& query, std::function<void(GetResult)> on_result) {
  const TimePoint deadline = GetDeadline(query.timeout);
  state_->ChooseThread().Get(CreateGetRequest(query), deadline, std::move(on_result));
}

void Client::GetSerialized(std::string_view request, std::function<void(GetResult)> on_result) {
  v1::GetRequest message;
  if (!message.ParseFromString(request)) {
    return on_result(
        CreateErrorResult<GetResult>(absl::InvalidArgumentError("request is not a GetRequest")));
  }
  const TimePoint deadline = GetDeadline(std::chrono::microseconds(message.timeout_us()));
  state_->ChooseThread().Get(std::move(message), deadline, std::move(on_result));
}

WriteResult Client::Upsert(const WriteBatch& batch) {
  return WaitForWrite(*this, WriteOperation::kUpsert, batch);
}

WriteResult Client::Update(const WriteBatch& batch) {
  return WaitForWrite(*this, WriteOperation::kUpdate, batch);
}

WriteResult Client::Delete(const WriteBatch& batch) {
  return WaitForWrite(*this, WriteOperation::kDelete, batch);
}

WriteResult Client::GetRevision(std::string_view index, std::chrono::microseconds timeout) {
  // A batch without ids changes nothing.
  return Update({.index = index, .timeout = timeout});
}

void Client::WriteAsync(WriteOperation operation, const WriteBatch& batch,
                        std::function<void(WriteResult)> on_result) {
  const TimePoint deadline = GetDeadline(batch.timeout);
  absl::StatusOr<v1::WriteRequest> request = CreateWriteRequest(batch);
  if (!request.ok()) return on_result(CreateErrorResult<WriteResult>(request.status()));
  state_->write_sender->SendWrite(operation, *std::move(request), deadline, std::move(on_result));
}

void Client::WriteSerialized(WriteOperation operation, std::string_view request,
                             std::span<const float> vectors,
                             std::function<void(WriteResult)> on_result) {
  const TimePoint start_time = Clock::now();
  v1::WriteRequest message;
  const absl::Status status = message.ParseFromString(request)
                                  ? ValidateWriteSize(message.ids_size(), vectors.size_bytes())
                                  : absl::InvalidArgumentError("request is not a WriteRequest");
  if (!status.ok()) return on_result(CreateErrorResult<WriteResult>(status));
  message.mutable_vectors()->Add(vectors.begin(), vectors.end());
  const TimePoint deadline = start_time + std::chrono::microseconds(message.timeout_us());
  state_->write_sender->SendWrite(operation, std::move(message), deadline, std::move(on_result));
}

}  // namespace flashvec

#include "serve/shard/shard_service.h"

#include <chrono>
#include <utility>

#include <absl/strings/str_format.h>
#include <asio/post.hpp>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// Admission control keeps the count far lower unless timeouts are long.
constexpr size_t kMaxRequestCount = 4096;

}  // namespace

ShardEndpoint::RequestId ShardService::Send(pb::NodeMethod method, const pb::ShardRequest& request,
                                            Callback on_response) {
  const RequestId id = Register(std::make_unique<Request>(
      Request{.method = method, .message = request, .on_response = std::move(on_response)}));
  asio::post(context_.io, [this, id] { Execute(id); });
  return id;
}

ShardEndpoint::RequestId ShardService::Receive(pb::NodeMethod method, std::string_view request,
                                               Callback on_response) {
  auto received = std::make_unique<Request>(
      Request{.method = method, .is_from_peer = true, .on_response = std::move(on_response)});
  const bool is_valid = received->message.ParseFromString(request);
  const RequestId id = Register(std::move(received));
  if (is_valid) {
    Execute(id);
  } else {
    Finish(id, absl::InvalidArgumentError("the request is not a valid ShardRequest"));
  }
  return id;
}

void ShardService::Cancel(RequestId id) {
  // Destroying a job may cancel other requests, so it must first leave the map.
  const auto entry = requests_.extract(id);
}

void ShardService::CancelAll() { std::exchange(requests_, {}); }

ShardEndpoint::RequestId ShardService::Register(std::unique_ptr<Request> request) {
  request->arrival_time = Clock::now();
  requests_.emplace(++last_request_id_, std::move(request));
  return last_request_id_;
}

absl::StatusOr<ShardScope> ShardService::Validate(const Request& request) {
  const pb::ShardRequest& message = request.message;
  if (requests_.size() > kMaxRequestCount) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("overloaded: %d shard requests are running", kMaxRequestCount));
  }
  ASSIGN_OR_RETURN(const IndexView* index, context_.view->FindIndex(message.index()));
  const bool is_search_step = request.method == pb::NODE_METHOD_SCORE_GROUPS ||
                              request.method == pb::NODE_METHOD_SCAN_LISTS;
  const LoadedVersion* version = index->FindVersion(message.version());
  if (version == nullptr || version->data->list_set_id() != message.list_set_id() ||
      message.shard() >= version->shards.size() ||
      (request.is_from_peer && is_search_step &&
       version->shards[message.shard()].local == nullptr)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the node does not hold shard %d of version %d of index \"%s\"",
                        message.shard(), message.version(), message.index()));
  }
  const bool needs_query = is_search_step || request.method == pb::NODE_METHOD_COPY_REGION;
  const size_t dimension = version->data->codec().dimension();
  if (needs_query &&
      (std::cmp_not_equal(message.query_size(), dimension) || message.limit() == 0)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "query has dimension %d and limit is %d; expected dimension %d and a positive limit",
        message.query_size(), message.limit(), dimension));
  }
  const Duration timeout = std::chrono::microseconds(message.timeout_us());
  return ShardScope{.pinned = {.view = context_.view, .index = index, .version = version},
                    .shard = message.shard(),
                    .deadline = request.arrival_time + timeout,
                    .priority = context_.backlog.RecordRequest(timeout, request.arrival_time)};
}

void ShardService::Execute(RequestId id) {
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) return;
  Request& request = *entry->second;
  absl::StatusOr<ShardScope> scope = Validate(request);
  if (!scope.ok()) return Finish(id, scope.status());
  const std::shared_ptr<ShardJob> job = request.job = CreateShardJob(
      request.method,
      {.context = context_,
       .buffers = buffers_,
       .request = request.message,
       .scope = *std::move(scope),
       .on_done = [this, id](absl::Status status) { Finish(id, std::move(status)); }});
  job->Start();
}

void ShardService::Finish(RequestId id, absl::Status status) {
  // The job ends first, so that the response carries a load that no longer includes it.
  Callback on_response = std::move(requests_.extract(id).mapped()->on_response);
  if (status.ok()) {
    on_response(&buffers_.response);
  } else {
    on_response(std::move(status));
  }
}

}  // namespace flashvec

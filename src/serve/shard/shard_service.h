#pragma once

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "serve/context/thread_context.h"
#include "serve/peers/shard_endpoint.h"
#include "serve/shard/shard_jobs.h"

namespace flashvec {

// Executes the shard requests of other nodes and of this thread's own queries. Not thread-safe.
class ShardService final : public ShardEndpoint {
 public:
  explicit ShardService(ThreadContext& context) : context_(context) {}

  // For this thread's queries. The work starts on the next turn of the event loop, after the
  // requests to other nodes have left. `request` need not be for a shard that this node holds.
  RequestId Send(pb::NodeMethod method, const pb::ShardRequest& request,
                 Callback on_response) override;

  // For another node's serialized request. May run `on_response` before it returns.
  RequestId Receive(pb::NodeMethod method, std::string_view request, Callback on_response);

  void Cancel(RequestId id) override;

  size_t GetRunningCount() const { return requests_.size(); }

  // Drops all requests without running their callbacks.
  void CancelAll();

 private:
  struct Request {
    pb::NodeMethod method = pb::NODE_METHOD_UNSPECIFIED;
    pb::ShardRequest message;
    TimePoint arrival_time;
    bool is_from_peer = false;
    Callback on_response;
    // Refers to `message`. Shared so that a job that finishes within Start outlives that call.
    std::shared_ptr<ShardJob> job;
  };

  RequestId Register(std::unique_ptr<Request> request);
  absl::StatusOr<ShardScope> Validate(const Request& request);
  void Execute(RequestId id);
  void Finish(RequestId id, absl::Status status);

  ThreadContext& context_;
  JobBuffers buffers_;
  absl::flat_hash_map<RequestId, std::unique_ptr<Request>> requests_;
  RequestId last_request_id_ = 0;
};

}  // namespace flashvec

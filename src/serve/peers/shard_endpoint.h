#pragma once

#include <cstdint>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/peer.pb.h"

namespace flashvec {

// Something that executes shard requests: another node, or this one. Not thread-safe.
class ShardEndpoint {
 public:
  using RequestId = uint64_t;
  // The response is valid until the callback returns, and the callback may take its contents.
  using Callback = absl::AnyInvocable<void(absl::StatusOr<pb::ShardResponse*> response)>;

  virtual ~ShardEndpoint() = default;

  // Runs `on_response` exactly once unless the request is cancelled, and never within this call.
  virtual RequestId Send(pb::NodeMethod method, const pb::ShardRequest& request,
                         Callback on_response) = 0;

  // Does nothing for a finished request.
  virtual void Cancel(RequestId id) = 0;
};

}  // namespace flashvec

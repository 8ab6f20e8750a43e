// The interface between ShardService and the execution of one shard request.
#pragma once

#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/status.h>

#include "flashvec/internal/peer.pb.h"
#include "index/routing/group_block.h"
#include "index/scan/shard_scanner.h"
#include "serve/context/thread_context.h"

namespace flashvec {

// Buffers that one thread's jobs reuse.
struct JobBuffers {
  std::vector<ShardScanner> idle_scanners;
  ShardResult scan_result;
  std::vector<ScoredList> scored_lists;
  // A job fills this immediately before it finishes.
  pb::ShardResponse response;
};

struct JobEnvironment {
  ThreadContext& context;
  JobBuffers& buffers;
  const pb::ShardRequest& request;
  ShardScope scope;
  // With OK, the answer is in `buffers.response`. May destroy the job.
  absl::AnyInvocable<void(absl::Status)> on_done;
};

// Destruction cancels the job.
class ShardJob {
 public:
  virtual ~ShardJob() = default;

  // Calls `on_done` exactly once, possibly before returning.
  virtual void Start() = 0;
};

}  // namespace flashvec

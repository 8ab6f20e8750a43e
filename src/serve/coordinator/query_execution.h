#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "index/query/query_plan.h"
#include "serve/calls/replica_call.h"
#include "serve/context/thread_context.h"
#include "serve/hot_spots/hot_region_tracker.h"
#include "serve/hot_spots/hot_spot_takeover.h"

namespace flashvec {

// A validated query and the version that will answer it.
struct AdmittedQuery {
  PinnedVersion pinned;
  // The query vector is canonical.
  const v1::SearchRequest* request = nullptr;
  TimePoint deadline;
};

// Drives a QueryPlan over the cluster: each step becomes one ReplicaCall per shard. Reusable, and
// not thread-safe.
class QueryExecution {
 public:
  struct Callbacks {
    // Called once the probe model has chosen the lists, with their total size.
    absl::AnyInvocable<void(size_t byte_count)> on_planned;
    // Called last. With OK, the answer is ready for WriteResponse.
    absl::AnyInvocable<void(absl::Status)> on_done;
  };

  QueryExecution(ThreadContext& context, HotSpotTakeover& takeover, HotRegionTracker& hot_regions,
                 Callbacks callbacks)
      : context_(context),
        takeover_(takeover),
        hot_regions_(hot_regions),
        callbacks_(std::move(callbacks)) {}

  // May call `on_done` before it returns. What `query` points to must stay alive until Reset.
  void Start(AdmittedQuery query);

  void WriteResponse(v1::SearchResponse& response) const;

  // Cancels a running query and releases its version.
  void Reset();

 private:
  absl::Status StartStep();
  void RecordPlan();
  absl::Status PrepareCall(const ShardTask& task, ReplicaCall& call, TimePoint now);
  absl::Status AcceptResponse(ShardTask& task, const absl::StatusOr<pb::ShardResponse*>& response);
  void HandleResponse(ShardTask& task, const absl::StatusOr<pb::ShardResponse*>& response);

  ThreadContext& context_;
  HotSpotTakeover& takeover_;
  HotRegionTracker& hot_regions_;
  Callbacks callbacks_;

  AdmittedQuery query_;
  QueryPlan plan_;
  // Element i serves task i of the current step.
  std::vector<std::unique_ptr<ReplicaCall>> calls_;
  size_t running_call_count_ = 0;
  absl::InlinedVector<MemberIndex, 16> involved_members_;
  size_t drive_read_count_ = 0;
  size_t drive_byte_count_ = 0;
  std::vector<uint64_t> cache_replica_keys_;
};

}  // namespace flashvec

// One request to whichever replica of a shard answers first.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/peer.pb.h"
#include "serve/context/thread_context.h"
#include "serve/context/ticker.h"

namespace flashvec {

enum class LocalExecution {
  kNever,
  kIfReplica,
  // This node can run the request from its cache although it does not hold the shard.
  kTakeOver,
};

// Tries the replicas in order of health, load and distance. It fails over as soon as one fails, and
// hedges when one takes longer than its load predicts or its drives stall. Shard requests
// are deterministic, so the response does not depend on who answers. Reusable, and not thread-safe.
class ReplicaCall final : private TickListener {
 public:
  // Errors: RESOURCE_EXHAUSTED if the replicas are overloaded, DEADLINE_EXCEEDED just
  // before the deadline, otherwise UNAVAILABLE. The callback may destroy or reuse the call.
  using Callback = ShardEndpoint::Callback;

  explicit ReplicaCall(ThreadContext& context) : TickListener(context.ticker), context_(context) {}
  ~ReplicaCall() override { Cancel(); }

  // Step 1. Returns the request, in which the caller sets `block_ids`, `query` and `limit`.
  pb::ShardRequest& Prepare(ShardScope scope, pb::NodeMethod method);

  // Step 2. Orders the replicas; between similar loads it prefers the nodes in `involved_members`,
  // which the query has already reached. Returns the first choice, or RESOURCE_EXHAUSTED if that
  // one cannot finish before the deadline, or UNAVAILABLE if there is no replica or all have been
  // silent for longer than the time until the deadline.
  absl::StatusOr<MemberIndex> ChooseReplica(LocalExecution local_execution,
                                            std::span<const MemberIndex> involved_members,
                                            TimePoint now);

  // Step 3. Runs `on_done` exactly once unless the call is cancelled, and never within this call.
  void Start(Callback on_done);

  // Also releases the version. Does nothing for a finished call.
  void Cancel();

 private:
  struct Attempt {
    MemberIndex member = kLocalMember;
    std::shared_ptr<Peer> peer;  // Null for kLocalMember.
    Duration load{};
    Duration penalty{};
    // Set when the attempt starts.
    ShardEndpoint::RequestId request_id = 0;
    TimePoint start_time;
    bool is_running = false;
  };

  void AddAttempt(MemberIndex member, Duration penalty,
                  std::span<const MemberIndex> involved_members, TimePoint now);
  bool AreDrivesStalled(const Attempt& attempt, TimePoint now) const;
  bool ReadsLists() const;
  Duration EstimateServiceTime() const;
  Duration ComputeHedgeDelay(TimePoint now) const;
  ShardEndpoint& GetEndpoint(const Attempt& attempt) const;
  void StartNextAttempt();
  void HandleResponse(size_t attempt_index, absl::StatusOr<pb::ShardResponse*> response);
  void OnTick(TimePoint tick_time) override;
  void Finish(absl::StatusOr<pb::ShardResponse*> response);

  ThreadContext& context_;
  ShardScope scope_;
  pb::NodeMethod method_ = pb::NODE_METHOD_UNSPECIFIED;
  pb::ShardRequest request_;
  Callback on_done_;
  absl::InlinedVector<Attempt, 3> attempts_;
  size_t started_count_ = 0;
  // How long the latest attempt may take before the next one starts beside it.
  Duration hedge_delay_{};
  absl::Status error_;
};

}  // namespace flashvec

#pragma once

#include <cstdint>
#include <memory>

#include "dispatch/admission_queue.h"
#include "flashvec/internal/peer.pb.h"
#include "index/attributes/code_filter.h"
#include "rpc/native/frame.h"
#include "rpc/retryable.h"
#include "serve/state/serving_view.h"
#include "serve/state/version_data.h"

namespace flashvec {

struct DeltaSnapshot;  // serve/delta/version_delta.h

// A version that stays loaded, drive extents included, for as long as this exists.
struct PinnedVersion {
  const VersionData& data() const { return *version->data; }
  // The one that an answer names.
  uint64_t GetRevision() const;
  // Sets the fields that name what the answer came from.
  void DescribeAnswer(v1::SearchResponse& response) const;

  // Returns null for a filter without conditions, or the errors of CodeFilter::Compile. The result
  // sees the attribute updates up to the revision of `request`, or else of `delta`.
  absl::StatusOr<std::unique_ptr<const CodeFilter>> CompileFilter(
      const v1::Filter& filter, const pb::ShardRequest* request = nullptr) const;

  std::shared_ptr<const ServingView> view;
  const IndexView* index = nullptr;
  const LoadedVersion* version = nullptr;
  // Null if the work does not depend on any write.
  std::shared_ptr<const DeltaSnapshot> delta;
};

// Where, and by when, work on one shard is done.
struct ShardScope {
  const ShardRoute& route() const { return pinned.version->shards[shard]; }
  const VersionData& data() const { return pinned.data(); }

  // Calls a lookup method of LocalShard on this shard or, if that is not local, on the local shards
  // with the partition of `id`, since overlapping shards have identical blocks. Accepts any id.
  template <typename Id, typename Result>
  Result FindLocalBlock(Result (LocalShard::*find)(Id) const, Id id) const {
    if (route().local != nullptr) return (*route().local.*find)(id);
    if (id.partition >= data().shard_map().partition_count()) return {};
    for (const PartitionCopy& copy : data().shard_map().GetCopies(id.partition)) {
      const LocalShard* other = pinned.version->shards[copy.shard].local.get();
      if (const Result result = other != nullptr ? (other->*find)(id) : Result()) return result;
    }
    return {};
  }

  // Returns RESOURCE_EXHAUSTED, which is not retryable, above `max_tuple_bytes`.
  absl::Status CheckTupleBytes(size_t byte_count) const {
    if (byte_count <= max_tuple_bytes) return absl::OkStatus();
    return MarkNotRetryable(absl::ResourceExhaustedError(
        "the attributes of the candidates exceed the limit of a message"));
  }

  const PinnedVersion& pinned;
  uint32_t shard = 0;
  TimePoint deadline;
  Priority priority = Priority::kInteractive;
  // For the attributes of the results of one call. The default is that of a message.
  size_t max_tuple_bytes = ConnectionLimits().max_message_bytes;
};

}  // namespace flashvec

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "flashvec/v1/search.pb.h"
#include "index/query/shard_task.h"
#include "serve/coordinator/full_groups.h"
#include "serve/coordinator/phase_timer.h"
#include "serve/peers/shard_scope.h"

namespace flashvec {

struct UpdatedRows;  // serve/coordinator/updated_rows.h

// What the NodeQueue did with a query.
struct NodeAdmission {
  // A refused query is still validated, counted and possibly forwarded, but does not run here.
  absl::Status status;
  // The wait that caused a refusal on arrival.
  Duration expected_wait{0};
  Duration queue_time{0};
};

// One search, from its arrival on a serving thread to its answer.
struct Query {
  // Work on a shard fails this early, which is about the time to merge and send an answer.
  static constexpr Duration kReplyMargin = std::chrono::microseconds(200);
  // Lookups in the store are slow and fail in its outages, so they only protect the node's memory.
  static constexpr size_t kMaxTupleBytesBeforeStoreReads = size_t{256} << 20;

  ShardScope CreateScope(uint32_t shard) const {
    ShardScope scope = {.pinned = pinned,
                        .shard = shard,
                        .deadline = deadline - kReplyMargin,
                        .priority = priority};
    // This node's own scans need no message. Their limit only chooses lookups instead.
    if (!CanLookUpAttributes()) {
      scope.max_tuple_bytes = SIZE_MAX;
    } else if (!pinned.data().manifest().id_index().is_on_drives()) {
      scope.max_tuple_bytes = kMaxTupleBytesBeforeStoreReads;
    }
    return scope;
  }

  // Whether the scans return attributes that lookups could provide instead.
  bool CanLookUpAttributes() const {
    return !returned_columns.empty() && !looks_up_attributes &&
           pinned.data().manifest().has_id_index();
  }

  // A node is usually only milliseconds behind. The wait leaves the client time for another node.
  Duration GetMaxCatchUpWait() const { return (deadline - arrival_time) / 4; }

  // See QuerySpec::request_vectors.
  std::span<const float> GetRequestVectors() const {
    if (request.vector_count() < 2) return {};
    return request.query();
  }

  // Also has the filter, the attribute columns and the request vectors.
  pb::ShardRequest CreateShardRequest(std::span<const float> vector) const {
    pb::ShardRequest result;
    result.mutable_query()->Assign(vector.begin(), vector.end());
    result.mutable_attribute_columns()->Assign(attribute_columns.begin(), attribute_columns.end());
    const std::span<const float> request_vectors = GetRequestVectors();
    result.mutable_request_vectors()->Assign(request_vectors.begin(), request_vectors.end());
    if (filter == nullptr) return result;
    *result.mutable_filter() = request.filter();
    result.set_revision(filter->revision());
    result.mutable_updated_shares()->Assign(filter->updated_shares().begin(),
                                            filter->updated_shares().end());
    return result;
  }

  // Validation makes its vectors canonical.
  v1::SearchRequest request;
  google::protobuf::RepeatedField<float> original_vector = request.query();
  TimePoint arrival_time;
  TimePoint deadline;
  PhaseTimer timer{arrival_time};
  Priority priority = Priority::kInteractive;
  NodeAdmission admission;
  // By another node, which counts the query in its metrics.
  bool is_forwarded = false;
  // The repetition of a query, which only fills the cache.
  bool copies_blocks = false;
  // Set while it runs: whether its region is hot, and whether another node had to run a task.
  bool is_hot = false;
  bool lacks_blocks = false;
  PinnedVersion pinned;
  // That of `request`, if it has one, for the pinned version.
  std::unique_ptr<const CodeFilter> filter;
  // Set by LoadUpdatedRows.
  std::shared_ptr<UpdatedRows> updated_rows;
  // The indices of the request's `return_attributes`.
  std::vector<uint32_t> returned_columns;
  // Those that the scans return: that of `group_by`, if any, and then `returned_columns`, unless
  // the query `looks_up_attributes`.
  std::vector<uint32_t> attribute_columns;
  bool looks_up_attributes = false;
  // Set if the response of a scan was too large for a message.
  bool has_oversized_scan = false;
  FullGroups full_groups;
  // Set if the plan must run again, with other full groups, attribute columns or `may_be_partial`.
  bool needs_next_round = false;
  bool may_be_partial = true;
  // Those among the results of its scans so far.
  absl::flat_hash_set<uint64_t> hidden_ids;
  // A scan that runs after the query's refusal, only to update the ScanTimeEstimator.
  std::optional<ShardTask> timing_scan;
  v1::SearchResponse response;
};

}  // namespace flashvec

// Answers the requests of client_routing.proto; see journal/client-routing.md.
#pragma once

#include <mutex>

#include <absl/status/statusor.h>

#include "flashvec/internal/client_routing.pb.h"
#include "serve/state/serving_view.h"
#include "util/clock.h"

namespace flashvec {

absl::StatusOr<pb::GetNodeKeyResponse> GetNodeKey(const ServingView& view);

// Needs no lease, so that a node that refuses queries can still name the others.
absl::StatusOr<pb::ListNodesResponse> ListNodes(const ServingView& view);

// Returns the errors that a search of the same index and model tag would.
absl::StatusOr<pb::GetPlacementResponse> GetPlacement(const ServingView& view,
                                                      const pb::GetPlacementRequest& request);

// Serves home tables in chunks, at a limited rate for the whole node, so that any number of
// clients can download a new table without delaying queries. Thread-safe.
class RoutingTableServer {
 public:
  // Returns NOT_FOUND if `view` lacks the table, and OUT_OF_RANGE for an offset outside it.
  absl::StatusOr<pb::GetTableChunkResponse> GetChunk(const ServingView& view,
                                                     const pb::GetTableChunkRequest& request,
                                                     TimePoint now);

 private:
  std::mutex mutex_;
  TimePoint next_chunk_time_;
};

}  // namespace flashvec

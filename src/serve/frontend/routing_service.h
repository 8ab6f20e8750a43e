// Answers the requests of client_routing.proto; see journal/client-routing.md.
#pragma once

#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/client_routing.pb.h"
#include "serve/state/serving_view.h"
#include "util/clock.h"

namespace flashvec {

absl::StatusOr<pb::GetNodeKeyResponse> GetNodeKey(const ServingView& view);

// Returns the errors that a search of the same index and model tag would.
absl::StatusOr<pb::GetPlacementResponse> GetPlacement(const ServingView& view,
                                                      const pb::GetPlacementRequest& request);

// Serves routing tables in chunks, at a limited rate for the whole node, so that any number of
// clients can download a new table without delaying queries. A table is serialized on a thread of
// its own when it is first requested. Thread-safe; only the destructor blocks.
class RoutingTableServer {
 public:
  // Returns NOT_FOUND if `view` lacks the table, and OUT_OF_RANGE for an offset outside it.
  absl::StatusOr<pb::GetTableChunkResponse> GetChunk(const ServingView& view,
                                                     const pb::GetTableChunkRequest& request,
                                                     TimePoint now);

  // Frees the tables that no client has requested recently.
  void ReleaseIdleTables(TimePoint now);

 private:
  struct SerializedTable {
    std::string bytes;
    uint64_t checksum = 0;
  };

  struct Entry {
    std::shared_future<SerializedTable> table;
    TimePoint request_time;
  };

  static SerializedTable SerializeTable(const VersionData& version);

  std::mutex mutex_;
  // By table id.
  std::map<uint64_t, Entry> entries_;
  TimePoint next_chunk_time_;
};

}  // namespace flashvec

#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "flashvec/internal/peer.pb.h"
#include "index/delta/row_search.h"
#include "index/query/query_plan.h"
#include "serve/peers/shard_scope.h"
#include "serve/shard/computation_offloader.h"
#include "util/object_pool.h"

namespace flashvec {

// Returns the id's last key after `after_revision` and up to `revision`. `updates` is by attribute.
std::optional<std::string_view> FindUpdatedKey(std::span<const ColumnUpdates> updates,
                                               uint32_t column_index, uint64_t id,
                                               uint64_t after_revision, uint64_t revision);

// Returns the `attribute_columns` of `request` at its revision, for a row that got `row_tuple` at
// `row_revision`.
std::string CreateResultTuple(uint64_t id, std::string_view row_tuple, uint64_t row_revision,
                              const pb::ShardRequest& request,
                              std::span<const ColumnUpdates> updates);

void AppendResults(WrittenRowResults source, WrittenRowResults& results);

// Searches the written rows that this node holds, for its own queries and for other nodes'. Not
// thread-safe.
class WrittenRowSearcher {
 public:
  WrittenRowSearcher(EventLoop& loop, ComputationOffloader& offloader)
      : loop_(loop), offloader_(offloader) {}

  // Appends the results of `request`, which is one of NODE_METHOD_SEARCH_WRITTEN_ROWS, in any
  // order. `filter` is null or the request's.
  Task<absl::Status> SearchRows(ShardScope scope, const RowSnapshot& rows,
                                const pb::ShardRequest& request, const CodeFilter* filter,
                                WrittenRowResults& results);

 private:
  EventLoop& loop_;
  ComputationOffloader& offloader_;
  ObjectPool<RowSearch> searches_{/*max_idle_count=*/4};
};

}  // namespace flashvec

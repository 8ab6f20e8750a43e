// The rows that a filter's scans omit because they match only by an attribute update; see
// CodeFilter::NeedsLookups. The coordinator gets them from the id index, keeps them for later
// queries, and computes their exact distances.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "index/query/query_plan.h"
#include "serve/coordinator/query.h"
#include "serve/delta/stored_row_cache.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

struct UpdatedRows {
  // Keeps `rows` alive.
  std::shared_ptr<StoredRowTable> table;
  // They may repeat, and may be ineligible. The vectors are like those of written rows.
  std::vector<const CachedRow*> rows;
  // Whether `rows` is still incomplete.
  bool lacks_rows = false;
};

// Sets `query.updated_rows` if its filter needs them and it has none yet, and adds the reads to its
// cost. After an error, the rows that it has read stay in the cache.
Task<absl::Status> LoadUpdatedRows(ShardSearcher& searcher, Query& query);

// Continues LoadUpdatedRows for a query that has failed in it, so that a later one succeeds.
Task<> CacheUpdatedRows(ShardSearcher& searcher, Query query);

// Appends to `results` the nearest eligible ones of those rows, as WrittenRowSearcher::SearchRows
// does for the same `request`.
Task<absl::Status> SearchUpdatedRows(ShardSearcher& searcher, const Query& query,
                                     const pb::ShardRequest& request, WrittenRowResults& results);

}  // namespace flashvec

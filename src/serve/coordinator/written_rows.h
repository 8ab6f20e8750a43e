// The parts of a query that concern the writes after its version was built.
#pragma once

#include <vector>

#include "index/query/query_plan.h"
#include "serve/coordinator/query.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Pins a revision of the pinned version. Returns UNAVAILABLE if that is stale or
// below the request's `min_revision`.
absl::Status PinRevision(Query& query);

// The result knows the hidden ids of the scans that were passed to RecordHiddenIds.
WriteEffects GetWriteEffects(const Query& query);
void RecordHiddenIds(const ShardTask& scan, Query& query);

// Fills `task.results` from every shard, and appends the other nodes that answered to `members`.
Task<absl::Status> FindWrittenRows(ShardSearcher& searcher, const Query& query,
                                   WrittenRowTask& task, std::vector<MemberIndex>& members);

}  // namespace flashvec

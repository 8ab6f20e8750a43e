// Finds rows by id: written ones in a delta, and the others in the id index.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/id_index/row_record.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

// The rows of so many ids fit in a message, and their pages are at most about the lists of a query.
size_t GetMaxLookupIdCount(const Codec& codec);

// Returns for each of at most GetMaxLookupIdCount `ids` its row at the pinned revision, or nullopt
// if it is absent or denied. A vector is the original one, not the canonical. Ignores
// `scope.shard`. A version without an id index is FAILED_PRECONDITION.
Task<absl::StatusOr<std::vector<std::optional<DecodedRow>>>> LookUpRows(
    ShardSearcher& searcher, ShardScope scope, std::span<const uint64_t> ids);

// LookUpRows for any number of `ids`, in parts that yield to more urgent work. Passes their rows to
// `visit_row` in order, until that returns false.
Task<absl::Status> VisitRows(ShardSearcher& searcher, ShardScope scope,
                             std::span<const uint64_t> ids,
                             absl::FunctionRef<bool(const std::optional<DecodedRow>&)> visit_row);

// Answers NODE_METHOD_LOOK_UP_ROWS for a shard of this node.
Task<absl::StatusOr<pb::ShardResponse>> AnswerRowLookup(ShardSearcher& searcher, ShardScope scope,
                                                        const pb::ShardRequest& request);

}  // namespace flashvec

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

// Their pages are about as many bytes as the lists of one query.
inline constexpr size_t kMaxLookupIdCount = 128;

// Returns for each of at most kMaxLookupIdCount `ids` its row at the pinned revision, or nullopt if
// it is absent or denied. A vector is the original one, not the canonical. Ignores `scope.shard`.
// A version without an id index is FAILED_PRECONDITION.
Task<absl::StatusOr<std::vector<std::optional<DecodedRow>>>> LookUpRows(
    ShardSearcher& searcher, ShardScope scope, std::span<const uint64_t> ids);

// Answers NODE_METHOD_LOOK_UP_ROWS for a shard of this node.
Task<absl::StatusOr<pb::ShardResponse>> AnswerRowLookup(ShardSearcher& searcher, ShardScope scope,
                                                        const pb::ShardRequest& request);

}  // namespace flashvec

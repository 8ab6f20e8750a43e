// Chooses the copies of upserted rows as a build does, by RowCover. See
// journal/compaction-copies.md.
#pragma once

#include <cstdint>
#include <span>

#include <absl/status/status.h>

#include "build/compaction/entry_records.h"
#include "build/compaction/list_chooser.h"
#include "build/task/task_context.h"
#include "index/clustering/query_exchange.h"

namespace flashvec {

// Adds copies to the upserted ones of `rows`, which are those of `partition` in random order and
// have their primaries. `vectors` are routed rows. A utility above 1 justifies evicting a retained
// copy, and a negative one only fills free room.
absl::Status AddPricedCopies(const TaskContext& context, const pb::VersionManifest& base,
                             const ReceivedQueries& queries, uint32_t partition,
                             ListChooser& chooser, MatrixView vectors, std::span<RowEntries> rows);

}  // namespace flashvec

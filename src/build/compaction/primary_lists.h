#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/status/status.h>

#include "build/compaction/entry_records.h"
#include "index/routing/group_block.h"

namespace flashvec {

// Gives the upserted ones of a partition's `rows` their primaries, beside near retained ones. Each
// list of `groups` keeps about its share of the primaries, because the probe model was fitted to
// those counts. Returns RESOURCE_EXHAUSTED if the lists cannot hold the rows.
absl::Status AddPrimaries(uint32_t partition, std::span<const GroupBlock> groups,
                          size_t list_capacity, MatrixView vectors, std::span<RowEntries> rows);

}  // namespace flashvec

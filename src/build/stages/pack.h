// The steps of packing a partition that do not depend on how its lists were chosen.
#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/status/status.h>

#include "build/stages/proposal_records.h"
#include "build/task/task_context.h"
#include "index/encoding/codec.h"

namespace flashvec {

// The preconditions of FillLists and EncodeList that a faulty task could break.
absl::Status ValidateProposals(const Codec& codec, size_t list_count,
                               const ReceivedProposals& received);

// Appends the value lists and precise lists to `layout`, writes the lists and the group blocks, and
// adds a PartitionSummary. See AppendPreciseLists for `precise_centroids`.
absl::Status WritePartition(const Codec& codec, uint32_t partition, ReceivedProposals& received,
                            PartitionLayout& layout, TaskContext& context,
                            MatrixView precise_centroids = {});

}  // namespace flashvec

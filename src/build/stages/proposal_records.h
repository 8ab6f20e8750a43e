// The payload of BLOB_PROPOSALS: a vector record followed by its proposals to the lists of one
// partition, each a varint of 2 * list index + is_primary and a float32 utility.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/status.h>

#include "build/task/shuffle.h"
#include "build/task/task_context.h"
#include "index/clustering/list_clustering.h"

namespace flashvec {

// Sends each vector once to each partition that it is proposed to. The rows of `proposals` index
// `records` and ascend.
absl::Status WriteProposals(const VectorRecords& records, std::vector<EntryProposal> proposals,
                            ShuffleWriter& writer);

// Returns the proposals in `records`, which were sent to `partition`, by ascending row.
std::vector<EntryProposal> ParseProposals(const VectorRecords& records, const VectorFormat& format,
                                          uint32_t partition);

}  // namespace flashvec

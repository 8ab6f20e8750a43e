// The payload of BLOB_PROPOSALS: a vector record followed by its proposals to the lists of one
// partition, each a varint of 2 * list index + is_primary and a float32 utility. Proposals to the
// vector's own partition need no vector: BLOB_OWN_PROPOSALS has a record of them for each stored
// row, which starts with a varint of the number of other partitions that the row was sent to.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/status.h>

#include "build/task/shuffle.h"
#include "build/task/task_context.h"
#include "index/clustering/list_clustering.h"

namespace flashvec {

// Sends each vector once through `writer` to each other partition that it is proposed to. `records`
// are the stored rows of `partition`, which the rows of `proposals` index in ascending order.
absl::Status WriteProposals(uint32_t partition, const VectorRecords& records,
                            std::vector<EntryProposal> proposals, ShuffleWriter& writer,
                            TaskContext& context);

struct ReceivedProposals {
  // The partition's stored rows and the vectors that were sent to it.
  VectorRecords records;
  // By ascending row of `records`.
  std::vector<EntryProposal> proposals;
  // See TaskSummary. Over all partitions, they are equal if every vector that was sent has the id,
  // components and attributes of a stored row.
  pb::MultisetDigest sent_row_digest;
  pb::MultisetDigest received_row_digest;
};

absl::StatusOr<ReceivedProposals> ReadProposals(const TaskContext& context, uint32_t partition);

}  // namespace flashvec

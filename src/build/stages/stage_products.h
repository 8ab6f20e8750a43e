// Products of one stage that several later stages use.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "build/planning/build_history.h"
#include "build/task/task_context.h"
#include "dataset/id_value.h"
#include "index/clustering/list_clustering.h"
#include "index/clustering/partition_tree.h"
#include "index/encoding/codec.h"
#include "index/encoding/index_space.h"

namespace flashvec {

// For the planner. Each needs the stage that makes the product to be complete.

absl::StatusOr<pb::Blob> GetSnapshotBlob(BuildHistory& history);

// The part of the snapshot that each scan task and each assign task reads.
absl::StatusOr<std::vector<pb::Snapshot>> ReadSnapshotParts(BuildHistory& history);

// The digests and the largest id of the whole input.
absl::StatusOr<pb::TaskSummary> SumScanSummaries(BuildHistory& history);
absl::StatusOr<IdRange> GetScannedIdRange(BuildHistory& history);
// Sums `field` of the summaries of `output`.
pb::MultisetDigest SumDigests(const StageOutput& output,
                              const pb::MultisetDigest& (pb::TaskSummary::*field)() const);
// The rows in those blobs of the merge-writes stage that have one of `kinds`.
absl::StatusOr<pb::Snapshot> DescribeMergedRows(BuildHistory& history,
                                                std::initializer_list<pb::BlobKind> kinds = {
                                                    pb::BLOB_RETAINED_ROWS,
                                                    pb::BLOB_UPSERTED_ROWS});
// See VersionManifest.has_signed_ids.
absl::StatusOr<bool> HasSignedIds(BuildHistory& history);

// Of the latest precision step.
absl::StatusOr<pb::Blob> GetCodecBlob(BuildHistory& history);

struct PartitionTreeBlob {
  pb::Blob blob;
  uint32_t partition_count = 0;
};

// The tree of the partitions, or of the coarse clusters while that is the latest.
absl::StatusOr<PartitionTreeBlob> GetTreeBlob(BuildHistory& history);

// Has the BLOB_STORED_ROWS, which only the first cluster stage writes.
absl::StatusOr<const BlobSet*> GetStoredRowBlobs(BuildHistory& history);

// For tasks that have the blob among their inputs.

absl::StatusOr<Codec> ReadCodec(const TaskContext& context);
// Reads the BLOB_CODEC. Partitions, training and routing take mapped rows and queries.
absl::StatusOr<IndexSpace> ReadIndexSpace(const TaskContext& context);
absl::StatusOr<PartitionTree> ReadPartitionTree(const TaskContext& context);

// The steps before ClusterPartition need no `codec`.
ClusteringOptions GetClusteringOptions(const pb::BuildSpec& spec);
ClusteringOptions GetClusteringOptions(const pb::BuildSpec& spec, const pb::Codec& codec);

}  // namespace flashvec

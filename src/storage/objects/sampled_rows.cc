#include "storage/objects/sampled_rows.h"

#include <string>

#include "index/routing/group_block.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<Matrix> ReadListCentroids(ObjectStore& store, const pb::VersionManifest& manifest) {
  constexpr int kMaxPartitionCount = 8;
  const int stride = 1 + manifest.partitions_size() / kMaxPartitionCount;
  Matrix centroids(0, manifest.dimension());
  for (int partition = 0; partition < manifest.partitions_size(); partition += stride) {
    ASSIGN_OR_RETURN(const auto blocks, ReadGroupBlocks(store, manifest, partition));
    for (const std::string& bytes : blocks) {
      ASSIGN_OR_RETURN(const GroupBlock block, GroupBlock::Parse(manifest.dimension(), bytes));
      centroids.AppendRows(block.centroids().DecodeCentroids());
    }
  }
  return centroids;
}

}  // namespace

absl::StatusOr<Matrix> ReadSampledRows(ObjectStore& store, const pb::VersionManifest& manifest) {
  if (!manifest.has_row_sample()) return ReadListCentroids(store, manifest);
  pb::RowSample sample;
  RETURN_IF_ERROR(ReadMessage(store, manifest.row_sample(), sample));
  const size_t dimension = manifest.dimension();
  return Matrix(MatrixView(sample.values().data(), sample.values().size() / dimension, dimension));
}

}  // namespace flashvec

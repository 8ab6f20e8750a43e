#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

using BlobSpan = std::span<const pb::Blob>;

// Blobs of the same group have the same kind and cover the same keys.
inline std::tuple<pb::BlobKind, uint32_t, uint32_t> GetBlobGroup(const pb::Blob& blob) {
  return {blob.kind(), blob.key(), blob.key_shift()};
}

// The size of the blob, or of the segments that it is an index of.
inline uint64_t GetBlobBytes(const pb::Blob& blob) {
  return blob.indexed_size() > 0 ? blob.indexed_size() : blob.size();
}

// Removes the first group from `blobs`, which are ordered by group and not empty, and returns it.
BlobSpan ConsumeGroup(BlobSpan& blobs);

uint64_t SumBlobBytes(BlobSpan blobs);
uint64_t SumRecordCounts(BlobSpan blobs);

// An immutable set of blobs, ordered by group and then by producer and offset.
class BlobSet {
 public:
  BlobSet() = default;
  explicit BlobSet(std::vector<pb::Blob> blobs);

  BlobSpan GetAll() const { return blobs_; }
  BlobSpan Find(pb::BlobKind kind) const { return Find(kind, 0, UINT32_MAX); }
  // The blobs whose first key is in [first_key, first_key + key_count).
  BlobSpan Find(pb::BlobKind kind, uint32_t first_key, uint32_t key_count = 1) const;
  // Returns FAILED_PRECONDITION unless there is exactly one such blob.
  absl::StatusOr<pb::Blob> FindUnique(pb::BlobKind kind, uint32_t key = 0) const;

 private:
  std::vector<pb::Blob> blobs_;
};

}  // namespace flashvec

#include "build/task/blob_set.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {

BlobSpan ConsumeGroup(BlobSpan& blobs) {
  const auto end = std::ranges::find_if(
      blobs, [&](const pb::Blob& blob) { return GetBlobGroup(blob) != GetBlobGroup(blobs[0]); });
  const BlobSpan group(blobs.begin(), end);
  blobs = blobs.subspan(group.size());
  return group;
}

uint64_t SumBlobBytes(BlobSpan blobs) {
  uint64_t bytes = 0;
  for (const pb::Blob& blob : blobs) bytes += GetBlobBytes(blob);
  return bytes;
}

uint64_t SumRecordCounts(BlobSpan blobs) {
  uint64_t record_count = 0;
  for (const pb::Blob& blob : blobs) record_count += blob.record_count();
  return record_count;
}

BlobSet::BlobSet(std::vector<pb::Blob> blobs) : blobs_(std::move(blobs)) {
  std::ranges::sort(blobs_, {}, [](const pb::Blob& blob) {
    return std::tuple(GetBlobGroup(blob), blob.producer_stage(), blob.producer_index(),
                      blob.offset());
  });
}

BlobSpan BlobSet::Find(pb::BlobKind kind, uint32_t first_key, uint32_t key_count) const {
  const auto find_first = [&](uint64_t key) {
    return std::ranges::lower_bound(blobs_, std::pair(kind, key), {}, [](const pb::Blob& blob) {
      return std::pair(blob.kind(), uint64_t{blob.key()});
    });
  };
  return {find_first(first_key), find_first(uint64_t{first_key} + key_count)};
}

absl::StatusOr<pb::Blob> BlobSet::FindUnique(pb::BlobKind kind, uint32_t key) const {
  const BlobSpan blobs = Find(kind, key);
  if (blobs.size() == 1) return blobs.front();
  return absl::FailedPreconditionError(
      absl::StrFormat("the task outputs have %d blobs of kind %s with key %d; expected 1",
                      blobs.size(), pb::BlobKind_Name(kind), key));
}

}  // namespace flashvec

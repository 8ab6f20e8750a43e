// Lets a task look up the blob of any key, such as the model of a neighboring partition. The
// planner then needs neither to know these keys nor to list thousands of blobs in each task.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "build/task/blob_reader.h"
#include "build/task/blob_set.h"

namespace flashvec {

struct EncodedBlobDirectory {
  // The pages, and then the BlobDirectory message.
  std::string bytes;
  // Of that message, without a key.
  pb::ObjectRef ref;
};

// Returns FAILED_PRECONDITION unless blobs[i] has the key i.
absl::StatusOr<EncodedBlobDirectory> EncodeBlobDirectory(BlobSpan blobs, const BlobReader& reader);

// Reads pages on demand and keeps them. Not thread-safe.
class BlobDirectoryReader {
 public:
  // `store` must outlive the reader.
  BlobDirectoryReader(ObjectStore& store, pb::ObjectRef ref)
      : store_(store), ref_(std::move(ref)) {}

  // Also adds the blob's producer to `reader`. A missing `key` is FAILED_PRECONDITION.
  absl::StatusOr<pb::Blob> FindBlob(uint32_t key, BlobReader& reader);

 private:
  ObjectStore& store_;
  const pb::ObjectRef ref_;
  pb::BlobDirectory directory_;
  absl::flat_hash_map<uint32_t, pb::BlobList> pages_;
};

}  // namespace flashvec

#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "build/task/blob_set.h"
#include "flashvec/internal/build_task.pb.h"
#include "storage/objects/object_store.h"
#include "util/status_macros.h"

namespace flashvec {

// Removes and returns the first of `blobs`, and those after it that closely follow it in the same
// object.
BlobSpan ConsumeNearbyBlobs(BlobSpan& blobs);

// Reads blobs from the objects of committed attempts. Damage is DATA_LOSS that names the producer
// for ClassifyBuildError. The const methods are thread-safe.
class BlobReader {
 public:
  explicit BlobReader(ObjectStore& store) : store_(store) {}

  // Must be called for the producer of every blob that is passed to the other methods.
  void AddProducer(const pb::TaskResult& result);

  bool HasProducer(const pb::Blob& blob) const {
    return producers_.contains({blob.producer_stage(), blob.producer_index()});
  }
  const pb::TaskResult& GetProducer(const pb::Blob& blob) const;
  // What another reader needs of the producers of `blobs`.
  google::protobuf::RepeatedPtrField<pb::TaskResult> ListProducers(
      const google::protobuf::RepeatedPtrField<pb::Blob>& blobs) const;
  pb::ObjectRef GetObjectRef(const pb::Blob& blob) const;
  // The GetObjectRef of BlobSet::FindUnique.
  absl::StatusOr<pb::ObjectRef> FindObjectRef(const BlobSet& blobs, pb::BlobKind kind,
                                              uint32_t key = 0) const;

  absl::StatusOr<std::string> Read(const pb::Blob& blob) const;
  // Reads `blobs`, a result of ConsumeNearbyBlobs, with one request.
  absl::StatusOr<std::vector<std::string>> ReadNearbyBlobs(BlobSpan blobs) const;

  template <typename Message>
  absl::StatusOr<Message> ReadMessage(const pb::Blob& blob) const {
    Message message;
    RETURN_IF_ERROR(Parse(blob, message));
    return message;
  }

 private:
  absl::Status Parse(const pb::Blob& blob, google::protobuf::MessageLite& message) const;

  ObjectStore& store_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, pb::TaskResult> producers_;
};

}  // namespace flashvec

#include "build/task/blob_reader.h"

#include <absl/container/flat_hash_set.h>

#include "build/task/build_error.h"
#include "build/task/task_objects.h"
#include "storage/objects/object_ref.h"

namespace flashvec {

void BlobReader::AddProducer(const pb::TaskResult& result) {
  producers_[{result.id().stage(), result.id().index()}] = result;
}

const pb::TaskResult& BlobReader::GetProducer(const pb::Blob& blob) const {
  return producers_.at({blob.producer_stage(), blob.producer_index()});
}

google::protobuf::RepeatedPtrField<pb::TaskResult> BlobReader::ListProducers(
    const google::protobuf::RepeatedPtrField<pb::Blob>& blobs) const {
  google::protobuf::RepeatedPtrField<pb::TaskResult> producers;
  absl::flat_hash_set<const pb::TaskResult*> listed_results;
  for (const pb::Blob& blob : blobs) {
    const pb::TaskResult& result = GetProducer(blob);
    if (!listed_results.insert(&result).second) continue;
    pb::TaskResult& producer = *producers.Add();
    *producer.mutable_id() = result.id();
    producer.mutable_summary()->set_key(result.summary().key());
  }
  return producers;
}

pb::ObjectRef BlobReader::GetObjectRef(const pb::Blob& blob) const {
  pb::ObjectRef ref;
  ref.set_key(GetObjectKey(GetProducer(blob), GetObjectName(blob)));
  ref.set_offset(blob.offset());
  ref.set_size(blob.size());
  ref.set_checksum(blob.checksum());
  return ref;
}

absl::StatusOr<std::string> BlobReader::Read(const pb::Blob& blob) const {
  absl::StatusOr<std::string> bytes = ReadObjectRef(store_, GetObjectRef(blob));
  RETURN_IF_ERROR(AttributeDataLoss(bytes.status(), GetProducer(blob).id()));
  return bytes;
}

absl::Status BlobReader::Parse(const pb::Blob& blob, google::protobuf::MessageLite& message) const {
  return AttributeDataLoss(flashvec::ReadMessage(store_, GetObjectRef(blob), message),
                           GetProducer(blob).id());
}

}  // namespace flashvec

#include "build/task/blob_reader.h"

#include <absl/strings/match.h>

#include "build/task/build_error.h"
#include "storage/objects/object_ref.h"

namespace flashvec {

void BlobReader::AddProducer(const pb::TaskResult& result) {
  producers_[{result.id().stage(), result.id().index()}] = result;
}

const pb::TaskResult& BlobReader::GetProducer(const pb::Blob& blob) const {
  return producers_.at({blob.producer_stage(), blob.producer_index()});
}

pb::ObjectRef BlobReader::GetObjectRef(const pb::Blob& blob) const {
  pb::ObjectRef ref;
  ref.set_key(GetProducer(blob).summary().key());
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

absl::Status BlobReader::AttributeByObjectKey(const absl::Status& status) const {
  for (const auto& [id, producer] : producers_) {
    if (absl::StrContains(status.message(), producer.summary().key())) {
      return AttributeDataLoss(status, producer.id());
    }
  }
  return status;
}

}  // namespace flashvec

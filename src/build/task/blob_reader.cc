#include "build/task/blob_reader.h"

#include <utility>

#include <absl/container/flat_hash_set.h>

#include "build/task/build_error.h"
#include "build/task/task_objects.h"
#include "storage/objects/object_ref.h"

namespace flashvec {

BlobSpan ConsumeNearbyBlobs(BlobSpan& blobs) {
  // A request costs about as much as this many bytes.
  constexpr uint64_t kMaxGapBytes = 64 << 10;
  // Larger ranges are faster on several connections.
  constexpr uint64_t kMaxRangeBytes = 2 << 20;
  const pb::Blob& first = blobs[0];
  size_t count = 1;
  for (; count < blobs.size(); ++count) {
    const pb::Blob& next = blobs[count];
    const uint64_t end = blobs[count - 1].offset() + blobs[count - 1].size();
    if (next.producer_stage() != first.producer_stage() ||
        next.producer_index() != first.producer_index() ||
        GetObjectName(next) != GetObjectName(first) || next.offset() < end ||
        next.offset() > end + kMaxGapBytes ||
        next.offset() + next.size() > first.offset() + kMaxRangeBytes) {
      break;
    }
  }
  return std::exchange(blobs, blobs.subspan(count)).first(count);
}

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

absl::StatusOr<pb::ObjectRef> BlobReader::FindObjectRef(const BlobSet& blobs, pb::BlobKind kind,
                                                        uint32_t key) const {
  ASSIGN_OR_RETURN(const pb::Blob blob, blobs.FindUnique(kind, key));
  return GetObjectRef(blob);
}

absl::StatusOr<std::string> BlobReader::Read(const pb::Blob& blob) const {
  absl::StatusOr<std::string> bytes = ReadObjectRef(store_, GetObjectRef(blob));
  RETURN_IF_ERROR(AttributeDataLoss(bytes.status(), GetProducer(blob).id()));
  return bytes;
}

absl::StatusOr<std::vector<std::string>> BlobReader::ReadNearbyBlobs(BlobSpan blobs) const {
  std::vector<pb::ObjectRef> refs;
  for (const pb::Blob& blob : blobs) refs.push_back(GetObjectRef(blob));
  absl::StatusOr<std::vector<std::string>> contents = ReadObjectRefs(store_, refs);
  RETURN_IF_ERROR(AttributeDataLoss(contents.status(), GetProducer(blobs[0]).id()));
  return contents;
}

absl::Status BlobReader::Parse(const pb::Blob& blob, google::protobuf::MessageLite& message) const {
  return AttributeDataLoss(flashvec::ReadMessage(store_, GetObjectRef(blob), message),
                           GetProducer(blob).id());
}

}  // namespace flashvec

#include "storage/objects/object_ref.h"

#include <absl/strings/str_cat.h>

#include "util/hash.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "util/streaming_hash.h"

namespace flashvec {
namespace {

constexpr std::string_view kDamagedObjectPayload = "flashvec/damaged-object-key";

absl::Status SetDamagedObjectKey(absl::Status status, std::string_view key) {
  if (absl::IsDataLoss(status)) status.SetPayload(kDamagedObjectPayload, absl::Cord(key));
  return status;
}

absl::Status CheckChecksum(const pb::ObjectRef& ref, uint64_t checksum) {
  if (checksum == ref.checksum()) return absl::OkStatus();
  return SetDamagedObjectKey(
      absl::DataLossError(absl::StrCat("checksum mismatch in object ", ref.key(), " at offset ",
                                       ref.offset(), ", size ", ref.size())),
      ref.key());
}

}  // namespace

absl::Status AddObjectContext(const absl::Status& status, std::string_view key) {
  if (status.ok()) return status;
  return SetDamagedObjectKey(AddContext(status, absl::StrCat("object ", key)), key);
}

std::optional<std::string> GetDamagedObjectKey(const absl::Status& status) {
  return std::optional<std::string>(status.GetPayload(kDamagedObjectPayload));
}

absl::StatusOr<std::string> ReadRequiredRange(ObjectStore& store, const std::string& key,
                                              uint64_t offset, uint64_t size) {
  if (size == 0) return std::string();
  absl::StatusOr<std::string> bytes = store.ReadRange(key, offset, size);
  if (absl::IsNotFound(bytes.status())) bytes = absl::DataLossError(bytes.status().message());
  RETURN_IF_ERROR(SetDamagedObjectKey(bytes.status(), key));
  return bytes;
}

absl::StatusOr<std::string> ReadObjectRef(ObjectStore& store, const pb::ObjectRef& ref) {
  ASSIGN_OR_RETURN(std::string bytes,
                   ReadRequiredRange(store, ref.key(), ref.offset(), ref.size()));
  RETURN_IF_ERROR(CheckChecksum(ref, HashBytes(bytes)));
  return bytes;
}

absl::Status VerifyObjectRef(ObjectStore& store, const pb::ObjectRef& ref) {
  constexpr uint64_t kChunkBytes = 64 << 20;
  StreamingHash checksum;
  for (uint64_t offset = 0; offset < ref.size(); offset += kChunkBytes) {
    ASSIGN_OR_RETURN(const std::string chunk,
                     ReadRequiredRange(store, ref.key(), ref.offset() + offset,
                                       std::min(kChunkBytes, ref.size() - offset)));
    checksum.Append(chunk);
  }
  return CheckChecksum(ref, checksum.GetHash());
}

absl::Status ReadMessage(ObjectStore& store, const pb::ObjectRef& ref,
                         google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, ref));
  if (message.ParseFromString(bytes)) return absl::OkStatus();
  return SetDamagedObjectKey(
      absl::DataLossError(absl::StrCat("object ", ref.key(), " has no ", message.GetTypeName(),
                                       " at offset ", ref.offset())),
      ref.key());
}

absl::StatusOr<std::string> SerializeMessage(const google::protobuf::MessageLite& message) {
  std::string bytes;
  if (message.SerializeToString(&bytes)) return bytes;
  return absl::ResourceExhaustedError(absl::StrCat("a ", message.GetTypeName(), " message has ",
                                                   message.ByteSizeLong(), " bytes; the limit is ",
                                                   kMaxMessageBytes));
}

pb::ObjectRef MakeObjectRef(std::string_view key, uint64_t offset, std::string_view bytes) {
  pb::ObjectRef ref;
  if (!key.empty()) ref.set_key(key);
  ref.set_offset(offset);
  ref.set_size(bytes.size());
  ref.set_checksum(HashBytes(bytes));
  return ref;
}

absl::StatusOr<pb::ObjectRef> WriteObject(ObjectStore& store, std::string_view key,
                                          std::string_view bytes) {
  RETURN_IF_ERROR(store.Write(key, bytes));
  return MakeObjectRef(key, 0, bytes);
}

}  // namespace flashvec

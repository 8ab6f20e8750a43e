#include "storage/objects/object_ref.h"

#include <absl/strings/str_cat.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::string> ReadRequiredRange(ObjectStore& store, const std::string& key,
                                              uint64_t offset, uint64_t size) {
  if (size == 0) return std::string();
  absl::StatusOr<std::string> bytes = store.ReadRange(key, offset, size);
  if (absl::IsNotFound(bytes.status())) return absl::DataLossError(bytes.status().message());
  return bytes;
}

absl::StatusOr<std::string> ReadObjectRef(ObjectStore& store, const pb::ObjectRef& ref) {
  ASSIGN_OR_RETURN(std::string bytes,
                   ReadRequiredRange(store, ref.key(), ref.offset(), ref.size()));
  if (HashBytes(bytes) != ref.checksum()) {
    return absl::DataLossError(absl::StrCat("checksum mismatch in object ", ref.key(),
                                            " at offset ", ref.offset(), ", size ", ref.size()));
  }
  return bytes;
}

absl::Status ReadMessage(ObjectStore& store, const pb::ObjectRef& ref,
                         google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, ref));
  if (message.ParseFromString(bytes)) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("object ", ref.key(), " has no ", message.GetTypeName(),
                                          " at offset ", ref.offset()));
}

absl::StatusOr<pb::ObjectRef> WriteObject(ObjectStore& store, std::string_view key,
                                          std::string_view bytes) {
  RETURN_IF_ERROR(store.Write(key, bytes));
  pb::ObjectRef ref;
  ref.set_key(key);
  ref.set_size(bytes.size());
  ref.set_checksum(HashBytes(bytes));
  return ref;
}

}  // namespace flashvec

#include "storage/objects/object_ref.h"

#include <algorithm>
#include <chrono>
#include <thread>
#include <vector>

#include <absl/strings/str_cat.h>

#include "util/hash.h"
#include "util/parallel.h"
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

absl::Status ParseMessage(const pb::ObjectRef& ref, std::string_view bytes,
                          google::protobuf::MessageLite& message) {
  if (message.ParseFromString(bytes)) return absl::OkStatus();
  return SetDamagedObjectKey(
      absl::DataLossError(absl::StrCat("object ", ref.key(), " has no ", message.GetTypeName(),
                                       " at offset ", ref.offset())),
      ref.key());
}

// One S3 connection delivers about 90 MB/s, and a router can have 15 GB.
constexpr uint64_t kPartBytes = uint64_t{16} << 20;
constexpr size_t kMaxConnectionCount = 32;
// Limits the buffers of the parts in flight to an eighth of the result.
constexpr size_t kMinPartsPerConnection = 8;

absl::StatusOr<std::string> ReadInParts(ObjectStore& store, const pb::ObjectRef& ref) {
  const size_t part_count = (ref.size() + kPartBytes - 1) / kPartBytes;
  const size_t connection_count =
      std::min(part_count / kMinPartsPerConnection, kMaxConnectionCount);
  if (connection_count <= 1) return ReadRequiredRange(store, ref.key(), ref.offset(), ref.size());
  // Fails before the allocation if the object is smaller than `ref` claims.
  RETURN_IF_ERROR(ReadRequiredRange(store, ref.key(), ref.offset() + ref.size() - 1, 1).status());
  std::string bytes(ref.size(), 0);
  std::vector<absl::Status> statuses(connection_count);
  const auto read_parts = [&](size_t first_part) -> absl::Status {
    for (size_t part = first_part; part < part_count; part += connection_count) {
      const uint64_t offset = part * kPartBytes;
      ASSIGN_OR_RETURN(const std::string part_bytes,
                       ReadRequiredRange(store, ref.key(), ref.offset() + offset,
                                         std::min(kPartBytes, ref.size() - offset)));
      std::ranges::copy(part_bytes, &bytes[offset]);
    }
    return absl::OkStatus();
  };
  RunInParallel(connection_count, connection_count, [&](size_t i) { statuses[i] = read_parts(i); });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  return bytes;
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
  ASSIGN_OR_RETURN(std::string bytes, ReadInParts(store, ref));
  RETURN_IF_ERROR(CheckChecksum(ref, HashBytes(bytes)));
  return bytes;
}

absl::StatusOr<std::vector<std::string>> ReadObjectRefs(ObjectStore& store,
                                                        std::span<const pb::ObjectRef> refs) {
  std::vector<std::string> contents;
  if (refs.size() == 1) {
    ASSIGN_OR_RETURN(contents.emplace_back(), ReadObjectRef(store, refs[0]));
    return contents;
  }
  const uint64_t offset = refs[0].offset();
  ASSIGN_OR_RETURN(const std::string range,
                   ReadRequiredRange(store, refs[0].key(), offset,
                                     refs.back().offset() + refs.back().size() - offset));
  for (const pb::ObjectRef& ref : refs) {
    contents.push_back(range.substr(ref.offset() - offset, ref.size()));
    RETURN_IF_ERROR(CheckChecksum(ref, HashBytes(contents.back())));
  }
  return contents;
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
  return ParseMessage(ref, bytes, message);
}

absl::Status ReadMessageWithRetries(ObjectStore& store, const pb::ObjectRef& ref,
                                    google::protobuf::MessageLite& message) {
  absl::StatusOr<std::string> bytes = ReadObjectRef(store, ref);
  for (const int delay_ms : {100, 400}) {
    if (!store.is_remote() || !absl::IsDataLoss(bytes.status())) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
    bytes = ReadObjectRef(store, ref);
  }
  RETURN_IF_ERROR(bytes.status());
  return ParseMessage(ref, *bytes, message);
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

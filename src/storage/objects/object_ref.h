// Checksummed byte ranges of immutable objects. A read returns DATA_LOSS, naming the object, for
// missing, truncated or corrupt bytes, and UNAVAILABLE if the store failed.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// The limit of protobuf.
inline constexpr uint64_t kMaxMessageBytes = INT32_MAX;

// Adds the object `key` to the message of an error and, for DATA_LOSS, to its payloads.
absl::Status AddObjectContext(const absl::Status& status, std::string_view key);

// The object that a DATA_LOSS error of this file or of AddObjectContext is about.
std::optional<std::string> GetDamagedObjectKey(const absl::Status& status);

// Like ObjectStore::ReadRange, but the object must exist. The caller verifies the bytes.
absl::StatusOr<std::string> ReadRequiredRange(ObjectStore& store, const std::string& key,
                                              uint64_t offset, uint64_t size);

absl::StatusOr<std::string> ReadObjectRef(ObjectStore& store, const pb::ObjectRef& ref);

// Like ReadObjectRef for each of `refs`, ascending ranges of one object, but with one request.
absl::StatusOr<std::vector<std::string>> ReadObjectRefs(ObjectStore& store,
                                                        std::span<const pb::ObjectRef> refs);

// Returns the error of ReadObjectRef, if any, holding only part of the range at a time.
absl::Status VerifyObjectRef(ObjectStore& store, const pb::ObjectRef& ref);

// Parses the bytes of `ref` into `message`.
absl::Status ReadMessage(ObjectStore& store, const pb::ObjectRef& ref,
                         google::protobuf::MessageLite& message);

// For an object that callers proceed without if it is missing or damaged. Confirms such a result of
// a remote store by two more reads within 0.5 s.
absl::Status ReadMessageWithRetries(ObjectStore& store, const pb::ObjectRef& ref,
                                    google::protobuf::MessageLite& message);

// Returns RESOURCE_EXHAUSTED beyond kMaxMessageBytes, where SerializeAsString would return an empty
// string, which is a valid message.
absl::StatusOr<std::string> SerializeMessage(const google::protobuf::MessageLite& message);

// Refers to `bytes` at `offset` in the object `key`.
pb::ObjectRef MakeObjectRef(std::string_view key, uint64_t offset, std::string_view bytes);

// Writes `bytes` as the whole object `key`.
absl::StatusOr<pb::ObjectRef> WriteObject(ObjectStore& store, std::string_view key,
                                          std::string_view bytes);

}  // namespace flashvec

// Checksummed byte ranges of immutable objects. A read returns DATA_LOSS, naming the object, for
// missing, truncated or corrupt bytes, and UNAVAILABLE if the store failed.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Like ObjectStore::ReadRange, but the object must exist. The caller verifies the bytes.
absl::StatusOr<std::string> ReadRequiredRange(ObjectStore& store, const std::string& key,
                                              uint64_t offset, uint64_t size);

absl::StatusOr<std::string> ReadObjectRef(ObjectStore& store, const pb::ObjectRef& ref);

// Parses the bytes of `ref` into `message`.
absl::Status ReadMessage(ObjectStore& store, const pb::ObjectRef& ref,
                         google::protobuf::MessageLite& message);

// Writes `bytes` as the whole object `key`.
absl::StatusOr<pb::ObjectRef> WriteObject(ObjectStore& store, std::string_view key,
                                          std::string_view bytes);

}  // namespace flashvec

// The decisions about attributes that depend on their values in all files of a snapshot.
// `memory_bytes` is as in DecodeInParallel.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/snapshot.pb.h"
#include "flashvec/v1/input.pb.h"
#include "index/attributes/attribute_tuple.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// A directory such as country=all is not a partition if its files store only other values. The
// attribute is then null in the files that lack it, however the rows are divided into files.
absl::Status IgnoreContradictedDirectories(ObjectStore& store, uint64_t memory_bytes,
                                           pb::Snapshot& snapshot,
                                           std::vector<std::string>& warnings);

// Returns the types that `options` declares, by attribute, or INVALID_ARGUMENT.
absl::StatusOr<std::map<std::string, KeyType>> ParseAttributeTypes(const v1::InputOptions& options);

}  // namespace flashvec

// The decisions about attributes that depend on their values in all files of a snapshot.
// `memory_bytes` is as in DecodeInParallel.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "flashvec/internal/snapshot.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// A directory such as country=all is not a partition if its files store only other values. The
// attribute is then null in the files that lack it, however the rows are divided into files.
absl::Status IgnoreContradictedDirectories(ObjectStore& store, uint64_t memory_bytes,
                                           pb::Snapshot& snapshot,
                                           std::vector<std::string>& warnings);

}  // namespace flashvec

// Estimates the rows of a version at a later revision, so that the guards against partial exports
// and other embedding spaces compare two versions with the same writes.
#pragma once

#include <cstdint>
#include <span>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

struct LiveRows {
  // Only a sample shows how many of the written ids the version has, so the count is an interval.
  uint64_t min_count = 0;
  uint64_t max_count = 0;
  // The version's row sample with the writes applied. Empty if it has none.
  pb::RowSample sample;
};

// Applies the writes after the base revision of `manifest`, up to `revision`. The sample gains the
// upserted rows among `added_ids`. Applies none if the log lacks some, as it does where a restore
// has raised the revision of an index without writes. Returns the errors of `store`.
absl::StatusOr<LiveRows> EstimateLiveRows(ObjectStore& store, const pb::VersionManifest& manifest,
                                          uint64_t revision,
                                          std::span<const uint64_t> added_ids = {});

}  // namespace flashvec

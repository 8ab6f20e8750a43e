// Reads the primaries of a stored version back from its lists.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "build/writes/write_overlay.h"
#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Calls `consume` on the calling thread with the primary ids of each partition that `writes` do not
// hide, in partition order, and then with the upserted ids. Returns its first error. Reads up to
// `thread_count` partitions at a time.
absl::Status ExportLiveIds(ObjectStore& store, const pb::VersionManifest& manifest,
                           const WriteOverlay& writes, size_t thread_count,
                           absl::FunctionRef<absl::Status(std::span<const uint64_t>)> consume);

struct VerificationReport {
  uint64_t list_count = 0;
  uint64_t primary_count = 0;
  // The primaries that no write hides, and the upserted rows.
  uint64_t live_row_count = 0;
  // Primaries and spill copies.
  uint64_t entry_count = 0;
  uint64_t list_bytes = 0;
};

// Repeats the exactly-once proof: reads every object of the version, checks every checksum, and
// compares the digests of the primary ids and the stored rows with those of the input. Returns
// DATA_LOSS naming the first difference. Memory does not grow with the number of vectors, apart
// from the Router.
absl::StatusOr<VerificationReport> VerifyVersion(ObjectStore& store,
                                                 const pb::VersionManifest& manifest,
                                                 size_t thread_count,
                                                 const WriteOverlay& writes = WriteOverlay(0));

}  // namespace flashvec

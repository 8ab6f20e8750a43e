// Estimates the writes that a stored version lacks.
#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>

#include <absl/status/statusor.h>

#include "flashvec/v1/admin_service.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Whether the writes after the base revision of `version` need more than about `limit_bytes` on a
// node that holds `row_share` of the upserted rows, or upsert more than about `max_upsert_count`
// rows. Lists the log, but reads only a sample of it. Returns the errors of log_reader.h.
absl::StatusOr<bool> ExceedsWriteLimits(ObjectStore& store, std::string_view index,
                                        const v1::VersionSummary& version, double row_share,
                                        uint64_t limit_bytes, double max_upsert_count = HUGE_VAL);

}  // namespace flashvec

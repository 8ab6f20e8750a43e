#include "control/builds/write_backlog.h"

#include <algorithm>
#include <vector>

#include "util/status_macros.h"
#include "writelog/stored_log.h"
#include "writelog/write_cost.h"

namespace flashvec {
namespace {

constexpr size_t kListingPageSize = 1000;
// One segment is read for each such part of the limit that the log has.
constexpr uint64_t kSampleCountPerLimit = 64;

}  // namespace

absl::StatusOr<bool> ExceedsWriteLimits(ObjectStore& store, std::string_view index,
                                        const v1::VersionSummary& version, double row_share,
                                        uint64_t limit_bytes, double max_upsert_count) {
  const StoredLog log(store, index);
  const double max_upsert_bytes =
      max_upsert_count *
      static_cast<double>(sizeof(uint64_t) + sizeof(float) * version.dimension());
  const double sampling_bytes =
      std::min(static_cast<double>(limit_bytes), max_upsert_bytes) / kSampleCountPerLimit;
  double memory_bytes = 0;
  double upsert_count = 0;
  // Those that the next sampled segment stands for, so large segments are always sampled.
  uint64_t log_bytes = 0;
  for (uint64_t revision = UINT64_MAX;;) {
    ASSIGN_OR_RETURN(const std::vector<SegmentObject> objects,
                     log.ListSegments(revision, kListingPageSize));
    for (const SegmentObject& object : objects) {
      if (object.previous_revision < version.base_revision()) return false;
      log_bytes += object.info.size;
      if (static_cast<double>(log_bytes) < sampling_bytes) continue;
      ASSIGN_OR_RETURN(const std::vector<Segment> segments, log.ReadSegments({&object, 1}));
      const double weight = static_cast<double>(log_bytes) / static_cast<double>(object.info.size);
      for (const pb::WriteRecord& record : segments.front().message.records()) {
        const bool ignores_vectors = record.model_tag() != version.model_tag();
        memory_bytes += weight * EstimateWriteCost(record, ignores_vectors).GetBytes(row_share);
        if (record.kind() == pb::WRITE_KIND_UPSERT && !ignores_vectors) {
          upsert_count += weight * record.ids_size();
        }
      }
      if (memory_bytes > static_cast<double>(limit_bytes) || upsert_count > max_upsert_count) {
        return true;
      }
      log_bytes = 0;
    }
    if (objects.size() < kListingPageSize || objects.back().previous_revision == 0) return false;
    revision = objects.back().previous_revision - 1;
  }
}

}  // namespace flashvec

// Divides the drives among the indexes; see journal/drive-quota.md. A quota is the space of one
// version with all of its replicas.
#pragma once

#include <cstdint>
#include <string_view>

#include <absl/status/status.h>

#include "catalog/catalog.h"
#include "control/fleet/placement.h"

namespace flashvec {

// Divides the capacity of `nodes`, and ignores what they hold.
class DriveQuotas {
 public:
  // `catalog` must outlive the object.
  DriveQuotas(const CatalogRecords& catalog, const PlacementNodes& nodes, uint32_t replica_count);

  // The size at which the next build of `model_tag` in `index` aims. Without a quota of the index,
  // that is its max-min fair share of the space for two versions of every tag and one publication.
  uint64_t ComputeBuildBytes(std::string_view index, std::string_view model_tag) const;

  // Returns RESOURCE_EXHAUSTED if `quota_bytes` for `index` would take space that another one uses
  // or has reserved.
  absl::Status CheckQuotaFits(const pb::IndexRecord& index, uint64_t quota_bytes) const;

 private:
  const CatalogRecords& catalog_;
  const uint32_t replica_count_;
  uint64_t usable_bytes_ = 0;
  uint64_t max_default_bytes_ = 0;
};

// Returns RESOURCE_EXHAUSTED if `index` has a quota that `replica_count` replicas of `version`
// exceed.
absl::Status CheckWithinQuota(const pb::IndexRecord& index, uint64_t version,
                              uint32_t replica_count);

}  // namespace flashvec

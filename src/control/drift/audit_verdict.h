#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "flashvec/v1/admin_service.pb.h"
#include "flashvec/v1/node_service.pb.h"

namespace flashvec {

struct AuditVerdict {
  enum class Kind {
    kUndecided,    // Too few audits, or a shortfall that may be noise.
    kOnTarget,     // The estimate is at or above the target.
    kBelowTarget,  // The estimate is below the target by over three standard errors.
  };

  Kind kind = Kind::kUndecided;
  uint64_t query_count = 0;
  double recall_mean = 0;
};

// Pools those of the nodes' `audits` that are of `version` of `index`.
AuditVerdict EvaluateAudits(std::span<const v1::RecallAudit> audits, std::string_view index,
                            const v1::VersionInfo& version);

}  // namespace flashvec

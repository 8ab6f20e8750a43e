#include "index/kernels/simd_target.h"

#include <cstdlib>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <hwy/targets.h>

#include "util/status.h"

namespace flashvec {
namespace {

// Captured before any target is disabled.
const std::vector<int64_t>& GetAvailableTargets() {
  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  return targets;
}

}  // namespace

std::vector<std::string> ListSimdTargets() {
  std::vector<std::string> names;
  for (const int64_t target : GetAvailableTargets()) names.emplace_back(hwy::TargetName(target));
  return names;
}

absl::Status SetSimdTarget(const std::string& name) {
  for (const int64_t target : GetAvailableTargets()) {
    if (!name.empty() && name != hwy::TargetName(target)) continue;
    // Better targets have lower bits.
    hwy::DisableTargets(name.empty() ? 0 : target - 1);
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat("SIMD target is \"%s\"; expected one of %s",
                                                    name, absl::StrJoin(ListSimdTargets(), ", ")));
}

absl::Status SetSimdTargetFromEnvironment() {
  constexpr const char* kVariable = "FLASHVEC_SIMD_TARGET";
  const char* name = std::getenv(kVariable);
  return name == nullptr ? absl::OkStatus() : AddContext(SetSimdTarget(name), kVariable);
}

}  // namespace flashvec

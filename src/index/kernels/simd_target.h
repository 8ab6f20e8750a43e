// Selects the instruction set of all SIMD kernels. By default it is the best that the CPU supports.
// The choice affects speed only: results are identical on every target.
#pragma once

#include <string>
#include <vector>

#include <absl/status/status.h>

namespace flashvec {

// The Highway targets that both this binary and this CPU support, best first, such as "AVX2".
std::vector<std::string> ListSimdTargets();

// Disables the targets that are better than `name`, or none if it is empty. Must not run
// concurrently with a kernel. Returns INVALID_ARGUMENT unless ListSimdTargets() includes `name`.
absl::Status SetSimdTarget(const std::string& name);

// Calls SetSimdTarget with the environment variable FLASHVEC_SIMD_TARGET, if it is set.
absl::Status SetSimdTargetFromEnvironment();

}  // namespace flashvec

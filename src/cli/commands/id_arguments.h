#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

namespace flashvec {

// Returns the ids in `texts`, which are signed or unsigned 64-bit decimals, followed by those in
// the .u64bin or .npy file at `path` unless that is empty.
absl::StatusOr<std::vector<uint64_t>> ReadIdArguments(const std::vector<std::string>& texts,
                                                      const std::string& path);

}  // namespace flashvec

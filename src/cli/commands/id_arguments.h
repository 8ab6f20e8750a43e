#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

namespace flashvec {

// Returns the ids in `texts`, which are signed or unsigned 64-bit decimals, followed by those in
// the file at `path` unless that is empty; see ReadIdList.
absl::StatusOr<std::vector<uint64_t>> ReadIdArguments(const std::vector<std::string>& texts,
                                                      const std::string& path,
                                                      const std::string& id_column);

}  // namespace flashvec

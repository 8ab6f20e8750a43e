// Limits the bytes that new lists may use on each drive of a node. Without a limit, the largest of
// unequal drives would serve all reads of the lists that are written last.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

namespace flashvec {

// Returns the median of `sizes`, so that at least half of the drives have room for every extent.
uint64_t ComputeDriveSizeLimit(std::span<const uint64_t> sizes);

// Returns the same, and stores it at `record_path`, unless that file has a higher limit which as
// many drives still reach as had to when it was stored. Adding drives therefore neither lowers the
// capacity nor spreads an extent over fewer drives. A failure to write the file is logged.
uint64_t UpdateDriveSizeLimit(std::span<const uint64_t> sizes,
                              const std::filesystem::path& record_path);

}  // namespace flashvec

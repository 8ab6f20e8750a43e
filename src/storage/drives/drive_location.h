#pragma once

#include <cstddef>
#include <cstdint>

namespace flashvec {

// Every offset and size on a drive is a multiple of this, as direct I/O requires.
inline constexpr size_t kDrivePageBytes = 4096;

struct DriveLocation {
  // Index into the node's DriveArray.
  uint32_t drive = 0;
  uint64_t offset = 0;

  bool operator==(const DriveLocation&) const = default;
};

}  // namespace flashvec

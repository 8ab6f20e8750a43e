#pragma once

#include <cstddef>
#include <memory>

namespace flashvec {

struct ZeroedMemoryDeleter {
  void operator()(char* data) const;

  size_t byte_count = 0;
};
using ZeroedMemory = std::unique_ptr<char, ZeroedMemoryDeleter>;

// For large tables with random accesses. From 2 MiB, the memory uses huge pages where the system
// allows them, becomes resident only when it is used, and returns to the system when it is freed.
ZeroedMemory AllocateZeroedMemory(size_t byte_count);

}  // namespace flashvec

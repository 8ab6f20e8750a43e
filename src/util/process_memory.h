// The memory of this process. A leak raises both figures, fragmentation only the resident one.
#pragma once

#include <cstdint>

namespace flashvec {

uint64_t GetResidentBytes();

// The bytes that glibc's malloc has handed out and not got back; 0 under a sanitizer. It locks each
// arena while it walks the free lists, so call it only from time to time.
uint64_t GetHeapAllocatedBytes();

}  // namespace flashvec

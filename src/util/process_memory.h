// The memory of this process. A leak raises both figures, fragmentation only the resident one.
#pragma once

#include <cstdint>

namespace flashvec {

uint64_t GetResidentBytes();

// The bytes that glibc's malloc has handed out and not got back; 0 under a sanitizer. It locks each
// arena while it walks the free lists, so call it only from time to time.
uint64_t GetHeapAllocatedBytes();

// Makes every freed block of at least 128 KiB return to the system. glibc otherwise raises that
// threshold, and each thread's arena then keeps its own peak of such blocks.
void ReleaseLargeBlocksWhenFreed();

// Backs the calling thread's current 64 MiB of heap with huge pages, where the system allows them.
// That costs up to 2 MiB of resident memory. The first call also lets every later heap of the
// process keep up to 64 MiB of freed memory. A query touches hundreds of pages that its lists have
// evicted from the TLB; see journal/query-cpu.md.
void UseHugePagesForThreadHeap();

// The same for a thread with deadlines, where a huge page's fault would be a stall of up to 5 ms.
// Applies only to the first 8 MiB of the heap, and makes them resident at once.
void PopulateThreadHeap();

}  // namespace flashvec

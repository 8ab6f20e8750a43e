#include "util/process_memory.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <fstream>
#include <mutex>
#include <vector>

namespace flashvec {
namespace {

// The size and alignment of the heaps of glibc's arenas, other than the main thread's.
constexpr int kHeapBytes = 64 << 20;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// MADV_POPULATE_WRITE and MADV_COLLAPSE, which older headers lack.
constexpr int kPopulateAdvice = 23;
constexpr int kCollapseAdvice = 25;

char* FindThreadHeap() {
  static std::once_flag is_configured;
  std::call_once(is_configured, [] {
    // A heap otherwise grows a page at a time, so that no fault finds a huge page's range mapped.
    mallopt(M_TOP_PAD, kHeapBytes);
    // That setting disables the threshold's automatic increase to this value.
    mallopt(M_MMAP_THRESHOLD, kHeapBytes / 2);
  });
  // Too large for the thread's cache of freed blocks, which may belong to other heaps.
  std::vector<char> block(4096);
  const auto address = reinterpret_cast<uintptr_t>(block.data());
  return std::bit_cast<char*>(address - address % kHeapBytes);
}

}  // namespace

uint64_t GetResidentBytes() {
  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

uint64_t GetHeapAllocatedBytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

void ReleaseLargeBlocksWhenFreed() { mallopt(M_MMAP_THRESHOLD, 128 << 10); }

void UseHugePagesForThreadHeap() {
  char* heap = FindThreadHeap();
  madvise(heap, kHeapBytes, MADV_HUGEPAGE);
  // The heap's header already has a small page. MADV_COLLAPSE sleeps while it holds the process's
  // mmap lock, so a SCHED_IDLE caller would block every `mmap` until its CPU is idle.
  if (sched_getscheduler(0) != SCHED_IDLE) madvise(heap, kHugePageBytes, kCollapseAdvice);
}

void PopulateThreadHeap() {
  constexpr size_t kPopulatedBytes = 4 * kHugePageBytes;
  char* heap = FindThreadHeap();
  for (const int advice : {MADV_HUGEPAGE, kPopulateAdvice, kCollapseAdvice}) {
    madvise(heap, kPopulatedBytes, advice);
  }
}

}  // namespace flashvec

#include "util/zeroed_memory.h"

#include <sys/mman.h>

#include <absl/log/check.h>

namespace flashvec {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;

}  // namespace

void ZeroedMemoryDeleter::operator()(char* data) const {
  if (byte_count < kHugePageBytes) {
    delete[] data;
  } else {
    munmap(data, byte_count);
  }
}

ZeroedMemory AllocateZeroedMemory(size_t byte_count) {
  if (byte_count < kHugePageBytes) return {new char[byte_count](), {byte_count}};
  void* data =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PCHECK(data != MAP_FAILED) << "cannot allocate " << byte_count << " bytes";
  madvise(data, byte_count, MADV_HUGEPAGE);
  return {static_cast<char*>(data), {byte_count}};
}

}  // namespace flashvec

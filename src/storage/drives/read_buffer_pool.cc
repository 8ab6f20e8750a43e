#include "storage/drives/read_buffer_pool.h"

#include <sys/mman.h>

#include <bit>
#include <memory>

#include <absl/log/check.h>

#include "storage/drives/drive_location.h"

namespace flashvec {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kWordBits = 64;
constexpr uint64_t kAllBits = ~uint64_t{0};

}  // namespace

ReadBufferPool::ReadBufferPool(size_t byte_count) {
  byte_count = (byte_count + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  size_t space = byte_count + kHugePageBytes;
  void* start = ::mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PCHECK(start != MAP_FAILED) << "cannot map " << space << " bytes of read buffers";
  mapping_ = {static_cast<char*>(start), space};
  memory_ = {static_cast<char*>(std::align(kHugePageBytes, byte_count, start, space)), byte_count};
  // A physically contiguous buffer is one scatter-gather segment instead of one per page.
  ::madvise(memory_.data(), memory_.size(), MADV_HUGEPAGE);
  free_bits_.assign(byte_count / kDrivePageBytes / kWordBits, kAllBits);
}

ReadBufferPool::~ReadBufferPool() {
  if (FindPage(0, /*is_free=*/false) == free_bits_.size() * kWordBits) {
    ::munmap(mapping_.data(), mapping_.size());
  } else {
    ::madvise(mapping_.data(), mapping_.size(), MADV_DONTNEED);
  }
}

char* ReadBufferPool::Allocate(size_t byte_count) {
  const size_t page_count = byte_count / kDrivePageBytes;
  size_t begin = FindPage(0, /*is_free=*/true);
  while (begin + page_count <= free_bits_.size() * kWordBits) {
    const size_t end = FindPage(begin, /*is_free=*/false);
    if (end - begin >= page_count) {
      TogglePages(begin, page_count);
      return &memory_[begin * kDrivePageBytes];
    }
    begin = FindPage(end, /*is_free=*/true);
  }
  return nullptr;
}

void ReadBufferPool::Free(char* buffer, size_t byte_count) {
  TogglePages((buffer - memory_.data()) / kDrivePageBytes, byte_count / kDrivePageBytes);
}

size_t ReadBufferPool::FindPage(size_t page, bool is_free) const {
  uint64_t mask = kAllBits << page % kWordBits;
  for (size_t word = page / kWordBits; word < free_bits_.size(); ++word, mask = kAllBits) {
    const uint64_t matches = (is_free ? free_bits_[word] : ~free_bits_[word]) & mask;
    if (matches != 0) return word * kWordBits + std::countr_zero(matches);
  }
  return free_bits_.size() * kWordBits;
}

void ReadBufferPool::TogglePages(size_t first_page, size_t page_count) {
  for (size_t page = first_page; page < first_page + page_count; ++page) {
    free_bits_[page / kWordBits] ^= uint64_t{1} << page % kWordBits;
  }
}

}  // namespace flashvec

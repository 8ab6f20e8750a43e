#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

// Page-aligned buffers of any number of pages from one mapping, which is backed by huge pages where
// the kernel allows it. It always returns the lowest free address, so a light load reuses the same
// few cache lines. Not thread-safe.
class ReadBufferPool {
 public:
  // Rounds `byte_count` up to whole huge pages.
  explicit ReadBufferPool(size_t byte_count);
  // If buffers are still allocated, the kernel may yet write to them, so their memory is returned
  // but their addresses are never reused.
  ~ReadBufferPool();
  ReadBufferPool(const ReadBufferPool&) = delete;
  ReadBufferPool& operator=(const ReadBufferPool&) = delete;

  std::span<char> memory() const { return memory_; }

  // `byte_count` is a multiple of kDrivePageBytes. Returns null if no free range is long enough.
  char* Allocate(size_t byte_count);
  void Free(char* buffer, size_t byte_count);

 private:
  // Returns the first page at or after `page` that is free or, for `is_free` false, allocated; the
  // page count if there is none.
  size_t FindPage(size_t page, bool is_free) const;
  void TogglePages(size_t first_page, size_t page_count);

  std::span<char> mapping_;
  std::span<char> memory_;
  // One bit per page.
  std::vector<uint64_t> free_bits_;
};

}  // namespace flashvec

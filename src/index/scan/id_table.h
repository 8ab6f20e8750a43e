#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

// Numbers distinct ids in order of first insertion. A query inserts thousands of ids, of which an
// unpredictable third are new, so unlike in a general hash map that case is not a branch. The table
// keeps its memory when it is reset. Not thread-safe.
class IdTable {
 public:
  // Empties the table. It grows if many more than `expected_size` distinct ids are inserted.
  void Reset(size_t expected_size);

  // Returns the index in ids() of each element of `ids`, valid until the next call.
  std::span<const uint32_t> Insert(std::span<const uint64_t> ids);

  size_t size() const { return size_; }
  std::span<const uint64_t> ids() const { return {ids_.data(), size_}; }

 private:
  // Requires room for `ids` in all three arrays. `ids` may be a prefix of `ids_` if `size_` is 0.
  void InsertReserved(std::span<const uint64_t> ids);

  // Indices into `ids_`, with linear probing. The size is a power of two.
  std::vector<uint32_t> slots_;
  std::vector<uint64_t> ids_;
  std::vector<uint32_t> indices_;
  size_t size_ = 0;
};

}  // namespace flashvec

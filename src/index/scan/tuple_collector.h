// Finds the attribute values of a scan's results in the lists that the scan has read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/encoding/codec.h"
#include "index/scan/tuple_vector.h"

namespace flashvec {

// Copies the ids and the attribute codes of each list, and decodes only those of the results.
// Not thread-safe. Keeps its buffers between scans.
class TupleCollector {
 public:
  // `codec` and `column_indices` must stay alive until the last call. Without `column_indices`, the
  // other methods do no work.
  void Reset(const Codec& codec, std::span<const uint32_t> column_indices);

  // `list` must have passed VerifyList, and may be overwritten once this returns.
  void AddList(std::span<const char> list);

  // Overwrites `tuples` with one tuple for each of the distinct `ids`, which are in the lists.
  // Stops after the tuple that exceeds `max_bytes` in total.
  void CollectTuples(std::span<const uint64_t> ids, TupleVector& tuples,
                     size_t max_bytes = SIZE_MAX) const;

  // Ends the scan, and frees the memory of an unusually large one.
  void ReleaseLists();

 private:
  struct StoredList {
    const Codec* codec;
    // The position in `bytes_` that the list's first byte would have.
    size_t offset;
    size_t entry_count;
  };

  const Codec* codec_ = nullptr;
  std::span<const uint32_t> column_indices_;
  std::vector<StoredList> lists_;
  std::vector<char> bytes_;
};

}  // namespace flashvec

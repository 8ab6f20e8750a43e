#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace flashvec {

// The attribute tuples of several rows; see attribute_tuple.h.
struct TupleVector {
  size_t size() const { return ends.size(); }
  std::string_view GetTuple(size_t index) const {
    const size_t begin = index == 0 ? 0 : ends[index - 1];
    return std::string_view(bytes).substr(begin, ends[index] - begin);
  }

  void Clear() {
    bytes.clear();
    ends.clear();
  }
  // Completes the tuple whose keys were appended to `bytes`.
  void EndTuple() { ends.push_back(bytes.size()); }

  // Replaces the contents. Returns false unless `data` consists of tuples of `key_count` >= 1 keys.
  bool ParseTuples(std::string_view data, size_t key_count);

  std::string bytes;
  std::vector<size_t> ends;
};

}  // namespace flashvec

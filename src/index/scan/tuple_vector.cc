#include "index/scan/tuple_vector.h"

#include "index/attributes/attribute_tuple.h"

namespace flashvec {

bool TupleVector::ParseTuples(std::string_view data, size_t key_count) {
  bytes = data;
  ends.clear();
  while (!data.empty()) {
    for (size_t i = 0; i < key_count; ++i) {
      if (!TryConsumeKey(data)) return false;
    }
    ends.push_back(bytes.size() - data.size());
  }
  return true;
}

}  // namespace flashvec

#pragma once

#include <cstdint>
#include <string>

#include "client/client.h"

namespace flashvec {

// The fields of a SearchQuery that make its answer more than the nearest rows of one vector.
struct RequestShape {
  bool MergesResults() const { return vector_count > 1 || k_per_vector > 0 || max_per_group > 0; }

  // `query` then points to this object.
  void SetFields(SearchQuery& query) const {
    query.vector_count = vector_count;
    query.k_per_vector = k_per_vector;
    query.group_by = group_by;
    query.max_per_group = max_per_group;
  }

  uint32_t vector_count = 1;
  uint32_t k_per_vector = 0;
  std::string group_by;
  uint32_t max_per_group = 0;
};

}  // namespace flashvec

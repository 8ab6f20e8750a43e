// The attribute values of the rows that the scans of a request have found.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "index/query/query_plan.h"

namespace flashvec {

// Points into the plans, so it is valid until one of them advances. Not thread-safe.
class ResultAttributes {
 public:
  // `query` must stay alive until the last call.
  void Reset(const QuerySpec& query);
  void AddResults(const QueryPlan& plan);

  // Returns the key of QuerySpec::attribute_columns[`position`] at the query's revision. `id` is
  // an eligible result.
  std::string_view GetKey(uint64_t id, size_t position) const;

 private:
  struct Row {
    std::string_view tuple;
    // If so, `tuple` already includes the updates.
    bool is_written = false;
  };

  const QuerySpec* query_ = nullptr;
  absl::flat_hash_map<uint64_t, Row> rows_;
};

}  // namespace flashvec

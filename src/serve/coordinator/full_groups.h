// A cap may leave fewer than k rows among very many, because the other groups are rare or empty.
// Such a query runs in *rounds*: it keeps the rows of the groups that have reached the cap, and
// searches again with a filter that omits those groups. See journal/request-plan.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "flashvec/v1/search.pb.h"
#include "index/query/request_plan.h"

namespace flashvec {

// The results of the finished rounds of one query.
class FullGroups {
 public:
  size_t row_count() const { return rows_.size(); }

  // Keeps the rows of the full groups in the partial answer of `plan`, with their `column_count`
  // keys, and adds a condition to the filter of `request` that omits those groups. Returns false,
  // and changes nothing, if there are none or the filter would exceed its limits.
  bool AddRound(const RequestPlan& plan, size_t column_count, v1::SearchRequest& request);
  // Undoes every AddRound, but keeps their cost.
  void DiscardRounds(v1::SearchRequest& request);

  // Adds the kept rows and their cost to the `response` of the last round, without attributes.
  void MergeInto(v1::SearchResponse& response) const;
  // Returns null for a row of the last round.
  const std::vector<std::string>* FindKeys(uint64_t id) const;

 private:
  std::vector<Neighbor> rows_;
  absl::flat_hash_map<uint64_t, std::vector<std::string>> keys_;
  size_t scanned_list_count_ = 0;
  bool is_below_target_ = false;
};

}  // namespace flashvec

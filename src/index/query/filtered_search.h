// The decisions of a QueryPlan whose query has a filter; see journal/attribute-filters.md.
//
// The probe model gives the lists of the unfiltered query. The eligible shares in the group
// summaries scale that count before any read, and lists without eligible entries are skipped. No
// calibration can cover every filter, so the scan then checks the count: if the last lists still
// added many results, so would the next ones, and the search continues.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/routing/group_block.h"
#include "index/scan/merge.h"

namespace flashvec {

// The most lists that a filtered query ranks, which bounds its memory and its messages.
inline constexpr size_t kMaxRankedListCount = 500'000;

// Not thread-safe.
class FilteredSearch {
 public:
  struct Candidate {
    ScoredList list;
    float eligible_share = 0;
  };

  // `unfiltered_list_count` is positive.
  FilteredSearch(size_t unfiltered_list_count, double recall_target)
      : unfiltered_list_count_(unfiltered_list_count), recall_target_(recall_target) {}

  size_t unfiltered_list_count() const { return unfiltered_list_count_; }

  // `candidates` are the best lists, ascending. `is_complete` says that the version has no others.
  void SetCandidates(std::span<const Candidate> candidates, bool is_complete);

  // Whether the next lists are beyond the candidates.
  bool NeedsMoreCandidates() const;

  // A lower bound of the lists that remain to be taken.
  size_t CountPendingLists() const;

  // Returns the lists of the next scan step, best first. Empty if the search is finished.
  std::vector<ScoredList> TakeLists();

  // Adds the result of a task over `lists`, which are from TakeLists and in its order.
  void AddResult(std::span<const ListId> lists, const ShardResult& result,
                 const ResultSources& sources);

  // Every id of the results, with the mean distance of its copies.
  ShardResult CombineResults() const;

  // Plans further lists unless those that were read suffice for `answer_ids`.
  void CheckAnswer(std::span<const uint64_t> answer_ids, size_t k);

  // Makes TakeLists start over.
  void DiscardResults();

 private:
  struct Row {
    double distance_sum = 0;
    uint32_t copy_count = 0;
    uint32_t first_list_rank = UINT32_MAX;
  };

  size_t unfiltered_list_count_;
  double recall_target_;
  // The candidates that may have eligible entries.
  std::vector<ScoredList> lists_;
  bool is_complete_ = false;
  // The lists to read in total, or 0 while the candidates have too few eligible entries to tell.
  size_t planned_list_count_ = 0;
  // The lists that were taken, each with the number of those before it.
  absl::flat_hash_map<ListId, uint32_t> list_ranks_;
  absl::flat_hash_map<uint64_t, Row> rows_by_id_;
};

}  // namespace flashvec

// The prices at which upserted rows choose their copies. A version stores the relative price of
// each list. The rows of a partition fit a common factor, and each compaction corrects the stored
// prices by the demand for their lists, like one trial of a build. See
// journal/compaction-copies.md.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "build/compaction/candidate_lists.h"

namespace flashvec {

// The prices of CandidateLists for the rows of one partition.
class PartitionPrices {
 public:
  // A row should choose `copies_per_row` on average, which is positive. `lists` must outlive the
  // object.
  PartitionPrices(const CandidateLists& lists, double copies_per_row, double typical_price);

  std::vector<float> GetPrices() const;

  // `counts` are the copies in each list that `row_count` rows have chosen at GetPrices. Multiplies
  // all prices by their excess to the power of `exponent`.
  void UpdateLevel(double exponent, size_t row_count, std::span<const double> counts);

  // Moves each price so that `trial_row_count` rows, of which some have
  // chosen `counts`, choose its list as often as the retained rows have.
  void FitLists(size_t trial_row_count, std::span<const double> counts);

 private:
  const CandidateLists& lists_;
  const double copies_per_row_;
  // The binary logarithms of the common factor, and of each list's.
  double log_level_;
  std::vector<double> log_factors_;
};

// The entries that were proposed for one list.
struct SlotDemand {
  size_t retained_count = 0;
  size_t upserted_count = 0;
};

// Corrects the stored `prices` of a partition, of whose rows `upserted_share` were upserted.
void UpdateStoredPrices(std::span<const SlotDemand> demands, size_t list_capacity,
                        double upserted_share, std::span<float> prices);

}  // namespace flashvec

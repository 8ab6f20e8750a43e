#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "index/delta/attribute_postings.h"
#include "index/delta/row_index.h"

namespace flashvec {

class CodeFilter;
struct FilterNode;

// The rows of a RowSnapshot that may match a filter. A condition takes time for each of its
// postings, so it is applied only once the search can afford that. With all conditions, the bitmap
// has exactly the live, matching rows. Not thread-safe.
class RowBitmap {
 public:
  // Applies no condition. `snapshot` and the optional `filter` must stay alive until the last call.
  void Reset(const RowSnapshot& snapshot, const CodeFilter* filter);

  // Applies the conditions that each take at most the time of `budget` postings. Returns whether
  // the bitmap has changed.
  bool ApplyConditions(size_t budget);

  // Whether it may lack a row. The other methods require that.
  bool is_restricted() const { return !words_.empty(); }
  bool ContainsRow(RecordHandle row) const {
    return (words_[(row >> shift_) / 64] >> (row >> shift_) % 64 & 1) != 0;
  }
  size_t row_count() const { return row_count_; }
  // Ascending.
  std::vector<RecordHandle> ListRows() const;

 private:
  using Words = std::vector<uint64_t>;
  // Applied in order, the steps of a condition give its rows.
  struct Step {
    RowSpans rows;
    bool adds_rows = false;
  };
  struct Condition {
    // Empty until the budget has allowed the lookups.
    std::vector<Step> steps;
    // In postings.
    size_t cost = 0;
    bool is_applied = false;
  };

  size_t CountWords() const { return (snapshot_->last_row >> shift_) / 64 + 1; }
  void LookUpCondition(size_t index);
  bool RestrictsRows(const FilterNode& node) const;
  Words EvaluateCondition(const Condition& condition) const;
  // RestrictsRows(node) is true.
  Words EvaluateNode(const FilterNode& node) const;

  const RowSnapshot* snapshot_ = nullptr;
  const CodeFilter* filter_ = nullptr;
  // A row's bit is its handle without this many low bits.
  int shift_ = 0;
  size_t last_budget_ = 0;
  // Parallel to those of `filter_`.
  std::vector<Condition> conditions_;
  Words words_;
  size_t row_count_ = 0;
};

}  // namespace flashvec

// Draws the filters that calibration measures from the attributes of a sample of the rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "flashvec/internal/build_task.pb.h"
#include "index/attributes/code_filter.h"

namespace flashvec {

// The attribute keys of some rows. Points into their tuples.
class KeyTable {
 public:
  void AppendRow(std::string_view tuple);

  size_t row_count() const { return row_count_; }
  size_t column_count() const { return columns_.size(); }
  std::span<const std::string_view> column(size_t index) const { return columns_[index]; }

  bool MatchesRow(const pb::SampledFilter& filter, size_t row) const;
  std::vector<size_t> FindMatchingRows(const pb::SampledFilter& filter) const;

 private:
  size_t row_count_ = 0;
  std::vector<std::vector<std::string_view>> columns_;
};

// Spreads the shares of successive filters evenly, and densest where queries are cheap.
double ChooseFilterShare(uint32_t min_k, uint64_t vector_count, uint32_t filter_index);

class FilterSampler {
 public:
  // `table` must outlive the sampler.
  explicit FilterSampler(const KeyTable& table);

  // See kConjunctionKind.
  std::vector<uint32_t> ListKinds() const;

  // Returns a filter of `kind` that matches about the `share` of the rows, as far as their values
  // allow. It may match none.
  pb::SampledFilter SampleFilter(uint32_t kind, double share, uint64_t seed) const;

 private:
  // Returns the share of the rows that the added range matches.
  double AddRange(size_t column, double share, uint64_t seed, pb::SampledFilter& filter) const;

  const KeyTable& table_;
  // For each column, its values or the elements of its lists.
  std::vector<std::vector<std::string_view>> sorted_keys_;
};

CodeFilter CompileSampledFilter(const AttributeColumns& columns, const pb::SampledFilter& filter);

}  // namespace flashvec

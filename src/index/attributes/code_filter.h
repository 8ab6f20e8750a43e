// A request's filter, translated to the attribute codes of one version.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/column_updates.h"

namespace flashvec {

inline constexpr size_t kMaxFilterConditionCount = 64;
// Both over all conditions.
inline constexpr size_t kMaxFilterValueCount = 4096;
inline constexpr size_t kMaxFilterBytes = size_t{128} << 10;

// Returns INVALID_ARGUMENT if `filter` exceeds one of these limits.
absl::Status CheckFilterSize(const v1::Filter& filter);

// The codes above `lower` and up to `upper`, so never that of a null.
struct CodeRange {
  uint64_t lower = 0;
  uint64_t upper = 0;
};

// The range is empty, at the position of the keys, if no row has a value from one to the other.
CodeRange FindCodeRange(const pb::AttributeColumn& column, const std::string& min_key,
                        const std::string& max_key);

// The conjunction of all conditions on one column.
struct ColumnFilter {
  bool ContainsCode(uint64_t code) const {
    const auto range = std::ranges::lower_bound(ranges, code, {}, &CodeRange::upper);
    return range != ranges.end() && range->lower < code;
  }
  bool ContainsKey(std::string_view key) const {
    if (key_ranges.size() == 1) {
      return key_ranges[0].lower.Precedes(key) != key_ranges[0].upper.Precedes(key);
    }
    const auto range = std::ranges::partition_point(
        key_ranges, [key](const KeyRange& other) { return other.upper.Precedes(key); });
    return range != key_ranges.end() && range->lower.Precedes(key);
  }

  int column_index = 0;
  std::vector<CodeRange> ranges;  // Non-empty, disjoint and ascending.
  // See CodeFilter::IsFragmented.
  bool is_fragmented = false;
  double row_share = 1;  // See EstimateRowShare.
  // Like `ranges`, but also for the values that the dictionary lacks. Set by CodeFilter::Compile.
  std::vector<KeyRange> key_ranges = {KeyRange::CreateUnbounded()};
  // Null if the column has none.
  const ColumnUpdates* updates = nullptr;
  // An update may have made a row match. No value list or summary then tells where it is.
  bool has_matching_updates = false;
};

// The buckets in a list's histogram of one attribute; see group_summary.h.
inline constexpr size_t kMaxBucketCount = 32;
size_t GetBucketCount(const AttributeColumns& columns, const pb::AttributeColumn& column);

// The share of all rows that `filter` accepts, to about 1%.
double EstimateRowShare(const pb::AttributeColumn& column, const ColumnFilter& filter);

// Immutable and thread-safe. The default accepts every row.
class CodeFilter {
 public:
  // Returns INVALID_ARGUMENT for a filter above a limit, an unknown attribute or operator, or a
  // value of another type than its attribute.
  static absl::StatusOr<CodeFilter> Compile(const AttributeColumns& columns,
                                            const v1::Filter& filter);

  // `ranges` are disjoint and ascending.
  void AddCondition(const AttributeColumns& columns, int column_index,
                    const std::vector<CodeRange>& ranges);

  // Returns for each of columns() the share of the `row_count` rows of the lists that it accepts
  // after `updates`, or 0 if no update meets it. `updates` has one element for each attribute.
  std::vector<float> EstimateUpdatedShares(const AttributeColumns& columns,
                                           std::span<const ColumnUpdates> updates,
                                           uint64_t row_count) const;
  // Makes the filter see the `updates` up to `revision`, which must outlive it. `updated_shares` is
  // the result of EstimateUpdatedShares at exactly that revision.
  void ApplyUpdates(const AttributeColumns& columns, std::span<const ColumnUpdates> updates,
                    uint64_t revision, std::span<const float> updated_shares);
  // Those of ApplyUpdates, or 0 and empty.
  uint64_t revision() const { return revision_; }
  std::span<const float> updated_shares() const { return updated_shares_; }

  std::span<const ColumnFilter> columns() const { return columns_; }

  // Among the groups of value lists that each partition has, the index of the one with the fewest
  // rows to read. Nothing if no condition is on an attribute with value lists.
  std::optional<uint32_t> value_group() const { return value_group_; }
  // The share of the rows that the conditions on its attribute accept, or else 1.
  double value_group_share() const { return value_group_share_; }

  // Whether some column has no value that meets its conditions.
  bool IsUnsatisfiable() const;

  // Whether it accepts several ranges of a column that has several values per histogram bucket. The
  // histograms then say little about which lists have eligible entries.
  bool IsFragmented() const { return std::ranges::any_of(columns_, &ColumnFilter::is_fragmented); }

  // `codes` has one element for each attribute of the version.
  bool MatchesRow(std::span<const uint64_t> codes) const;
  // For the row `id` that was written with the attributes `tuple` at `row_revision`.
  bool MatchesWrittenRow(uint64_t id, std::string_view tuple, uint64_t row_revision) const;

 private:
  void ConsiderValueLists(const AttributeColumns& columns, const ColumnFilter& column);

  std::vector<ColumnFilter> columns_;
  std::optional<uint32_t> value_group_;
  double value_group_share_ = 1;
  uint64_t revision_ = 0;
  std::vector<float> updated_shares_;
};

}  // namespace flashvec

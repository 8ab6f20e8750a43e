#include "index/attributes/value_frequencies.h"

#include <set>
#include <span>

#include "index/attributes/attribute_dictionary.h"

namespace flashvec {

ValueFrequencies::ValueFrequencies(const pb::AttributeColumn& column) {
  const size_t slot_count = column.list_values().slot_count();
  std::map<uint64_t, double> row_counts;
  double sample_count = 0;
  for (std::span<const uint64_t> codes = column.quantiles(); codes.size() > slot_count;
       codes = codes.subspan(1 + slot_count)) {
    const std::span<const uint64_t> values = GetScalarCodes(column, codes);
    for (const uint64_t code : std::set(values.begin(), values.end())) ++row_counts[code];
    ++sample_count;
  }
  const bool omits_values = column.has_has_nulls() && !column.is_selective();
  for (const auto [code, row_count] : row_counts) {
    const double share = row_count / sample_count;
    (omits_values && share >= kMinFrequentShare ? frequent_shares : other_shares)[code] = share;
  }
}

double ValueFrequencies::GetEntriesPerRow() const {
  double count = 0;
  for (const auto [code, share] : other_shares) count += share;
  return count;
}

}  // namespace flashvec

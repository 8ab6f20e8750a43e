#include "index/encoding/attribute_layout.h"

#include <algorithm>
#include <string>
#include <string_view>

namespace flashvec {
namespace {

constexpr uint32_t kMaxSlotCount = 256;

bool AreValidListValues(const pb::ListValues& lists) {
  const auto element_count = static_cast<uint32_t>(lists.elements_size());
  const auto has_indices_below = [&](const auto& indices, uint32_t limit) {
    return indices.size() == lists.elements_size() &&
           std::ranges::all_of(indices, [limit](uint32_t index) { return index < limit; });
  };
  return lists.slot_count() <= kMaxSlotCount && std::ranges::is_sorted(lists.list_ends()) &&
         (lists.list_ends().empty() || *lists.list_ends().rbegin() == element_count) &&
         has_indices_below(lists.sorted_elements(), element_count) &&
         has_indices_below(lists.sorted_element_lists(), lists.list_ends_size());
}

}  // namespace

bool IsValidAttributeColumn(const pb::AttributeColumn& column) {
  // The key of a number or a time is a type byte and 8 more.
  const auto is_valid_key = [&](const std::string& key) {
    return column.is_integer_range() ? key.size() == 9 && key.find_first_of("dfit") == 0
                                     : !key.empty();
  };
  const uint64_t key_count = column.keys_size();
  return column.max_code() > 0 && std::ranges::all_of(column.keys(), is_valid_key) &&
         key_count == (column.is_integer_range() ? 1 : column.max_code()) &&
         (column.has_list_values() ? AreValidListValues(column.list_values())
                                   : std::ranges::is_sorted(column.quantiles()));
}

}  // namespace flashvec

// The groups of value lists that each partition has. A group belongs to one attribute, or is shared
// by a few for which flash has no other room; see journal/access-paths.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/container/inlined_vector.h>

#include "index/attributes/attribute_dictionary.h"

namespace flashvec {

// Attributes with the same `lists_per_band` of at least this share a group, which has no bands.
// From format 5.
inline constexpr uint32_t kFirstSharedGroup = 1U << 31;

using ValueGroupColumns = absl::InlinedVector<int, 4>;

inline bool SharesValueLists(const pb::AttributeColumn& column) {
  return column.lists_per_band() >= kFirstSharedGroup;
}

// Returns the ascending indices of the attributes in the group of `column_index`.
ValueGroupColumns ListGroupColumns(const AttributeColumns& columns, int column_index);

// The groups are in the order of their first attributes.
bool StartsValueGroup(const AttributeColumns& columns, int column_index);
// `column_index` has value lists.
uint32_t FindValueGroup(const AttributeColumns& columns, int column_index);
uint32_t CountValueGroups(const AttributeColumns& columns);

}  // namespace flashvec

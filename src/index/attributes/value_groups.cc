#include "index/attributes/value_groups.h"

namespace flashvec {
namespace {

uint32_t CountGroupsBefore(const AttributeColumns& columns, int column_index) {
  uint32_t count = 0;
  for (int i = 0; i < column_index; ++i) count += StartsValueGroup(columns, i) ? 1 : 0;
  return count;
}

}  // namespace

ValueGroupColumns ListGroupColumns(const AttributeColumns& columns, int column_index) {
  if (!SharesValueLists(columns[column_index])) return {column_index};
  ValueGroupColumns indices;
  for (int i = 0; i < columns.size(); ++i) {
    if (columns[i].lists_per_band() == columns[column_index].lists_per_band()) indices.push_back(i);
  }
  return indices;
}

bool StartsValueGroup(const AttributeColumns& columns, int column_index) {
  return HasValueLists(columns[column_index]) &&
         ListGroupColumns(columns, column_index).front() == column_index;
}

uint32_t FindValueGroup(const AttributeColumns& columns, int column_index) {
  return CountGroupsBefore(columns, ListGroupColumns(columns, column_index).front());
}

uint32_t CountValueGroups(const AttributeColumns& columns) {
  return CountGroupsBefore(columns, columns.size());
}

}  // namespace flashvec

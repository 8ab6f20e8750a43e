#include "index/attributes/group_counter.h"

#include <algorithm>

#include "index/attributes/attribute_dictionary.h"
#include "index/types.h"

namespace flashvec {

uint64_t GetMaxGroupCount(const pb::AttributeColumn& column) {
  if (MayHaveNulls(column) || IsListColumn(column) || column.max_code() >= kMaxK) {
    return kUnboundedGroupCount;
  }
  return std::max<uint64_t>(column.max_code(), 1);
}

void GroupCounter::AddWrittenKey(std::string_view key) {
  if (key.empty() || max_group_count_ >= kMaxK) {
    max_group_count_ = kUnboundedGroupCount;
    new_keys_ = {};
  } else if (GetKeyType(key) != GetColumnType(*column_) ||
             DecodeKey(*column_, CountSmallerValues(*column_, key) + 1) != key) {
    max_group_count_ += new_keys_.emplace(key).second;
  }
}

}  // namespace flashvec

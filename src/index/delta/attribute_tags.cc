#include "index/delta/attribute_tags.h"

#include "index/attributes/code_filter.h"

namespace flashvec {
namespace {

// The smaller tags are buckets of keys.
constexpr AttributeTag kNullTag = kAnyValueTag - 1;

}  // namespace

AttributeTag ComputeAttributeTag(const pb::AttributeColumn& column, std::string_view key) {
  if (IsListKey(key)) return kAnyValueTag;
  return key.empty() ? kNullTag : FindKeyBucket(column, key, kNullTag);
}

std::vector<TagCondition> CompileTagConditions(const AttributeColumns& columns,
                                               const CodeFilter& filter) {
  std::vector<TagCondition> conditions;
  for (const uint32_t index : filter.root().condition_indices) {
    const ColumnFilter& column = filter.conditions()[index];
    TagCondition& condition = conditions.emplace_back();
    condition.column_index = column.column_index;
    condition.may_match[kAnyValueTag] = 1;
    condition.may_match[kNullTag] = column.accepts_null ? 1 : 0;
    for (const size_t tag :
         ListKeyBuckets(columns[column.column_index], column.key_ranges, kNullTag)) {
      condition.may_match[tag] = 1;
    }
  }
  return conditions;
}

}  // namespace flashvec

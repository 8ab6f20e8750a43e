// A cell has a *tag* of one byte for each attribute of a row, so that a filter can reject most rows
// without a cache miss for each.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "index/attributes/attribute_dictionary.h"

namespace flashvec {

class CodeFilter;

using AttributeTag = uint8_t;
// That of a list, and of an updated attribute, whose value depends on the revision.
inline constexpr AttributeTag kAnyValueTag = 255;

AttributeTag ComputeAttributeTag(const pb::AttributeColumn& column, std::string_view key);

struct TagCondition {
  size_t column_index = 0;
  // By tag: 0 if no row with it matches, and otherwise 1.
  std::array<uint8_t, 256> may_match = {};
};

std::vector<TagCondition> CompileTagConditions(const AttributeColumns& columns,
                                               const CodeFilter& filter);

}  // namespace flashvec

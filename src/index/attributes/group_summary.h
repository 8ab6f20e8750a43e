// What RAM holds of the attributes: for each list, a coarse histogram of each attribute and two
// sampled entries; see docs/internals/format.md. A histogram bounds the eligible entries of its
// list, and the samples of many lists estimate how many of those meet the whole filter.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/attributes/code_filter.h"
#include "index/encoding/codec.h"
#include "index/routing/group_block.h"

namespace flashvec {

// `code_bounds` has the smallest and the largest code for which each list has its entries.
std::string PackCodeBounds(const pb::AttributeColumn& column,
                           std::span<const uint64_t> code_bounds);

// `lists` are the concatenated lists of one group, from EncodeList. For value lists,
// `value_column` is their first attribute, and they have a result of PackCodeBounds for each.
std::string SummarizeAttributes(const Codec& codec, std::string_view lists,
                                std::optional<int> value_column,
                                std::string_view packed_code_bounds = {});

// Replaces `shares` with the expected eligible entries of each of `lists`, which are in `blocks`,
// as a share of the list capacity. A share is 0 only if the list certainly has none. Such a list is
// removed if it is a value list, as nearly all are.
void EstimateEligibleShares(const Codec& codec, const CodeFilter& filter,
                            std::span<const GroupBlock* const> blocks,
                            std::vector<ScoredList>& lists, std::vector<float>& shares);

}  // namespace flashvec

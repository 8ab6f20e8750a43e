// What RAM holds of the attributes: for each list, the value ranges that occur in it and two
// sampled entries; see docs/format.md. The ranges prove that a list has no eligible entry, and the
// samples of a group estimate the eligible share of its other lists.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/attributes/code_filter.h"
#include "index/encoding/codec.h"
#include "index/routing/group_block.h"

namespace flashvec {

// The eligible share of a list that certainly has no eligible entry. An estimate may be 0.
inline constexpr float kNoEligibleEntry = -1;

// `lists` are the concatenated lists of one group, from EncodeList. The samples of a value list are
// its entries with the smallest and the largest value.
std::string SummarizeAttributes(const Codec& codec, std::string_view lists, bool are_value_lists);

// Replaces `shares` with the eligible share of the entries of each of `lists`, which are in
// `blocks`.
void EstimateEligibleShares(const Codec& codec, const CodeFilter& filter,
                            std::span<const GroupBlock* const> blocks,
                            std::span<const ScoredList> lists, std::vector<float>& shares);

}  // namespace flashvec

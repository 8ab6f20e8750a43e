// Precise lists: one more copy of a partition's rows, raw or with the longest codes. They form its
// last group, which the router lacks. Only a query whose results the other lists cannot rank reads
// them; see journal/precise-lists.md.
#pragma once

#include <cstdint>

#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/codec.pb.h"

namespace flashvec {

// Whether the build sets Codec.has_precise_tier, unless its lists are raw. Otherwise its codes must
// rank the results behind all the ids that a request may exclude.
bool NeedsPreciseTier(const pb::BuildSpec& spec);

// Gives `codec` the most precise ones that fit the flash budget. If none do, or if it has
// attributes, they may also use spare drive space. Those of a precise tier are always raw. `codec`
// has its value lists, and `raw_type` fits the rows.
void ChoosePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        pb::Codec& codec);

}  // namespace flashvec

// Precise lists: one more copy of a partition's rows, raw or with the longest codes. They form its
// last group, which the router lacks. Only a query whose results the other lists cannot rank reads
// them; see journal/precise-lists.md.
#pragma once

#include <cstdint>

#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/codec.pb.h"

namespace flashvec {

// Gives `codec` the most precise ones that fit the flash budget. If none do, or if it has
// attributes, they may also use spare drive space. `codec` has its value lists, and `raw_type` fits
// the rows.
void ChoosePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        pb::Codec& codec);

}  // namespace flashvec

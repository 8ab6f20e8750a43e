// The raw encoding: one column of original values for each dimension.
#pragma once

#include <cstddef>
#include <span>

#include "index/encoding/codec.h"
#include "util/matrix.h"

namespace flashvec {

// Writes at most codec.list_capacity() `vectors` into `list`.
void EncodeRawEntries(const Codec& codec, MatrixView vectors, char* list);

// Writes the distances from the canonical `query` to the first `entry_count` entries, the same on
// every CPU. May overwrite `distances` up to the next multiple of kMaxLaneCount.
void ScoreRawEntries(const Codec& codec, std::span<const float> query, const char* list,
                     size_t entry_count, float* distances);

}  // namespace flashvec

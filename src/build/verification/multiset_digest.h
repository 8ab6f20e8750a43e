// Order-independent digests, with which a build proves that it lost and repeated nothing. Two
// different multisets that were not constructed to collide have equal digests with a probability of
// about 2^-128.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "flashvec/internal/manifest.pb.h"
#include "util/hash.h"
#include "util/matrix.h"

namespace flashvec {

inline void AddToDigest(uint64_t value, pb::MultisetDigest& digest, uint64_t count = 1) {
  digest.set_count(digest.count() + count);
  digest.set_first_sum(digest.first_sum() + count * CombineHashes(1, value));
  digest.set_second_sum(digest.second_sum() + count * CombineHashes(2, value));
}

// Adds a hash of each row's id, values and attributes, if it has any.
inline void AddRowsToDigest(std::span<const uint64_t> ids, MatrixView vectors,
                            pb::MultisetDigest& digest,
                            std::span<const std::string> attribute_tuples = {}) {
  for (size_t row = 0; row < ids.size(); ++row) {
    const std::span<const float> vector = vectors.row(row);
    const std::string_view bytes(reinterpret_cast<const char*>(vector.data()), vector.size_bytes());
    const uint64_t seed = attribute_tuples.empty() ? 0 : HashBytes(attribute_tuples[row]);
    AddToDigest(CombineHashes(ids[row], HashBytes(bytes, seed)), digest);
  }
}

inline void MergeDigest(const pb::MultisetDigest& part, pb::MultisetDigest& digest) {
  digest.set_count(digest.count() + part.count());
  digest.set_first_sum(digest.first_sum() + part.first_sum());
  digest.set_second_sum(digest.second_sum() + part.second_sum());
}

inline bool AreDigestsEqual(const pb::MultisetDigest& left, const pb::MultisetDigest& right) {
  return left.count() == right.count() && left.first_sum() == right.first_sum() &&
         left.second_sum() == right.second_sum();
}

}  // namespace flashvec

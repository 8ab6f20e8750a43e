// Vectors, lists and scans for the tests of the codec.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/encoding/codec.h"
#include "index/encoding/list_format.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

inline constexpr uint64_t kTestListSetId = 0x0123456789abcdef;

// Canonical vectors, nearly Gaussian, whose standard deviation falls from `scale` in the first
// dimension to a quarter of it in the last. They are the same on every machine.
Matrix MakeAnisotropicVectors(Metric metric, size_t row_count, size_t dimension, uint64_t seed,
                              float scale = 1);

std::string EncodeTestList(const Codec& codec, ListId list_id, std::span<const ListEntry> entries,
                           MatrixView vectors);

// Encodes consecutive rows as the primaries of full lists of `partition`, with row indices as ids.
std::vector<std::string> EncodeRows(const Codec& codec, MatrixView vectors, uint32_t partition = 0);

// Returns a ShardScanner's result in ascending order.
std::vector<Neighbor> ScanLists(const Codec& codec, std::span<const float> query,
                                std::span<const std::string> lists, size_t limit);

// Runs `body` under each SIMD target that this machine supports.
void ForEachSimdTarget(absl::FunctionRef<void()> body);

}  // namespace flashvec
